"""A handover confirms only what is safe on another store's disk."""

import os
import subprocess
from pathlib import Path

import pytest
from clients import prompt_of, quillpath
from cluster import eventually
from fleet import ask, metric
from test_store_handover import TOKENS, blocks, save, start

pytestmark = pytest.mark.patient

BLOCKS = TOKENS // 16
#: Each large write waits for as long as the file $HOLD exists.
HOLDING_DISK = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    while (count > 4096 && access(getenv("HOLD"), F_OK) == 0) usleep(5000);
    return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def retire(store):
    return quillpath("node", "retire", store.admin)


@pytest.fixture
def small_disk(tmp_path):
    """The path of 16 MiB that another process has mounted."""
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    (folder := tmp_path / "small").mkdir()
    script = f"mount -t tmpfs -o size=16m none {folder} && echo && exec cat"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "-rm", "sh", "-c", script], **pipes) as keeper:
        assert keeper.stdout.readline()
        yield Path(f"/proc/{keeper.pid}/root{folder}")


def test_a_store_with_a_segment_that_it_cannot_open_neither_leaves_nor_retires(nodes):
    router, (leaver,) = start(nodes, 1)
    prompts = save(router, [leaver], 2)
    assert leaver.stop() == 0
    [records] = Path(leaver.data).glob("*.records")
    aside = records.rename(nodes.folder / "aside")
    records.mkdir()
    heir = nodes.store()
    leaver.start(), nodes.ready()
    refused = retire(leaver)
    assert refused.returncode == 1 and records.name in refused.stderr
    assert leaver.stop() == 1
    leaver.start(), nodes.ready()
    records.rmdir(), aside.rename(records)
    eventually(lambda: retire(leaver).returncode == 0, "the repair to be noticed")
    assert blocks([heir], prompts) == 2 * BLOCKS


def test_a_store_that_is_stopped_before_it_could_open_its_folder_exits_with_1(nodes):
    router, (store,) = start(nodes, 1)
    save(router, [store], 1)
    store.stop()
    (ledger := Path(store.data, "ledger.json")).unlink(missing_ok=True)
    ledger.mkdir()
    store.start().says("cannot read")
    assert store.stop() == 1 and "handed no block over" in store.log()


def test_a_heirs_damaged_copy_is_replaced_by_the_leavers(nodes):
    router, (leaver, heir) = start(nodes, 2, "--store-copies", 2)
    prompts = save(router, [leaver], 2)
    eventually(lambda: blocks([heir], prompts) == 2 * BLOCKS, "the copies")
    eventually(lambda: not metric(heir, "store_queued_bytes"), "the heir's writes")
    [records] = Path(heir.data).glob("*.records")
    with records.open("r+b") as file:
        file.write(bytes(records.stat().st_size))
    assert retire(leaver).returncode == 0
    leaver.kill(), nodes["worker-0"].restart(), nodes.ready()
    damaged = metric(heir, "store_damaged_runs_total")
    for prompt in prompts:
        assert ask(router, [*prompt, 1], max_tokens=1).status == 200
    assert metric(heir, "store_damaged_runs_total") == damaged > 0


def test_a_heir_with_a_short_and_slow_disk_takes_only_what_it_can_keep(small_disk, nodes):
    def written(store):
        eventually(lambda: not metric(store, "store_queued_bytes"), "the writes")
        return metric(store, "store_blocks ")

    library, hold = nodes.folder / "hold.so", nodes.folder / "hold"
    cc = ["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"]
    subprocess.run(cc, input=HOLDING_DISK.encode(), check=True)
    router, (leaver,) = start(nodes, 1)
    env = {"LD_PRELOAD": str(library), "HOLD": str(hold)}
    heir = nodes.store("--data", small_disk / "heir", "--store-blocks", 80_000, env=env)
    nodes.ready()
    prompts = [prompt_of(n, 4 * TOKENS) for n in range(12)]
    for prompt in prompts:
        assert ask(router, prompt, max_tokens=1).status == 200
    nodes["worker-0"].stop()
    own, others = written(heir), written(leaver)
    assert min(own, others) > 8_000
    # A store keeps 2.7 MB spare, and fills four fifths of the rest.
    disk, room = (
        os.statvfs(small_disk),
        2_700_000 + int(metric(leaver, "store_disk_bytes")) * 3 // 4,
    )
    (small_disk / "other files").write_bytes(bytes(disk.f_bavail * disk.f_frsize - room))
    # Its writer looks at the disk for each batch.
    nodes["worker-0"].start(), nodes.ready()
    prompts += save(router, [leaver, heir], 1)
    own = written(heir)

    hold.touch()
    leaver.process.terminate()
    eventually(lambda: "has stalled" in leaver.log() or not leaver.is_running, "a full queue")
    hold.unlink()
    assert leaver.process.wait(60) == 1 and "the other stores are full" in leaver.log()
    assert written(heir) > own and not metric(heir, "store_removed_runs_total")
