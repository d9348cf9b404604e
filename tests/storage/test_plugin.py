"""The vLLM plug-in in fake engines, with real bridges, stores and a router."""

import itertools
import json
import math
import os
import signal
import socket
import stat
import sys
from concurrent.futures import ThreadPoolExecutor

import first_token
import next_release
import pytest
from cluster import ROOT, binary, eventually, request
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
        command = [sys.executable, str(ROOT / "tests/fake_vllm.py")]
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
    [name] = (it for it in fleet.engines if program in (fleet.engines[it], fleet.bridges[it]))
    eventually(lambda: ask(fleet.url, name, [1]).ending == "whole", "the engine to serve")
    await_plugins(fleet)


def sources(**loaded):
    return {"fast": 0, "peer": 0, "store": 0, "computed": TOKENS - sum(loaded.values())} | loaded


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.patient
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


@pytest.mark.patient
def test_a_plug_in_of_the_next_release_shares_blocks_and_one_beyond_is_declined(start):
    with start([], ["--releases-ahead=1"]) as fleet:
        for giver, taker in ("engine-0", "engine-1"), ("engine-1", "engine-0"):
            prompt = stored(fleet, giver)
            copy = ask(fleet.url, taker, prompt)
            assert (copy.sources, copy.text) == (sources(peer=LOADED), right(fleet, prompt))
        engine = fleet.engines["engine-1"]
        engine.argv.append("--releases-ahead=2")
        engine.kill()
        engine.start()
        log, refusal = fleet.bridges["engine-1"].log, "9.0.0, which cannot work with this bridge's"
        eventually(lambda: refusal in log.read_text(), "the plug-in to be declined")


@pytest.mark.long
@pytest.mark.patient
def test_blocks_move_between_bridges_and_stores_of_this_release_and_the_next(start):
    def replace(node, program):
        node.signal(signal.SIGTERM)
        assert node.process.wait(60) == 0
        node.argv[0] = program
        node.start()
        node.await_ready()

    later = next_release.build()
    with start([], []) as fleet:
        replace(fleet.stores["store-0"], later)
        replace(fleet.bridges["engine-0"], later)
        await_plugins(fleet)
        prompts = []
        for giver, taker in ("engine-0", "engine-1"), ("engine-1", "engine-0"):
            prompts += [stored(fleet, giver) for _ in range(4)]
            copy = ask(fleet.url, taker, prompts[-1])
            assert (copy.sources, copy.text) == (sources(peer=LOADED), right(fleet, prompts[-1]))
        for program in later, binary():
            replace(fleet.stores["store-0"], program)
            for engine in fleet.engines.values():
                restart(fleet, engine)
            eventually(lambda: holders(fleet, prompts[0]) <= set(fleet.stores), "credit to end")
            for prompt, engine in zip(prompts, itertools.cycle(fleet.engines)):
                read = ask(fleet.url, engine, prompt)
                assert (read.sources, read.text) == (sources(store=LOADED), right(fleet, prompt))


@pytest.mark.parametrize(("flag", "copied"), [("ibpb", LOADED), ("smep", LOADED), ("amx_bf16", 0)])
@pytest.mark.patient
def test_only_instruction_sets_keep_two_processors_blocks_apart(start, flag, copied):
    with start(["--cpu-flags=avx2"], [f"--cpu-flags=avx2 {flag}"]) as fleet:
        prompt = stored(fleet)
        answer = ask(fleet.url, "engine-1", prompt)
        assert (answer.sources, answer.text) == (sources(peer=copied), right(fleet, prompt))


@pytest.mark.patient
def test_notice_of_a_turn_brings_it_into_an_engine(start):
    with start([]) as fleet:
        prompt = stored(fleet)
        restart(fleet, fleet.engines["engine-0"])
        body, key = {"prompt": prompt, "stream": True}, {"authorization": "Bearer sk-acme"}
        notice = request(f"{fleet.url}/v1/completions/prefetch", body, key)
        assert notice.json() == {"prompt_tokens": TOKENS, "cached_tokens": LOADED}
        assert ask(fleet.url, "small", prompt).sources == sources(fast=LOADED)


