"""The ways in which an engine may frame a stream, fail before its first token or turn one down."""

import json
import socket
import struct
import threading
import time

import pytest
from fleet import ask
from test_stalls import bridged, has_answered, ids

CHAT = {"messages": [{"role": "user", "content": "Hello"}]}
TCP_MD5SIG = 14


def test_every_valid_framing_gives_the_answer(nodes):
    def frame(handler, body):
        handler.open_stream()
        choice = {"index": 0, "text": "w0 ", "finish_reason": "length"}
        for data in (json.dumps({"choices": [choice]}), "[DONE]"):
            handler.write(body["user"].format(data))
        handler.write("")
        return True

    router, _ = bridged(nodes, 1, on_request=frame)
    for framing in ("data: {}\r\n\r\n", "data:{}\r\r", "id: 1\n: note\ndata: {}\n\n"):
        assert has_answered(ask(router, [1, 2], stream=True, user=framing), 1), framing


def test_a_stream_that_fails_after_its_role_is_given_to_another_engine(nodes):
    endings = []

    def fail_once(handler, _):
        if endings:
            handler.open_stream()
            handler.data({"choices": [{"index": 0, "delta": {"role": "assistant", "content": ""}}]})
            endings.pop()(handler)
            return handler.close_stream()

    router, _ = bridged(nodes, 2, on_request=fail_once)
    for ending in (lambda it: it.data({"error": {"code": 500}}), lambda it: it.say("", "abort")):
        endings.append(ending)
        assert has_answered(ask(router, stream=True, **CHAT), 4) and not endings


def test_a_stream_that_is_silent_after_its_role_begins_within_ten_seconds(nodes):
    def think(handler, _):
        handler.open_stream()
        handler.say("")
        time.sleep(11)
        handler.say("w0 ", "length")
        return handler.close_stream()

    router, _ = bridged(nodes, 1, on_request=think)
    answer = ask(router, stream=True, **CHAT)
    assert has_answered(answer, 1) and answer.began < 10


def test_a_request_that_always_gets_a_503_is_told_why(nodes):
    refusal = {"message": "this server takes no images"}
    router, engines = bridged(nodes, 2, on_request=lambda handler, _: handler.reply(refusal, 503))
    answer = ask(router, **CHAT)
    assert (answer.status, json.loads(answer.body)) == (503, refusal)
    assert "retry-after" in answer.headers and sum(len(it.seen) for it in engines) <= 4


def test_two_aborts_do_not_fail_a_request(nodes):
    aborts = [{"choices": [{"index": 0, "text": "w0 ", "finish_reason": "abort"}]}] * 2
    router, _ = bridged(nodes, 3, on_request=lambda it, _: aborts and it.reply(aborts.pop()))
    assert has_answered(ask(router, [1, 2]), 4) and not aborts


@pytest.mark.parametrize("is_computed", [True, False])
def test_keep_alives_pass_once_a_prompt_has_been_computed_for_ten_seconds(nodes, is_computed):
    """Routers count the chat as a few tokens, as they would a video."""

    def compute(handler, _):
        handler.open_stream()
        for step in range(26):
            time.sleep(0.5)
            handler.write(": keep-alive\n\n")
            if is_computed:
                handler.rank.prefill(ids(step, 2048), None)
        handler.say("w0 ", "length")
        return handler.close_stream()

    router, _ = bridged(nodes, 1, on_request=compute)
    answer = ask(router, stream=True, **CHAT)
    if is_computed:
        assert has_answered(answer, 1) and answer.began > 10 and ": keep-alive" in answer.body
    else:
        assert answer.status == 429 and answer.ended < 10


def test_an_answer_moves_if_its_engine_has_lost_the_connection_unseen(nodes):
    def forget(handler, body):
        if not lost.acquire(blocking=False):
            return False
        # Signed packets are dropped by an end that has no key, so the reset never arrives.
        peer = struct.pack("H2x4s120x", socket.AF_INET, socket.inet_aton(handler.client_address[0]))
        handler.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        key = peer + struct.pack("2xH4x80s", 1, b"k")
        handler.connection.setsockopt(socket.IPPROTO_TCP, TCP_MD5SIG, key)
        handler.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        socket.close(handler.connection.detach())
        return True

    lost = threading.Lock()
    router, _ = bridged(nodes, 2, on_request=forget)
    answer = ask(router, ids(1, 300))
    assert lost.locked() and has_answered(answer, 4), answer.body
