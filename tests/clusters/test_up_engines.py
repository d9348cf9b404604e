"""`quillpath up --engines`, before scripted engines."""

import hashlib
import itertools
import random
import subprocess
import threading
from subprocess import PIPE, STDOUT

import pytest
from cluster import ROOT, binary, eventually, up
from fleet import ask

TOKENIZER = ROOT / "crates/prompt/vocabulary"


def urls(*engines):
    return ",".join(it if isinstance(it, str) else f"http://{it.address}" for it in engines)


def without_hits(handler, body):
    """Answers as vLLM does with its default flags."""
    tokens = body.get("prompt") or list("".join(it["content"] for it in body["messages"]).encode())
    handler.rank.prefill(tokens, body.get("cache_salt"))
    choice = {"index": 0, "message": {"content": "x"}, "finish_reason": "length"}
    usage = {"prompt_tokens": len(tokens), "completion_tokens": 1, "prompt_tokens_details": None}
    return handler.reply({"choices": [choice], "usage": usage})


def run(*argv):
    return subprocess.run([binary(), *map(str, argv)], capture_output=True, text=True, timeout=60)


def advice(cluster):
    return cluster.routers[0].call("/status").json()["advice"]


@pytest.mark.parametrize("owner", ["vllm", "sglang", "llamacpp"])
def test_conversations_stay_on_their_engines_with_any_key_and_no_tokenizer(nodes, pool, owner):
    engines = [nodes.engine(owner=owner, on_request=without_hits, pace=20_000) for _ in range(2)]
    with up("--engines", urls(*engines), "--engine-owner=sk-any-1") as cluster:
        assert [node.role for node in cluster.nodes] == ["router", "bridge"]
        router, turns = cluster.routers[0], threading.Barrier(8, timeout=30)

        def converse(seed):
            opening = " ".join(map(str, random.Random(seed).choices(range(9999), k=1000)))
            chat, workers = [{"role": "user", "content": opening}], set()
            for turn in range(4):
                # A hit that waited behind another's cold prompt might rightly move.
                turns.wait()
                answer = ask(router, tenant="any", model="coder", messages=chat, max_tokens=8)
                assert answer.status == 200, answer.body
                workers.add(answer.worker)
                question = {"tenant": tenant_of("sk-any-1"), "model": "coder", "messages": chat}
                eventually(lambda it=question: router.call("/explain", it).json()["holders"], "it")
                chat += [{"role": "assistant", "content": "x"}]
                chat += [{"role": "user", "content": f"Step {turn}."}]
            return workers

        homes = list(pool.map(converse, range(8)))
    assert [len(it) for it in homes] == [1] * 8
    assert len(set().union(*homes)) == 2


def tenant_of(key):
    return hashlib.sha256(key.encode()).hexdigest()[:16]


def test_it_serves_with_the_engines_that_work_and_names_the_others(nodes):
    sound, late = nodes.engine(), nodes.engine()
    website = nodes.engine(on_get=lambda it: it.reply(b"<html>"))
    late.stop()
    with up("--engines", urls(website, late, sound)) as cluster:
        assert ask(cluster.routers[0], [1]).status == 200
        status = run("status", "--dir", cluster.folder).stdout
        assert f"{urls(website)} cannot be served: it is no engine" in status
        assert f"{urls(late)} does not answer" in status
        late.start()
        live = "2 of 2 workers live"
        eventually(lambda: live in run("status", "--dir", cluster.folder).stdout, "the late one")


def test_it_stops_and_names_the_url_if_no_engine_can_serve(nodes, tmp_path):
    website, nobody = nodes.engine(on_get=lambda it: it.reply({}, 404)), nodes.address()
    for flags, words in [
        (f"--port=0 --engines={urls(website)}", f"{urls(website)} cannot be served"),
        (f"--port=0 --engines=http://{nobody} --ready-timeout=1", f"http://{nobody} does not"),
        (f"--port=0 --engines={nobody}", f"'{nobody}'"),
        (f"--port=0 --engines={urls(website, website)}", f"{urls(website)} twice"),
        ("--engines=http://localhost:9001", "the port of http://localhost:9001"),
        (f"--port=0 --engines={urls(website)} --workers=1", "starts no --workers"),
    ]:
        ended = run("up", "--dir", tmp_path / "cluster", *flags.split())
        assert ended.returncode and words in ended.stderr.split("error:", 1)[1], ended.stderr


def test_status_names_the_setting_that_would_gain_most(nodes):
    engine = nodes.engine(on_request=without_hits)
    with up("--engines", urls(engine)) as cluster:
        assert (
            "To gain most  Give routers --model-tokenizer"
            in run("status", "--dir", cluster.folder).stdout
        )
    with up("--engines", urls(engine), "--tokenizer", TOKENIZER) as cluster:
        assert "--kv-events-config" in advice(cluster)
        assert ask(cluster.routers[0], [1]).status == 200
        eventually(lambda: "--enable-prompt-tokens-details" in advice(cluster), "the next advice")
    engine = nodes.engine()
    events = [f"--bridge-arg={flag}" for flag in engine.bridge_flags()[1:]]
    with up("--engines", urls(engine), "--tokenizer", TOKENIZER, *events) as cluster:
        assert ask(cluster.routers[0], [1]).status == 200
        assert advice(cluster) is None


def test_engines_get_their_key_and_a_name_for_their_model(nodes, tmp_path):
    (tmp_path / "key").write_text("\ufeffsk-engine\r\n")
    is_known = lambda it: it.headers["authorization"] == "Bearer sk-engine"  # noqa: E731
    engine = nodes.engine(
        owner="llamacpp", on_get=lambda it: not is_known(it) and it.reply({}, 401)
    )
    flags = ["--engine-key-file", tmp_path / "key", "--model", "mine", "--weights-version=r1"]
    with up("--engines", urls(engine), *flags) as cluster:
        assert ask(cluster.routers[0], [1], model="mine").status == 200
        assert "r1" in [
            it.get("weights") for it in cluster.routers[0].call("/status").json()["nodes"]
        ]


def test_up_keeps_a_models_window_and_says_how_to_follow_its_engine(nodes, tmp_path):
    def start(window, *flags):
        engine.window = window
        argv = [binary(), "up", f"--dir={tmp_path / 'up'}", "--port=0", "--engines", urls(engine)]
        with subprocess.Popen([*argv, *flags], stdout=PIPE, stderr=STDOUT, text=True) as process:
            said = "".join(itertools.takewhile(lambda it: "Ctrl-C" not in it, process.stdout))
            status = run("status", "--dir", tmp_path / "up").stdout
            process.terminate()
        return said, status

    engine = nodes.engine()
    assert "--window" not in "".join(start(1024))
    said, _ = start(1000)
    assert "--window coder=1000" in said and "no engine serves" in said
    assert "--window" not in "".join(start(1000, "--window=coder=1000"))
    assert "--window coder=4096" in start(4096, "--bridge-arg=--weights-version=1")[1]
