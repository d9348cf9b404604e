"""A request that has had its error has its line in the log."""

from clients import prompt_of
from cluster import eventually
from fleet import ask, metric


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
