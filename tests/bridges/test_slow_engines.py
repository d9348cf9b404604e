"""Engines that are slow but healthy, or that were timed badly."""

import collections
import time

from cluster import eventually
from fleet import ask, metric
from stepping import Stepping
from test_stalls import bridged, has_answered, ids


def test_a_step_that_an_engines_rate_explains_is_no_stall(nodes):
    router, _ = bridged(nodes, 1, kind=Stepping, pace=400, has_events=False)
    assert has_answered(ask(router, ids(1, 2000), stream=True), 4)
    assert "has stalled" not in nodes["bridge-0"].log()


def test_a_slow_engine_that_freezes_within_such_a_step_is_noticed_in_three_seconds(nodes, pool):
    router, [engine] = bridged(nodes, 1, kind=Stepping, pace=400, has_events=False)
    pool.submit(ask, router, ids(1, 2000), stream=True)
    eventually(lambda: engine.seen, "the step to begin")
    engine.thawed.clear()
    eventually(lambda: not metric(nodes["bridge-0"], "bridge_engine_up"), "it to be noticed", 3)


def test_a_routine_trial_of_a_slow_engine_waits_for_a_prompt_that_came_during_it(nodes):
    def on_probe(_, body):
        if len(engine.tokens(body)) > 100:
            trials.append(time.monotonic())

    def on_request(*_):
        came.append(time.monotonic())
        time.sleep(2)

    trials, came = [], []
    router, [engine] = bridged(nodes, 1, on_request=on_request)
    # The next trial's first prompt shows the new pace.
    engine.pace, engine.on_probe = 400, on_probe
    eventually(lambda: len(trials) >= 3, "the stranger's prompt")
    assert has_answered(ask(router, ids(1, 30), stream=True), 4)
    assert not [it for it in trials if 0.5 < it - came[0] < 2]


def test_equal_engines_share_light_traffic_though_two_were_timed_beside_other_work(nodes):
    router = nodes.router()
    engines = [nodes.engine(owner="llamacpp", pace=it) for it in (6500, 7000, 13_400, 13_400)]
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()
    for engine in engines:
        engine.pace = 13_400
    served = collections.Counter(
        ask(router, ids(it, 1000), max_tokens=1).worker for it in range(80)
    )
    assert len(served) == 4 and min(served.values()) >= 4, served


def test_no_part_of_a_slice_is_computed_twice_in_an_engine_with_large_blocks(nodes, pool):
    def count_work(handler, body):
        time.sleep(0.015)
        if body.get("prompt", [])[:32] == old[:32]:
            cached = handler.rank.prefill(body["prompt"], body["cache_salt"])
            computed.append(len(body["prompt"]) - cached)
            usage = {"prompt_tokens": len(body["prompt"]), "completion_tokens": 1}
            usage["prompt_tokens_details"] = {"cached_tokens": cached}
            choice = {"index": 0, "text": "w0 ", "finish_reason": "length"}
            return handler.reply({"choices": [choice], "usage": usage})

    old, new, computed = ids(1, 20_960), ids(2, 30_000), []
    hooks = {"on_request": count_work, "on_probe": count_work}
    router, _ = bridged(nodes, 1, block=2096, pace=20_000, **hooks)
    assert ask(router, [*old, 7]).is_whole
    list(pool.map(lambda it: ask(router, ids(it, 20)), range(100, 132)))
    computed.clear()
    assert ask(router, old + new).is_whole
    assert len(computed) > 2 and sum(computed) == len(new), computed
