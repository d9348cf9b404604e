"""Known bugs in the figures that operators and autoscalers go by."""

import itertools
import signal

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, known_bug, live_at, metric, promise, promise_soon, repeating, status_of
from test_canaries import HEADER, canary, share, versions


def health(router):
    return router.call("/status").json()["health"]["level"]


def fills(router, tokens):
    """One client keeps an engine computing prompts of this length."""
    seeds = itertools.count()
    with repeating(lambda: ask(router, prompt_of(next(seeds), tokens), max_tokens=1, stream=True)):
        promise_soon(lambda: metric(router, "saturation") > 0.7, "saturation to show", 20)


@known_bug("idle_version_hides_overload")
def test_engines_that_take_no_sessions_are_no_capacity(nodes):
    router = nodes.router()
    nodes.bridge(nodes.engine(pace=16_000), "--weights-version=v1")
    for _ in range(3):
        nodes.bridge(nodes.engine(pace=16_000), "--weights-version=v2", "--session-percent=0")
    nodes.ready()
    fills(router, 8000)


@known_bug("saturation_halves_with_short_prompts")
def test_an_engine_that_always_computes_short_prompts_is_full(nodes):
    router, engine = nodes.router(), nodes.engine()
    nodes.bridge(engine)
    nodes.ready()
    engine.pace = 4000
    fills(router, 1000)


@known_bug("unset_share_stays")
def test_a_share_that_is_unset_ends_even_while_its_version_has_no_bridge(nodes):
    router = nodes.router()
    _, bridge = canary(nodes)
    assert "v2: 70%" in share(router, "v2=70").stdout
    bridge.kill()
    eventually(lambda: bridge.name not in live_at(router), "the bridge to be missed")
    unset = share(router, "v2=unset")
    assert "v1: " in unset.stdout, unset.stderr
    promise("v2: 70%" not in unset.stdout, unset.stdout)


@known_bug("page_misleads")
def test_a_cluster_whose_only_router_drains_is_not_healthy(nodes, pool):
    router, _, seen = nodes.router(), nodes.worker("--decode-tokens-per-s", 10), []
    nodes.ready()
    pool.submit(ask, router, [1], max_tokens=600, stream=True, on_event=seen.append)
    eventually(lambda: seen, "a token")
    router.process.send_signal(signal.SIGTERM)
    eventually(lambda: status_of(f"{router.admin}/ready") == 503, "the drain")
    try:
        promise_soon(lambda: health(router) != "healthy", "the drain to show")
    finally:
        router.kill()


@known_bug("page_misleads")
def test_a_cell_that_only_forwards_has_no_outage(world):
    world.start("ab", worker=None)
    world.cells["b"].worker()
    world["a"].answers("/live")
    eventually(lambda: ask(world["a"], [1], "acme").status == 200, "an answer")
    promise_soon(lambda: health(world["a"]) != "outage", "the answers to count")


@known_bug("stalling_canary_looks_perfect")
@pytest.mark.parametrize(
    "client", [{"stream": True, "timeout": 3}, {}], ids=["leaves", "unstreamed"]
)
def test_a_version_that_keeps_its_clients_waiting_shows_that(nodes, client):
    def is_shown():
        row = versions(router)["v2"]
        return row.get("timed_out") or (row["first_token_seconds"] or {"p99": 0})["p99"] > 2

    router = nodes.router()
    engine, _ = canary(nodes, on_request=lambda handler, body: handler.answer(body, 6))
    ask(router, [1], headers={HEADER: "v2"}, **client)
    assert engine.seen
    promise_soon(is_shown, "the wait to show")
