"""A real router and real bridges, in front of stand-ins that have vLLM's interface."""

import contextlib
import http.client
import itertools
import json
import signal
import subprocess
import time

import pytest
from clients import KEYS, bearer, complete, expected, prompt_of, sources, text_of
from cluster import Node, binary, eventually, found, new_id, request
from fleet import own_host

MODELS = {"a": "stand-in", "b": "stand-in", "c": "other"}
PROMISE = 5


#: A port that the kernel finds free may be given out again before a node binds it.
HOST, PORTS = own_host(), itertools.count(12_000)


def free_address():
    return f"{HOST}:{next(PORTS)}"


class Nodes:
    """One router, and the bridges that join it."""

    def __init__(self, folder, stack, *router_flags):
        self.folder, self.stack = folder, stack
        self.bridges = {}
        entries = (f'[tenants.{name}]\nkeys = ["{key}"]\n' for name, key in KEYS.items())
        self.tenants = folder / "tenants.toml"
        self.tenants.write_text("".join(entries))
        clients, self.listen = free_address(), free_address()
        flags = [f"--http={clients}", f"--listen={self.listen}", f"--tenants={folder}/tenants.toml"]
        self.cluster_id = new_id()
        flags += found(folder / "router", self.cluster_id)
        self.router = self.node("router", "router", *flags, *router_flags)
        self.router.url = f"http://{clients}"

    def spawn(self, *argv):
        process = self.stack.enter_context(subprocess.Popen(argv))
        self.stack.callback(process.kill)
        return process

    def node(self, role, name, *flags):
        admin = free_address()
        process = self.spawn(binary(), role, f"--name={name}", f"--admin={admin}", *flags)
        return Node(role, name, process.pid, process.args, f"http://{admin}")

    def await_ready(self):
        def is_ready():
            with contextlib.suppress(OSError):
                nodes = [self.router, *self.bridges.values()]
                return all(request(f"{node.admin}/ready").status == 200 for node in nodes)

        eventually(is_ready, "the bridges to join")


class Fleet(Nodes):
    """A bridge and an engine for each of MODELS."""

    def __init__(self, folder, stack):
        super().__init__(folder, stack)
        self.engines, self.urls = {}, {}
        (folder / "secret").write_text("a secret that only these engines know")
        for name in MODELS:
            self.urls[name] = f"http://{free_address()}"
            self.start_engine(name)
            events, replay = self.sockets(name)
            flags = [f"--engine-events={events}", f"--engine-replay={replay}"]
            flags += [f"--routers={self.listen}"]
            self.bridges[name] = self.node("bridge", name, f"--engine={self.urls[name]}", *flags)
        self.await_ready()

    def sockets(self, name):
        return [f"ipc://{self.folder}/{name}-{kind}" for kind in ("events", "replay")]

    def start_engine(self, name):
        events, replay = self.sockets(name)
        flags = [f"--http={self.urls[name].removeprefix('http://')}", f"--model={MODELS[name]}"]
        flags += [f"--events={events}", f"--replay={replay}", "--profile=light"]
        flags += [f"--block-secret-file={self.folder}/secret", "--decode-tokens-per-s=200"]
        self.engines[name] = self.spawn(f"{binary()}-stock", "engine", *flags)

    def credited(self, prompt, tenant="acme"):
        return {holder["node"] for holder in self.router.holders(tenant, prompt, model="stand-in")}

    def cache(self, prompt):
        """Has an engine compute a prompt, and returns its name once the router credits it."""
        name = complete(self.router, prompt).headers["x-quillpath-worker"]
        eventually(lambda: self.credited(prompt) == {name}, "credit", PROMISE)
        return name

    def await_no_credit(self, prompt):
        eventually(lambda: not self.credited(prompt), "credit to end", PROMISE)


@pytest.fixture
def fleet(tmp_path_factory):
    # A socket's path must be short.
    with contextlib.ExitStack() as stack:
        yield Fleet(tmp_path_factory.mktemp("b"), stack)


def is_right(response, prompt, model="stand-in"):
    """A stand-in's answer depends on its salt, which the bridge chooses and the engine shows."""
    text, salt = text_of(response), response.json()["system_fingerprint"]
    return text == expected(prompt, tenant="default", cache_salt=salt, model=model)


def cached_tokens(response):
    return response.json()["usage"]["prompt_tokens_details"]["cached_tokens"]


