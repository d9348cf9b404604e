"""The vLLM plug-in in fake engines, with real bridges, stores and a router."""

import json
import math
import signal
import stat
import sys
from pathlib import Path

import first_token
import pytest
from cluster import eventually, request
from engines import Answer, ask, await_plugins, await_saves, holders, metric, running, token_ids
from hazards import ENGINE_TOKENS, HAZARDS, Trial

TOKENS, LOADED = 3000, 2944


def folder_of_weights(folder, contents):
    folder.mkdir(exist_ok=True)
    (folder / "model.safetensors").write_text(contents)
    return folder


@pytest.fixture
def start(tmp_path):
    """Starts an engine for each list of flags."""

    def start(*engines):
        command = [sys.executable, str(Path(__file__).with_name("fake_vllm.py"))]
        command += ["--port={port}", "--socket={socket}", f"--tokens={ENGINE_TOKENS}"]
        command += [f"--weights={folder_of_weights(tmp_path / 'weights', 'first')}"]
        return running([[*command, f"--name=engine-{n}", *it] for n, it in enumerate(engines)], 2)

    return start


def right(fleet, prompt, engine=0, model="small", **fields):
    """Blocks are moved only for requests that come through a bridge."""
    salt = str(token_ids(4))
    return ask(fleet.direct[engine], model, prompt, cache_salt=salt, **fields).text


def stored(fleet, model="engine-0", **fields):
    prompt = token_ids(TOKENS)
    assert ask(fleet.url, model, prompt, **fields).sources["computed"] == TOKENS
    await_saves(fleet, prompt)
    return prompt


def restart(fleet, program):
    program.kill()
    program.start()
    program.await_ready()
    eventually(lambda: ask(fleet.url, "engine-0", [1]).ending == "whole", "the engine to serve")
    await_plugins(fleet)


def sources(**loaded):
    return {"fast": 0, "peer": 0, "store": 0, "computed": TOKENS - sum(loaded.values())} | loaded


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_prefix_comes_from_a_peer_or_the_store_and_every_account_says_which(start, ranks):
    with start(*2 * [[f"--ranks={ranks}"]]) as fleet:
        prompt = stored(fleet)
        copy = ask(fleet.url, "engine-1", prompt)
        fleet.engines["engine-1"].kill()
        restart(fleet, fleet.engines["engine-0"])
        eventually(lambda: holders(fleet, prompt) <= set(fleet.stores), "engines' credit to end")
        read, hit = (ask(fleet.url, "engine-0", prompt) for _ in range(2))

        expected = [sources(peer=LOADED), sources(store=LOADED), sources(fast=LOADED)]
        assert [it.sources for it in (copy, read, hit)] == expected
        assert {(it.text, it.cached) for it in (copy, read, hit)} == {
            (right(fleet, prompt), LOADED)
        }

        def logged():
            lines = (fleet.logs / "requests.jsonl").read_text().splitlines()
            counts = (json.loads(line)["prompt_tokens"] for line in lines)
            return [it for it in counts if sum(it.values()) == TOKENS][1:]

        eventually(lambda: logged() == expected, "the request log")
        assert stat.S_IMODE((fleet.logs / "engine-0.sock").stat().st_mode) == 0o600


def test_notice_of_a_turn_brings_it_into_an_engine(start):
    with start([]) as fleet:
        prompt = stored(fleet)
        restart(fleet, fleet.engines["engine-0"])
        body, key = {"prompt": prompt, "stream": True}, {"authorization": "Bearer sk-acme"}
        notice = request(f"{fleet.url}/v1/completions/prefetch", body, key)
        assert notice.json() == {"prompt_tokens": TOKENS, "cached_tokens": LOADED}
        assert ask(fleet.url, "small", prompt).sources == sources(fast=LOADED)


def test_several_answers_to_one_prompt_load_it_once(start):
    with start([], []) as fleet:
        prompt = stored(fleet)
        answer = ask(fleet.url, "engine-1", prompt, n=8)
        assert (answer.sources, answer.text) == (sources(peer=LOADED), right(fleet, prompt))
        assert metric(fleet.bridges["engine-0"], "bridge_lent_blocks") == LOADED / 128


def test_a_session_stays_where_it_is_although_it_could_be_copied(start):
    with start([], []) as fleet:
        prompt, workers = stored(fleet), set()
        for _ in range(8):
            prompt += token_ids(100)
            workers.add(ask(fleet.url, "small", prompt).worker)
            await_saves(fleet, prompt)
        assert workers == {"engine-0"}


@pytest.mark.parametrize("difference", ["weights", "dtype", "ranks", "version", "salt"])
def test_blocks_serve_only_what_would_have_computed_the_same(start, tmp_path, difference):
    weights = folder_of_weights(tmp_path / "other", "second")
    flags = {"weights": [f"--weights={weights}"], "dtype": ["--dtype=half"], "ranks": ["--ranks=2"]}
    with start([], flags.get(difference, [])) as fleet:
        if difference == "version":
            fleet.bridges["engine-1"].argv.append("--weights-version=2")
            restart(fleet, fleet.bridges["engine-1"])
        prompt = stored(fleet)
        answer = ask(fleet.url, "engine-1", prompt, cache_salt="other" * (difference == "salt"))
        assert (answer.sources, answer.text) == (sources(), right(fleet, prompt, 1))


