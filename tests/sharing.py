"""A plug-in with which several runs of pytest divide the same tests, whenever each one starts.

A run claims a test by making a file in a common folder, which must be empty at first.
"""

import hashlib
from pathlib import Path

import pytest

TAKEN = "another run has taken it"


def pytest_addoption(parser):
    parser.addoption("--claims", type=Path, help="the folder that the runs share")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    claim = item.config.option.claims / hashlib.sha256(item.nodeid.encode()).hexdigest()
    try:
        claim.touch(exist_ok=False)
    except FileExistsError:
        pytest.skip(TAKEN)


@pytest.hookimpl(tryfirst=True)
def pytest_report_teststatus(report):
    """Counts those apart from the tests that nobody ran."""
    return ("elsewhere", "-", "ELSEWHERE") if TAKEN in report.longreprtext else None
