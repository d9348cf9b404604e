"""The plug-in behind vLLM's host tier, in fake engines with real bridges, stores and a router."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import eventually, request
from engines import ask, holders, metric, token_ids, total
from fake_host_tier import STALE
from hazards import HAZARDS, Trial
from test_plugin import LOADED, TOKENS, folder_of_weights, restart, right, sources
from test_plugin import start as start

PLAIN, DRAFTS = ["--tier=128"], ["--tier=128", "--lookahead=1"]
CACHES = {
    "plain": PLAIN,
    "ranks": [*PLAIN, "--ranks=3"],
    "drafter": DRAFTS,
    "sparse": ["--tier=128,64", "--sparse", "--layer=Indexer", "--encoding=fp8_ds_mla"],
    "state": ["--tier=128,128:1", "--ranks=2"],
    "windows within blocks": ["--tier=128,32:6,64:1", "--lookahead=2"],
}


def saved(fleet, prompt=None, engine="engine-0", blocks=LOADED // 128):
    """Sends a prompt, and waits until the stores have so many more blocks of it."""
    prompt, bridge = prompt or token_ids(TOKENS), fleet.bridges[engine]
    before = metric(bridge, "bridge_saved_blocks")
    assert ask(fleet.url, engine, prompt).ending == "whole"
    eventually(lambda: metric(bridge, "bridge_saved_blocks") >= before + blocks, "the save")
    eventually(lambda: not metric(bridge, "bridge_open_saves"), "its end")
    eventually(lambda: holders(fleet, prompt) & set(fleet.stores), "the store's credit")
    return prompt


def only_in_the_store(fleet, prompt):
    fleet.engines["engine-0"].kill()
    eventually(lambda: holders(fleet, prompt) <= set(fleet.stores), "the engine's credit to end")


def await_free_rows(engine):
    eventually(lambda: not total(request(f"{engine}/metrics").text, "used_blocks"), "free rows")


@pytest.mark.parametrize("cache", CACHES)
def test_another_engine_loads_from_the_store_and_no_stale_byte_is_stored(start, cache):
    with start(CACHES[cache], CACHES[cache]) as fleet:
        prompt = saved(fleet)
        only_in_the_store(fleet, prompt)
        read, hit = (ask(fleet.url, "engine-1", prompt) for _ in range(2))
        assert [read.sources, hit.sources] == [sources(store=LOADED), sources(fast=LOADED)]
        assert read.text == hit.text == right(fleet, prompt, 1)
        files = [it for it in fleet.logs.glob("store-*/*/*/*") if it.name.isdigit()]
        assert len(files) >= LOADED // 128 and not any(STALE in it.read_bytes() for it in files)
        await_free_rows(fleet.direct[1])


def test_a_peer_lends_from_its_host_tier_and_an_own_host_hit_loads_nothing(start):
    with start(DRAFTS, DRAFTS) as fleet:
        prompt = saved(fleet)
        copy = ask(fleet.url, "engine-1", prompt)
        ask(fleet.url, "engine-1", token_ids(200))
        hit = ask(fleet.url, "engine-1", prompt)
        assert [copy.sources, hit.sources] == [sources(peer=LOADED), sources(fast=LOADED)]
        assert copy.text == hit.text == right(fleet, prompt)


@pytest.mark.parametrize("fork", [1152, 1024], ids=["block", "chunk"])
def test_a_block_serves_only_the_tokens_that_its_drafter_saw_next(start, fork):
    with start(DRAFTS, DRAFTS) as fleet:
        first = saved(fleet)
        second = [*first[:fork], first[fork] + 1, *token_ids(TOKENS - fork - 1)]
        saved(fleet, second, blocks=(LOADED - fork) // 128 + 1)
        only_in_the_store(fleet, second)
        answer = ask(fleet.url, "engine-1", second)
        assert (answer.sources, answer.text) == (sources(store=LOADED), right(fleet, second, 1))
        assert not metric(fleet.bridges["engine-1"], "bridge_damaged_reads")


@pytest.mark.parametrize("difference", ["weights", "drafter", "lookahead", "groups", "connector"])
def test_blocks_serve_only_what_would_have_computed_the_same(start, tmp_path, difference):
    drafter, other = (folder_of_weights(tmp_path / it, it) for it in ("drafter", "other"))
    flags = [*DRAFTS, f"--drafter={drafter}"]
    more = {"lookahead": ["--lookahead=2"], "groups": ["--tier=128,128"], "connector": ["--tier="]}
    with start(flags, [*flags, *more.get(difference, [f"--{difference}={other}"])]) as fleet:
        prompt = saved(fleet)
        answer = ask(fleet.url, "engine-1", prompt)
        assert metric(fleet.bridges["engine-1"], "bridge_moves_blocks")
        assert (answer.cached, answer.text) == (0, right(fleet, prompt, 1))


def test_a_block_whose_drafter_saw_an_image_stays_in_its_engine(start):
    with start(DRAFTS, DRAFTS) as fleet:
        prompt, dog = token_ids(TOKENS), [1152, "a dog"]
        ask(fleet.url, "engine-0", prompt, image=[1152, "a cat"])
        eventually(lambda: holders(fleet, prompt) & set(fleet.stores), "the store's credit")
        answer = ask(fleet.url, "engine-1", prompt, image=dog)
        assert (answer.cached, answer.text) == (1024, right(fleet, prompt, image=dog))


def test_the_start_of_a_prompt_stays_in_the_host_tier_until_its_end_can_be_saved(start):
    with start(PLAIN) as fleet:
        (bridge,) = fleet.bridges.values()
        ask(fleet.url, "engine-0", token_ids(TOKENS), stall=True)
        for _ in range(6):
            ask(fleet.direct[0], "small", token_ids(1024))
        ask(fleet.direct[0], "small", [1], resume=True)
        eventually(lambda: metric(bridge, "bridge_saved_blocks") == LOADED // 128, "the save")
        await_free_rows(fleet.direct[0])


def test_a_load_does_not_evict_the_start_of_its_own_prompt(start):
    with start(PLAIN) as fleet:
        prompt, _ = saved(fleet), saved(fleet)
        await_free_rows(fleet.direct[0])
        answer = ask(fleet.url, "engine-0", prompt)
        assert answer.sources == sources(fast=1664, store=LOADED - 1664)
        assert answer.text == right(fleet, prompt)


def test_loads_that_exceed_the_host_tier_give_right_answers_and_free_it(start):
    with start(PLAIN, [*PLAIN, "--tokens=2048"]) as fleet, ThreadPoolExecutor() as pool:
        prompts = 2 * [saved(fleet) for _ in range(3)]
        answers = list(pool.map(lambda it: ask(fleet.url, "engine-1", it), prompts))
        assert {it.ending for it in answers} == {"whole"}, (
            fleet.logs / "requests.jsonl"
        ).read_text()
        assert [it.text for it in answers] == [right(fleet, it) for it in prompts]
        assert any(it.sources["store"] + it.sources["peer"] for it in answers)
        await_free_rows(fleet.direct[1])


@pytest.mark.parametrize(
    "flag, name",
    [
        (f"--settings={json.dumps({'secondary_tiers': [{'type': 'fs'}]})}", "another tier"),
        (f"--settings={json.dumps({'canonical_layout': True})}", "canonical_layout"),
        (f"--settings={json.dumps({'blocks_per_chunk': 2})}", "chunks of several blocks"),
        ("--set=cache_config.prefix_caching_hash_algo=xxhash", "hashing with xxhash"),
        ("--release=0.37.0", "the host tier of vLLM 0.37.0"),
        ("--stages=2", "pipeline parallelism"),
        ("--drafter=/dev", "without files of weights"),
        ("--second-connector=LMCacheConnectorV1", "a second KV connector"),
        ("--second-connector=NixlPullConnector", "split prefill beside it on vLLM 0.32.0"),
    ],
)
def test_an_untested_engine_is_declined_by_name(start, flag, name):
    with start(PLAIN) as fleet:
        (engine,), (bridge,) = fleet.engines.values(), fleet.bridges.values()
        engine.kill()
        engine.argv.append(flag)
        engine.start()
        engine.await_ready()
        prompt = token_ids(TOKENS)
        answers = [ask(fleet.direct[0], "small", prompt) for _ in range(2)]
        assert [it.cached for it in answers] == [0, LOADED]
        eventually(lambda: name in bridge.log.read_text(), "the plug-in's word")
        if name in ("another tier", "a second KV connector"):
            eventually(lambda: "--trust-engine-cache" in bridge.log.read_text(), "the trial")


def test_it_moves_blocks_beside_split_prefills_connector(start):
    with start([*PLAIN, "--release=0.36.0"]) as fleet:
        prompt, (engine,), (bridge,) = saved(fleet), fleet.engines.values(), fleet.bridges.values()
        engine.argv.append("--second-connector=NixlPullConnector")
        bridge.argv.append("--trust-engine-cache")
        restart(fleet, bridge)
        restart(fleet, engine)
        answer = ask(fleet.url, "engine-0", prompt)
        assert (answer.sources, answer.text) == (sources(store=LOADED), right(fleet, prompt))


def test_an_engine_that_only_produces_is_told_which_role_to_take(start):
    refusal = pytest.raises(RuntimeError, match='needs "kv_role": "kv_both"')
    with refusal, start([*PLAIN, "--set=kv_transfer_config.kv_role=kv_producer"]):
        pass


@pytest.mark.parametrize("release", ["0.36.0", "0.37.0"], ids=["accepted", "declined"])
def test_a_killed_engine_leaves_no_host_tier_for_a_purge_to_miss(start, release):
    with start([*PLAIN, f"--release={release}"]) as fleet:
        fleet.engines["engine-0"].kill()
        assert not list(fleet.logs.glob("*.mmap*"))


def test_an_engine_that_is_reset_moves_no_more_blocks(start):
    with start(PLAIN) as fleet:
        prompt, (bridge,) = saved(fleet), fleet.bridges.values()
        ask(fleet.direct[0], "small", [1], reset=True)
        eventually(lambda: metric(bridge, "bridge_plugin_declined"), "the plug-in's word")
        assert ask(fleet.url, "engine-0", prompt).cached == 0


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
def test_an_engine_computes_a_prompt_for_which_its_bridge_never_answers(start, fault):
    with start(PLAIN) as fleet:
        prompt = saved(fleet)
        fleet.bridges["engine-0"].signal(fault)
        params = {"quillpath": {"permit": "1", "fewest_tokens": 0}}
        answer = ask(fleet.direct[0], "small", prompt, kv_transfer_params=params)
        assert (answer.cached, answer.text) == (0, right(fleet, prompt))


@pytest.mark.parametrize("hazard", HAZARDS)
def test_no_answer_is_wrong_or_late_under(start, hazard):
    with start(DRAFTS, DRAFTS) as fleet:
        assert Trial(fleet).run(hazard) == []
