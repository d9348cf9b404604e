"""The manual lists every open bug, and no other."""

import re

from cluster import ROOT

MARK = re.compile(r'(?:known_bug\(|should_panic\(expected = |xfail\(reason=)\s*"(\w+_\w+)[":]')


def test_each_known_issue_has_an_expected_failure_and_each_of_those_a_row():
    sources = [*ROOT.glob("tests/**/*.py"), *ROOT.glob("crates/**/*.rs")]
    marked = {name for it in sources for name in MARK.findall(it.read_text())}
    rows = re.findall(r"\| ([^|]+) \|$", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    assert {name for row in rows for name in re.findall(r"`(\w+)`", row)} == marked