def test_an_adapter_has_its_own_blocks_and_loses_them_when_its_files_change(start, tmp_path):
    adapter = folder_of_weights(tmp_path / "adapter", "first")
    with start([f"--adapter={adapter}"]) as fleet:
        prompt, (bridge,) = stored(fleet), fleet.bridges.values()

        def after_restart():
            restart(fleet, fleet.engines["engine-0"])
            # An adapter's blocks move once its files have been read.
            before = metric(bridge, "bridge_saved_blocks")
            while metric(bridge, "bridge_saved_blocks") == before:
                ask(fleet.url, "tuned", token_ids(300))
            answer = ask(fleet.url, "tuned", prompt)
            await_saves(fleet, prompt)
            assert answer.text == right(fleet, prompt, model="tuned")
            return answer.sources

        assert [after_restart(), after_restart()] == [sources(), sources(store=LOADED)]
        folder_of_weights(adapter, "second")
        assert after_restart() == sources()


def test_an_adapter_that_was_replaced_before_its_first_use_gives_no_blocks(start, tmp_path):
    adapter = folder_of_weights(tmp_path / "adapter", "first")
    with start(*2 * [[f"--adapter={adapter}"]]) as fleet:
        folder_of_weights(adapter, "second")
        old, new = (fleet.bridges[f"engine-{n}"] for n in range(2))
        fleet.engines["engine-1"].kill()
        prompts = [token_ids(TOKENS) for _ in range(3)]
        assert {ask(fleet.url, "tuned", it).worker for it in prompts} == {"engine-0"}
        eventually(lambda: not metric(old, "bridge_open_saves"), "the saves")
        fleet.engines["engine-0"].kill()
        fleet.engines["engine-1"].start()
        eventually(lambda: ask(fleet.url, "tuned", token_ids(300)).odds, "the new engine")
        eventually(
            lambda: ask(fleet.url, "tuned", token_ids(300)) and metric(new, "bridge_saved_blocks"),
            "the new adapter's blocks to move",
        )
        assert ask(fleet.url, "tuned", prompts[-1]).text == right(fleet, prompts[-1], 1, "tuned")


def test_blocks_from_an_image_on_stay_in_their_engine(start):
    with start([], []) as fleet:
        prompt = stored(fleet, image=[1100, "a cat"])
        answer = ask(fleet.url, "engine-1", prompt, image=[1100, "a dog"])
        assert (answer.cached, answer.text) == (1024, right(fleet, prompt, image=[1100, "a dog"]))


@pytest.mark.parametrize(
    "flag, name",
    [
        ("--stages=2", "pipeline parallelism"),
        ("--weights=/dev", "--weights-version"),
        ("--replace-weights=second", "have changed since the engine started"),
    ],
)
def test_an_untested_engine_is_declined_by_name_and_serves_as_before(start, flag, name):
    with start([flag]) as fleet:
        prompt, (bridge,) = token_ids(TOKENS), fleet.bridges.values()
        answers = [ask(fleet.url, "small", prompt) for _ in range(2)]
        assert [it.cached for it in answers] == [0, LOADED]
        assert name in bridge.log.read_text()
        assert metric(bridge, "bridge_moves_blocks") == metric(bridge, "bridge_saved_blocks") == 0


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_an_engine_computes_a_prompt_for_which_its_bridge_never_answers(start, fault):
    with start([]) as fleet:
        prompt = stored(fleet)
        fleet.bridges["engine-0"].signal(fault)
        params = {"quillpath": {"permit": "1", "fewest_tokens": 0}}
        answer = ask(fleet.direct[0], "small", prompt, kv_transfer_params=params)
        assert (answer.cached, answer.text) == (0, right(fleet, prompt))


def test_a_request_that_no_bridge_sent_gets_no_blocks(start):
    with start([]) as fleet:
        prompt, params = stored(fleet), {"quillpath": {"permit": "1", "fewest_tokens": 0}}
        assert ask(fleet.direct[0], "small", prompt, kv_transfer_params=params).cached == 0


@pytest.mark.parametrize("hazard", HAZARDS)
def test_no_answer_is_wrong_or_late_under(start, hazard):
    with start([], []) as fleet:
        assert Trial(fleet).run(hazard) == []


def test_the_first_tokens_benchmark_allows_no_difference_from_a_local_hit():
    def differs(text, *odds):
        hit = Answer(text="aa", odds=[{"a": -1.0}, {"a": -2.0}])
        return first_token.difference(hit, Answer(text=text, odds=[{"a": it} for it in odds]))

    assert differs("aa", -1.0, -2.0) is None
    assert differs("aa", -1.0, math.nextafter(-2.0, 0)).startswith("token 1")
    assert differs("aa", -1.0).startswith("token 1")
    assert differs("ab", -1.0, -2.0).startswith("the text")
    assert first_token.difference(Answer(text="aa"), Answer(text="aa"))
