"""vLLM's adapters are offered beside their base model only where it cannot mix the two."""

import threading
import time

import pytest
from cluster import eventually
from engine import Engine
from fleet import ask, in_background
from test_stalls import bridged

CHAT = {"messages": [{"role": "user", "content": "hi"}], "stream": True}


class Extensible(Engine):
    def metrics(self):
        label = b'enable_extensible_kv_cache="True",'
        return super().metrics().replace(b"{block_size=", b"{" + label + b"block_size=")


class Silent(Engine):
    is_backed = None

    def metrics(self):
        return b""


MAY_BE_CPUS = {
    "its default blocks": (Engine, {"block": 128}),
    "given blocks": (Engine, {"block": 32, "was_given_block": True}),
    "no statistics": (Silent, {}),
}


@pytest.mark.parametrize(("kind", "settings"), MAY_BE_CPUS.values(), ids=MAY_BE_CPUS)
def test_an_engine_that_may_be_on_a_cpu_runs_no_adapter_beside_its_model(nodes, kind, settings):
    def weights_of(model):
        probed.add(model)
        return model

    probed, router = set(), nodes.router()
    engine = nodes.engine(kind, adapters=["sql"], weights_of=weights_of, **settings)
    bridge = nodes.bridge(engine, "--weights-version=1", "--trust-engine-cache")
    nodes.ready()
    assert ask(router, model="sql", **CHAT).status == 404
    assert ask(router, model="coder", **CHAT).is_whole
    assert probed | {it["model"] for it in engine.seen} == {"coder"}
    assert "--trust-engine-adapters" in bridge.call("/engines").json()[0]["problem"]
    assert "--trust-engine-adapters" in router.call("/status").json()["advice"]


def test_an_adapter_on_a_cpu_is_served_as_its_engines_only_model(nodes):
    router, _ = bridged(nodes, 1, "--model=sql", adapters=["sql"], block=128)
    assert ask(router, model="sql", **CHAT).is_whole
    assert ask(router, model="coder", **CHAT).status == 404


def test_an_engine_that_comes_back_on_a_cpu_loses_its_adapters(nodes):
    router, [engine] = bridged(nodes, 1, adapters=["sql"])
    assert ask(router, model="sql", **CHAT).is_whole
    engine.stop(), nodes["bridge-0"].says("takes no requests")
    engine.block = 128
    engine.start()
    eventually(lambda: ask(router, model="coder", **CHAT).is_whole, "its return")
    assert ask(router, model="sql", **CHAT).status != 200


def test_a_restart_that_only_its_events_show_has_an_engine_asked_again(nodes):
    router, [engine] = bridged(nodes, 1, adapters=["sql"])
    assert ask(router, list(range(300, 400)), model="sql", max_tokens=1).status == 200
    engine.block = 128
    with engine.ranks[0].publishing:
        engine.ranks[0].batches.clear()
    nodes["bridge-0"].says("the engine has restarted")
    eventually(lambda: ask(router, model="sql", **CHAT).status == 404, "its adapter to go", 10)


GPUS = {
    "its default blocks": (Engine, {}, []),
    "large blocks that it chose": (Extensible, {"block": 128}, []),
    "vouched for": (Engine, {"was_given_block": True}, ["--trust-engine-adapters"]),
}


@pytest.mark.parametrize(("kind", "settings", "flags"), GPUS.values(), ids=GPUS)
def test_a_gpu_runs_an_adapter_beside_its_model(nodes, kind, settings, flags):
    def hold(_, body):
        if body["model"] == "sql":
            may_end.wait(30)

    may_end, router = threading.Event(), nodes.router()
    nodes.callback(may_end.set)
    engine = nodes.engine(kind, adapters=["sql"], on_request=hold, **settings)
    nodes.bridge(engine, *flags), nodes.ready()
    tuned = in_background(lambda: ask(router, model="sql", **CHAT))
    eventually(lambda: engine.seen, "the adapter's request")
    assert ask(router, model="coder", **CHAT).is_whole and tuned.is_alive()
    may_end.set(), tuned.join()


def test_an_adapters_slow_probe_keeps_no_request_for_its_model_out(nodes):
    def weights_of(model):
        time.sleep(2 * (model == "sql"))
        return model

    router, _ = bridged(nodes, 1, "--weights-version=1", adapters=["sql"], weights_of=weights_of)
    assert all(ask(router, model=it, **CHAT).is_whole for it in ("sql", "coder"))
