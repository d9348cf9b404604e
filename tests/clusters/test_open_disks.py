"""Known bugs of what nodes keep on their disks, and of how they measure those."""

import subprocess

import pytest
from cluster import eventually
from fleet import ask, known_bug, promise, promise_soon, status_of
from tenancy import forget, purge


@known_bug("waiting_router_does_not_save_forget")
def test_a_forget_that_succeeds_at_a_waiting_router_outlasts_its_restart(nodes):
    first = nodes.router()
    second = nodes.router("--join", first.listen)
    store, worker = nodes.store(), nodes.worker()
    nodes.ready()
    # This succeeds only once every member has saved a ledger that lists them all.
    eventually(lambda: purge(first, "default").returncode == 0, "a confirmed command")
    first.stop(), second.kill(), store.kill(), worker.kill()
    first.start()
    promise_soon(lambda: "node forget" in first.log(), "the router to say that it waits", 30)
    if forget(first, second.name) == 0:
        first.restart()
        promise(forget(first, store.name) == 0)
        worker.start()
        promise_soon(lambda: ask(first, [1], max_tokens=1).is_whole, "an answer", 8)


@known_bug("store_measures_the_wrong_disk")
def test_a_store_takes_a_size_that_fits_the_separate_disk_of_its_blocks(nodes):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    router = nodes.router()
    # It only lends its command line, and dials no router.
    (store := nodes.store("--routers", nodes.address())).kill()
    (own := nodes.folder / "own").mkdir(), (blocks := nodes.folder / "blocks").mkdir()
    script = f"mount -t tmpfs -o size=40m x {own} && mount -t tmpfs -o size=200m x {blocks}"
    script += f' && ln -s {blocks} {own}/blocks-v3 && exec "$0" "$@"'
    store.argv[:0] = ["unshare", "-rm", "sh", "-c", script]
    store.start("--routers", router.listen, "--data", own, "--store-bytes=100MB")
    eventually(lambda: not store.is_running or status_of(f"{store.admin}/ready") == 200, "a start")
    promise(store.is_running, store.log())
