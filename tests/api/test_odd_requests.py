"""A request that is malformed, long or contrived harms only itself."""

import http.client
import json
import shutil
import socket
import subprocess
import types
from pathlib import Path

import pytest
from clients import expected
from cluster import eventually
from fleet import ask, pair
from http2 import connected

PROMPT, TOKENS = [1, 2, 3], 40
STREAMED = {"prompt": PROMPT, "max_tokens": TOKENS, "stream": True}
# The status, the fields, and how they are sent.
ODD = [
    (400, [("x-title", "\x1b[1m")], {}),
    (400, [("x-title", "\x7f")], {}),
    (400, [("X-Title", "notes")], {}),
    (400, [("", "notes")], {}),
    (400, [(":unknown", "notes")], {}),
    (400, [], {"path": b"/v1/models/caf\xe9"}),
    (400, [("connection", "close"), ("x-long", "a" * 20_000)], {"huffman": False}),
    (431, [("x-one", "a" * 35_000), ("x-two", "b" * 35_000)], {}),
    (431, [("x-long", "a" * 140_000)], {"huffman": False}),
    (431, [("x" * 900_000, "a")], {"huffman": False}),
    # All but the first take one byte each.
    (431, [("x-same", "a" * 4000)] * 5000, {}),
]


@pytest.fixture
def router(nodes):
    router = nodes.router()
    nodes.worker("--decode-tokens-per-s", 25)
    nodes.ready()
    return router


def text_of(stream):
    _, *events, last = stream.body.decode().split("data: ")
    assert last == "[DONE]\n\n"
    return "".join(json.loads(it.split("\n")[0])["choices"][0]["text"] for it in events)


def test_an_odd_head_is_refused_and_its_connection_goes_on(router):
    with connected(router) as gateway:
        answer = gateway.post(STREAMED)
        gateway.read_until(lambda: answer.body)
        for number, (status, fields, manner) in enumerate(ODD):
            # It joins the table after the odd field, and the next request takes it from there.
            name = ("x-request-id", f"request-{number}")
            odd = gateway.post({"prompt": PROMPT}, *fields, name, **manner)
            plain = gateway.post({"prompt": PROMPT, "max_tokens": 1}, name)
            gateway.finish(odd, plain)
            assert (odd.status, plain.status) == (status, 200), number
        gateway.finish(answer)
    assert text_of(answer) == expected(PROMPT, TOKENS, "default")


@pytest.fixture
def haproxy(nodes, router, tmp_path):
    """The shipped file, but it speaks HTTP/2 to the router and takes long heads."""
    address, shipped = nodes.address(), Path(__file__).parents[2] / "deploy/haproxy.cfg"
    settings = shipped.read_text().split("    # A router that is short of CPU lowers")[0]
    (tmp_path / "haproxy.cfg").write_text(
        "global\n    nbthread 1\n    maxconn 100\n    tune.bufsize 262144\n"
        + settings.replace(":8000", address)
        + f"    server router {router.url.removeprefix('http://')} proto h2\n"
    )

    def listens():
        with socket.socket() as link:
            return link.connect_ex(pair(address)) == 0

    with subprocess.Popen(["haproxy", "-db", "-f", tmp_path / "haproxy.cfg"]) as process:
        try:
            eventually(listens, "HAProxy")
            yield types.SimpleNamespace(url=f"http://{address}")
        finally:
            process.kill()


@pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")
def test_an_odd_head_cuts_no_other_clients_stream_behind_haproxy(haproxy, pool):
    def status_with(value):
        link = http.client.HTTPConnection(*pair(haproxy.url.removeprefix("http://")), timeout=60)
        link.request("GET", "/health", headers={"x-title": value})
        status = link.getresponse().status
        link.close()
        return status

    seen = []
    answer = pool.submit(ask, haproxy, on_event=seen.append, **STREAMED)
    eventually(lambda: seen, "a token")
    statuses = [status_with(it) for it in ("\x1b[1m", "a" * 35_000, "a" * 140_000, "plain")]
    assert answer.result().is_whole
    assert statuses == [400, 431, 431, 200]


def test_many_reasoning_items_after_a_long_one_are_answered(router):
    """Joining each to all before it would copy 500 GB."""
    long = {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "x" * 8_000_000}]}
    items = [
        {"role": "user", "content": "Hello"},
        {"type": "function_call", "call_id": "c", "name": "f", "arguments": "{}"},
        long,
        *[{"type": "reasoning", "encrypted_content": "cXVpbGxwYXRoYQ=="}] * 62_500,
        {"type": "function_call_output", "call_id": "c", "output": "done"},
    ]
    assert ask(router, path="/v1/responses", input=items, max_output_tokens=1).status == 200
