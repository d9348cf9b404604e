"""A firewall loses its state, and drops the packets of open connections while new ones pass."""

import socket
import struct
import threading

import pytest
from fleet import ask, promise
from test_engine_streams import TCP_MD5SIG
from test_moved_streams import CHAT, LONG, fleet


def ask_and_drop(nodes, count):
    def drop(handler, _, tokens):
        if tokens >= 10 and dropped.acquire(blocking=False):
            assert has_begun.wait(20)
            # An end that has a key drops unsigned packets, and the other end drops signed ones.
            peer = socket.inet_aton(handler.client_address[0])
            key = struct.pack("H2x4s120x2xH4x80s", socket.AF_INET, peer, 1, b"k")
            handler.connection.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, key)

    rig, dropped, has_begun = fleet(nodes, LONG, count=count), threading.Lock(), threading.Event()
    for engine in rig.engines:
        engine.on_token = drop
    answer = ask(rig.router, **CHAT, on_event=lambda _: has_begun.set(), timeout=30)
    assert dropped.locked()
    return answer


@pytest.mark.parametrize("seconds", [30, 10])
def test_a_stream_moves_if_its_connection_to_the_engine_is_dropped(nodes, seconds):
    answer = ask_and_drop(nodes, 2)
    assert answer.is_whole and answer.text == LONG, answer.body
    promise(answer.ended < seconds, answer.ended)


def test_a_stream_with_no_other_engine_does_not_wait_for_the_kernel_to_give_up(nodes):
    answer = ask_and_drop(nodes, 1)
    assert answer.is_whole and answer.text == LONG, answer.body
    assert answer.ended < 13, answer.ended
