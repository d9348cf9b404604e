"""Only a command erases a tenant, and what it has confirmed stays true."""

import os
import shutil

import pytest
from clients import prompt_of, quillpath
from cluster import eventually, request
from fleet import metric
from tenancy import (
    awaits,
    cached,
    change,
    forget,
    id_of,
    in_term,
    list_keys,
    purge,
    send,
    show,
    takes,
    tenant,
    with_id,
)
from test_purges import begin_stream
from test_store_damage import on_disk

pytestmark = pytest.mark.patient

PROMPT, WHOLE = prompt_of(1, 1025), 1024
BLOCKS = WHOLE // 16


def remove(nodes, router, name, absent=None):
    """The command edits a copy, so the routers' file keeps the entry, as one that lags does."""
    copy = shutil.copy(nodes.tenants, nodes.folder / "operators.toml")
    done = quillpath("tenant", "remove", name, "--tenants", copy, "--admin", router.admin)
    assert awaits(done, absent.name) if absent else done.returncode == 0, done


def prune(nodes, router):
    """Gives how many names there were."""
    names = router.call("/leftovers").json()["names"]
    tenant(nodes, "prune", "--yes", "--admin", router.admin)
    return len(names)


def filled(nodes, *flags):
    list_keys(nodes, acme=["a"], other=["o"])
    router, worker, store = nodes.router(*flags), nodes.worker(*flags), nodes.store(*flags)
    nodes.ready()
    assert [cached(router, key, PROMPT) for key in "ao"] == [0, 0]
    for name in ["acme", "other"]:
        eventually(lambda it=name: on_disk(store, it, [PROMPT]), "the save")
    return router, worker, store


def test_a_removal_ends_streams_and_refuses_keys_at_a_router_whose_file_lags(nodes, pool):
    list_keys(nodes, acme=["a"], other=["o"])
    near, far, _ = nodes.router(), nodes.router(), nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    cached(near, "a", PROMPT)
    stream, bystander = begin_stream(pool, far, "a", 1000), begin_stream(pool, far, "o", 60)
    remove(nodes, near, "acme")
    refused = send(far, "a", PROMPT)
    assert refused.status == 401 and "was removed" in refused.body, refused
    assert "event: error" in stream.result().body and bystander.result().is_whole
    change(nodes, far, acme=in_term(1, "a"))
    assert [cached(far, "a", PROMPT) for _ in range(2)] == [0, WHOLE]


#: The entry in a file that lags, whether a command gave it an id, and the edit that it missed.
EARLIER_ENTRIES = {
    "before a migration": (["a", "b"], False, ("keys", "id = 'old-0-00000000000000ff'\nkeys")),
    "before a key was added by hand": (["a", "b"], False, ("'b'", "'b', 'c'")),
    "before a key was dropped by hand": (["a", "b"], False, (", 'b'", "")),
    "with an id, before a key was added by hand": (["a"], True, ("'a'", "'a', 'b'")),
    "with an id, before a shut-out": (["a"], True, ("'a'", "")),
}


@pytest.mark.parametrize("story", EARLIER_ENTRIES)
def test_a_removed_key_stops_where_a_file_lags_from_before_its_id_changed(nodes, story):
    keys, has_id, edit = EARLIER_ENTRIES[story]
    list_keys(nodes, acme=keys, other=["o"])
    if has_id:
        tenant(nodes, "keep", "acme")
    copy = shutil.copy(nodes.tenants, nodes.folder / "copy.toml")
    nodes.tenants.write_text(copy.read_text().replace(*edit, 1))
    near, far, _ = nodes.router(), nodes.router("--tenants", copy), nodes.worker()
    nodes.ready()
    assert takes(far, "a")
    tenant(nodes, "remove", "acme", "--admin", near.admin)
    refused = send(far, "a", PROMPT)
    assert refused.status == 401 and "was removed" in refused.body and takes(far, "o"), refused

    for key, entry in [("a", with_id("next", "a")), ("x", "keys = ['x', 'y']")]:
        show(far, copy, f"[tenants.acme]\n{entry}")
        assert not takes(far, key)
        show(far, copy, f"[tenants.acme]\n{entry}\nterm = 1")
        assert [cached(far, key, PROMPT) for _ in range(2)] == [0, WHOLE]


