"""What clients need of a router's HTTP."""

import contextlib
import http.client
import itertools
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import h2.connection
import h2.events
import h2.exceptions
import h2.settings
import httpx2
import pytest
from cluster import eventually
from fleet import ask, pair, promise, status_of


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


def test_a_client_that_expects_100_gets_it(router):
    events = events_of(router, [("content-length", "2000000"), ("expect", "100-continue")])
    promise(any(isinstance(it, h2.events.InformationalResponseReceived) for it in events))


def test_a_drain_lets_pythons_http2_client_finish_its_stream(router):
    for event in events_of(router, body={"prompt": "Hi", "max_tokens": 50, "stream": True}):
        promise(not isinstance(event, h2.events.ConnectionTerminated))
        if isinstance(event, h2.events.ResponseReceived):
            router.process.terminate()
        if isinstance(event, h2.events.StreamEnded):
            return
    pytest.fail("the stream never ended")


@pytest.mark.parametrize("table", [0, 100, 2000, 65536])
def test_a_100_suits_the_size_of_the_clients_table_of_headers(router, table):
    client = h2.connection.H2Connection()
    client.initiate_connection()
    client.update_settings({h2.settings.SettingCodes.HEADER_TABLE_SIZE: table})
    target = {":method": "POST", ":scheme": "http", ":authority": "localhost"}
    head = [*target.items(), (":path", "/v1/completions"), ("expect", "100-Continue")]
    with socket.create_connection(pair(urlsplit(router.url).netloc), 10) as link:

        def status_in(kind):
            while True:
                link.sendall(client.data_to_send())
                data = link.recv(1 << 16)
                assert data
                for event in client.receive_data(data):
                    if isinstance(event, kind):
                        return dict(event.headers)[b":status"]

        for stream, size in {1: None, 3: None, 5: None, 7: 4096, 9: 3000, 11: 0, 13: 50}.items():
            if size is not None:
                client.update_settings({h2.settings.SettingCodes.HEADER_TABLE_SIZE: size})
            client.send_headers(stream, head)
            assert status_in(h2.events.InformationalResponseReceived) == b"100"
            client.send_data(stream, b'{"prompt": "Hi", "max_tokens": 1}', end_stream=True)
            assert status_in(h2.events.ResponseReceived) == b"200"


def test_a_drain_breaks_none_of_the_answers_on_a_busy_python_connection(nodes):
    router = nodes.router("--drain-s", 20)
    nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    client = httpx2.Client(base_url=router.url, http1=False, http2=True, trust_env=False)
    short = {"prompt": "Hi", "max_tokens": 1}
    long = {"prompt": "Hi", "max_tokens": 250, "stream": True}
    with client, client.stream("POST", "/v1/completions", json=long) as stream:
        router.process.terminate()
        eventually(lambda: status_of(router.url + "/health") is None, "the drain")
        assert client.post("/v1/completions", json=short).status_code == 200
        eventually(lambda: client.post("/v1/completions", json=short).status_code == 503, "a 503")
        # The end of the answer and the GOAWAY are then read together.
        time.sleep(4)
        assert stream.read().endswith(b"data: [DONE]\n\n")
    assert router.process.wait(10) == 0


def half_closed(router, version="1.1", **fields):
    body = json.dumps({"prompt": "Hi", **fields})
    head = f"POST /v1/completions HTTP/{version}\r\nhost: localhost\r\ncontent-length: {len(body)}"
    link = socket.create_connection(pair(urlsplit(router.url).netloc), 20)
    link.sendall(f"{head}\r\n\r\n{body}".encode())
    link.shutdown(socket.SHUT_WR)
    return link


def test_a_client_that_shuts_down_its_sending_half_gets_its_whole_answer(router):
    def answer(kind):
        version, stream, tokens = kind
        with half_closed(router, version, stream=stream, max_tokens=tokens) as link:
            response = http.client.HTTPResponse(link)
            response.begin()
            body = response.read().decode()
        parts = [it.partition("data: ")[2] for it in body.splitlines()] if stream else [body]
        assert response.status == 200 and (not stream or "[DONE]" in parts)
        choices = (json.loads(it)["choices"] for it in parts if it.startswith("{"))
        text = "".join(it["text"] for some in choices for it in some)
        assert text == ask(router, "Hi", max_tokens=tokens).text

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(answer, itertools.product(["1.0", "1.1"], [False, True], [1, 100])))


def test_a_half_closed_client_of_http_1_0_gets_large_events_whole(nodes):
    def on_request(handler, body):
        handler.open_stream()
        for _ in range(12):
            handler.say("x" * 500_000)
            time.sleep(0.15)
        handler.say("", "stop")
        return handler.close_stream()

    router = nodes.router()
    nodes.bridge(nodes.engine(on_request=on_request))
    nodes.ready()
    with half_closed(router, "1.0", stream=True) as link:
        time.sleep(3)
        response = http.client.HTTPResponse(link)
        response.begin()
        *events, last = response.read().decode().split("data: ")[1:]
    assert last.strip() == "[DONE]"
    assert sum(len(json.loads(it)["choices"][0]["text"]) for it in events) == 6_000_000
