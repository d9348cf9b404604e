"""A store can bring back what routers have ordered, and can order nothing itself."""

import json
import shutil
from pathlib import Path

import pytest
from clients import quillpath
from cluster import eventually
from fleet import live_at
from tenancy import awaits, cached, forget, list_keys, pending, purge, takes
from test_identity import empty, serves_nobody
from test_members import write_checked
from test_removals import PROMPT, WHOLE, remove
from test_secrets import secrets

pytestmark = pytest.mark.patient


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
    """Waits until a store has saved a ledger that lists these stores' disks."""
    path = Path(store.data) / "ledger.json"
    eventually(
        lambda: path.exists() and all(f"{it.name}:" in path.read_text() for it in others),
        "the list",
    )


def forge_another_purge(nodes, router, store):
    assert purge(router, "acme").returncode == 0
    store.stop()
    eventually(lambda: store.name not in live_at(router), "the store to leave")
    path = nodes.folder / store.name / "ledger.json"
    ledger = json.loads(path.read_text())["contents"]
    (shard,) = ledger["book"]["tenures"].values()
    (tenure,) = shard.values()
    tenure["purges"][0][1] += 1
    write_checked(path, ledger)


def test_a_store_cannot_make_a_purge_up(nodes):
    router, _, store = start(nodes)
    forge_another_purge(nodes, router, store)
    cached(router, "a", PROMPT)
    assert is_turned_away(router, store.start()) and cached(router, "a", PROMPT) == WHOLE
    assert awaits(purge(router, "other"), store.name)


def test_a_store_cannot_make_a_purge_up_for_a_router_with_an_empty_folder(nodes):
    router, worker, store = start(nodes)
    forge_another_purge(nodes, router, store)
    router.stop(), worker.stop(), empty(nodes, router), router.start().answers("/live")
    assert is_turned_away(router, store.start()) and serves_nobody(router)


def test_a_restored_store_brings_a_removal_back_to_a_router_with_an_old_folder(nodes):
    router, worker, store = start(nodes)
    folder, backup = nodes.folder / router.name, nodes.folder / "backup"
    cached(router, "o", PROMPT)
    eventually(lambda: store.holders("other", PROMPT), "the save")
    # A copy that keeps no times does not show what it is.
    router.stop(), shutil.copytree(folder, nodes.folder / "old", copy_function=shutil.copy)
    router.start(), nodes.ready()
    remove(nodes, router, "acme")
    [it.stop() for it in nodes.nodes]
    assert quillpath("store", "backup", "--data", store.data, "--to", backup).returncode == 0
    empty(nodes, store), empty(nodes, router), (nodes.folder / "old").rename(folder)
    assert quillpath("store", "restore", "--data", store.data, "--from", backup).returncode == 0
    router.start(), worker.start()
    assert serves_nobody(router)
    # The restored folder is another disk, which cannot speak for the lost one.
    store.start()
    assert serves_nobody(router) and forget(router, store.name) == 0
    assert not is_turned_away(router, store) and not takes(router.answers("/ready"), "a")


def test_an_unsealed_purge_holds_once_its_store_is_given_the_whole_secret(nodes):
    router, _, store = start(nodes)
    forge_another_purge(nodes, router, store)
    cached(router, "a", PROMPT)
    assert is_turned_away(router, store.start()) and store.says("whole cluster secret")
    store.restart("--cluster-secret-file", secrets(nodes)[0]), nodes.ready()
    assert [cached(router, "a", PROMPT) for _ in range(2)] == [0, WHOLE]


def test_a_stores_unsealed_members_count_for_nothing_and_its_copy_is_sealed_again(nodes):
    router, worker, store = start(nodes)
    await_listing(store, store), store.stop()
    path = Path(store.data, "ledger.json")
    ledger = json.loads(path.read_text())["contents"]
    made_up = {"edition": 0, "is_listed": True, "role": "store", "node": "made-up"}
    made_up["home"] = {"Unmigrated": ["", None]}
    ledger["members"]["disks"]["made-up:unmigrated"] = made_up
    write_checked(path, ledger)
    store.start(), nodes.ready(), remove(nodes, router, "acme")
    [it.stop() for it in nodes.nodes], empty(nodes, router)
    list_keys(nodes, acme=["a"], other=["o"])
    [it.start() for it in nodes.nodes], nodes.ready()
    assert takes(router, "o") and not takes(router, "a")


def test_an_empty_router_waits_for_the_members_that_its_store_lists(nodes):
    router, worker, down = start(nodes)
    late = nodes.store("--cluster-secret-file", secrets(nodes)[1])
    nodes.ready(), await_listing(late, down)
    [it.stop() for it in nodes.nodes], empty(nodes, router)
    router.start(), worker.start(), late.start(), nodes.ready()
    assert down.name in pending(purge(router, "acme"))
