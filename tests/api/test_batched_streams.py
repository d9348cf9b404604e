"""A stream's middle is written by its link's reader, and the rest by its task."""

import contextlib
import http.client
import json
import random
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from clients import expected, prompt_of
from cluster import eventually
from fleet import ask, metric
from test_moved_streams import CHAT, LONG, fleet

TOKENS = 1500
# Each format's fields, and the text that an event adds.
FORMATS = {
    "completions": (
        lambda text: {"prompt": text, "max_tokens": TOKENS},
        lambda data: data["choices"][0]["text"],
    ),
    "chat/completions": (
        lambda text: {"messages": [{"role": "user", "content": text}], "max_tokens": TOKENS},
        lambda data: data["choices"][0]["delta"].get("content", ""),
    ),
    "messages": (
        lambda text: {"messages": [{"role": "user", "content": text}], "max_tokens": TOKENS},
        lambda data: data.get("delta", {}).get("text", ""),
    ),
    "responses": (
        lambda text: {"input": text, "max_output_tokens": TOKENS},
        lambda data: data.get("delta", ""),
    ),
}


def tls_flags(folder):
    cert, key = folder / "cert.pem", folder / "key.pem"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=r"
    subprocess.run(
        [*command.split(), "-out", cert, "-keyout", key], check=True, capture_output=True
    )
    return ["--tls-cert", cert, "--tls-key", key]


def connect(router, is_secure):
    """Its buffers are small, so that a short pause fills them."""
    address, tcp = urlsplit(router.url), socket.socket()
    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    tcp.settimeout(60)
    tcp.connect((address.hostname, address.port))
    link = http.client.HTTPConnection(address.netloc)
    link.sock = ssl._create_unverified_context().wrap_socket(tcp) if is_secure else tcp
    return contextlib.closing(link)


def stream(link, path, body, pause=lambda: None):
    """The count in each event's id, and the text that it adds."""
    link.request("POST", f"/v1/{path}", json.dumps({"model": "stand-in", "stream": True, **body}))
    response, received = link.getresponse(), b""
    assert response.status == 200, response.read()
    while more := response.read1(3000):
        received += more
        pause()
    events = [
        dict(it.split(": ", 1) for it in event.splitlines())
        for event in received.decode().split("\n\n")
    ]
    assert all(event.get("event") != "error" for event in events)
    numbered = [event for event in events if "id" in event]
    return [
        (int(it["id"].split(":")[1]), FORMATS[path][1](json.loads(it["data"]))) for it in numbered
    ]


@pytest.mark.parametrize("is_secure", [False, True], ids=["plain", "tls"])
def test_halting_readers_get_the_events_of_an_unpaced_answer_while_a_worker_dies(nodes, is_secure):
    router = nodes.router(*(tls_flags(nodes.folder) if is_secure else []))
    unpaced = nodes.worker()
    nodes.ready()
    cases = []
    with connect(router, is_secure) as link:
        for number, path in enumerate(3 * list(FORMATS)):
            body = FORMATS[path][0](f"question {number}")
            text = "".join(it for _, it in stream(link, path, body))
            assert len(text) == 9 * TOKENS
            if number >= len(FORMATS) and path != "responses":
                # The first two hold whole batches back, and never come true.
                stops = [text[at : at + 900] + "x" for at in (1000, 5000)] + [text[11_003:11_030]]
                body["stop_sequences" if path == "messages" else "stop"] = stops
            cases.append((number, path, body, stream(link, path, body)))
    unpaced.stop()
    doomed, _ = (nodes.worker("--decode-tokens-per-s", 400) for _ in range(2))
    nodes.ready()

    def check(number, path, body, events):
        dice = random.Random(number)
        with connect(router, is_secure) as link:
            pause = lambda: time.sleep(0.7 * (number % 3 > 0 and dice.random() < 0.02))  # noqa: E731
            for _ in range(2):
                assert stream(link, path, body, pause) == events, (number, path)

    with ThreadPoolExecutor(len(cases)) as pool:
        checks = [pool.submit(check, *case) for case in cases]
        time.sleep(1.5)
        doomed.kill()
        for it in checks:
            it.result()
    assert metric(router, "direct_writes_total") > 100


def test_a_client_that_leaves_midway_is_charged_for_all_that_it_had(nodes):
    router, _ = nodes.router(), nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    prompt = prompt_of(1, 40)
    # That is before the stream's task next wakes.
    answer = ask(
        router, prompt, stream=True, max_tokens=5000, on_event=lambda it: len(it.events) == 40
    )
    assert answer.text == expected(prompt, 40, "default")
    (line,) = eventually(lambda: nodes.logged(router), "the request's line")
    assert line["outcome"] == "cancelled" and 40 <= line["output_tokens"] < 1000


@pytest.mark.parametrize("path", ["/v1/chat/completions", "/v1/messages"])
def test_an_engines_events_go_straight_to_the_client_too(nodes, path):
    rig = fleet(nodes, LONG, token_time=0.01)
    answer = ask(rig.router, path=path, **CHAT | {"max_tokens": 2000})
    assert answer.status == 200 and metric(rig.router, "direct_writes_total") > 5
    deltas = [data.get("delta", {}) for *_, data in answer.events if path == "/v1/messages"]
    assert (answer.text or "".join(it.get("text", "") for it in deltas)) == LONG
