"""The figures that operators and autoscalers go by."""

import itertools
import json
import signal
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from clients import prompt_of
from cluster import eventually
from fleet import ask, metric, promise_soon, repeating, status_of
from world import sees


def health(router):
    return router.call("/status").json()["health"]["level"]


def fills(router, tokens):
    """One client keeps an engine computing prompts of this length."""
    seeds = itertools.count()
    with repeating(lambda: ask(router, prompt_of(next(seeds), tokens), max_tokens=1, stream=True)):
        promise_soon(lambda: metric(router, "saturation") > 0.7, "saturation to show", 20)


def test_an_engine_that_always_computes_short_prompts_is_full(nodes):
    router, engine = nodes.router(), nodes.engine()
    nodes.bridge(engine)
    nodes.ready()
    engine.pace = 4000
    fills(router, 1000)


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


def test_a_cell_that_only_forwards_has_no_outage(world):
    world.start("ab", worker=None)
    world.cells["b"].worker()
    # Requests that came sooner would be refused, and that is an outage.
    sees(world["a"].answers("/ready"), b="live")
    assert ask(world["a"], [1], "acme").status == 200
    promise_soon(lambda: health(world["a"]) != "outage", "the answers to count")


def test_a_router_that_wakes_lists_itself_as_live(nodes):
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    eventually(lambda: health(router) == "healthy", "health")
    callers = [HTTPConnection(urlsplit(router.admin).netloc, timeout=60) for _ in range(8)]
    for caller in callers:
        nodes.callback(caller.close)
        caller.request("GET", "/status")
        caller.getresponse().read()
    with router.paused():
        # Long enough for its last summary to lapse.
        time.sleep(4.2)
        for caller in callers:
            caller.request("GET", "/status")
    listed = [json.load(it.getresponse())["cluster"]["routers"] for it in callers]
    assert {own["state"] for (own,) in listed} == {"live"}
