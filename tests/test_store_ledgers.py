"""A store can bring back what routers have ordered, and can order nothing itself."""

import json
import shutil
from pathlib import Path

import pytest
from clients import quillpath
from cluster import eventually
from fleet import credit, known_bug, live_at, promise
from tenancy import awaits, cached, forget, list_keys, pending, purge, takes
from test_members import empty, write_checked
from test_removals import PROMPT, WHOLE, remove
from test_rival_ledgers import disk_of_an_earlier_cluster
from test_secrets import secrets


def start(nodes):
    """The store has only a store's secret."""
    list_keys(nodes, acme=["a"], other=["o"])
    whole, part = (("--cluster-secret-file", it) for it in secrets(nodes))
    started = nodes.router(*whole), nodes.worker(*whole), nodes.store(*part)
    nodes.ready()
    return started


def is_turned_away(router, store):
    def is_named():
        return store.name in router.call("/status").json()["misconfigured"]

    eventually(lambda: is_named() or store.name in live_at(router), "the store to dial")
    return is_named()


def await_listing(store, *others):
    """Waits until a store has saved a ledger that lists these stores' folders."""
    path = Path(store.data) / "ledger.json"
    eventually(
        lambda: path.exists() and all(f"{it.name}:/" in path.read_text() for it in others),
        "the list",
    )


def forge_another_purge(nodes, router, store):
    assert purge(router, "acme").returncode == 0
    store.stop()
    eventually(lambda: store.name not in live_at(router), "the store to leave")
    path = nodes.folder / store.name / "ledger.json"
    ledger = json.loads(path.read_text())["contents"]
    ((shard,),) = (book["tenures"].values() for book in ledger["facts"].values())
    (tenure,) = shard.values()
    tenure["purges"][0][1] += 1
    write_checked(path, ledger)


def test_a_store_cannot_make_a_purge_up(nodes):
    router, _, store = start(nodes)
    forge_another_purge(nodes, router, store)
    cached(router, "a", PROMPT)
    assert is_turned_away(router, store.start()) and cached(router, "a", PROMPT) == WHOLE
    assert awaits(purge(router, "other"), store.name)


@known_bug("empty_router_believes_any_store")
def test_a_store_cannot_make_a_purge_up_for_a_router_with_an_empty_folder(nodes):
    router, worker, store = start(nodes)
    forge_another_purge(nodes, router, store)
    router.stop(), worker.stop(), empty(nodes, router), router.start().answers("/ready")
    promise(is_turned_away(router, store.start()))


def test_a_restored_store_brings_a_removal_back_to_a_router_with_an_old_folder(nodes):
    router, worker, store = start(nodes)
    folder, backup = nodes.folder / router.name, nodes.folder / "backup"
    cached(router, "o", PROMPT)
    eventually(lambda: store.holders("other", PROMPT), "the save")
    router.stop(), shutil.copytree(folder, nodes.folder / "old"), router.start(), nodes.ready()
    remove(nodes, router, "acme")
    [it.stop() for it in nodes.nodes]
    assert quillpath("store", "backup", "--data", store.data, "--to", backup).returncode == 0
    empty(nodes, store), empty(nodes, router), (nodes.folder / "old").rename(folder)
    assert quillpath("store", "restore", "--data", store.data, "--from", backup).returncode == 0
    router.start(), worker.start(), nodes.ready()
    assert takes(router, "a")
    assert not is_turned_away(router, store.start()) and not takes(router, "a")


def test_another_clusters_purges_count_only_once_its_disk_is_admitted(nodes):
    list_keys(nodes, acme=["a"])
    disk = disk_of_an_earlier_cluster(nodes, is_purged=True)
    router, _ = nodes.router(), nodes.worker()
    nodes.ready(), cached(router, "a", PROMPT)
    store = nodes.store("--data", disk)
    assert is_turned_away(router, store) and store.says("of another cluster")
    assert cached(router, "a", PROMPT) == WHOLE
    assert quillpath("node", "admit", store.name, "--admin", router.admin).returncode == 0
    nodes.ready()
    assert [cached(router, "a", PROMPT) for _ in range(2)] == [0, WHOLE]


