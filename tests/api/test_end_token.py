"""A whole call is whole on a full engine too."""

import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import eventually
from test_cut_calls import CALL, CUT, chat, reason, vllm


def full(nodes, text):
    """An engine that seats the bridge's trials of tokens only once `has_room` is set."""
    router, engine = nodes.router(), vllm(nodes, text)
    nodes.ready()
    answer, engine.has_room, engine.trials, engine.spelt = engine.on_probe, threading.Event(), [], 0

    def wait_for_a_seat(handler, body):
        engine.spelt += handler.path == "/detokenize"
        if "allowed_token_ids" in body:
            engine.trials += body["allowed_token_ids"]
            engine.has_room.wait(60)
        return answer(handler, body)

    engine.on_probe = wait_for_a_seat
    return router, engine


def test_a_trial_that_outlasts_its_answer_teaches_the_end_token(nodes):
    router, engine = full(nodes, CALL)
    assert [reason(chat(router, max_tokens=999)) for _ in range(3)] == ["tool_calls"] * 3
    engine.has_room.set()
    eventually(lambda: engine.questions, "the late reply")
    engine.has_room.clear()
    assert reason(chat(router, max_tokens=len(CALL) + 1)) == "tool_calls"
    assert len(engine.trials) == 1


def test_a_whole_call_at_its_limit_waits_for_the_trial(nodes):
    router, engine = full(nodes, CALL)
    with ThreadPoolExecutor() as clients:
        answer = clients.submit(chat, router, max_tokens=len(CALL) + 1)
        eventually(lambda: engine.spelt, "the short wait to end")
        engine.has_room.set()
        assert reason(answer.result()) == "tool_calls"


def test_cut_calls_neither_flood_a_full_engine_nor_keep_out_the_end_tokens_trial(nodes):
    router, engine = full(nodes, CUT)
    for last in "abcdefghij":
        engine.text = CUT + last
        assert reason(chat(router, max_tokens=len(engine.text))) == "length"
    engine.text = CALL
    assert reason(chat(router, max_tokens=999)) == "tool_calls"
    eventually(lambda: engine.trials[4:] == [2], "the end token's trial")
    engine.has_room.set()
