"""Known bugs in what stores keep, and in the credit for what is no longer of use."""

import time
from pathlib import Path

from clients import KEYS, prompt_of
from cluster import eventually
from fleet import ask, credit, known_bug, metric, promise
from releases.record import ENGINE_PROMPT, add_engine, ask_engine
from test_stalls import bridged, ids
from test_store_damage import TOKENS
from test_store_restores import back_up, restore

#: The promised time within which credit ends.
CREDIT_SECONDS = 5


@known_bug("foreign_backup_bars_engines")
def test_another_clusters_backup_takes_no_engine_from_its_tenant(nodes):
    def serve(tenant):
        """Starts a cluster with a secret, folders and an engine of its own."""
        (secret := nodes.folder / tenant).write_text(f"the secret of the cluster that has {tenant}")
        flags = ["--cluster-secret-file", secret]
        router = nodes.router(*flags)
        flags += ["--routers", router.listen]
        store, worker = nodes.store(*flags), nodes.worker(*flags)
        nodes.bridge(nodes.engine(owner="llamacpp", model="one"), *flags).answers("/ready")
        store.answers("/ready"), worker.answers("/ready")
        eventually(lambda: ask(router, [1], tenant, model="one").status == 200, "the claim")

        def has_saved():
            ask(router, prompt_of(time.time(), 100), tenant, model="stand-in")
            return metric(store, "store_blocks ")

        eventually(has_saved, "a block")
        eventually(lambda: tenant in Path(store.data, "ledger.json").read_text(), "its ledger")
        store.stop()
        return router, store

    nodes.list_tenants("acme", "globex")
    (_, foreign), (router, store) = serve("globex"), serve("acme")
    backup = back_up(foreign.data, nodes.folder / "backup")
    assert restore(backup, store.data, "--replace").returncode == 0
    store.start().answers("/ready")
    time.sleep(CREDIT_SECONDS)
    promise(ask(router, [1], "acme", model="one").status == 200)


@known_bug("credit_without_events")
def test_credit_ends_when_an_engine_without_events_evicts_one_prompt(nodes):
    (router, [engine]), prompt = bridged(nodes, 1, has_events=False), ids(1, 2000)
    cache = engine.ranks[0].cache
    before = set(cache)
    ask(router, prompt)
    eventually(lambda: credit(router, prompt), "credit")
    for block in set(cache) - before:
        del cache[block]
    time.sleep(CREDIT_SECONDS)
    promise(not credit(router, prompt))


@known_bug("credit_on_a_damaged_store")
def test_credit_ends_when_a_stores_records_are_damaged(nodes):
    router, store, worker = nodes.router(), nodes.store(), nodes.worker("--speed", 100)
    nodes.ready()
    prompt = prompt_of(1, TOKENS)
    assert ask(router, prompt, max_tokens=1).status == 200
    eventually(lambda: credit(router, prompt).get(store.name) == TOKENS, "the save")
    store.restart(), worker.restart(), nodes.ready()
    eventually(lambda: credit(router, prompt) == {store.name: TOKENS}, "credit after the restart")
    [file] = Path(store.data).glob("*.records")
    with file.open("r+b") as records:
        records.write(bytes(file.stat().st_size))
    time.sleep(CREDIT_SECONDS)
    promise(not credit(router, prompt))


@known_bug("two_kinds_share_store_credit")
def test_a_store_has_no_credit_for_blocks_that_only_another_kind_of_engine_can_load(nodes):
    def is_credited():
        return store.name in credit(router, ENGINE_PROMPT, "acme", model="small")

    nodes.list_tenants("acme")
    router, store = nodes.router(), nodes.store()
    add_engine(nodes)
    ask_engine(router, KEYS["acme"])
    eventually(is_credited, "the save")
    (other := nodes.folder / "other.secret").write_text("a secret that sealed none of the blocks")
    bridge = nodes["bridge-0"].restart("--block-secret-file", other)
    nodes.ready()
    eventually(lambda: metric(bridge, "bridge_moves_blocks"), "the plug-in")
    time.sleep(CREDIT_SECONDS)
    promise(not is_credited())
