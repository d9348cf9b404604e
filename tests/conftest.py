import gc
import itertools
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clients import KEYS
from cluster import ROOT, binary, up
from fleet import Fleet, in_background
from world import World

# Most scripted engines render no chats. Tests of the check give their bridges `UNTRUSTED`.
os.environ["QUILLPATH_TRUST_TEMPLATE"] = "true"
# A fast worker gives a store 25 ms before it computes the blocks itself, and a bridge 0.5 s.
PATIENCE_MS = "4000"
STALLS = []


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Each process begins with an equal part of the list, so each part opens with lasting tests."""
    parts = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    lasting = [it for it in items if it.get_closest_marker("lasting")]
    others = (it for it in items if not it.get_closest_marker("lasting"))
    ordered, left = [], len(items)
    for part in range(parts):
        size = left // (parts - part)
        first = [lasting.pop() for _ in range(min(size, -(-len(lasting) // (parts - part))))]
        ordered += [*first, *itertools.islice(others, size - len(first))]
        left -= size
    items[:] = ordered


def pytest_collection_finish():
    """Engines, proxies and clients are threads here, and all stand still while garbage is sought.

    To search the imported modules and the collected tests too would take 0.4 s each time.
    """
    gc.freeze()
    in_background(watch_for_stalls)


def watch_for_stalls():
    while True:
        due = time.time() + 0.05
        time.sleep(0.05)
        if (woke := time.time()) > due + 0.2:
            STALLS.append((due, woke))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(call):
    """A failure says when the test's own process stood still. That excuses nothing."""
    report = yield
    if report.failed and hasattr(report.longrepr, "addsection"):
        during = [(at - call.start, end - at) for at, end in STALLS if end > call.start]
        said = ", ".join(f"{length:.1f} s at {at:.1f} s" for at, length in during)
        report.longrepr.addsection(f"stalls in its {call.duration:.1f} s", said or "none")
    return report


@pytest.fixture(autouse=True, scope="module")
def modules_own_default_folders(tmp_path_factory):
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(autouse=True)
def own_default_folders(tmp_path_factory, monkeypatch):
    """Nodes of one name share a default folder, and tests use the same names."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture(autouse=True)
def patience(request, monkeypatch):
    if request.node.get_closest_marker("patient"):
        monkeypatch.setenv("QUILLPATH_PATIENCE_MS", PATIENCE_MS)


@pytest.fixture(scope="session")
def cluster():
    """A light cluster for every test that leaves its nodes running. Others start their own."""
    nodes = ["--routers", 2, "--workers", 3, "--stores", 2, "--store-blocks", 200_000]
    nodes += [f"--worker-arg=--patience-ms={PATIENCE_MS}"]
    with up(*nodes, "--profile", "light", "--test-hooks", tenants=KEYS) as cluster:
        yield cluster


@pytest.fixture
def router(cluster):
    return cluster.routers[0]


@pytest.fixture
def nodes(tmp_path):
    """A fleet with no node yet."""
    with Fleet(tmp_path) as fleet:
        yield fleet


@pytest.fixture
def world(tmp_path):
    """Room for several cells."""
    with World(tmp_path) as world:
        yield world


@pytest.fixture
def pool():
    with ThreadPoolExecutor(200) as pool:
        yield pool


@pytest.fixture
def fast_clock(tmp_path):
    """The environment of a node whose wall clock is ten minutes ahead."""
    library = tmp_path / "skew.so"
    source = ROOT / "bench/faults/skew.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": str(library), "SKEW_MS": "600000"}


@pytest.fixture
def killed_at(tmp_path):
    """Runs a subcommand until its nth sync, rename or deletion. Gives whether it got so far."""
    library, source = tmp_path / "kill.so", Path(__file__).with_name("kill.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)

    def run(step, *arguments, command="store"):
        environment = os.environ | {"LD_PRELOAD": str(library), "KILL_AT": str(step)}
        ended = subprocess.run([binary(), command, *arguments], env=environment).returncode
        assert ended in (0, -signal.SIGKILL)
        return ended != 0

    return run