@known_bug("namesakes_disk_holds_up_purges")
def test_no_command_waits_for_the_members_that_a_namesake_clusters_disk_lists(nodes):
    list_keys(nodes, acme=["a"])
    other = nodes.router("--name", "router", "--data", nodes.folder / "elsewhere")
    store, gone = (nodes.store().answers("/ready") for _ in range(2))
    path = nodes.folder / store.name / "ledger.json"
    eventually(lambda: path.exists() and gone.name in path.read_text(), "the list")
    other.kill(), store.stop(), gone.stop()
    router = nodes.router("--name", "router")
    nodes.worker("--routers", router.listen), nodes.ready(), cached(router, "a", PROMPT)
    eventually(lambda: router.call("/status").json()["index"]["worker_blocks"], "its blocks")
    store.start("--routers", router.listen), nodes.ready()
    outcome = purge(router, "acme")
    assert outcome.returncode == 0 or awaits(outcome, gone.name)
    promise(outcome.returncode == 0)


@known_bug("namesakes_disk_holds_up_purges")
def test_no_command_waits_for_a_namesake_clusters_folder_that_another_store_runs_on(nodes):
    list_keys(nodes, acme=["a"])
    other = nodes.router("--name", "router", "--data", nodes.folder / "elsewhere")
    first = nodes.store().answers("/ready")
    await_listing(first, first)
    other.kill(), first.stop()
    disk = Path(first.data).rename(nodes.folder / "disk")
    router = nodes.router("--name", "router")
    flags = "--routers", router.listen
    nodes.worker(*flags), first.start(*flags)
    second = nodes.store(*flags)
    nodes.ready(), cached(router, "a", PROMPT)
    second.stop(), empty(nodes, second), disk.rename(second.data)
    second.start(), nodes.ready()
    outcome = purge(router, "acme")
    assert outcome.returncode == 0 or awaits(outcome, f"{first.name}:/")
    promise(outcome.returncode == 0)


@pytest.mark.parametrize(
    "has_removal", [False, pytest.param(True, marks=known_bug("namesakes_disk_unlists_member"))]
)
def test_a_namesake_clusters_disk_strikes_none_of_our_members_off(nodes, has_removal):
    list_keys(nodes, acme=["a"], other=["o"])
    router, _, down = nodes.router("--name", "router"), nodes.worker(), nodes.store()
    nodes.ready(), cached(router, "a", PROMPT), await_listing(down, down)
    eventually(lambda: router.call("/status").json()["index"]["worker_blocks"], "its blocks")
    down.kill()
    other = nodes.router("--name", "router", "--data", nodes.folder / "elsewhere")
    flags = "--routers", other.listen
    store = nodes.store(*flags).answers("/ready")
    nodes.store(*flags, "--name", down.name).answers("/ready").stop()
    eventually(lambda: forget(other, down.name) == 0, "its namesake to be forgotten")
    if has_removal:
        remove(nodes, other, "other")
    # The store saves this list after the strike.
    last = nodes.store(*flags).answers("/ready")
    await_listing(store, last), store.stop(), last.stop(), other.stop()
    for _ in range(2):
        store.start("--routers", router.listen).answers("/ready")
        promise(down.name in pending(purge(router, "acme")))
        store.stop()


def test_no_command_waits_for_the_members_that_another_clusters_disk_lists(nodes):
    list_keys(nodes, acme=["a"])
    other = nodes.router("--name", "elsewhere", "--data", nodes.folder / "elsewhere")
    store = nodes.store().answers("/ready")
    path = nodes.folder / store.name / "ledger.json"
    eventually(lambda: path.exists() and "elsewhere" in path.read_text(), "the list")
    other.kill(), store.stop()
    router = nodes.router()
    nodes.worker("--routers", router.listen), nodes.ready(), cached(router, "a", PROMPT)
    for _ in range(2):
        store.start("--routers", router.listen), nodes.ready()
        assert purge(router, "acme").returncode == 0
        store.stop()


def move_an_empty_router(nodes, router, worker):
    """It answers a request before any store dials. Returns the flags that lead a store to it."""
    [it.stop() for it in nodes.nodes]
    empty(nodes, router)
    listen = nodes.address()
    router.start("--listen", listen), worker.start("--routers", listen), nodes.ready()
    cached(router, "o", PROMPT)
    eventually(lambda: router.call("/status").json()["index"]["worker_blocks"], "its blocks")
    return "--routers", listen


