"""A request that has had its error has its line in the log."""

import threading

from clients import prompt_of
from cluster import eventually
from fleet import ask, known_bug, metric, promise
from test_accounts import with_engine


def test_a_refusal_has_its_line_though_its_worker_is_silent_and_the_router_is_killed(nodes, pool):
    nodes.list_tenants("acme", "other")
    router = nodes.router()
    proxy = nodes.proxy(router.listen)
    worker = nodes.worker("--speed", 0.1, "--routers", proxy.address)
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 30_000), "acme", max_tokens=1)
    eventually(lambda: metric(worker, "worker_blocks "), "the job")
    with proxy.cut():
        nodes.list_tenants("other")
        assert answer.result().status == 503
        router.kill()
    assert [it["tenant"] for it in nodes.logged(router)] == ["acme"]


@known_bug("error_line_lost_at_kill")
def test_an_error_has_its_line_though_an_engine_is_slow_to_count_its_prompt(nodes, pool):
    def on_probe(handler, body):
        if handler.path == "/tokenize" and body.get("prompt") == "Count me.":
            is_over.wait(60)

    def on_request(handler, body):
        has_arrived.set(), is_over.wait(60)
        return True

    is_over, has_arrived = threading.Event(), threading.Event()
    router, _ = with_engine(nodes, on_request=on_request, on_probe=on_probe)
    nodes.callback(is_over.set)
    # On a busy machine, one kill may come after the second that the count is given.
    for errors, tenant in enumerate(["first", "second", "third"], 1):
        router.kill(), nodes.list_tenants("other", tenant), has_arrived.clear()
        router.start(), nodes.ready()
        answer = pool.submit(ask, router, "Count me.", tenant, max_tokens=1)
        assert has_arrived.wait(30)
        nodes.list_tenants("other")
        assert answer.result().status == 503
        router.kill()
        promise(len(nodes.logged(router)) == errors)
