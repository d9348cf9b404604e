"""A stand-in's job is cancelled while its client does not read, and starts again afterwards."""

import contextlib
import http.client
import itertools
import json
import socket
from urllib.parse import urlsplit

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, key, known_bug, metric, promise, repeating

BATCH = pytest.param("batch", marks=known_bug("slow_reader_is_cut_behind_new_work"))


@pytest.mark.parametrize("priority", ["interactive", BATCH])
def test_a_slow_readers_stream_goes_on_beside_another_tenants_flood(nodes, priority):
    nodes.list_tenants("flood", slow=f'priority = "{priority}"')
    router = nodes.router("--token-batch-ms", 0)
    worker = nodes.worker("--decode-tokens-per-s", 4000, "--blocks-per-worker", 3000)
    nodes.ready()
    statuses, seeds, received = [], itertools.count(1), bytearray()
    link = http.client.HTTPConnection(urlsplit(router.url).netloc, timeout=30)
    link.connect()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536)
    body = {"prompt": prompt_of(0, 3000), "max_tokens": 120_000, "stream": True}
    link.request("POST", "/v1/completions", json.dumps(body), key("slow"))

    def trickle_until(holds, what):
        def does():
            # A client that reads nothing at all would lose its connection.
            received.extend(response.read(1024))
            return holds()

        eventually(does, what, 90)

    def flood():
        statuses.append(ask(router, prompt_of(next(seeds), 4000), "flood", max_tokens=1).status)

    with contextlib.closing(link.getresponse()) as response:
        trickle_until(lambda: metric(worker, "worker_open_jobs") == 0, "the job's cancellation")
        with repeating(*[flood] * 8):
            trickle_until(lambda: statuses.count(200) > 30, "the flood to fill the cache")
            received.extend(response.read())
    last = received.split(b"\n\n")[-2]
    assert last == b"data: [DONE]" or last.startswith(b"event: error"), last
    promise(last == b"data: [DONE]", last)
