"""A real router and real bridges, in front of scripted engines that publish no events."""

import contextlib
import json
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from os.path import commonprefix

import pytest
from clients import bearer
from cluster import eventually, request
from tenancy import id_of
from test_bridge import Nodes

LLAMA = {"id": "m", "owned_by": "llamacpp", "meta": {"n_ctx_train": 32768}}


class Engine(ThreadingHTTPServer):
    """Its tokens are the characters of a request's prompt or messages."""

    def __init__(self, cards=({"id": "m"},), heeds_salts=True, ranks=(0,), settings=None):
        super().__init__(("127.0.0.1", 0), Handler)
        self.cards, self.heeds_salts, self.ranks = cards, heeds_salts, ranks
        self.cache, self.chats, self.settings, self.running = [], [], settings, 0
        self.paths = []
        self.is_loaded, self.may_answer = True, threading.Event()
        self.may_answer.set()
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def reply(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write((body if isinstance(body, str) else json.dumps(body)).encode())

    def do_GET(self):
        engine = self.server
        engine.paths.append(self.path)
        gauges = (
            f'vllm:num_requests_running{{engine="{n}"}} {engine.running}' for n in engine.ranks
        )
        # These show that no cache lies behind it, as vLLM and as SGLang.
        metrics = "\n".join([*gauges, "vllm:external_prefix_cache_queries_total 0"])
        info = {"launch_command": "--model-path m"} | (engine.settings or {})
        pages = {"/metrics": metrics, "/server_info": info, "/v1/models": {"data": engine.cards}}
        self.reply(200 if engine.is_loaded else 503, pages.get(self.path, engine.settings))

    def do_POST(self):
        engine, body = self.server, json.loads(self.rfile.read(int(self.headers["content-length"])))
        rank = self.headers["x-data-parallel-rank"]
        if "messages" in body:
            engine.chats.append(body | {"rank": rank})
            engine.may_answer.wait()
            if body.get("user") == "fails":
                return self.reply(500, {"error": {"message": "no grammar"}})
        owner = (self.path, rank, engine.heeds_salts and body.get("cache_salt"))
        tokens = body.get("prompt") or json.dumps(body["messages"])
        held = (len(commonprefix([it, tokens])) for who, it in engine.cache if who == owner)
        details = {"cached_tokens": max(held, default=0)}
        engine.cache.append((owner, tokens))
        usage = {"prompt_tokens": len(tokens), "completion_tokens": 3}
        self.reply(200, {"choices": [], "usage": usage | {"prompt_tokens_details": details}})


class Fleet(Nodes):
    def join(self, name, engine, *flags):
        self.stack.callback(engine.server_close)
        self.stack.callback(engine.shutdown)
        address = f"--engine=http://127.0.0.1:{engine.server_port}"
        self.bridges[name] = self.node("bridge", name, address, f"--routers={self.listen}", *flags)
        return engine

    def for_acme(self):
        return ["--tenant=acme", f"--tenant-id={id_of(self, 'acme')}"]

    def chat(self, *texts, tenant="acme", **fields):
        messages = [{"role": "user", "content": text} for text in texts or ["Hello"]]
        body = {"model": "m", "messages": messages, **fields}
        return request(f"{self.router.url}/v1/chat/completions", body, bearer(tenant))


@pytest.fixture
def fleet(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Fleet(tmp_path, stack)


def worker(response):
    assert response.status == 200, response.text
    return response.headers["x-quillpath-worker"]


def test_sessions_stay_on_their_rank_of_an_engine_without_events(fleet):
    engine = fleet.join("e", Engine(ranks=(3, 4, 5)))
    fleet.await_ready()
    for session in range(6):
        first = f"session {session} " * 1000
        name = worker(fleet.chat(first))
        assert name == f"e.{3 + int(engine.chats[-1]['rank'])}"

        def is_credited(first=first):
            body = {"tenant": "acme", "messages": [{"role": "user", "content": first}]}
            return fleet.router.call("/explain", body).json()["holders"]

        eventually(is_credited, "credit")
        assert worker(fleet.chat(first, "Go on")) == name


def test_aliases_and_adapters_reach_the_engines_that_list_them(fleet):
    model = {"id": "m", "max_model_len": 500_000, "owned_by": "sglang"}
    plain = fleet.join("plain", Engine([model, {"id": "latest"}]))
    tuned = fleet.join("tuned", Engine([model, {"id": "sql", "parent": "m"}]))
    fleet.await_ready()
    for _ in range(4):
        assert [worker(fleet.chat(model=it)) for it in ("latest", "sql")] == ["plain", "tuned"]
    assert [it.chats[-1]["model"] for it in (plain, tuned)] == ["latest", "m:sql"]
    assert tuned.chats[-1]["cache_salt"] != plain.chats[-1]["cache_salt"]
    cards = request(f"{fleet.router.url}/v1/models", headers=bearer()).json()["data"]
    listed = {card["id"]: (card["max_model_len"], card["parent"]) for card in cards}
    assert listed == {"m": (500_000, None), "latest": (500_000, None), "sql": (500_000, "m")}


def test_a_routers_aliases_reach_the_engine_under_its_own_names(tmp_path):
    aliases = ["claude-*-sql=sql", "claude-*=m", "fast=m", "m=sql", "lost=gone"]
    with contextlib.ExitStack() as stack:
        fleet = Fleet(tmp_path, stack, *(f"--model-alias={alias}" for alias in aliases))
        engine = fleet.join("e", Engine([{"id": "m"}, {"id": "sql", "parent": "m"}]))
        fleet.await_ready()
        for name in ("claude-opus-9", "claude-x-sql", "fast", "m"):
            worker(fleet.chat(model=name))
        assert [chat["model"] for chat in engine.chats] == ["m", "sql", "m", "m"]
        assert len({chat["cache_salt"] for chat in engine.chats}) == 2
        assert fleet.chat(model="my-claude-x").status == 404
        assert "`gone` does not exist" in fleet.chat(model="lost").text
        cards = request(f"{fleet.router.url}/v1/models", headers=bearer()).json()["data"]
        assert [card["id"] for card in cards] == ["m", "sql", "fast"]
        body = {"tenant": "acme", "model": "claude-opus-9", "prompt": "Hello"}
        assert fleet.router.call("/explain", body).json()["candidates"]


@pytest.mark.parametrize(
    ("card", "settings", "window"),
    [
        (LLAMA, {"default_generation_settings": {"n_ctx": 8192}}, 8192),
        ({"owned_by": "sglang", "max_model_len": 32768}, {"max_total_num_tokens": 9000}, 9000),
        ({"context_length": 4096}, None, 4096),
        ({}, None, None),
    ],
)
def test_a_router_gives_each_kind_of_engines_window(fleet, card, settings, window):
    fleet.join("e", Engine([card | {"id": "m"}], settings=settings))
    fleet.await_ready()
    url, anthropic = f"{fleet.router.url}/v1/models/m", {"anthropic-version": "2023-06-01"}
    assert request(url, headers=bearer()).json()["max_model_len"] == window
    assert request(url, headers=bearer() | anthropic).json()["max_input_tokens"] == window


def test_a_prompt_in_one_of_llama_cpps_slots_earns_no_credit_while_it_is_in_use(fleet):
    engine = fleet.join("e", Engine([LLAMA], settings={"total_slots": 4}), *fleet.for_acme())
    fleet.await_ready()
    text = "opening " * 1000

    def holders():
        body = {"tenant": "acme", "messages": [{"role": "user", "content": text}]}
        return fleet.router.call("/explain", body).json()["holders"]

    worker(fleet.chat(text))
    eventually(holders, "credit")
    engine.may_answer.clear()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(fleet.chat, text, "Go on")
        try:
            eventually(lambda: not holders(), "credit to end")
        finally:
            engine.may_answer.set()
        worker(answer.result())
    eventually(holders, "credit to return")


def test_an_idle_llama_cpp_is_watched_without_taking_a_slot(fleet):
    engine = fleet.join("e", Engine([LLAMA], heeds_salts=False))
    fleet.await_ready()
    # The trials at the start send prompts of their own.
    prompts, checks = len(engine.cache), engine.paths.count("/slots")
    eventually(lambda: engine.paths.count("/slots") > checks, "a check of the scheduler")
    assert len(engine.cache) == prompts


def test_a_dead_engines_requests_are_no_longer_shown(fleet):
    engine = fleet.join("e", Engine())
    engine.running = 5
    fleet.await_ready()

    def shows(count):
        return f"bridge_engine_running {count}" in fleet.bridges["e"].call("/metrics").text

    eventually(lambda: shows(5), "the engine's count")
    engine.shutdown()
    engine.server_close()
    eventually(lambda: shows(0), "the count to go")


def test_a_new_version_takes_whole_sessions_and_shares_no_cache(fleet):
    old = fleet.join("old", Engine())
    new = fleet.join("new", Engine(), "--weights-version=2", "--session-percent=25")
    fleet.await_ready()
    firsts = [worker(fleet.chat(f"session {n}")) for n in range(60)]
    assert 5 <= firsts.count("new") <= 25
    assert [worker(fleet.chat(f"session {n}", "Go on")) for n in range(60)] == firsts
    assert old.chats[0]["cache_salt"] != new.chats[0]["cache_salt"]


def test_an_engine_that_ignores_salts_serves_its_one_tenant(fleet):
    leaky = fleet.join("leaky", Engine(heeds_salts=False), *fleet.for_acme())
    fleet.await_ready()
    assert worker(fleet.chat(priority=-9)) == "leaky"
    stranger = fleet.chat(tenant="globex")
    assert stranger.status == 403 and "--engine-owner globex" in stranger.text
    fleet.join("sound", Engine())
    fleet.await_ready()
    assert {worker(fleet.chat(tenant="globex")) for _ in range(6)} == {"sound"}
    assert len(leaky.chats) == 1 and "priority" not in leaky.chats[0]


def test_an_engines_error_reaches_the_client_after_one_other_engine_has_tried(fleet):
    engines = [fleet.join(name, Engine()) for name in "abc"]
    fleet.await_ready()
    response = fleet.chat(user="fails")
    assert (response.status, response.json()["error"]["message"]) == (500, "no grammar")
    assert sorted(len(engine.chats) for engine in engines) == [0, 1, 1]


def test_a_bridge_is_live_while_its_engine_loads_and_lets_answers_finish_as_it_stops(fleet):
    engine = Engine()
    engine.is_loaded = False
    fleet.join("e", engine)
    bridge = fleet.bridges["e"]

    def status(path):
        with contextlib.suppress(OSError):
            return request(bridge.admin + path).status

    eventually(lambda: status("/live") == 200, "the bridge to be live")
    assert status("/ready") == 503
    engine.is_loaded = True
    fleet.await_ready()
    engine.may_answer.clear()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(fleet.chat)
        eventually(lambda: engine.chats, "the request to reach the engine")
        os.kill(bridge.pid, signal.SIGTERM)
        eventually(lambda: status("/ready") == 503, "the drain")
        engine.may_answer.set()
        assert worker(answer.result()) == "e"
