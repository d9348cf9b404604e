"""Known bugs in how bridges share out seats and in how long credit lasts."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import eventually
from fleet import ask, credit, in_background, known_bug, promise
from test_stalls import bridged, ids


@known_bug("long_answers_refuse_quiet")
def test_a_quiet_tenant_gets_a_seat_when_long_answers_first_fill_a_vllm(nodes):
    seats = threading.Semaphore(8)

    def take_a_seat(handler, body):
        handler.rank.waiting.add(threading.get_ident())
        with seats:
            return handler.answer(body)

    nodes.list_tenants("quiet", "busy")
    router, [engine] = bridged(nodes, 1, on_request=take_a_seat)
    assert ask(router, ids(0, 300), "quiet", stream=True).is_whole
    for seed in range(1, 11):
        in_background(
            lambda it=seed: ask(router, ids(it, 300), "busy", stream=True, max_tokens=999)
        )
    eventually(lambda: len(engine.seen) > 7, "the seats to fill")
    time.sleep(2)
    promise(ask(router, ids(11, 300), "quiet", stream=True).is_whole)


@known_bug("scoring_piles_up")
def test_requests_that_cannot_hit_are_not_sent_to_the_holder_of_their_opening(nodes):
    """vLLM computes the whole prompt of a request with `prompt_logprobs`."""
    router, engines = bridged(nodes, 4, on_request=lambda handler, body: handler.answer(body, 0.5))
    opening = ids(0, 50_000)

    def score(seed):
        return ask(router, opening + ids(seed, 20), prompt_logprobs=1, max_tokens=2)

    assert score(1).is_whole
    eventually(lambda: credit(router, opening), "credit")
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(score, range(2, 10)))
    promise(max(len(engine.seen) for engine in engines) <= 4)


@known_bug("credit_without_events")
@pytest.mark.parametrize("is_idle", [False, True], ids=["no events", "left idle"])
def test_credit_ends_when_an_engine_empties_its_cache_and_does_not_say(nodes, is_idle):
    router, [engine] = bridged(nodes, 1, *["--let-engine-idle"] * is_idle, has_events=is_idle)
    prompt = ids(1, 2000)
    ask(router, prompt)
    eventually(lambda: credit(router, prompt), "credit")

    def publish_at_the_next_step(handler, _):
        handler.rank.publish({"type": "AllBlocksCleared"})

    engine.ranks[0].cache.clear()
    engine.on_probe = publish_at_the_next_step
    time.sleep(5)
    promise(not credit(router, prompt))


@known_bug("credit_on_a_damaged_store")
def test_credit_ends_when_a_stores_records_are_damaged(nodes):
    router, store, worker = nodes.router(), nodes.store(), nodes.worker()
    nodes.ready()
    prompt = ids(1, 8000)
    ask(router, prompt)
    worker.call("/test/spill", {})
    eventually(lambda: store.name in credit(router, prompt), "credit")
    store.restart()
    eventually(lambda: store.name in credit(router, prompt), "credit after the restart")
    files = list(Path(store.data).rglob("*.records"))
    assert files
    for file in files:
        with file.open("r+b") as records:
            records.write(bytes(file.stat().st_size))
    time.sleep(5)
    promise(store.name not in credit(router, prompt))
