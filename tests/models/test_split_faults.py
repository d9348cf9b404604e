"""Split requests whose engines are both healthy, but cannot reach each other or quote a ticket."""

import threading

import pytest
from clients import prompt_of
from cluster import eventually
from engine import words
from fleet import ask, credit
from pairs import Paired, wait
from test_split import ANSWER, both, split

__all__ = ["split"]


class Severed(Paired):
    """A decoder whose copies from `unreached` prefillers neither end nor fail."""

    unreached = ()

    def copy(self, handler, name, prompt):
        blocks = wait(handler, lambda: self.exchange.pinned.get(name))
        if blocks and blocks.prefiller not in self.unreached:
            return super().copy(handler, name, prompt)
        self.exchange.used.add(name)
        handler.rank.waiting.add(handler)
        wait(handler, lambda: False)
        handler.rank.waiting.discard(handler)
        return True

    def metrics(self):
        series = 'vllm:num_requests_waiting_by_reason{engine="0",reason="deferred"}'
        return super().metrics() + f"{series} {len(self.waits)}\n".encode()

    def loads(self):
        (load,), rooms = super().loads()["loads"], list(self.exchange.pinned.values())
        unmet = sum(it.prefiller is self and not it.is_met for it in rooms)
        load["num_waiting_reqs"] += unmet
        return {"loads": [load | {"disaggregation": {"prefill_bootstrap_queue_reqs": unmet}}]}


@pytest.mark.parametrize("stream", [False, True])
def test_vllms_decoder_computes_a_prompt_whose_copy_never_ends(split, stream):
    rig = split(kind=Severed)
    rig.decoders[0].unreached = rig.prefillers
    answer = ask(rig.router, prompt_of(1, 2000), stream=stream, timeout=12)
    assert (answer.status, answer.text, len(rig.exchange.used)) == (200, ANSWER, 1)


def test_an_unstreamed_answer_is_kept_beside_a_stream_whose_copy_never_ends(split, pool):
    rig = split(kind=Severed)
    (decoder,) = rig.decoders
    asking = pool.submit(ask, rig.router, prompt_of(1, 2000), max_tokens=400)
    eventually(lambda: rig.exchange.used and not rig.exchange.pinned, "its copy")
    decoder.unreached = rig.prefillers
    assert ask(rig.router, prompt_of(2, 2000), stream=True).text == ANSWER
    assert asking.result().text == "".join(words(400))
    assert sum(it.get("max_tokens") == 400 for it in decoder.seen) == 1


@pytest.mark.parametrize("stream", [False, True])
def test_sglang_tries_another_prefiller_if_a_pair_never_meets(split, stream):
    rig, prompt = split(prefillers=2, kind=Severed, owner="sglang"), prompt_of(1, 4000)
    ask(rig.router, prompt)
    (home,) = rig.decoders[0].unreached = [it for it in rig.prefillers if it.seen]
    eventually(lambda: credit(rig.router, prompt).get(home.bridge.name), "its credit")
    answer = ask(rig.router, prompt + prompt_of(2, 100), stream=stream, timeout=15)
    assert answer.text == ANSWER, answer.body


def test_sglang_tries_another_decoder_if_one_never_meets_the_only_prefiller(split, pool):
    rig = split(decoders=2, kind=Severed, owner="sglang")
    for decoder in rig.decoders:
        decoder.unreached = rig.prefillers
    asking = pool.submit(ask, rig.router, prompt_of(1, 4000), timeout=15)
    eventually(lambda: rig.exchange.used, "a decoder to wait")
    (other,) = (it for it in rig.decoders if not it.seen)
    other.unreached = ()
    assert asking.result().text == ANSWER and len(other.seen) == 1


@both
def test_an_error_that_quotes_its_request_shows_no_ticket(split, owner):
    rig = split(owner=owner)

    def quote(handler, body):
        if stream and body.get("max_tokens") == 1:
            return Paired.on_request(engine, handler, body)
        error = {"error": {"code": 400, "message": f"a bad effort in {body}", "input": body}}
        if not stream:
            return handler.reply(error, 400)
        handler.open_stream()
        handler.say("a")
        wait(handler, has_begun.is_set)
        handler.data(error)
        return handler.close_stream()

    # vLLM's prefiller has no ticket to quote.
    cases = [(rig.decoders[0], False), (rig.decoders[0], True), (rig.prefillers[0], False)]
    for seed, (engine, stream) in enumerate(cases[: 3 if owner == "sglang" else 2]):
        engine.on_request, has_begun = quote, threading.Event()
        prompt = prompt_of(seed, 1000)
        answer = ask(rig.router, prompt, stream=stream, on_event=lambda _, it=has_begun: it.set())
        assert answer.status == (200 if stream else 400) and "a bad effort" in answer.body
        assert not any(it in answer.body for it in ("remote_", "bootstrap_"))
        del engine.on_request


def test_a_prefill_is_charged_although_vllms_decoder_rejects_its_request(nodes, split):
    rig = split()
    rig.decoders[0].on_request = lambda handler, _: handler.reply({"message": "too few"}, 400)
    assert ask(rig.router, prompt_of(1, 3000), min_tokens=-1).status == 400
    (line,) = eventually(lambda: nodes.logged(rig.router), "the log")
    assert (line["outcome"], line["prompt_tokens"]["computed"]) == ("invalid", 3000)
