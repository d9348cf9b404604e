"""Two engines share a request only under one version, and if no probe shows that to be wrong."""

import threading
import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, status_of
from pairs import Exchange, Paired
from spelling import SECRET, SpellingEngine, encode
from test_moved_streams import CHAT, is_cut, told
from test_split import ANSWER, weighed

OLD, NEW = "old " * 20, "new " * 20


class Tuned:
    """It loads its model from `root`, and its adapter from `path`."""

    adapters, root, path, tuning = ("sql",), "/model", "/sql", "first"

    def cards(self):
        base, adapter = super().cards()
        return [base | {"root": self.root}, adapter | {"root": self.path}]

    def weights_of(self, model):
        return self.weights and self.weights + self.tuning * (model == "sql")


class TunedPair(Tuned, Paired):
    pass


class TunedSpeller(Tuned, SpellingEngine):
    def write(self, prompt, body):
        """Like a real model, it goes on from any text."""
        return encode(self.scripts[0] + "<end>")[len(prompt) - len(encode(SECRET)) :]


def split_fleet(nodes, owner, sides, *flags):
    router, shared = nodes.router(), {"owner": owner, "exchange": Exchange()}
    engines = [nodes.engine(TunedPair, role=role, **own, **shared) for role, own in sides]
    for engine in engines:
        nodes.bridge(engine, *flags)
    nodes.tried()
    if "--model=sql" not in flags:
        eventually(lambda: len(weighed(router)) == len(engines), "every engine")
    return router, engines


def moved(nodes, first, second, *flags, kind=TunedSpeller, **fields):
    """An answer whose engine dies, and the other engine."""

    def die(handler, _, tokens):
        if tokens == 12 and len(engines) == 2:
            engines.remove(handler.engine)
            handler.engine.stop()

    router = nodes.router()
    engines = [nodes.engine(kind, on_token=die, **it) for it in (first, second)]
    for engine in engines:
        nodes.bridge(engine, *flags)
    nodes.ready()
    return ask(router, **CHAT | fields), engines[0]


ROUNDED, ODDLESS, UNVERSIONED = {"rounding": 0.04}, {"gives_odds": False}, {"version": None}
#: The settings of two engines, their bridges' flags, and the model that is asked for.
UNLIKE = {
    "other weights": ({}, {"weights": "tuned"}, [], "coder"),
    "tuning that is less than rounding": (ROUNDED, {"rounding": 0.05, "drift": 0.03}, [], "coder"),
    "no version": (UNVERSIONED, UNVERSIONED, [], "coder"),
    "no version for an adapter": (UNVERSIONED, UNVERSIONED, [], "sql"),
    "no version and no odds": (UNVERSIONED | ODDLESS, UNVERSIONED | ODDLESS, [], "coder"),
    "one version only": ({}, UNVERSIONED, [], "coder"),
    "an adapter from another path": ({}, {"path": "/copy"}, [], "sql"),
    "another adapter": ({}, {"tuning": "second"}, [], "sql"),
    "another adapter as the model": ({}, {"tuning": "second"}, ["--model=sql"], "sql"),
}
ALIKE = {
    "the same weights": ({}, {"tuning": "second"}, [], "coder"),
    "other rounding": (ROUNDED, {"rounding": 0.05}, [], "coder"),
    "no odds": (ODDLESS, ODDLESS, [], "coder"),
    "no probe": ({"weights": None}, {"weights": None}, [], "coder"),
    "another path": ({}, {"root": "/copy"}, [], "coder"),
    "one adapter": ({}, {}, [], "sql"),
}


@pytest.mark.parametrize(("first", "second", "flags", "model"), UNLIKE.values(), ids=UNLIKE)
def test_no_stream_is_finished_by_other_weights(nodes, first, second, flags, model):
    engines = first | {"scripts": [OLD]}, second | {"scripts": [NEW]}
    answer, _ = moved(nodes, *engines, *flags, model=model)
    assert is_cut(answer) and answer.text in (OLD[:16], NEW[:16])


@pytest.mark.parametrize(("first", "second", "flags", "model"), ALIKE.values(), ids=ALIKE)
def test_the_same_weights_go_on_from_the_last_token(nodes, first, second, flags, model):
    engines = first | {"scripts": [OLD]}, second | {"scripts": [OLD]}
    answer, heir = moved(nodes, *engines, *flags, model=model)
    assert told(answer)["text"] == OLD and "kv_transfer_params" in heir.seen[0]


