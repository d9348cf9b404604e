"""The benchmarks' batching engine moves the stand-in's blocks, through a bridge or by itself."""

import contextlib
import re
import time

import pytest
from clients import complete, expected, prompt_of, sources, text_of
from cluster import binary, eventually, request
from test_bridge import Nodes, cached_tokens, free_address, is_right

TOKENS, LOADED = 20_000, 19_968


class Fleet(Nodes):
    def __init__(self, folder, stack):
        super().__init__(folder, stack)
        self.secret = f"--block-secret-file={folder}/secret"
        (folder / "secret").write_text("a secret that only these bridges know")
        self.routers, self.store_address = f"--routers={self.listen}", free_address()
        flags = [f"--data={folder}/store", "--store-bytes=100MB", f"--listen={self.store_address}"]
        flags.append(f"--cluster-id={self.cluster_id}")
        self.store = self.bridges["store"] = self.node("store", "store", self.routers, *flags)

    def engine(self, name, *flags, kind="batching"):
        address, events = free_address(), f"ipc://{self.folder}/{name}"
        sockets = [f"--http={address}", f"--events={events}-e", f"--replay={events}-r"]
        process = self.spawn(f"{binary()}-stock", kind, "--profile=light", *sockets, *flags)

        def is_up():
            with contextlib.suppress(OSError):
                return request(f"http://{address}/health").status == 200

        eventually(is_up, "the engine")
        return process, f"http://{address}"

    def bridged(self, name):
        socket, events = f"{self.folder}/{name}.sock", f"ipc://{self.folder}/{name}"
        process, url = self.engine(name, f"--bridge-socket={socket}")
        flags = [f"--engine={url}", f"--engine-events={events}-e", f"--engine-replay={events}-r"]
        flags += [f"--engine-socket={socket}", self.secret, self.routers, "--test-hooks"]
        bridge = self.bridges[name] = self.node("bridge", name, *flags)
        self.await_ready()
        eventually(lambda: "moves_blocks 1" in bridge.call("/metrics").text, "the connector")
        bridge.call("/test/speed", {"speed": 1})
        return process


@pytest.fixture
def fleet(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        yield Fleet(tmp_path_factory.mktemp("b"), stack)


@pytest.mark.patient
def test_a_second_engine_loads_through_its_bridge_no_faster_than_the_pace(fleet):
    first, prompt = fleet.bridged("a"), prompt_of(1, TOKENS)
    assert is_right(complete(fleet.router, prompt), prompt)

    def stored():
        holders = fleet.store.holders("acme", prompt, model="stand-in")
        return sum(it["to_block"] - it["from_block"] for it in holders) * 16

    eventually(lambda: stored() == LOADED, "the store to explain an engine's blocks")
    assert not fleet.store.holders("globex", prompt, model="stand-in")
    first.kill()
    del fleet.bridges["a"]
    fleet.bridged("b")

    def credited():
        return {it["node"] for it in fleet.router.holders("acme", prompt, model="stand-in")}

    eventually(lambda: credited() == {"store"}, "the first engine's credit to end")
    began = time.monotonic()
    response = complete(fleet.router, prompt)
    assert time.monotonic() - began > LOADED / 75_000 - 0.01
    assert is_right(response, prompt)
    assert sources(response)["store"] == LOADED


def test_engines_without_bridges_share_a_store(fleet):
    fleet.await_ready()
    urls = [fleet.engine(name, f"--stores={fleet.store_address}")[1] for name in "ab"]
    prompt = prompt_of(1, TOKENS)
    for url in urls:
        response = request(f"{url}/v1/completions", {"model": "stand-in", "prompt": prompt})
        assert text_of(response) == expected(prompt, tenant="default")

        def written():
            text = fleet.store.call("/metrics").text
            return int(re.findall(r"^quillpath_store_blocks (\d+)", text, re.M)[0]) * 16

        eventually(lambda: written() >= LOADED, "the store to take the blocks")
    assert response.json()["usage"]["prompt_tokens_details"]["cached_tokens"] == LOADED


@pytest.mark.parametrize("kind", ["batching", "engine"])
def test_with_same_answers_a_salt_changes_the_cache_and_not_the_text(fleet, kind):
    """`quillpath load` knows the right answers, but not the salts that a bridge chooses."""
    flags = ["--same-answers", *([fleet.secret] if kind == "engine" else [])]
    url, prompt, hits = fleet.engine("a", *flags, kind=kind)[1], prompt_of(1, 161), []
    for salt in ["one", "two", "", "one"]:
        body = {"model": "stand-in", "prompt": prompt, "cache_salt": salt}
        response = request(f"{url}/v1/completions", body)
        assert text_of(response) == expected(prompt, tenant="default")
        hits.append(cached_tokens(response))
    assert hits == [0, 0, 0, 160]