@pytest.mark.parametrize("restarts", [False, True])
def test_a_late_store_brings_a_removal_to_a_router_that_has_moved(nodes, restarts):
    router, worker, store = start(nodes)
    remove(nodes, router, "acme")
    flags = move_an_empty_router(nodes, router, worker)
    if restarts:
        router.restart("--listen", flags[1]), nodes.ready()
    assert not is_turned_away(router, store.start(*flags)) and not takes(router, "a")


@pytest.mark.parametrize("is_purged", [False, True])
def test_a_late_store_brings_the_members_to_a_router_that_has_moved(nodes, is_purged):
    router, worker, down = start(nodes)
    late = nodes.store(
        "--cluster-secret-file", down.argv[down.argv.index("--cluster-secret-file") + 1]
    )
    nodes.ready()
    path = nodes.folder / late.name / "ledger.json"
    eventually(lambda: path.exists() and down.name in path.read_text(), "the list")
    assert not is_purged or purge(router, "acme").returncode == 0
    is_turned_away(router, late.start(*move_an_empty_router(nodes, router, worker)))
    assert down.name in pending(purge(router, "acme"))


def test_a_stopped_router_knows_its_store_after_another_has_lost_its_folder_and_moved(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    router, worker, store = nodes.router(), nodes.worker(), nodes.store()
    stopped = nodes.router("--join", router.listen)
    nodes.ready()
    path = Path(store.data) / "ledger.json"
    eventually(lambda: path.exists() and stopped.name in path.read_text(), "the list")
    stopped.stop()
    eventually(lambda: '"is_listed":false' in path.read_text(), "the strike")
    store.start(*move_an_empty_router(nodes, router, worker)).answers("/ready")
    remove(nodes, router, "acme")
    [it.kill() for it in (router, worker, store)]
    stopped.start().answers("/live")
    flags = "--routers", stopped.listen
    worker.start(*flags), stopped.answers("/ready")
    assert not is_turned_away(stopped, store.start(*flags)) and not takes(stopped, "a")


@pytest.mark.parametrize("disk", ["its own", "another's", "a copy of another's"])
def test_a_store_that_began_blank_still_brings_the_members_to_a_router_that_has_moved(nodes, disk):
    list_keys(nodes, acme=["a"], other=["o"])
    router, worker = nodes.router(), nodes.worker()
    late, other, down = stores = [nodes.store() for _ in range(3)]
    nodes.ready(), [await_listing(it, *stores) for it in stores]
    flags = move_an_empty_router(nodes, router, worker)
    late.start(*flags, "--data", nodes.folder / "blank").answers("/ready"), late.stop()
    data, moved = late.data, nodes.folder / "moved"
    if disk == "another's":
        data = Path(other.data).rename(moved)
    elif disk != "its own":
        data = shutil.copytree(other.data, moved)
    late.start(*flags, "--data", data).answers("/ready")
    other.start(*flags, "--data", nodes.folder / "new").answers("/ready")
    awaited = pending(purge(router, "acme"))
    original = f"{other.name}:{Path(other.data).resolve()}@"
    assert down.name in awaited
    assert disk == "another's" or any(it.startswith(original) for it in awaited)


def test_a_router_that_has_moved_lets_its_own_store_in_after_a_purge(nodes):
    router, worker, store = start(nodes)
    assert purge(router, "acme").returncode == 0
    cached(router, "a", PROMPT)
    eventually(lambda: store.name in credit(router, PROMPT, "acme"), "the save")
    assert not is_turned_away(router, store.start(*move_an_empty_router(nodes, router, worker)))
    # Those blocks' keys follow from the purge.
    eventually(lambda: store.name in credit(router, PROMPT, "acme"), "the purge to hold")
    assert cached(router, "o", PROMPT) == WHOLE and purge(router, "acme").returncode == 0


@known_bug("moved_router_turns_own_store_away")
def test_a_router_that_has_moved_and_served_a_purged_name_lets_its_own_store_in(nodes):
    router, worker, store = start(nodes)
    assert purge(router, "other").returncode == 0
    promise(not is_turned_away(router, store.start(*move_an_empty_router(nodes, router, worker))))