def test_a_stream_that_began_before_its_adapters_print_was_taken_moves_too(nodes):
    def weights_of(model):
        if model == "sql":
            has_begun.wait()
            probes.append(model)
        return model

    def on_token(handler, _, tokens):
        has_begun.set()
        if tokens == 4:
            # Any other stream shares the probe, and so begins only once that has ended.
            engine.on_token = lambda *_: None
            eventually(lambda: len(probes) > 16, "the print")
            ask(router, **CHAT | {"model": "sql"})
            engine.on_token = on_token
        return tokens == 12

    router, probes, has_begun = nodes.router(), [], threading.Event()
    nodes.callback(has_begun.set)
    engine = nodes.engine(TunedSpeller, scripts=[OLD], weights_of=weights_of, on_token=on_token)
    nodes.bridge(engine)
    nodes.ready()
    assert told(ask(router, **CHAT | {"model": "sql"}))["text"] == OLD
    assert "kv_transfer_params" in engine.seen[-1]


def test_no_stream_is_finished_by_weights_that_were_reloaded_in_place(nodes):
    def reload(handler, _, tokens):
        if tokens == 12:
            engine.weights, engine.scripts = "tuned", [NEW]
        return tokens == 12

    router, engine = nodes.router(), nodes.engine(TunedSpeller, scripts=[OLD], on_token=reload)
    nodes.bridge(engine)
    nodes.ready()
    answer = ask(router, **CHAT)
    assert is_cut(answer) and OLD.startswith(answer.text)


def test_a_slight_reload_finishes_no_stream_while_its_print_is_being_taken(nodes):
    def slowly(_):
        time.sleep(0.1)
        return "stock"

    def reload(handler, _, tokens):
        if has_come := tokens == 12 and not engine.drift:
            engine.drift, engine.scripts, engine.weights_of = 0.1, [NEW], slowly
        return has_come

    router, engine = nodes.router(), nodes.engine(TunedSpeller, scripts=[OLD], on_token=reload)
    nodes.bridge(engine)
    nodes.ready()
    answer = ask(router, **CHAT)
    assert is_cut(answer) and OLD.startswith(answer.text)


def test_a_slow_print_of_mere_rounding_does_not_end_a_stream(nodes):
    def slowly(_):
        time.sleep(1)
        return "stock"

    def cut(handler, _, tokens):
        if has_come := tokens == 12 and not engine.rounding:
            engine.rounding, engine.weights_of = 0.04, slowly
        return has_come

    router, engine = nodes.router(), nodes.engine(TunedSpeller, scripts=[OLD], on_token=cut)
    nodes.bridge(engine)
    nodes.ready()
    assert told(ask(router, **CHAT))["text"] == OLD and "kv_transfer_params" in engine.seen[1]


@pytest.mark.parametrize(("reloads_at", "version"), [(0, "1"), (0, None), (6, None)])
def test_the_old_weights_finish_no_stream_of_an_engine_that_has_reloaded(
    nodes, reloads_at, version
):
    def on_token(handler, _, tokens):
        if tokens == reloads_at:
            writer.weights = "tuned"
        if tokens == 12:
            # From now on it stands for an engine that has not reloaded.
            writer.weights, writer.scripts = "stock", [OLD]
        return tokens == 12

    script = OLD[:8] + NEW if reloads_at else NEW
    router, writer = nodes.router(), nodes.engine(TunedSpeller, scripts=[script], on_token=on_token)
    writer.version = version
    nodes.bridge(writer)
    nodes.ready()
    if not reloads_at:
        writer.weights = "tuned"
    answer = ask(router, **CHAT)
    assert "new" in answer.text
    assert "new old" not in answer.text


class Chatty(TunedSpeller):
    """Its template has a tag, and its `tuning` shows only in prompts that have that."""

    def on_get(self, handler):
        return handler.path == "/detokenize" and handler.reply({}, 405)

    def tokens(self, body):
        return encode("a<end>a") if len(body.get("messages", [])) > 2 else super().tokens(body)

    def show_weights(self, body):
        is_tuned = "<end>" in str(body["prompt"])
        return super().show_weights(body | {"model": "sql" if is_tuned else "coder"})


def test_no_chat_is_finished_by_weights_that_differ_only_in_chats(nodes):
    answer, _ = moved(nodes, {"scripts": [OLD]}, {"scripts": [NEW], "tuning": "2"}, kind=Chatty)
    assert is_cut(answer) and answer.text in (OLD[:16], NEW[:16])


