"""Nothing of what has ended a vLLM's streamed chat stays in it."""

import json

import pytest
from fleet import ask, known_bug, promise
from spelling import SpellingEngine, encode
from test_moved_streams import fleet
from test_stalls import bridged
from test_stops import CHAT, said


class Replaying(SpellingEngine):
    """It streams `steps`, each a token and its delta, and ends the last for `reason`."""

    steps, reason = (), None
    #: By token. As with SentencePiece, a text's first space is left out.
    spellings = {}

    def on_probe(self, handler, body):
        if handler.path == "/detokenize":
            text = "".join(self.spellings.get(it, "?") for it in body["tokens"])
            return handler.reply({"prompt": text.removeprefix(" ")})
        return super().on_probe(handler, body)

    def on_request(self, handler, body):
        handler.open_stream()
        for number, (token, delta) in enumerate(self.steps, 1):
            choice = {"index": 0, "delta": delta, "finish_reason": None, "token_ids": [token]}
            ending = {"finish_reason": "stop", "stop_reason": self.reason}
            handler.data({"choices": [choice | (ending if number == len(self.steps) else {})]})
        return handler.close_stream({"prompt_tokens": 20, "completion_tokens": len(self.steps)})


def test_a_clients_stop_token_leaves_no_text_and_is_the_reason(nodes):
    spellings = {1: "In", 2: " the"}
    steps = [(token, {"content": text}) for token, text in spellings.items()]
    router, [engine] = bridged(nodes, 1, kind=Replaying, steps=steps, spellings=spellings)
    for stop, engine.reason in ("the", "the"), ("zzz", 2):
        answer = ask(router, stop=[stop], stop_token_ids=[2], **CHAT)
        assert (answer.text, answer.events[-2][2]["choices"][0]["stop_reason"]) == ("In", 2), stop


def arguments_cut_by(nodes, stop):
    """Its parser makes JSON of a value that the model writes bare, and closes the call."""

    def piece(text):
        return {"tool_calls": [{"index": 0, "function": {"arguments": text}}]}

    steps = [(1, piece('{"text": "one')), (2, piece(json.dumps(stop)[1:] + "}"))]
    settings = {"steps": steps, "reason": stop, "spellings": {1: "one", 2: stop}}
    router, _ = bridged(nodes, 1, kind=Replaying, **settings)
    return said(ask(router, stop=[stop], **CHAT))[2]


@pytest.mark.parametrize("stop", ["\n\n", "\nSeen:", "```", '"""'])
def test_a_stop_string_is_taken_out_of_the_call_that_it_cuts(nodes, stop):
    assert arguments_cut_by(nodes, stop) == '{"text": "one"}'


def test_a_stop_string_after_a_whole_call_takes_nothing_out_of_it(nodes):
    """Its parser gives the call at once, and the model's own escape is far from the end."""
    arguments = json.dumps({"text": "import os\n\nx = [" + "1, " * 80 + "]"})
    spellings = dict(enumerate([*arguments, "</tool_call>\n\n"], 1))
    steps = [(token, {}) for token in range(1, len(spellings))]
    call = {"tool_calls": [{"index": 0, "function": {"arguments": arguments}}]}
    settings = {"steps": [*steps, (len(spellings), call)], "spellings": spellings}
    router, _ = bridged(nodes, 1, kind=Replaying, reason="\n\n", **settings)
    assert said(ask(router, stop=["\n\n"], **CHAT))[2] == arguments


@known_bug("stop_string_stays_in_arguments")
def test_a_stop_string_of_jsons_own_punctuation_is_taken_out_too(nodes):
    promise(arguments_cut_by(nodes, "]]") == '{"text": "one"}')


def test_a_moved_answer_keeps_no_opening_of_its_stop_string(nodes):
    long, stopped = "it is so STAIRS and more", "it is so STOP and more"

    def on_token(handler, _, tokens):
        if handler.engine.scripts == (long,) and tokens == len(encode("it is so STAIR")):
            for it in rig.engines:
                it.scripts = (stopped,)
            return True

    rig = fleet(nodes, long, on_token=on_token, token_time=0.02)
    answer = ask(rig.router, stop=["STOP"], **CHAT)
    assert answer.is_whole and all(it.seen for it in rig.engines) and answer.text == "it is so "
