"""A whole response has all that its engine would have given, or the request is refused."""

import json

import pytest
from engine import Engine
from fleet import ask
from test_folding import CHAT, Chatting
from test_stalls import bridged


class Adding(Engine):
    """Its whole responses have fields that its streams lack."""

    of_response, of_choice = {}, {}

    def on_request(self, handler, body):
        def reply(message, send=handler.reply):
            choices = [it | self.of_choice for it in message["choices"]]
            return send(message | self.of_response | {"choices": choices})

        handler.reply = reply

    on_probe = on_request


@pytest.mark.parametrize(
    ("settings", "is_folded"),
    [
        ({"of_choice": {"routed_experts": "k05VTVBZAQA="}}, False),
        ({"owner": "sglang", "of_response": {"metadata": {"weight_version": "1"}}}, False),
        ({"of_choice": {"routed_experts": None}}, True),
    ],
    ids=["vLLM's experts", "SGLang's metadata", "a null"],
)
def test_a_field_that_streams_lack_reaches_the_client(nodes, settings, is_folded):
    router, [engine] = bridged(nodes, 1, kind=Adding, **settings)
    for fields in CHAT, {"prompt": [1]}:
        whole = json.loads(ask(router, **fields).body)
        for got, own in (whole, engine.of_response), (whole["choices"][0], engine.of_choice):
            assert {name: got.get(name) for name in own} == own
    assert [bool(it.get("stream")) for it in engine.seen] == [is_folded] * 2


def test_sglang_is_asked_for_a_chats_log_probabilities_whole(nodes):
    router, [engine] = bridged(nodes, 1, kind=Chatting, owner="sglang")
    assert ask(router, logprobs=True, **CHAT).is_whole
    assert [it.get("stream") for it in engine.seen] == [None]


def test_embeddings_whose_shapes_would_be_lost_are_refused(nodes):
    router, [engine] = bridged(nodes, 1)
    answer = ask(router, path="/v1/embeddings", model="coder", input="a", encoding_format="bytes")
    assert answer.status == 400 and "base64" in answer.body and not engine.seen
