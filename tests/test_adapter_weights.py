"""Engines that have other weights under one adapter's name never share a request."""

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask
from pairs import Exchange, Paired
from spelling import SpellingEngine
from test_moved_streams import CHAT, LONG, told
from test_split import ANSWER, weighed


class Tuned:
    adapters, path = ("sql",), "/sql/1"

    def cards(self):
        base, adapter = super().cards()
        return [base, adapter | {"root": self.path}]


class TunedPair(Tuned, Paired):
    pass


class TunedSpeller(Tuned, SpellingEngine):
    pass


def fleet(nodes, owner, sides, *flags):
    router, shared = nodes.router(), {"owner": owner, "exchange": Exchange()}
    engines = [nodes.engine(TunedPair, role=role, path=path, **shared) for role, path in sides]
    for engine in engines:
        nodes.bridge(engine, *flags)
    nodes.ready()
    return router, engines


@pytest.mark.parametrize("flags", [[], ["--model=sql"]], ids=["adapter", "as the model"])
def test_vllm_keeps_an_adapters_request_on_one_engine(nodes, flags):
    router, engines = fleet(nodes, "vllm", [("prefill", "/sql"), ("decode", "/sql")], *flags)
    for seed in range(3):
        assert ask(router, prompt_of(seed, 4000), model="sql").text == ANSWER
    assert not engines[0].exchange.used


def test_sglang_pairs_engines_that_have_loaded_an_adapter_from_one_path(nodes):
    sides = [("prefill", "/sql/1"), ("decode", "/sql/1"), ("decode", "/sql/2")]
    router, (prefiller, old, new) = fleet(nodes, "sglang", sides)
    eventually(lambda: len(weighed(router)) == 3, "every engine")
    for seed in range(8):
        assert ask(router, prompt_of(seed, 400), model="sql").text == ANSWER
    assert (len(old.seen), len(new.seen)) == (8, 0)
    # Its router cannot know of this yet.
    prefiller.path = new.path
    assert ask(router, prompt_of(8, 400), model="sql").text == ANSWER
    assert (len(old.seen), len(new.seen)) == (8, 1)


def test_a_stream_never_moves_to_other_weights_of_its_adapter(nodes):
    router, cuts = nodes.router(), [9]
    cut = {"on_token": lambda _, __, tokens: cuts and tokens >= cuts[0] and cuts.pop()}
    engines = [nodes.engine(TunedSpeller, scripts=[LONG], path=it, **cut) for it in ("/a", "/b")]
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()
    assert told(ask(router, **CHAT | {"model": "sql"}))["text"] == LONG
    assert sorted(len(it.seen) for it in engines) == [0, 2]
