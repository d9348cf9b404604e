"""Whole responses that a bridge makes from its engine's streams."""

import json
import threading

import pytest
from engine import Engine
from fleet import ask
from test_tasks import serve

CHAT = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 5}
HEAD = {"id": "a", "object": "chat.completion", "created": 1, "model": "coder"}
TOOLS = {"tools": [{"type": "function", "function": {"name": "read"}}]}
CALL = {"id": "c", "type": "function", "function": {"name": "read", "arguments": '{"at": 3}'}}


def whole(body):
    count = body["max_tokens"]
    message = {"role": "assistant", "content": "é " * count, "refusal": None, "reasoning": "Hm"}
    message |= {"tool_calls": [CALL]} if "tools" in body else {}
    odds = {"content": [{"token": "é "}] * count} if body.get("logprobs") else None
    choice = {"message": message, "logprobs": odds, "finish_reason": "length"}
    choices = [{"index": at, **choice} for at in range(body.get("n", 1))]
    usage = {"prompt_tokens": 9, "completion_tokens": count * len(choices)}
    return HEAD | {"choices": choices, "usage": usage, "system_fingerprint": "f"}


def say(handler, delta, finish=None, **more):
    choice = {"index": 0, "delta": delta, "finish_reason": finish} | more
    handler.data(HEAD | {"object": "chat.completion.chunk", "choices": [choice]})


class Chatting(Engine):
    #: How its streams give a call's arguments, and whether they give the usage.
    arguments, counts_streams = ('{"at"', ": 3}"), True

    def after_role(self, handler):
        pass

    def on_request(self, handler, body):
        response = whole(body)
        if not body.get("stream"):
            return handler.reply(response)
        handler.open_stream()
        say(handler, {"role": "assistant", "content": ""})
        if self.after_role(handler):
            return True
        odds = {"content": [{"token": "é "}]} if body.get("logprobs") else None
        for at in reversed(range(body.get("n", 1))):
            say(handler, {"reasoning": "Hm"}, index=at)
            for _ in range(body["max_tokens"]):
                say(handler, {"content": "é "}, index=at, logprobs=odds)
            for piece in self.arguments if "tools" in body else ():
                call = CALL | {"index": 0, "function": {"name": "read", "arguments": piece}}
                say(handler, {"tool_calls": [call]}, index=at)
            say(handler, {}, "length", index=at)
        if self.counts_streams:
            handler.data(response | {"choices": []})
        return handler.close_stream()


FOLDED, OWN, BOTH = [True], [None], [True, None]
CASES = {
    "text": ({}, {}, FOLDED),
    "choices and odds": ({}, {"n": 3, "logprobs": True}, FOLDED),
    "calls on vLLM": ({}, TOOLS, OWN),
    "calls on llama.cpp": ({"owner": "llamacpp"}, TOOLS, FOLDED),
    "a stop on SGLang": ({"owner": "sglang"}, {"stop": "END"}, FOLDED),
    "another server": ({"owner": "other"}, {"logprobs": True}, FOLDED),
    "calls on SGLang": ({"owner": "sglang"}, TOOLS, OWN),
    "a stop on vLLM": ({}, {"stop": "END"}, OWN),
    "odds on llama.cpp": ({"owner": "llamacpp"}, {"logprobs": True}, OWN),
    "a prompt's odds": ({}, {"prompt_logprobs": 0}, OWN),
    "beams": ({}, {"use_beam_search": True}, OWN),
    "an unknown field": ({}, {"return_novelty": True}, OWN),
    "a damaged call": ({"owner": "llamacpp", "arguments": ['{"at": 3}', "}"]}, TOOLS, BOTH),
    "a missing answer": (
        {"after_role": lambda it: say(it, {}, "stop") or it.close_stream(whole(CHAT)["usage"])},
        {"n": 2},
        BOTH,
    ),
    "an unknown part": ({"after_role": lambda it: say(it, {"audio": {"id": "a"}})}, {}, BOTH),
}


@pytest.mark.parametrize(("settings", "fields", "streams"), CASES.values(), ids=CASES)
def test_the_client_gets_what_the_engines_own_response_has(nodes, settings, fields, streams):
    router = serve(nodes, engine := nodes.engine(Chatting, **settings))
    answer = ask(router, **CHAT, **fields)
    assert json.loads(answer.body) == whole(CHAT | fields)
    assert answer.headers["content-type"] == "application/json"
    assert [it.get("stream") for it in engine.seen] == streams


def test_an_engine_whose_streams_lack_the_usage_is_asked_for_one_only_once(nodes):
    router = serve(nodes, engine := nodes.engine(Chatting, counts_streams=False))
    assert [json.loads(ask(router, **CHAT).body) for _ in range(2)] == [whole(CHAT)] * 2
    assert [it.get("stream") for it in engine.seen] == BOTH + OWN


@pytest.mark.parametrize(
    "ending",
    [
        lambda it: it.close_stream(whole(CHAT)["usage"]),
        lambda it: it.write("") or True,
        lambda it: it.data({"error": {"code": 500}}),
        lambda it: say(it, {"content": "a"}, "abort") or it.close_stream(whole(CHAT)["usage"]),
    ],
    ids=["early end", "cut", "error", "abort"],
)
def test_a_stream_that_breaks_off_makes_no_answer(nodes, ending):
    router = serve(nodes, nodes.engine(Chatting, after_role=ending))
    assert ask(router, **CHAT).status >= 500


def test_a_request_that_gets_a_role_but_no_seat_is_refused(nodes):
    nodes.callback((seated := threading.Event()).set)
    engine = nodes.engine(Chatting, owner="other", after_role=lambda _: seated.wait(30))
    assert ask(serve(nodes, engine), timeout=20, **CHAT).status == 429


def test_an_answer_that_vllm_has_begun_is_kept_while_its_parser_says_nothing(nodes):
    engine = nodes.engine(Chatting, after_role=lambda _: threading.Event().wait(12))
    assert json.loads(ask(serve(nodes, engine), **CHAT).body) == whole(CHAT)
    assert len(engine.seen) == 1


def test_a_chat_is_not_folded_beside_a_parser_of_reasoning(nodes):
    router, engine = nodes.router(), nodes.engine(Chatting)
    nodes.bridge(engine, "--engine-reasoning=parsed")
    nodes.ready()
    assert json.loads(ask(router, **CHAT).body) == whole(CHAT)
    assert [it.get("stream") for it in engine.seen] == OWN
