"""What must outlast a power cut is synced. Only a trace of system calls shows that."""

import subprocess
from pathlib import Path

import pytest
from cluster import ROOT, up
from test_store_handover import save, start


@pytest.fixture
def calls(tmp_path, monkeypatch):
    """Traces the nodes that start from now on, and gives their (call, start, end, path) so far."""
    library, log = tmp_path / "syncs.so", tmp_path / "syncs.log"
    source = ROOT / "tests/syncs.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    traced = {"LD_PRELOAD": library, "SYNCS_LOG": log, "SYNCS_FAIL": tmp_path / "fail"}
    for name, value in traced.items():
        monkeypatch.setenv(name, str(value))

    def read():
        lines = (it.split(" ", 3) for it in log.read_text().splitlines())
        return [(call, int(start), int(end), Path(path)) for call, start, end, path in lines]

    return read


def test_up_syncs_the_folders_that_name_its_secrets_and_its_nodes_folders(calls):
    with up("--routers", 1, "--workers", 1, "--stores", 1, "--profile", "light") as cluster:
        [store] = (it for it in cluster.nodes if it.role == "store")
        folder = Path(store.data).resolve().parents[1]
    synced = {path for call, _, _, path in calls() if call == "sync"}
    assert {folder, folder / "stores", folder / "routers"} <= synced


def test_what_a_failed_sync_covered_is_written_again_before_the_next(calls, nodes, tmp_path):
    router, [store] = start(nodes, 1)
    save(router, [store], 2)
    (tmp_path / "fail").touch()
    store.stop()
    [records] = Path(store.data).resolve().glob("*.records")
    own = [it for it in calls() if it[3] == records]
    names = [it[0] for it in own]
    failed = names.index("failed")
    written = own[failed + 1 : names.index("sync", failed)]
    again = {at for _, start, end, _ in written for at in range(start, end)}
    assert again == set(range(records.stat().st_size))


def test_what_a_store_has_handed_over_is_synced_when_it_exits(calls, nodes):
    router, (leaver, other) = start(nodes, 2)
    save(router, [leaver, other], 4)
    assert leaver.stop() == 0
    [records] = Path(other.data).resolve().glob("*.records")
    assert [call for call, _, _, path in calls() if path == records][-1] == "sync"