@pytest.mark.parametrize("survivor", ["router", "worker", "store"])
def test_a_removal_reaches_a_late_store_from_any_one_node_that_knew(nodes, survivor, fast_clock):
    router, worker, late = filled(nodes)
    late.stop()
    store = nodes.store()
    nodes.ready()
    remove(nodes, router, "acme", absent=late)
    for node in [router, worker, store]:
        if node.role != survivor:
            node.kill()
            shutil.rmtree(nodes.folder / node.name, ignore_errors=True)
            node.start(env=fast_clock)
    if survivor == "worker":
        # A worker's copy may lack what a listed store knows, so the router waits for that.
        assert router.says("one of", late.name)
    else:
        nodes.ready()
        assert on_disk(late, "acme", [PROMPT]) and not takes(router, "a")
    late.start()
    nodes.ready()
    eventually(lambda: not on_disk(late, "acme", [PROMPT]), "the erasure")
    assert on_disk(late, "other", [PROMPT]) and not takes(router, "a")


def test_a_router_that_was_cut_off_from_a_removal_ends_its_streams_when_it_hears(nodes, pool):
    list_keys(nodes, acme=["a"])
    near, far = nodes.router(), nodes.router()
    way = nodes.proxy(far.listen)
    far.restart("--advertise", way.address)
    nodes.worker("--routers", f"{near.listen},{way.address}", "--decode-tokens-per-s", 20)
    nodes.ready()
    stream = begin_stream(pool, far, "a", 2000)
    with way.cut():
        receipt = near.call("/remove", {"tenant": "acme", "id": id_of(nodes, "acme")}).json()
        assert receipt["pending"]
    assert "event: error" in stream.result().body
    eventually(lambda: not takes(far, "a"), "the key to be refused")


def test_a_removal_erases_the_ids_that_the_name_had_before(nodes):
    router, _, store = filled(nodes)
    change(nodes, router, acme=["b"], other=["o"])
    cached(router, "b", PROMPT)
    eventually(lambda: metric(store, "store_blocks ") == 3 * BLOCKS, "the third save")
    remove(nodes, router, "acme")
    assert metric(store, "store_blocks ") == BLOCKS and not on_disk(store, "acme", [PROMPT])


def test_a_deleted_entry_keeps_its_blocks_which_status_counts_until_they_are_pruned(nodes):
    def status():
        return quillpath("status", "--admin", router.admin).stdout

    router, worker, store = filled(nodes)
    assert "tenant prune" not in status()
    text = nodes.tenants.read_text()
    router.kill()
    list_keys(nodes, other=["o"])
    router.start("--data", nodes.folder / "empty")
    nodes.ready(), forget(router, router.name)
    assert f"hold {BLOCKS} blocks" in status() and "of 1 name" in status()
    (left,) = router.call("/leftovers").json()["names"]

    show(router, nodes.tenants, text)
    assert cached(router, "a", PROMPT) == WHOLE
    assert request(router.admin + "/prune", {"tags": [left["tag"]]}).status == 409

    change(nodes, router, other=["o"])
    assert prune(nodes, router) == 1 and "tenant prune" not in status()
    assert not on_disk(store, "acme", [PROMPT]) and metric(worker, "worker_blocks ") == BLOCKS
    show(router, nodes.tenants, text)
    assert [cached(router, key, PROMPT) for key in "ao"] == [0, WHOLE]


def test_a_store_that_does_not_answer_is_named_among_the_leftovers(nodes):
    router, _, store = filled(nodes)
    with store.paused():
        assert router.call("/leftovers").json()["pending"] == [store.name]


def test_nothing_is_left_over_without_a_tenants_file(nodes):
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    cached(router, "a", PROMPT)
    eventually(lambda: metric(store, "store_blocks "), "the save")
    assert not router.call("/leftovers").json()["names"]
    assert request(router.admin + "/prune", {"tags": [1]}).status == 409


@pytest.mark.parametrize("how", ["a removal that the store missed", "a prune afterwards"])
def test_blocks_of_an_earlier_secret_are_erased(nodes, how):
    secret = nodes.folder / "secret"
    secret.write_text("the first secret of this cluster")
    router, worker, store = filled(nodes, "--cluster-secret-file", secret)
    store.stop()
    if "removal" in how:
        remove(nodes, router, "acme", absent=store)
    router.stop(), worker.stop()
    secret.write_text("the second secret of this cluster")
    list_keys(nodes, other=["o"])
    for node in nodes.nodes:
        node.start()
    nodes.ready()
    # A store confirms this only once it has acted on the whole ledger.
    assert purge(router, "a-stranger", "--unlisted").returncode == 0
    assert prune(nodes, router) == ("prune" in how)
    assert not on_disk(store, "acme", [PROMPT]) and on_disk(store, "other", [PROMPT])


