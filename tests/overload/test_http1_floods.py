"""Floods of requests that each take a connection."""

import contextlib
import http.client
import os
import socket
import time
from urllib.parse import urlsplit

from fleet import ask, key, known_bug, promise
from test_moves import starve

CONNECTIONS = 16


def spent_router(nodes, *flags):
    """It refuses every request of one tenant."""
    nodes.list_tenants("quiet", spent="requests_per_minute = 1")
    router, _ = nodes.router(*flags), nodes.worker()
    nodes.ready()
    assert ask(router, [1], "spent").status == 200
    return router


def test_a_refusal_gives_up_its_connection_only_while_there_is_none_for_a_newcomer(nodes):
    router = spent_router(nodes, "--max-connections", CONNECTIONS)

    def is_closed():
        link = http.client.HTTPConnection(urlsplit(router.url).netloc, timeout=60)
        links.callback(link.close)
        link.request("POST", "/v1/completions", b"{}", key("spent"))
        response = link.getresponse()
        assert response.status == 429 and b"rate_limit_exceeded" in response.read()
        return response.will_close

    with contextlib.ExitStack() as links:
        closed = [is_closed() for _ in range(CONNECTIONS)]
        assert any(closed) and not any(closed[: CONNECTIONS // 2])
        assert ask(router, [1], "quiet").status == 200


@known_bug("overloaded_router_refuses_late")
def test_more_requests_than_a_router_can_read_in_ten_seconds_are_refused_in_time(nodes, pool):
    """A router with a three-hundredth of a core stands for one with as many times the load."""
    router, count, replies = spent_router(nodes), 500, {}
    head = "POST /v1/completions HTTP/1.1\r\nhost: a\r\nauthorization: Bearer sk-spent-1\r\n"
    request, address = f"{head}content-length: 2\r\n\r\n{{}}".encode(), urlsplit(router.url)
    for thread in os.listdir(f"/proc/{router.process.pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), [max(os.sched_getaffinity(0))])
    with contextlib.ExitStack() as links:
        with router.paused():
            for _ in range(400):
                link = socket.create_connection((address.hostname, address.port), 60)
                links.enter_context(link).sendall(count * request)
                link.setblocking(False)
                replies[link] = b""
        starve(router, pool.submit(time.sleep, 10), 0.3, 0.001)
        with router.paused():
            for link in replies:
                with contextlib.suppress(BlockingIOError):
                    replies[link] = link.recv(1 << 20)
    refused = sum(it.count(b" 429 ") for it in replies.values())
    assert router.is_running
    promise(refused >= len(replies) * count // 4, refused)
