"""What one HTTP/2 stream may take from others."""

import contextlib
import statistics

import pytest
from cluster import request
from fleet import known_bug, promise
from http2 import DATA, END_HEADERS, HEADERS, SETTINGS, WIDE, Stream, connected, frame
from signer import Signer
from tenancy import list_keys


def begin(link, token):
    """Sends only the head of a connection's first request."""
    head = {":method": "POST", ":scheme": "http", ":authority": "localhost"}
    head |= {":path": "/v1/completions", "x-api-key": token, "content-length": "2000000"}
    link.link.sendall(frame(HEADERS, END_HEADERS, 1, link.encoder.encode(head)))
    return link.streams.setdefault(1, Stream(0))


@pytest.mark.parametrize("sent", [4, 1000], ids=["declared", "sent"])
def test_bodies_whose_keys_are_being_checked_get_nobody_refused(nodes, tmp_path, sent):
    with Signer(tmp_path) as signer, contextlib.ExitStack() as stack:
        list_keys(nodes, acme=["sk-acme"], people=f"keys = [{signer.rule()}]")
        router = nodes.router("--request-mib", 32)
        nodes.worker(), nodes.ready()

        def status(key):
            body = {"prompt": [1], "max_tokens": 1, "padding": " " * 1_500_000}
            return request(f"{router.url}/v1/completions", body, {"x-api-key": key}).status

        assert status(signer.token()) == 200
        # A router waits for a moment to see whether the provider has a new key.
        token = signer.token(kid="unknown")
        links = [stack.enter_context(connected(router)) for _ in range(40)]
        streams = [begin(link, token) for link in links]
        assert status("sk-acme") == 200
        for link in links:
            link.link.sendall(frame(DATA, 0, 1, b" " * 1000) * sent)
        assert status("sk-acme") == 200
        for link, stream in zip(links, streams, strict=True):
            link.read_until(lambda stream=stream: stream.status)
        assert {it.status for it in streams} == {401}


@known_bug("small_frames_reset_steady_readers")
def test_answers_that_wait_for_their_connection_come_in_long_frames(nodes):
    """Node's client takes a frame from each stream in turn, so short ones would fall behind."""
    router = nodes.router()
    nodes.worker("--decode-tokens-per-s", 1_000_000), nodes.ready()
    with connected(router, window=0) as link:
        streams = [link.post({"prompt": [it], "max_tokens": 4000}) for it in range(32)]
        link.read_until(lambda: all(it.status for it in streams))
        link.link.sendall(frame(SETTINGS, 0, 0, b"\0\4" + WIDE.to_bytes(4)))
        link.finish(*streams)
    assert {(it.status, it.reset) for it in streams} == {(200, None)}
    usual = statistics.median(len(it.body) / it.frames for it in streams)
    promise(usual > 5000, f"frames of {usual:.0f} bytes")