@pytest.mark.patient
def test_a_new_engine_fetches_a_busy_ones_prefix_before_it_is_asked(start):
    with start(*[["--context=32768", "--tokens=65536"]] * 2) as fleet, ThreadPoolExecutor() as pool:
        new, prefix = fleet.bridges["engine-1"], token_ids(25_600)
        new.kill()

        def work():
            """Only the old engine has this name. Its work takes time, but little CPU."""
            prompts = [token_ids(1900) for _ in range(6)]
            answers = pool.map(lambda it: ask(fleet.url, "engine-0", it), prompts)
            assert {it.ending for it in answers} == {"whole"}

        def is_busy():
            work()
            nodes = request(f"{fleet.admin}/status").json()["nodes"]
            return any((it.get("load") or {}).get("computing_share", 0) > 0.4 for it in nodes)

        def has_fetched():
            work()
            # No queue is left, so this request gains nothing by a copy of its own.
            turn = ask(fleet.url, "small", prefix + token_ids(8))
            assert turn.sources["fast"] == 25_600, turn
            return "engine-1" in holders(fleet, prefix)

        assert ask(fleet.url, "engine-0", prefix).ending == "whole"
        eventually(is_busy, "the old engine to be busy")
        new.start()
        eventually(has_fetched, "its copy")
        eventually(lambda: metric(new, "bridge_loaded_blocks") >= 25_600 / 128, "the whole copy")
        first = ask(fleet.url, "engine-1", prompt := prefix + token_ids(8))
        assert first.sources == {"fast": 25_600, "peer": 0, "store": 0, "computed": 8}
        assert first.text == ask(fleet.url, "engine-0", prompt).text != ""


@pytest.mark.patient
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


@pytest.mark.parametrize(
    "difference", ["weights", "index", "format", "dtype", "ranks", "version", "salt"]
)
@pytest.mark.patient
def test_blocks_serve_only_what_would_have_computed_the_same(start, tmp_path, difference):
    weights = folder_of_weights(tmp_path / "other", "second")
    flags = {"weights": [f"--weights={weights}"], "dtype": ["--dtype=half"], "ranks": ["--ranks=2"]}
    indexed = folder_of_weights(tmp_path / "indexed", "first")
    (indexed / "model.safetensors.index.json").write_text("{}")
    flags |= {"index": [f"--weights={indexed}"], "format": ["--set=load_config.load_format=pt"]}
    with start([], flags.get(difference, [])) as fleet:
        if difference == "version":
            fleet.bridges["engine-1"].argv.append("--weights-version=2")
            restart(fleet, fleet.bridges["engine-1"])
        prompt = stored(fleet)
        answer = ask(fleet.url, "engine-1", prompt, cache_salt="other" * (difference == "salt"))
        assert (answer.sources, answer.text) == (sources(), right(fleet, prompt, 1))


@pytest.mark.patient
def test_each_engines_score_counts_only_the_stored_blocks_of_its_kind(start):
    def expected_from_store():
        explained = request(f"{fleet.admin}/explain", question).json()
        return {it["node"]: it["tokens"]["store"] for it in explained["candidates"]}

    with start([], ["--dtype=half"]) as fleet:
        question = {"tenant": "acme", "model": fleet.model, "prompt": stored(fleet)}
        restart(fleet, fleet.engines["engine-0"])
        eventually(lambda: expected_from_store() == {"engine-0": 2048, "engine-1": 0}, "scores")


