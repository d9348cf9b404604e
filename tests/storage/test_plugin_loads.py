"""Loads in pieces, when they are made, and those of hybrid models and data-parallel ranks."""

import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
import test_plugin
from cluster import binary, eventually, request
from engines import ask, await_saves, holders, metric, token_ids, total
from fleet import promise
from test_plugin import LOADED, TOKENS, restart, right, sources, stored

ROOMY = "--tokens=65536"
start = test_plugin.start


def staging(slots, **settings):
    return "--settings=" + json.dumps({"staging_gib": slots / 8192} | settings)


def await_rest(fleet):
    """No block or slot stays in use."""

    def in_use():
        used = [total(request(f"{it}/metrics").text, "used_blocks") for it in fleet.direct]
        return used + [metric(it, "bridge_staged_blocks") for it in fleet.bridges.values()]

    eventually(lambda: not any(in_use()), "all memory to be given back")


def forget(fleet, prompt):
    restart(fleet, fleet.engines["engine-0"])
    eventually(lambda: holders(fleet, prompt) <= set(fleet.stores), "the engine's credit to end")


@pytest.mark.parametrize("beside", [True, False], ids=["beside steps", "in steps"])
@pytest.mark.patient
def test_six_slots_load_a_prompt_of_23_blocks(start, beside):
    with start(*2 * [[staging(12, copy_beside_steps=beside), "--ranks=2"]]) as fleet:
        prompt = stored(fleet)
        copy = ask(fleet.url, "engine-1", prompt)
        restart(fleet, fleet.engines["engine-1"])
        forget(fleet, prompt)
        read = ask(fleet.url, "engine-0", prompt)
        assert (read.sources, copy.sources) == (sources(store=LOADED), sources(peer=LOADED))
        assert read.text == copy.text == right(fleet, prompt)
        await_rest(fleet)


def test_an_engine_that_copies_slower_than_it_computes_stops_loading(start):
    with start(["--copy-ms=30"]) as fleet:
        prompts = [stored(fleet) for _ in range(6)]
        forget(fleet, prompts[-1])
        answers = [ask(fleet.url, "small", it) for it in prompts]
        assert [answers[number].cached for number in (0, 4, 5)] == [LOADED, 0, 0]
        assert [it.text for it in answers] == [right(fleet, it) for it in prompts]


@pytest.mark.patient
def test_a_load_gives_up_its_end_to_answers_that_lack_memory(start):
    with start(["--growth=20"]) as fleet:
        forget(fleet, prompt := stored(fleet))
        answer = ask(fleet.url, "small", prompt)
        assert (answer.sources, answer.text) == (sources(store=7 * 128), right(fleet, prompt))
        await_rest(fleet)


def test_a_sliced_prompt_is_saved_only_after_its_first_token(start):
    with start([ROOMY, "--context=65536"]) as fleet:
        # No measured speed lets a prompt of this length go whole.
        prompt, (bridge,) = token_ids(50_000), fleet.bridges.values()
        ask(fleet.url, "small", token_ids(100))
        assert ask(fleet.url, "small", prompt).ending == "whole"
        eventually(lambda: metric(bridge, "bridge_saved_blocks") == 390, "the save")
        assert metric(bridge, "bridge_slices") > 0
        assert request(f"{fleet.direct[0]}/exports").json()["50000"] == 0


def test_a_purge_leaves_nothing_that_an_earlier_bridge_staged(start):
    with start([]) as fleet:
        stored(fleet)
        assert request(f"{fleet.direct[0]}/staged").json() > 0
        restart(fleet, fleet.bridges["engine-0"])
        admin = fleet.admin.removeprefix("http://")
        subprocess.run([binary(), "purge", "acme", f"--admin={admin}"], check=True)
        assert request(f"{fleet.direct[0]}/staged").json() == 0


