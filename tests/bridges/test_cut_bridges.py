"""A request is not blamed for a bridge that turns out to have lost only its link."""

import threading

from cluster import eventually
from fleet import ask
from test_stalls import has_answered


def test_a_request_outlasts_two_cut_links_if_the_first_bridge_has_come_back(nodes, pool):
    def hold(handler, _):
        if len(held) < 2:
            held.append(handler.engine)
            return is_over.wait()

    held, is_over, router = [], threading.Event(), nodes.router()
    proxies = {nodes.engine(on_request=hold): nodes.proxy(router.listen) for _ in range(3)}
    for engine, proxy in proxies.items():
        nodes.bridge(engine, "--routers", proxy.address)
    nodes.callback(is_over.set)
    nodes.ready()
    answer = pool.submit(ask, router, [1] * 40)
    eventually(lambda: held, "an engine to get it")
    first = proxies[held[0]]
    first.target = nodes.address()
    first.reset()
    eventually(lambda: len(held) == 2, "the next engine to get it")
    first.target = router.listen
    nodes.ready()
    proxies[held[1]].close()
    assert has_answered(answer.result(), 4), answer.result().body
