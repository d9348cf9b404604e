"""Engines' answers when nodes wake from a pause in turn."""

import signal
import time
from concurrent.futures import wait

from cluster import eventually
from fleet import ask, promise
from test_places import frozen
from test_stalls import bridged, has_answered, ids


def test_an_unstreamed_answer_that_has_just_begun_outlives_a_pause_of_all_nodes(nodes, pool):
    """The router stops before the bridge's first report, and the engine wakes last."""
    router, [engine] = bridged(nodes, 1, token_time=0.1)
    engine.on_request = lambda *_: router.process.send_signal(signal.SIGSTOP)
    answer = pool.submit(ask, router, ids(1, 300), max_tokens=30)
    eventually(lambda: engine.seen, "the request")
    time.sleep(0.15)
    engine.on_request = lambda *_: None
    with frozen(engine):
        with nodes["bridge-0"].paused(), router.paused():
            time.sleep(8)
        time.sleep(2)
    assert answer.result().status in (200, 429, 503), answer.result()
    promise(has_answered(answer.result(), 30), answer.result().body)


def test_a_new_request_waits_for_a_bridge_that_wakes_after_its_router(nodes, pool):
    router, _ = bridged(nodes, 1)
    with nodes["bridge-0"].paused():
        with router.paused():
            time.sleep(3)
        answer = pool.submit(ask, router, ids(1, 300))
        wait([answer], 7)
    first = answer.result()
    assert has_answered(first, 4) or (first.status == 503 and "retry-after" in first.headers), first
    assert first.ended < 10
    eventually(lambda: has_answered(ask(router, ids(1, 300)), 4), "the next try")
    promise(first.status == 200, first.body)