@pytest.mark.patient
def test_a_hybrid_model_loads_up_to_the_last_place_whose_window_was_saved(start):
    with start(["--window=2"]) as fleet:
        prompt = token_ids(TOKENS)
        for turn in prompt[:1100], prompt:
            ask(fleet.url, "small", turn)
            await_saves(fleet, turn)
        assert metric(fleet.bridges["engine-0"], "bridge_saved_blocks") == 23 + 2 + 2
        for asked, loaded in (prompt, LOADED), (prompt[:2800] + token_ids(200), 1024):
            forget(fleet, prompt)
            answer = ask(fleet.url, "small", asked)
            assert (answer.sources, answer.text) == (sources(store=loaded), right(fleet, asked))
            await_rest(fleet)


def test_a_hybrid_model_uses_no_blocks_of_one_with_another_window(start):
    with start(["--window=3"], ["--window=2"]) as fleet:
        answer = ask(fleet.url, "engine-1", prompt := stored(fleet))
        assert (answer.sources, answer.text) == (sources(), right(fleet, prompt, 1))


@pytest.mark.patient
def test_every_data_parallel_rank_saves_lends_and_loads(start):
    with start(["--data-ranks=2", ROOMY], [ROOMY]) as fleet, ThreadPoolExecutor(4) as pool:

        def at_both_ranks(check):
            """Requests that come together are spread."""
            left = {"engine-0.0", "engine-0.1"}

            def attempt():
                left.difference_update(check([token_ids(TOKENS) for _ in range(4)]))
                return not left

            eventually(attempt, "both ranks")

        def send(engine, prompts):
            answers = list(pool.map(partial(ask, fleet.url, engine), prompts))
            eventually(lambda: all(holders(fleet, it) for it in prompts), "credit")
            return answers

        def expect(first, second, **loaded):
            assert [(it.sources, it.text) for it in second] == [
                (sources(**loaded), it.text) for it in first
            ]
            return {it.worker for it in first}, {it.worker for it in second}

        def save_and_load(prompts):
            first = send("engine-0", prompts)
            await_saves(fleet, prompts[-1])
            forget(fleet, prompts[-1])
            await_ranks()
            return set.intersection(*expect(first, send("engine-0", prompts), store=LOADED))

        def lend(prompts):
            return expect(send("engine-0", prompts), send("engine-1", prompts), peer=LOADED)[0]

        def await_ranks():
            def connected():
                log = fleet.bridges["engine-0"].log.read_text()
                return log.count("moving the engine's blocks") - log.count("plug-in has gone")

            eventually(lambda: connected() == 2, "both plug-ins")

        await_ranks()
        at_both_ranks(save_and_load)
        for store in fleet.stores.values():
            store.kill()
        at_both_ranks(lend)
        await_rest(fleet)


@pytest.mark.parametrize("flags", [[], ["--window=2"], [staging(6, copy_beside_steps=False)]])
def test_many_loads_into_full_engines_are_right_and_leave_nothing_in_use(start, flags):
    draw = random.Random(0)
    with start(flags, flags) as fleet, ThreadPoolExecutor(4) as pool:
        prompts = [stored(fleet) for _ in range(5)]
        expected = [right(fleet, it) for it in prompts]
        asks = [(draw.choice(list(fleet.engines)), draw.randrange(5)) for _ in range(60)]
        answers = list(pool.map(lambda it: ask(fleet.url, it[0], prompts[it[1]]), asks))
        assert [it.text for it in answers] == [expected[number] for _, number in asks]
        assert sum(it.sources["store"] + it.sources["peer"] > 0 for it in answers) >= 20
        await_rest(fleet)


def test_requests_that_hit_what_another_has_loaded_are_no_sign_of_a_wrong_template(start):
    with start(["--copy-ms=5"]) as fleet, ThreadPoolExecutor(8) as pool:
        forget(fleet, prompt := stored(fleet))
        answers = list(pool.map(partial(ask, fleet.url, "small"), 8 * [prompt]))
        assert {it.text for it in answers} == {right(fleet, prompt)}
        unforeseen = 'bridge_mismatches_total{cause="unforeseen_hits"'
        promise(metric(fleet.bridges["engine-0"], unforeseen) == 0)
