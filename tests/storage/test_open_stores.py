"""Known bugs in what stores keep, and in the credit for what is no longer of use."""

import time
from pathlib import Path

from clients import prompt_of
from cluster import eventually
from fleet import ask, credit, known_bug, promise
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
