"""Hundreds of paced streams, while the nodes behind them stop."""

import contextlib
import http.client
import json
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import h2.connection
import h2.events
import pytest
from clients import KEYS, bearer, expected, prompt_of
from cluster import up
from fleet import metric, pair
from h2.settings import SettingCodes

STREAMS = 300
TOKENS = 100


class Stream:
    def __init__(self, prompt, max_tokens=TOKENS):
        self.body = {"prompt": prompt, "max_tokens": max_tokens, "stream": True}
        self.answer = expected(prompt, max_tokens)
        self.text, self.last_id = "", ""

    def open(self, router):
        self.connection = http.client.HTTPConnection(router.url.removeprefix("http://"), timeout=60)
        headers = bearer() | {"last-event-id": self.last_id}
        self.connection.request("POST", "/v1/completions", json.dumps(self.body), headers)
        self.response = self.connection.getresponse()
        assert self.response.status == 200

    def read(self):
        """Reads to the end, and says whether the connection held."""
        with contextlib.closing(self.connection):
            try:
                data, held = self.response.read(), True
            except http.client.IncompleteRead as broken:
                data, held = broken.partial, False
        self.take(data, held)
        return held

    def take(self, data, held=True):
        *events, _partial = data.decode().split("\n\n")
        if held:
            assert events.pop() == "data: [DONE]"
        for event in events:
            id_line, data_line = event.splitlines()
            self.last_id = id_line.removeprefix("id: ")
            self.text += json.loads(data_line.removeprefix("data: "))["choices"][0]["text"]


@pytest.fixture
def streaming():
    """A cluster whose first router is in the middle of many answers."""
    flags = ["--routers", 2, "--workers", 3, "--stores", 0, "--decode-tokens-per-s", 25]
    streams = [Stream(prompt_of(n, 20)) for n in range(STREAMS)]
    with up(*flags, "--profile", "light", tenants=KEYS) as cluster:
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda stream: stream.open(cluster.routers[0]), streams))
        yield cluster, streams


def test_streams_outlive_a_killed_worker_and_are_finished_by_a_draining_router(streaming):
    cluster, streams = streaming
    os.kill(cluster[streams[-1].response.headers["x-quillpath-worker"]].pid, signal.SIGKILL)
    os.kill(cluster.routers[0].pid, signal.SIGTERM)
    assert all(stream.read() for stream in streams)
    assert all(stream.text == stream.answer for stream in streams)


def test_a_killed_routers_streams_break_and_resume_on_another(streaming):
    cluster, streams = streaming
    os.kill(cluster.routers[0].pid, signal.SIGKILL)
    broken = [stream for stream in streams if not stream.read()]
    assert broken
    for stream in broken:
        stream.open(cluster.routers[1])
    assert all(stream.read() for stream in broken)
    assert all(stream.text == stream.answer for stream in streams)


def test_a_client_that_pauses_in_the_longest_answer_still_gets_all_of_it(router):
    stream = Stream(prompt_of("longest", 20), max_tokens=131_072)
    stream.open(router)
    time.sleep(3)
    assert stream.read()
    assert stream.text == stream.answer


class Gateway:
    """Carries streams on one HTTP/2 connection. Each has a window of a few events."""

    def __init__(self, router, streams):
        self.socket = socket.create_connection(pair(router.url.removeprefix("http://")), 60)
        self.h2, self.data, self.ended = h2.connection.H2Connection(), {}, set()
        self.h2.initiate_connection()
        self.h2.update_settings({SettingCodes.INITIAL_WINDOW_SIZE: 4000})
        self.h2.increment_flow_control_window(1 << 30)
        head = {":method": "POST", ":scheme": "http", ":authority": "r", ":path": "/v1/completions"}
        for stream in streams:
            number = self.h2.get_next_available_stream_id()
            self.h2.send_headers(number, list((head | bearer()).items()))
            self.h2.send_data(number, json.dumps(stream.body).encode(), end_stream=True)
            self.data[number] = b""

    def read_until(self, is_done, stalled=()):
        while not is_done():
            self.socket.sendall(self.h2.data_to_send())
            assert (received := self.socket.recv(1 << 20))
            for event in self.h2.receive_data(received):
                if isinstance(event, h2.events.DataReceived):
                    self.data[event.stream_id] += event.data
                    if event.stream_id not in stalled:
                        self.h2.acknowledge_received_data(len(event.data), event.stream_id)
                elif isinstance(event, h2.events.StreamEnded):
                    self.ended.add(event.stream_id)


def test_streams_that_share_writes_pass_stalled_ones_and_outlive_a_killed_worker(streaming):
    cluster, streams = streaming[0], [Stream(prompt_of(STREAMS + n, 20)) for n in range(100)]
    gateway = Gateway(cluster.routers[0], streams)
    stalled = set(list(gateway.data)[::10])
    with gateway.socket:
        gateway.read_until(lambda: all(gateway.data.values()), stalled)
        os.kill(cluster.workers[0].pid, signal.SIGKILL)
        gateway.read_until(lambda: gateway.ended == set(gateway.data) - stalled, stalled)
        for number in stalled:
            gateway.h2.increment_flow_control_window(1 << 20, number)
        gateway.read_until(lambda: gateway.ended == set(gateway.data), stalled)
    for stream, data in zip(streams, gateway.data.values(), strict=True):
        stream.take(data)
        assert stream.text == stream.answer
    assert metric(cluster.routers[0], "direct_writes") > 0