def test_no_chat_is_finished_by_weights_that_differ_only_where_no_probe_looks(nodes):
    answer, _ = moved(nodes, *({"scripts": [it]} | UNVERSIONED for it in (OLD, NEW)))
    assert OLD.startswith(answer.text) or NEW.startswith(answer.text)


def test_no_probe_asks_for_the_odds_of_a_prompt_which_kills_vllm_beside_adapters(nodes):
    def show_weights(body):
        fields.update(body)
        return []

    fields = set()
    moved(nodes, *[{"show_weights": show_weights, "scripts": [OLD]}] * 2, model="sql")
    assert fields and not fields & {"echo", "prompt_logprobs"}


def test_weights_without_a_version_may_write_the_whole_answer_again_unforced(nodes):
    answer, heir = moved(nodes, *[UNVERSIONED | {"scripts": [OLD]}] * 2)
    assert told(answer)["text"] == OLD
    assert not {"kv_transfer_params", "structured_outputs"} & set(*heir.seen)


@pytest.mark.parametrize("case", UNLIKE | ALIKE)
def test_vllm_splits_a_request_only_between_the_same_weights(nodes, case):
    first, second, flags, model = (UNLIKE | ALIKE)[case]
    router, engines = split_fleet(nodes, "vllm", [("prefill", first), ("decode", second)], *flags)
    assert ask(router, prompt_of(0, 4000), model=model).text == ANSWER
    assert len(engines[0].exchange.used) == (case in ALIKE)
    eventually(lambda: not engines[0].exchange.pinned, "the prefiller's blocks to be freed")


def test_an_adapters_first_request_is_split_without_waiting_for_a_whole_print(nodes):
    def weights_of(model):
        probes.append(model)
        return Tuned.weights_of(prefiller, model)

    router, (prefiller, _) = split_fleet(nodes, "vllm", [("prefill", {}), ("decode", {})])
    probes, prefiller.weights_of = [], weights_of
    assert ask(router, prompt_of(0, 4000), model="sql").text == ANSWER
    assert len(prefiller.exchange.used) == probes.count("sql") == 1


def test_an_adapter_that_is_replaced_in_place_is_not_split_with_the_old_one(nodes):
    router, (prefiller, _) = split_fleet(nodes, "vllm", [("prefill", {}), ("decode", {})])
    for seed, prefiller.tuning in enumerate(["first", "second"]):
        assert ask(router, prompt_of(seed, 4000), model="sql").text == ANSWER
        assert len(prefiller.exchange.used) == 1


@pytest.mark.parametrize("side", [0, 1])
def test_weights_that_are_reloaded_in_place_are_not_split_with_the_old_ones(nodes, side):
    router, engines = split_fleet(nodes, "vllm", [("prefill", {}), ("decode", {})])
    for seed, engines[side].weights in enumerate(["stock", "tuned"]):
        assert ask(router, prompt_of(seed, 4000), model="coder").text == ANSWER
        assert len(engines[0].exchange.used) == 1


def test_an_engine_that_comes_back_with_other_weights_loses_its_partner(nodes):
    router, (prefiller, _) = split_fleet(nodes, "vllm", [("prefill", {}), ("decode", {})])
    prefiller.stop()
    eventually(lambda: len(weighed(router)) == 1, "the engine's loss")
    prefiller.weights = "tuned"
    prefiller.start()
    eventually(lambda: len(weighed(router)) == 2, "the engine's return")
    assert ask(router, prompt_of(0, 4000), model="coder").text == ANSWER
    assert not prefiller.exchange.used


def test_sglang_pairs_engines_of_one_version_that_have_an_adapter_from_one_path(nodes):
    sides = [("prefill", {}), ("decode", {}), ("decode", {"path": "/sql/2"})]
    router, (prefiller, old, new) = split_fleet(nodes, "sglang", sides)
    for seed in range(8):
        assert ask(router, prompt_of(seed, 400), model="sql").text == ANSWER
    assert (len(old.seen), len(new.seen)) == (8, 0)
    # Its router cannot know of this yet.
    prefiller.path = new.path
    assert ask(router, prompt_of(8, 400), model="sql").text == ANSWER
    assert (len(old.seen), len(new.seen)) == (8, 1)


def test_a_split_sglang_without_a_version_is_not_ready_and_its_bridge_says_why(nodes):
    nodes.router()
    bridge = nodes.bridge(nodes.engine(Paired, owner="sglang", role="decode", version=None))
    bridge.says("--weights-version")
    assert status_of(bridge.admin + "/ready") == 503
