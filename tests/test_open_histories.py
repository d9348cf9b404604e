"""Open bugs in what is known of an engine's past."""

import threading
import time

from clients import quillpath
from cluster import eventually
from fleet import ask, known_bug, promise, promise_soon
from test_engine_history import LEAKY, LLAMA, Dated, await_hits, find_out, hits, mixed, use_directly
from test_isolation import serve, tokens


@known_bug("returning_cluster_hits_other_tenant")
def test_nobody_hits_what_an_engine_cached_while_its_bridge_was_away(nodes):
    engine = nodes.engine(**LLAMA)
    router, bridge = serve(nodes, engine)
    await_hits(router, "acme")
    bridge.stop()
    secret = use_directly(engine)
    bridge.start(), nodes.ready()
    eventually(lambda: hits(router, tokens(40), "acme") is not None, "an answer")
    promise(not hits(router, secret, "acme"))


@known_bug("purge_passes_lost_mixed_engine")
def test_a_purge_fails_while_the_bridge_of_a_mixed_engine_is_lost(nodes):
    router, engine, bridge, _ = mixed(nodes)
    nodes.bridge(nodes.engine(model="other")), nodes.ready()
    find_out(engine, bridge)
    assert quillpath("purge", "globex", "--admin", router.admin).returncode == 1
    bridge.kill()
    eventually(lambda: f"{bridge.name} has left" in router.log(), "its link's end")
    promise(quillpath("purge", "globex", "--admin", router.admin).returncode == 1)


@known_bug("fresh_engine_without_counters_is_refused")
def test_a_fresh_engine_that_counts_no_prompts_serves_its_first_tenant(nodes):
    router = nodes.router()
    page = f"process_start_time_seconds {time.time()}\n".encode()
    nodes.bridge(nodes.engine(metrics=lambda: page, **LEAKY)), nodes.ready()
    promise_soon(lambda: ask(router, [1], "acme").status == 200, "an answer")


@known_bug("slow_metrics_refuse_tenants")
def test_tenants_are_answered_while_their_engines_metrics_are_slow(nodes, pool):
    def dawdle(handler):
        if handler.path == "/metrics" and is_slow.is_set():
            time.sleep(6)

    is_slow = threading.Event()
    router, _ = serve(nodes, nodes.engine(Dated, on_get=dawdle))
    is_slow.set()
    answers = pool.map(lambda it: ask(router, tokens(40), it), ["acme", "globex"] * 3)
    promise({it.status for it in answers} == {200})
