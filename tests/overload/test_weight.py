"""A router that is short of CPU asks its balancer for less, and for all again afterwards."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from balance.balancers import in_front
from cluster import eventually, request, up


@pytest.fixture
def pair():
    nodes = ["--routers=2", "--workers=2", "--stores=0"]
    with up(*nodes, "--profile=light", "--decode-tokens-per-s=50") as cluster:
        yield cluster


@contextlib.contextmanager
def starved(router):
    """It has streams to write, and its host runs it for a twentieth of the time."""
    is_over = threading.Event()

    def pause():
        while not is_over.is_set():
            for how, seconds in [(signal.SIGSTOP, 0.076), (signal.SIGCONT, 0.004)]:
                os.kill(router.pid, how)
                time.sleep(seconds)

    stream = json.dumps({"model": "stand-in", "prompt": "a", "max_tokens": 4000, "stream": True})
    with contextlib.ExitStack() as stack:
        for _ in range(40):
            client = http.client.HTTPConnection(router.url.removeprefix("http://"))
            stack.callback(client.close)
            client.request("POST", "/v1/completions", stream)
        stack.enter_context(ThreadPoolExecutor()).submit(pause)
        stack.callback(is_over.set)
        yield


def ask(url, conversation=0):
    body, key = {"prompt": "a", "max_tokens": 1}, {"x-session-affinity": str(conversation)}
    response = request(f"{url}/v1/completions", body | {"model": "stand-in"}, key)
    assert response.status == 200, response.text
    return int(response.headers.get("x-quillpath-weight", 100))


def test_responses_and_the_admin_api_tell_a_starved_routers_weight(pair):
    slow, sound = pair.routers
    with starved(slow):
        eventually(lambda: ask(slow.url) < 50, "a low weight")
        assert int(request(f"{slow.admin}/weight").text.strip().removesuffix("%")) < 100
        assert ask(sound.url) == 100
    eventually(lambda: ask(slow.url) == 100, "its whole weight", 60)


@pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")
def test_haproxy_moves_a_starved_routers_conversations_to_the_other(pair):
    with in_front("haproxy", pair) as [flag], starved(pair.routers[0]):
        url = flag.removeprefix("--url=")

        def have_moved():
            is_low = ask(pair.routers[0].url) < 100
            # Only the starved one's answers have a weight, and it had half of the conversations.
            return is_low and sum(ask(url, it) < 100 for it in range(100)) < 20

        eventually(have_moved, "most conversations on the sound router", 60)
