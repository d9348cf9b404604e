"""The figure that an autoscaler follows comes from what workers do."""

import itertools

import pytest
from clients import expected, prompt_of, quillpath
from cluster import eventually
from fleet import ask, credit, metric, repeating


def status(router):
    return router.call("/status").json()


@pytest.mark.parametrize("kind", ["stand-in", "engine"])
def test_a_fleet_that_computes_for_clients_who_give_up_is_full_and_unwell(nodes, kind):
    nodes.list_tenants("hasty", "calm")
    router, seeds = nodes.router(), itertools.count()
    nodes.bridge(nodes.engine(pace=15_000)) if kind == "engine" else nodes.worker()
    nodes.ready()
    assert ask(router, [1] * 40, "calm").status == 200

    def give_up():
        ask(router, prompt_of(next(seeds), 24_000), "hasty", stream=True, timeout=1)

    def is_shown():
        return metric(router, "health") > 0 and metric(router, "saturation") >= 0.9

    with repeating(give_up, give_up):
        eventually(is_shown, "the figures")
        eventually(lambda: metric(router, "abandoned_tokens_total") > 50_000, "the cost")
        assert "of compute, for clients that" in quillpath("status", "--admin", router.admin).stdout
    tenants = status(router)["cluster"]["tenants"]
    costs = [
        (it["name"], it["abandoned_tokens"] > 0, it["cancelled_per_second"] > 0) for it in tenants
    ]
    assert costs == [("hasty", True, True), ("calm", False, False)]
    if kind == "stand-in":
        computed = 'worker_tokens_total{source="computed"}'

        def counted_share():
            return metric(router, "abandoned_tokens_total") / metric(nodes["worker-0"], computed)

        eventually(lambda: 0.9 < counted_share() <= 1, "the worker's own count")


def test_one_tenant_that_keeps_giving_up_is_no_outage_while_others_are_answered(nodes):
    nodes.list_tenants("hasty", "calm")
    router, _, seeds = nodes.router(), nodes.worker(), itertools.count()
    nodes.ready()

    def client(tenant, tokens, timeout):
        return lambda: ask(router, prompt_of(next(seeds), tokens), tenant, timeout=timeout)

    def outnumbered():
        seen = status(router)
        (model,) = seen["cluster"]["models"]
        return model["timed_out"] > 1.5 * model["requests"]["answered"] > 10 and seen["health"]

    with repeating(client("calm", 2000, 60), *[client("hasty", 6000, 0.2)] * 4):
        health = eventually(outnumbered, "most requests to time out")
    assert health["level"] == "degraded" and "time out" in str(health["problems"]), health


def test_streams_that_slow_each_other_down_fill_an_engine(nodes):
    router, engine = nodes.router(), nodes.engine(token_time=0.02)
    nodes.bridge(engine)
    nodes.ready()

    def stream(tokens):
        assert ask(router, [1] * 40, max_tokens=tokens, stream=True).is_whole

    stream(100)
    decoding = 'resource_saturation{model="coder",resource="decoding"}'
    assert metric(router, decoding) == 0
    engine.token_time = 0.2
    with repeating(*[lambda: stream(10)] * 4):
        eventually(lambda: metric(router, decoding) > 0.7, "the streams to count")
        assert metric(router, "saturation") > 0.7


def test_a_new_worker_fetches_a_busy_fleets_hot_prefix_and_takes_its_requests(nodes):
    nodes.list_tenants("acme", "globex")
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    prefix, seeds, answers = prompt_of("hot", 24_000), itertools.count(), []

    def turn():
        prompt = prefix + prompt_of(next(seeds), 1500)
        answers.append((prompt, ask(router, prompt, "acme", max_tokens=4)))

    with repeating(turn, turn):
        eventually(lambda: metric(router, "saturation") > 0.5, "the fleet to be busy")
        # These take over 3 s. A worker that links sooner after the first is no newcomer.
        eventually(lambda: len(answers) >= 20, "the fleet to have gathered")
        # It is too slow for any request to be worth a copy, until it has fetched one unasked.
        new = nodes.worker("--speed", 0.2)
        eventually(lambda: credit(router, prefix, "acme").get(new.name) == 24_000, "its copy")
        assert not [it for it in answers if it[1].worker == new.name]
        new.call("/test/speed", {"speed": 1})
        taken = eventually(lambda: [it for it in answers if it[1].worker == new.name], "its turn")
    prompt, first = taken[0]
    assert first.text == expected(prompt, 4)
    assert first.headers["x-quillpath-tokens"] == "fast=24000,peer=0,store=0,computed=1500"
    assert new.holders("globex", prefix) == []
    assert len(nodes.logged(router)) == len(answers)
