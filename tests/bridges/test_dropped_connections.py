"""A firewall loses its state, and drops the packets of open connections while new ones pass."""

import socket
import struct
import threading

import pytest
from fleet import ask, known_bug, promise
from test_engine_streams import TCP_MD5SIG
from test_moved_streams import CHAT, LONG, fleet

PROMISED = pytest.param(10, marks=known_bug("dropped_engine_connection_hangs_answer"))


@pytest.mark.parametrize("seconds", [30, PROMISED])
def test_a_stream_moves_if_its_connection_to_the_engine_is_dropped(nodes, seconds):
    def drop(handler, _, tokens):
        if tokens >= 10 and dropped.acquire(blocking=False):
            assert has_begun.wait(20)
            # An end that has a key drops unsigned packets, and the other end drops signed ones.
            peer = socket.inet_aton(handler.client_address[0])
            key = struct.pack("H2x4s120x2xH4x80s", socket.AF_INET, peer, 1, b"k")
            handler.connection.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, key)

    rig, dropped, has_begun = fleet(nodes, LONG), threading.Lock(), threading.Event()
    for engine in rig.engines:
        engine.on_token = drop
    answer = ask(rig.router, **CHAT, on_event=lambda _: has_begun.set(), timeout=30)
    assert dropped.locked() and answer.is_whole and answer.text == LONG, answer.body
    promise(answer.ended < seconds, answer.ended)
