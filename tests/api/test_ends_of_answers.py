"""An answer is under way until its last byte has been written."""

import contextlib
import http.client
import json

import pytest
from clients import expected
from cluster import eventually
from http2 import WINDOW_UPDATE, connected, frame, narrow_link

# Answers of 27 to 135 KB. Some are too long for the kernel's buffers, and fit in the router's.
TOKENS = range(3000, 16_000, 1500)


@pytest.fixture
def start(nodes):
    def start(*flags):
        router = nodes.router(*flags)
        nodes.worker("--decode-tokens-per-s", 1_000_000)
        nodes.ready()
        return router

    return start


def begun(stack, router, body, path="/v1/completions"):
    link = stack.enter_context(contextlib.closing(http.client.HTTPConnection("localhost")))
    link.sock = narrow_link(router)
    link.request("POST", path, json.dumps(body))
    return stack.enter_context(link.getresponse())


def completion(tokens):
    return {"prompt": [tokens], "max_tokens": tokens}


def crowd(stack, router):
    """Has a router with 64 connections close its idle ones several times over."""
    for _ in range(200):
        response = begun(stack, router, completion(1))
        assert response.status == 200 and response.read()


def is_right(body, tokens):
    return json.loads(body)["choices"][0]["text"] == expected([tokens], tokens, "default")


def test_a_full_router_keeps_a_connection_that_has_bytes_to_write(start):
    router = start("--max-connections", 64)
    with contextlib.ExitStack() as stack:
        responses = [begun(stack, router, completion(it)) for it in TOKENS]
        crowd(stack, router)
        for tokens, response in zip(TOKENS, responses, strict=True):
            assert is_right(response.read(), tokens)


def test_a_full_router_keeps_an_http2_connection_that_has_bytes_to_write(start):
    router = start("--max-connections", 64)
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(connected(router)) for _ in TOKENS]
        asked = zip(links, TOKENS, strict=True)
        streams = [link.post(completion(it)) for link, it in asked]
        for link, stream in zip(links, streams, strict=True):
            link.read_until(lambda stream=stream: stream.status)
        crowd(stack, router)
        for tokens, link, stream in zip(TOKENS, links, streams, strict=True):
            # This would reset a closed connection, and lose what the kernel has yet to send.
            link.link.sendall(frame(WINDOW_UPDATE, 0, 0, (1).to_bytes(4)))
            link.finish(stream)
            assert is_right(stream.body, tokens)


@pytest.mark.parametrize("is_streamed", [False, True], ids=["whole", "streamed"])
@pytest.mark.parametrize("is_http2", [False, True], ids=["HTTP/1", "HTTP/2"])
def test_an_answer_that_its_client_never_took_is_not_logged_as_answered(
    nodes, start, is_http2, is_streamed
):
    """Its last event, like the whole response, repeats long metadata. The client leaves there."""
    router, path = start(), "/v1/responses"
    labels = {"note": "word " * 60_000}
    body = {"input": "Hi", "metadata": labels, "max_output_tokens": 5, "stream": is_streamed}
    last = b"event: response.incomplete" if is_streamed else b"{"
    with contextlib.ExitStack() as stack:
        if is_http2:
            link = stack.enter_context(connected(router))
            stream = link.post(body, path=path)
            link.read_until(lambda: last in stream.body)
        else:
            response, got = begun(stack, router, body, path), b""
            while last not in got:
                assert (more := response.read(4096))
                got += more
    [line] = eventually(lambda: nodes.logged(router), "its line")
    assert (line["outcome"], line["output_tokens"]) == ("cancelled", 5)
