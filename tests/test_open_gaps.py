"""Open bugs that show only for a while after some change. A slow machine may miss them."""

import random
import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import Broken, ask, credit, live_at, metric, promise, repeating
from test_canaries import canary, share
from test_isolation import serve, tokens
from test_trials import is_served_from_cache


def may_show(name):
    return pytest.mark.xfail(reason=name, raises=Broken, strict=False)


@may_show("busy_engine_passes_salt_trial")
def test_an_engine_that_is_replaced_with_no_sign_leaks_nothing_before_the_next_trial(nodes):
    engine, secret = nodes.engine(has_events=False), tokens(1100)
    router, _ = serve(nodes, engine)
    engine.honours_salts = False
    ask(router, secret, "acme", max_tokens=1)
    strangers = ask(router, secret, "globex", max_tokens=1)
    promise(not is_served_from_cache(strangers), strangers.body)


@may_show("resumed_stream_is_new_work")
def test_a_stream_that_its_client_resumes_where_it_is_cold_goes_ahead_of_new_work(nodes):
    def open_conversation():
        ask(router, random.choices(range(50_000), k=6000), max_tokens=1)
        time.sleep(0.3)

    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    prompt = prompt_of(1, 15_000)
    _, event_id, _ = ask(router, prompt, stream=True, on_event=lambda _: True).events[0]
    eventually(lambda: not metric(worker, "worker_open_jobs"), "the job to end")
    worker.call("/reset_prefix_cache", b"")
    with repeating(*[open_conversation] * 40):
        # An overload may be shed once it has lasted for 2 s.
        time.sleep(3)
        resumed = ask(router, prompt, stream=True, headers={"last-event-id": event_id})
        router.kill()
    assert resumed.status in (200, 429, 503), resumed.body
    promise(resumed.is_whole, resumed.body)


@may_show("restarted_router_misses_store")
def test_a_router_with_a_divided_index_credits_a_store_as_soon_as_it_is_ready(nodes):
    """The store is held up until then, so that it links after the worker."""

    def is_stored():
        ask(routers[0], prompt, max_tokens=1)
        worker.call("/test/spill", b"")
        return store.name in credit(routers[0], prompt)

    routers = [nodes.router("--partition-from-workers", 1) for _ in range(8)]
    worker, store, prompt = nodes.worker(), nodes.store(), prompt_of(1, 8192)
    nodes.ready()
    eventually(lambda: sum(metric(it, "index_partitions") for it in routers) == 768, "partitions")
    eventually(is_stored, "the store's credit")
    routers[0].kill()
    with store.paused():
        routers[0].start().answers("/ready")
        own, peers = credit(routers[0], prompt), credit(routers[1], prompt)
    promise(store.name in own or store.name not in peers, (own, peers))


@may_show("unset_share_stays")
def test_a_share_that_is_unset_ends_even_while_its_version_has_no_bridge(nodes):
    router = nodes.router()
    _, bridge = canary(nodes)
    assert "v2: 70%" in share(router, "v2=70").stdout
    bridge.kill()
    eventually(lambda: bridge.name not in live_at(router), "the bridge to be missed")
    unset = share(router, "v2=unset")
    assert "v1: " in unset.stdout, unset.stderr
    promise("v2: 70%" not in unset.stdout, unset.stdout)