def test_the_owner_hits_and_neither_a_stranger_nor_another_model_does(fleet):
    prompt = prompt_of(1, 8001)
    cold = complete(fleet.router, prompt)
    assert is_right(cold, prompt) and cached_tokens(cold) == 0
    name = cold.headers["x-quillpath-worker"]
    eventually(lambda: fleet.credited(prompt) == {name}, "credit", PROMISE)
    hit = complete(fleet.router, prompt)
    assert (hit.headers["x-quillpath-worker"], text_of(hit)) == (name, text_of(cold))
    assert cached_tokens(hit) == sources(hit)["fast"] == 8000

    assert not fleet.credited(prompt, "globex")
    salt = cold.json()["system_fingerprint"]
    stranger = complete(fleet.router, prompt, "globex", cache_salt=salt, extra_key=salt)
    assert is_right(stranger, prompt) and cached_tokens(stranger) == 0
    assert stranger.json()["system_fingerprint"] != salt

    other = complete(fleet.router, prompt, model="other")
    assert other.headers["x-quillpath-worker"] == "c" and is_right(other, prompt, "other")


def test_credit_follows_a_withheld_reset_whose_event_is_lost_and_a_restart(fleet):
    prompt = prompt_of(2, 200)
    url = fleet.urls[fleet.cache(prompt)]
    request(f"{url}/test/drop-events", {"batches": 100})
    request(f"{url}/reset_prefix_cache", {})
    fleet.await_no_credit(prompt)

    name = fleet.cache(prompt)
    fleet.engines[name].kill()
    fleet.engines[name].wait()
    fleet.start_engine(name)
    fleet.await_no_credit(prompt)
    fleet.await_ready()
    assert not fleet.credited(prompt)


def test_a_dead_engines_credit_does_not_return_with_its_successors_health(fleet):
    prompt = prompt_of(2, 200)
    name = fleet.cache(prompt)
    fleet.engines[name].kill()
    fleet.engines[name].wait()
    fleet.await_no_credit(prompt)
    fleet.start_engine(name)
    until = time.monotonic() + 2
    while time.monotonic() < until:
        assert not fleet.credited(prompt)
        time.sleep(0.02)


def test_a_request_leaves_a_frozen_engine_whose_credit_returns_with_it(fleet):
    prompt = prompt_of(3, 4000)
    name = fleet.cache(prompt)
    fleet.engines[name].send_signal(signal.SIGSTOP)
    response = complete(fleet.router, prompt)
    assert is_right(response, prompt) and response.headers["x-quillpath-worker"] != name
    eventually(lambda: name not in fleet.credited(prompt), "credit to end", PROMISE)
    fleet.engines[name].send_signal(signal.SIGCONT)
    eventually(lambda: name in fleet.credited(prompt), "credit to return", PROMISE)


@pytest.mark.parametrize(
    ("signals", "seed", "ending"),
    [
        ([signal.SIGKILL], None, "data: [DONE]"),
        ([signal.SIGKILL], 1, "data: [DONE]"),
        ([signal.SIGKILL], -1, "event: error"),
        ([signal.SIGSTOP, signal.SIGCONT], None, "data: [DONE]"),
        ([signal.SIGSTOP, signal.SIGCONT], -1, "data: [DONE]"),
    ],
)
def test_only_a_stream_that_cannot_move_ends_with_its_engine(fleet, signals, seed, ending):
    body = {"model": "stand-in", "prompt": prompt_of(4, 100), "max_tokens": 400, "stream": True}
    address = fleet.router.url.removeprefix("http://")
    with contextlib.closing(http.client.HTTPConnection(address, timeout=30)) as connection:
        connection.request("POST", "/v1/completions", json.dumps(body | {"seed": seed}), bearer())
        response = connection.getresponse()
        engine = fleet.engines[response.headers["x-quillpath-worker"]]
        for number in signals:
            engine.send_signal(number)
            time.sleep(3 if number == signal.SIGSTOP else 0)
        events = response.read().decode().strip().split("\n\n")
    assert response.status == 200 and events[-1].startswith(ending)


@pytest.mark.parametrize("sizes", [{"dp_size": 3}, {"dp_size": 1, "attn_dp_size": 3}])
def test_ranks_that_sglang_has_yet_to_report_are_bridged_too(nodes, sizes):
    def on_get(handler):
        if handler.path == "/server_info":
            return handler.reply(engine.server_info() | sizes)
        if handler.path == "/v1/loads":
            return handler.reply({"loads": engine.loads()["loads"][1:2]})

    engine = nodes.engine(owner="sglang", rank_count=3, on_get=on_get)
    router, bridge = nodes.router(), nodes.bridge(engine)
    nodes.ready()
    names = {it["name"] for it in router.call("/status").json()["nodes"]}
    assert names >= {f"{bridge.name}.{rank}" for rank in range(3)}
