"""Two engines share a request only if they are shown to have the same weights and adapter."""

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, known_bug, promise
from pairs import Exchange, Paired
from spelling import SECRET, SpellingEngine, encode
from test_moved_streams import CHAT, is_cut, told
from test_split import ANSWER, weighed

OLD, NEW = "old " * 20, "new " * 20


class Tuned:
    """Every engine loads its model from one path, and its adapter from `path`."""

    adapters, path, tuning = ("sql",), "/sql", "first"

    def cards(self):
        base, adapter = super().cards()
        return [base | {"root": "/model"}, adapter | {"root": self.path}]

    def weights_of(self, model):
        return self.weights and self.weights + self.tuning * (model == "sql")


class TunedPair(Tuned, Paired):
    pass


class TunedSpeller(Tuned, SpellingEngine):
    def write(self, prompt, body):
        """Like a real model, it goes on from any text."""
        return encode(self.scripts[0] + "<end>")[len(prompt) - len(encode(SECRET)) :]


def split_fleet(nodes, sides):
    router, shared = nodes.router(), {"exchange": Exchange()}
    engines = [nodes.engine(TunedPair, role=role, **own, **shared) for role, own in sides]
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()
    eventually(lambda: len(weighed(router)) == len(engines), "every engine")
    return router, engines


def moved(nodes, first, second, **fields):
    """An answer whose engine dies, and the other engine."""

    def die(handler, _, tokens):
        if tokens == 12 and len(engines) == 2:
            engines.remove(handler.engine)
            handler.engine.stop()

    router = nodes.router()
    engines = [nodes.engine(TunedSpeller, on_token=die, **it) for it in (first, second)]
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()
    return ask(router, **CHAT | fields), engines[0]


def scoring(drift):
    """As in bfloat16, logits come in sixteenths. Two in three have drifted by so many."""
    own = [-1 - (at + drift * bool(at % 3)) / 16 for at in range(50)]
    best = [{"own": it, "best": -0.5} for it in own]
    return {"scores": lambda _: {"token_logprobs": own, "top_logprobs": best}}


def unlike(adapters_bug):
    """The settings of two engines, and the model that is asked for."""
    by_path, by_name = known_bug("same_path_other_weights"), adapters_bug
    cases = [
        pytest.param({}, {"weights": "tuned"}, "coder", marks=by_path, id="other weights"),
        pytest.param(scoring(0), scoring(1), "coder", marks=by_path, id="a light fine-tune"),
        pytest.param({}, {"tuning": "new", "path": "/new"}, "sql", marks=by_name, id="an adapter"),
    ]
    return pytest.mark.parametrize(("first", "second", "model"), cases)


@unlike(known_bug("moved_stream_changes_adapter"))
def test_no_stream_is_finished_by_other_weights(nodes, first, second, model):
    answer, _ = moved(nodes, first | {"scripts": [OLD]}, second | {"scripts": [NEW]}, model=model)
    assert answer.text[:16] in (OLD[:16], NEW[:16])
    promise(is_cut(answer) and len(answer.text) == 16, answer.text)


@pytest.mark.parametrize("model", ["coder", "sql"])
def test_the_same_weights_go_on_from_the_last_token(nodes, model):
    answer, heir = moved(nodes, *[{"scripts": [OLD]}] * 2, model=model)
    assert told(answer)["text"] == OLD and "kv_transfer_params" in heir.seen[0]


@unlike(known_bug("split_adapters_pair_by_name"))
def test_no_request_is_split_between_different_weights(nodes, first, second, model):
    router, engines = split_fleet(nodes, [("prefill", first), ("decode", second)])
    assert ask(router, prompt_of(0, 4000), model=model).text == ANSWER
    promise(not engines[0].exchange.used)
