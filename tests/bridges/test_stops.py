"""Stop strings end vLLM's streamed chats as they end its whole ones, and damage nothing."""

import pytest
from fleet import ask
from spelling import SpellingEngine, encode, parse
from test_stalls import bridged

CHAT = {"messages": [{"role": "user", "content": "Go."}], "stream": True}
SCRIPT = '<think>so it is</think>I look.<call>read{"path": "naïve"}</call> Seen: a file'
CALL = 'read{"path": "naïve"}'


class Lagging(SpellingEngine):
    """Like vLLM 0.32's, its parser loses text that lags, and passes the end token on."""

    scripts = (SCRIPT,)

    def parse(self, text, is_thinking, is_last):
        body = self.seen[-1]
        lags = body.get("stop") and not body.get("include_stop_str_in_output")
        text = text.replace("I look.", "") if lags else text
        yield from parse(text, is_thinking, is_last)
        yield from (("content", it) for it in "<end>" * text.endswith("<end>"))


def said(answer):
    deltas = [it["delta"] for _, _, event in answer.events[:-1] for it in event["choices"]]
    calls = [it["function"] for delta in deltas for it in delta.get("tool_calls", [])]
    texts = ["".join(it.get(name, "") for it in deltas) for name in ("reasoning", "content")]
    return *texts, "".join(it.get("name", "") + it.get("arguments", "") for it in calls)


@pytest.mark.parametrize("stride", [1, 3])
def test_a_stream_has_all_that_comes_before_its_stop_string_and_nothing_of_that(nodes, stride):
    router, _ = bridged(nodes, 1, kind=Lagging, stride=stride)
    for stop, expected in {
        "a string that never comes": ("so it is", "I look. Seen: a file", CALL),
        "it i": ("so ", "", ""),
        "look": ("so it is", "I ", ""),
        ".<call>": ("so it is", "I look", ""),
        "ïve": ("so it is", "I look.", 'read{"path": "na'),
        "</call>": ("so it is", "I look.", CALL),
        " Seen:": ("so it is", "I look.", CALL),
    }.items():
        # With a seed a stream needs no ids to move, so they are asked for only because of the stop.
        for fields in {}, {"seed": 1}:
            usage = {"stream_options": {"include_usage": True}}
            answer = ask(router, stop=[stop], **CHAT, **usage, **fields)
            assert said(answer) == expected, stop
            written = SCRIPT[: SCRIPT.index(stop)] + stop if stop in SCRIPT else SCRIPT + "<end>"
            assert answer.events[-2][2]["usage"]["completion_tokens"] == len(encode(written))
            assert 'token_ids":[' not in answer.body


def test_a_client_that_asks_for_its_stop_string_gets_it(nodes):
    router, _ = bridged(nodes, 1, kind=Lagging)
    answer = ask(router, stop=["look"], include_stop_str_in_output=True, **CHAT)
    assert said(answer) == ("so it is", "I look", "")