def test_a_routers_default_folder_keeps_a_removal_through_a_change_of_secret(nodes):
    secret, state = nodes.folder / "secret", {"XDG_STATE_HOME": str(nodes.folder / "state")}
    secret.write_text("the first secret of this cluster")
    router, worker, store = filled(nodes, "--cluster-secret-file", secret)
    router.kill()
    del router.argv[(at := router.argv.index("--data")) : at + 2]
    os.renames(nodes.folder / router.name, nodes.folder / "state/quillpath/routers" / router.name)
    router.start(env=state)
    nodes.ready(), store.stop()
    remove(nodes, router, "acme", absent=store)
    router.stop(), worker.stop()
    secret.write_text("the second secret of this cluster")
    assert on_disk(store.start().answers("/live"), "acme", [PROMPT])
    router.start(env=state)
    eventually(lambda: not on_disk(store, "acme", [PROMPT]), "the erasure")
    assert on_disk(store, "other", [PROMPT])


def test_a_removed_id_stays_closed_through_a_change_of_secret(nodes):
    secret = nodes.folder / "secret"
    secret.write_text("the first secret of this cluster")
    router, _, store = filled(nodes, "--cluster-secret-file", secret)
    change(nodes, router, acme=with_id("one", "a"), other=["o"])
    remove(nodes, router, "acme"), store.stop()
    eventually(lambda: forget(router, store.name) == 0, "the store to be forgotten")
    secret.write_text("the second secret of this cluster")
    assert takes(router.restart(), "o")
    assert not takes(router, "a") and "was removed" in send(router, "a", [1]).body
    change(nodes, router, acme=with_id("one", "earlier"), other=["o"])
    assert not takes(router, "earlier")
    change(nodes, router, acme=in_term(1, "a"), other=["o"])
    assert takes(router, "a")


@pytest.mark.parametrize("keeps_router", [True, False])
def test_a_purge_holds_after_a_restore_and_a_return_to_the_old_secret(nodes, keeps_router):
    def restart(text, *while_stopped):
        for node in nodes.nodes:
            node.stop()
        done = quillpath("store", *while_stopped, "--data", store.data)
        assert done.returncode == 0, done
        secret.write_text(f"the {text} secret of this cluster")
        keeps_router or shutil.rmtree(nodes.folder / router.name)
        for node in nodes.nodes:
            node.start()
        nodes.ready(), forget(router, router.name)

    secret, backup = nodes.folder / "secret", nodes.folder / "backup"
    secret.write_text("the first secret of this cluster")
    router, _, store = filled(nodes, "--cluster-secret-file", secret)
    restart("second", "backup", "--to", backup)
    assert purge(router, "acme").returncode == 0
    restart("first", "restore", "--from", backup, "--replace")
    eventually(lambda: not on_disk(store, "acme", [PROMPT]), "the erasure")
    assert cached(router, "a", PROMPT) == 0 and on_disk(store, "other", [PROMPT])


def test_a_purge_holds_under_an_old_secret_that_only_a_stopped_store_knew(nodes):
    secret = nodes.folder / "secret"
    secret.write_text("the first secret of this cluster")
    router, worker, store = filled(nodes, "--cluster-secret-file", secret)
    router.stop(), worker.stop(), store.stop(), shutil.rmtree(nodes.folder / router.name)
    secret.write_text("the second secret of this cluster")
    nodes.begin_again(router), router.start(), worker.start(), router.answers("/ready")
    assert purge(router, "acme").returncode == 0
    router.stop(), worker.stop()
    secret.write_text("the first secret of this cluster")
    router.start(), worker.start(), store.start(), nodes.ready()
    eventually(lambda: on_disk(store, "other", [PROMPT]), "the other's blocks")
    assert cached(router, "a", PROMPT) == 0
    eventually(lambda: not on_disk(store, "acme", [PROMPT]), "the erasure")