def test_a_bridge_with_another_block_secret_is_named_and_one_with_none_is_not(start):
    with start([], [], [], []) as fleet:
        plain, odd = fleet.bridges["engine-2"], fleet.bridges["engine-3"]
        plain.argv = [it for it in plain.argv if not it.startswith(("--engine-socket", "--block"))]
        fleet.secret.write_text("the secret that this host was left with")
        for bridge in plain, odd:
            bridge.kill(), bridge.start(), bridge.await_ready()

        def is_the_only_one_named():
            health = json.dumps(request(f"{fleet.admin}/status").json()["health"])
            named = [name for name in fleet.bridges if name in health]
            return named == ["engine-3"] and metric(fleet.router, "misconfigured_workers") == 1

        fleet.router.ready = f"{fleet.admin}/ready"
        eventually(is_the_only_one_named, "the odd bridge to be named")


@pytest.mark.patient
def test_an_adapters_blocks_are_neither_saved_nor_lent_nor_loaded(start, tmp_path):
    folders = {it: folder_of_weights(tmp_path / it, "first") for it in ("engine-0", "engine-1")}
    with start(*([f"--adapter={it}"] for it in folders.values())) as fleet:
        prompt, bridges = stored(fleet), fleet.bridges.values()

        def moved():
            eventually(lambda: not any(metric(it, "bridge_open_saves") for it in bridges), "saves")
            names = ("bridge_saved_blocks", "bridge_lent_blocks")
            return [128 * sum(metric(it, name) for it in bridges) for name in names]

        def from_the_other_engine():
            answer = ask(fleet.url, "tuned", prompt)
            return answer if answer.worker not in ("", first.worker) else None

        # Its engine keeps the blocks but stops listing the adapter, so the prompt has to move.
        first = ask(fleet.url, "tuned", prompt)
        folders[first.worker].rename(tmp_path / "unlisted")
        second = eventually(from_the_other_engine, "the adapter's prompt to move")
        expected = (sources(), right(fleet, prompt, model="tuned"))
        assert [(it.sources, it.text) for it in (first, second)] == [expected] * 2
        assert moved() == [LOADED, 0]
        # The base model's blocks do move between these engines.
        base = stored(fleet)
        eventually(lambda: "engine-0" in holders(fleet, base), "the peer's credit")
        assert ask(fleet.url, "engine-1", base).sources == sources(peer=LOADED)
        assert moved()[1] == LOADED


@pytest.mark.patient
def test_blocks_from_an_image_on_stay_in_their_engine(start):
    with start([], []) as fleet:
        prompt = stored(fleet, image=[1100, "a cat"])
        answer = ask(fleet.url, "engine-1", prompt, image=[1100, "a dog"])
        assert (answer.cached, answer.text) == (1024, right(fleet, prompt, image=[1100, "a dog"]))


@pytest.mark.parametrize(
    "flag, name",
    [
        ("--stages=2", "pipeline parallelism"),
        ("--weights=/dev", "without files of weights"),
        ("--development", "development mode"),
        ("--enable-lora", "adapters on a CPU"),
        ("--set=scheduler_config.policy=priority", "the scheduling policy priority"),
        ("--set=scheduler_config.scheduler_cls=mine.Scheduler", "another scheduler"),
        ("--set=parallel_config.worker_extension_cls=mine.Reloader", "an extension"),
        ("--set=parallel_config.enable_elastic_ep=yes", "elastic expert parallelism"),
        ("--set=aux_output_config.enable_return_routed_experts=yes", "return-routed-experts"),
        ("--set=cache_config.cache_dtype=nvfp4", "a KV cache in nvfp4"),
        ("--set=cache_config.cache_dtype=fp8_ds_mla", "a KV cache in fp8_ds_mla"),
        ("--encoding=nvfp4", "a KV cache in nvfp4"),
        ("--set=parallel_config.data_parallel_size=2", "experts that data-parallel ranks share"),
        ("--state=MAMBA2", "layers of the kind MAMBA2"),
        ("--layer=DeepseekV32IndexerCache", "layers of the kind DeepseekV32IndexerCache"),
        ("--sparse", "sparse attention"),
        ("--set=model_config.trust_remote_code=yes", "remote code"),
        ("--set=load_config.load_format=dummy", "the load format dummy"),
    ],
)
def test_an_untested_engine_is_declined_by_name_and_serves_as_before(start, flag, name):
    with start([flag]) as fleet:
        prompt, (bridge,) = token_ids(TOKENS), fleet.bridges.values()
        answers = [ask(fleet.url, "small", prompt) for _ in range(2)]
        assert [it.cached for it in answers] == [0, LOADED]
        assert name in bridge.log.read_text()
        assert metric(bridge, "bridge_moves_blocks") == metric(bridge, "bridge_saved_blocks") == 0


