"""What HTTP/2 clients need of a router."""

import contextlib
import json
import socket
from urllib.parse import urlsplit

import h2.connection
import h2.events
import h2.exceptions
import pytest
from fleet import known_bug, pair, promise


@pytest.fixture
def router(nodes):
    router = nodes.router()
    nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    return router


def events_of(router, headers=(), body=None):
    """What comes for a completion, until nothing has for three seconds."""
    client = h2.connection.H2Connection()
    client.initiate_connection()
    target = {":method": "POST", ":scheme": "http", ":authority": "localhost"}
    client.send_headers(1, [*target.items(), (":path", "/v1/completions"), *headers])
    if body:
        client.send_data(1, json.dumps(body).encode(), end_stream=True)
    link = socket.create_connection(pair(urlsplit(router.url).netloc), 3)
    with link, contextlib.suppress(TimeoutError):
        while True:
            link.sendall(client.data_to_send())
            if not (data := link.recv(1 << 16)):
                return
            try:
                yield from client.receive_data(data)
            except h2.exceptions.ProtocolError:
                # This library takes no frame after any GOAWAY.
                yield h2.events.ConnectionTerminated()


@known_bug("h2_expect_continue")
def test_a_client_that_expects_100_gets_it(router):
    events = events_of(router, [("content-length", "2000000"), ("expect", "100-continue")])
    promise(any(isinstance(it, h2.events.InformationalResponseReceived) for it in events))


@known_bug("drain_breaks_sdk_over_h2")
def test_a_drain_lets_pythons_http2_client_finish_its_stream(router):
    for event in events_of(router, body={"prompt": "Hi", "max_tokens": 50, "stream": True}):
        promise(not isinstance(event, h2.events.ConnectionTerminated))
        if isinstance(event, h2.events.ResponseReceived):
            router.process.terminate()
        if isinstance(event, h2.events.StreamEnded):
            return
    pytest.fail("the stream never ended")
