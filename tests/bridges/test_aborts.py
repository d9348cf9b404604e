"""No event, second move or shortage of files or threads ends a bridge."""

import os
import resource
import subprocess
import sys
import time

import pytest
from cluster import ROOT, eventually
from engines import ask as ask_fleet
from engines import await_plugins, await_saves, holders, running, token_ids
from fleet import ask
from spelling import SECRET, SpellingEngine, decode, encode
from test_stalls import bridged

CHAT = {"model": "coder", "messages": [{"role": "user", "content": "hi"}], "stream": True}
CALLS = ['note{"text": "' + "abcdefghij" * 4 + '"}', 'find{"n": 1234567890}']
SCRIPT = "".join(f"<call>{it}</call>" for it in CALLS)


def test_a_choice_that_is_a_list_harms_no_other_request(nodes):
    def on_request(handler, body):
        if "stop" in body:
            handler.open_stream()
            handler.data({"choices": [[0, "stop"]]})
            return handler.close_stream()

    router, [engine] = bridged(nodes, 1, on_request=on_request)
    ask(router, stop=["ab"], **CHAT)
    assert engine.seen and nodes["bridge-0"].is_running and ask(router, **CHAT).is_whole


class Respelling(SpellingEngine):
    """It needs fewer tokens for a forced text, and its calls have short ids, as with Mistral."""

    token_time, aborts_at = 0.01, ()

    def write(self, prompt, body):
        done = decode(prompt).removeprefix(SECRET)
        tokens = encode((SCRIPT + "<end>").removeprefix(done))
        if "structured_outputs" not in body:
            tokens = [it for one in tokens for it in (divmod(one, 256) if one > 512 else [one])]
        body["texts"] = [done + decode(tokens[:count]) for count in range(len(tokens) + 1)]
        return tokens

    def on_request(self, handler, body):
        def data(event, send=handler.data):
            for choice in event["choices"]:
                for call in choice["delta"].get("tool_calls", []):
                    call |= {"id": call["id"][-9:]} if "id" in call else {}
            send(event)

        handler.data, handler.count = data, 0
        return super().on_request(handler, body)

    def on_token(self, handler, body, _):
        handler.count += 1
        is_whole_try = body["texts"][0] in ("", "<call>")
        if is_whole_try and self.aborts_at[:1] == [body["texts"][handler.count]]:
            handler.data({"choices": [{"index": 0, "delta": {}, "finish_reason": "abort"}]})
            return self.aborts_at.pop(0)


def test_a_stream_moves_again_after_it_was_written_in_fewer_tokens(nodes):
    router = nodes.router("--token-batch-ms=0")
    aborts_at = [SCRIPT[: SCRIPT.index(it)] for it in ("234", "456")]
    bridges = [nodes.bridge(nodes.engine(Respelling, aborts_at=aborts_at)) for _ in range(3)]
    nodes.tried()
    tools = [{"type": "function", "function": {"name": it}} for it in ("note", "find")]
    answer = ask(router, tools=tools, **CHAT)
    assert all(it.is_running for it in bridges) and answer.is_whole and not aborts_at
    deltas = [it["delta"] for _, _, event in answer.events[:-1] for it in event["choices"]]
    calls = [it["function"] for delta in deltas for it in delta.get("tool_calls", [])]
    assert "".join(text for it in calls for text in it.values()) == "".join(CALLS)


def test_an_engine_joins_a_bridge_that_has_just_the_files_to_list_it(nodes):
    nodes.router()
    first, late = (nodes.engine(owner="llamacpp") for _ in range(2))
    late.stop()
    flags = [f"--engines=http://{first.address},http://{late.address}"]
    bridge = nodes.node("bridge", flags, []).answers("/ready")
    limits = resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    late.start()
    used = len(os.listdir(f"/proc/{bridge.pid}/fd"))
    for files in range(used - 5, used + 4):
        resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE, (files, limits[1]))
        time.sleep(0.4)
        assert bridge.is_running, bridge.log()
    resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE, limits)
    eventually(lambda: bridge.call("/engines").text.count('"serving"') == 2, "both to serve")


@pytest.fixture
def threadless(tmp_path):
    """An environment, and the file that denies its process new threads."""
    library, flag = tmp_path / "threadless.so", tmp_path / "no-threads"
    source = ROOT / "tests/threadless.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    return {"LD_PRELOAD": str(library), "NO_THREADS": str(flag)}, flag


def test_a_large_body_needs_no_new_thread(nodes, threadless):
    (environment, flag), router = threadless, nodes.router()
    bridge = nodes.bridge(nodes.engine(), env=environment)
    nodes.tried()
    flag.touch()
    # An idle thread used to end after 10 s.
    time.sleep(11)
    assert ask(router, list(range(10_000, 30_000))).is_whole and bridge.is_running


def test_an_engine_computes_the_blocks_whose_load_has_no_thread(tmp_path, threadless):
    environment, flag = threadless
    (weights := tmp_path / "weights").mkdir()
    (weights / "model.safetensors").write_text("weights")
    command = [sys.executable, str(ROOT / "tests/fake_vllm.py"), "--name=engine-0"]
    command += ["--port={port}", "--socket={socket}", "--tokens=65536", f"--weights={weights}"]
    with running([command], 2) as fleet:
        bridge, engine = fleet.bridges["engine-0"], fleet.engines["engine-0"]
        right = ask_fleet(fleet.url, "small", prompt := token_ids(1200)).text
        await_saves(fleet, prompt)
        bridge.argv[:0] = ["env", *map("=".join, environment.items())]
        for program in engine, bridge:
            program.kill()
            program.start()
        fleet.await_ready()
        await_plugins(fleet)
        eventually(lambda: ask_fleet(fleet.url, "small", [1]).ending == "whole", "service")
        eventually(lambda: holders(fleet, prompt) <= set(fleet.stores), "a cold engine")
        flag.touch()
        answer = ask_fleet(fleet.url, "small", prompt)
        assert bridge.process.poll() is None and (answer.ending, answer.text) == ("whole", right)
