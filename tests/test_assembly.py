"""Whole responses that a bridge makes from the streams of an engine without gauges."""

import json
import threading

import pytest
from engine import Engine
from fleet import ask
from test_tasks import serve

CHAT = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 5}
HEAD = {"id": "a", "object": "chat.completion", "created": 1, "model": "coder"}


def whole(count):
    message = {"role": "assistant", "content": "é " * count, "refusal": None, "tool_calls": []}
    choice = {"index": 0, "message": message, "logprobs": None, "finish_reason": "length"}
    usage = {"prompt_tokens": 9, "completion_tokens": count}
    return HEAD | {"choices": [choice], "service_tier": None, "usage": usage}


class Chatting(Engine):
    owner, has_events = "other", False
    #: What only its whole responses have.
    extra = ()

    def after_role(self, handler):
        pass

    def on_request(self, handler, body):
        if "messages" not in body:
            return False
        count = body["max_tokens"]
        if not body.get("stream"):
            return handler.reply(whole(count) | dict(self.extra))
        handler.open_stream()
        say(handler, {"role": "assistant", "content": ""})
        if handler.is_clients and self.after_role(handler):
            return True
        for left in reversed(range(count)):
            say(handler, {"content": "é "}, None if left else "length")
        return handler.close_stream(whole(count)["usage"])

    on_probe = on_request


def say(handler, delta, finish=None):
    choice = {"index": 0, "delta": delta, "finish_reason": finish}
    handler.data(HEAD | {"object": "chat.completion.chunk", "choices": [choice]})


@pytest.mark.parametrize(
    ("settings", "fields", "streams"),
    [
        ({}, {}, [True]),
        ({}, {"stop": ["a"]}, [None]),
        ({"owner": "vllm"}, {}, [None]),
        ({"extra": {"cost": 1}}, {}, [None]),
        ({"after_role": lambda it: say(it, {"reasoning": "Hm"})}, {}, [True, None]),
    ],
    ids=["plain", "not plain", "gauges", "streams differ", "a parser shows"],
)
def test_the_client_gets_the_engines_own_response(nodes, settings, fields, streams):
    router = serve(nodes, engine := nodes.engine(Chatting, **settings))
    answer = ask(router, **CHAT, **fields)
    assert json.loads(answer.body) == whole(5) | dict(engine.extra)
    assert answer.headers["content-type"] == "application/json"
    assert [it.get("stream") for it in engine.seen] == streams


@pytest.mark.parametrize(
    "ending",
    [
        lambda it: it.close_stream(),
        lambda it: it.write("") or True,
        lambda it: it.data({"error": {"code": 500}}),
        lambda it: say(it, {"content": "a"}, "abort") or it.close_stream(),
    ],
    ids=["early end", "cut", "error", "abort"],
)
def test_a_stream_that_breaks_off_makes_no_answer(nodes, ending):
    router = serve(nodes, nodes.engine(Chatting, after_role=ending))
    assert ask(router, **CHAT).status >= 500


def test_a_request_that_gets_a_role_but_no_seat_is_refused(nodes):
    seated = threading.Event()
    router = serve(nodes, nodes.engine(Chatting, after_role=lambda _: seated.wait(30)))
    assert ask(router, timeout=20, **CHAT).status == 429
    seated.set()


class VllmWithoutGauges(Chatting):
    owner, has_tool_parser = "vllm", False

    def metrics(self):
        return b""

    def on_probe(self, handler, body):
        if "tools" in body and not self.has_tool_parser:
            return handler.reply({"error": {"message": "it needs --tool-call-parser"}}, 400)
        return self.on_request(handler, body)


@pytest.mark.parametrize(("has_tool_parser", "stream"), [(True, None), (False, True)])
def test_chats_are_assembled_only_on_a_vllm_without_a_tool_parser(nodes, has_tool_parser, stream):
    engine = nodes.engine(VllmWithoutGauges, has_tool_parser=has_tool_parser)
    assert json.loads(ask(serve(nodes, engine), **CHAT).body) == whole(5)
    assert [it.get("stream") for it in engine.seen] == [stream]