@pytest.mark.parametrize(
    "change, is_declined",
    [
        ("echo second > serve/model/model.safetensors", True),
        ("ln -sfn releases/2 current", True),
        ("mv releases/1 releases/0 && mv releases/2 releases/1", True),
        ("mv releases/1 releases/0 && mv releases/2 releases/1 && touch releases/1/done", True),
        ("touch log releases/log releases/1/log", False),
    ],
)
def test_weights_that_are_switched_during_the_start_are_declined(
    start, tmp_path, change, is_declined
):
    for release in "12":
        (tmp_path / "releases" / release).mkdir(parents=True)
        folder_of_weights(tmp_path / "releases" / release / "model", release)
    (tmp_path / "serve").mkdir()
    (tmp_path / "current").symlink_to("releases/1")
    (tmp_path / "serve/model").symlink_to("../current/model")
    flags = [f"--weights={tmp_path}/serve/model", f"--after-loading=cd {tmp_path} && {change}"]
    with start(flags) as fleet:
        prompt, (bridge,) = token_ids(TOKENS), fleet.bridges.values()
        answers = [ask(fleet.url, "small", prompt) for _ in range(2)]
        assert [it.cached for it in answers] == [0, LOADED]
        assert {it.text for it in answers} == {right(fleet, prompt)}
        if not is_declined:
            await_saves(fleet, prompt)
        assert (metric(bridge, "bridge_saved_blocks") == 0) == is_declined
        assert metric(bridge, "bridge_moves_blocks") != is_declined
        assert ("changed since the engine started" in bridge.log.read_text()) == is_declined


@pytest.mark.patient
def test_a_new_engine_moves_blocks_while_its_predecessor_keeps_the_socket(start):
    with start([]) as fleet, socket.socket(socket.AF_UNIX) as orphan:
        prompt, (bridge,) = stored(fleet), fleet.bridges.values()
        fleet.engines["engine-0"].kill()
        eventually(lambda: not metric(bridge, "bridge_moves_blocks"), "the plug-in to go")
        orphan.connect(str(fleet.logs / "engine-0.sock"))
        with open(os.devnull) as memory:
            socket.send_fds(orphan, [b"\n"], [memory.fileno()])
        restart(fleet, fleet.engines["engine-0"])
        assert ask(fleet.url, "engine-0", prompt).sources == sources(store=LOADED)


@pytest.mark.parametrize(
    "flag, name",
    [
        ("--second-connector", "a second KV connector"),
        ("--old-plugin", "a plug-in of another release"),
    ],
)
def test_an_engine_whose_plug_in_may_not_be_alone_serves_only_an_owner(start, flag, name):
    with start([]) as fleet:
        (engine,), (bridge,) = fleet.engines.values(), fleet.bridges.values()
        engine.kill()
        engine.argv.append(flag)
        engine.start()
        eventually(lambda: name in bridge.log.read_text(), "the plug-in's word")
        eventually(lambda: "--trust-engine-cache" in bridge.log.read_text(), "the trial")
        url, body = f"{fleet.url}/v1/completions", {"prompt": [1]}
        first, second = ({"authorization": f"Bearer sk-{it}"} for it in ("acme", "globex"))
        for key in (first, second):
            eventually(lambda it=key: "--engine-owner" in request(url, body, it).text, "a refusal")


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


#: Only this one spoils nothing, and demands a hit.
STRANGER = pytest.param("a second tenant", marks=pytest.mark.patient)


@pytest.mark.parametrize("hazard", [STRANGER if it in STRANGER.values else it for it in HAZARDS])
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
