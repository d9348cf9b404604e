"""Known bugs in what stores keep, and in the credit for what is no longer of use."""

import time
from pathlib import Path

from clients import KEYS, prompt_of
from cluster import eventually
from fleet import ask, credit, known_bug, metric, promise
from releases.record import ENGINE_PROMPT, add_engine, ask_engine
from test_stalls import bridged, ids
from test_store_damage import TOKENS

#: The promised time within which credit ends.
CREDIT_SECONDS = 5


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
