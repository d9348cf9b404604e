"""Turns a second on live vLLM, for sessions that add up to three times the engines' memory.

A few clients each take a session, send its next turn and wait for the answer. Afterwards an engine
computes every turn again with no block moved, to check the first tokens.
"""

import argparse
import contextlib
import json
import random
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from statistics import quantiles
from typing import Any

import engines
from engines import MOST_DRIFT, Answer, ask, drift, reference, token_ids
from live.fleet import Fleet, Program, free_port

ENGINE_TOKENS, ANSWER_TOKENS, LONGEST = 12_288, 16, 7_800
LMCACHE = "lmcache==0.5.7.post1"
# Their clients go straight to the engines. Those of `ceiling` have room for every session.
STICKY = ("lmcache", "ceiling")


@dataclass
class Session:
    prompt: list[int]
    weight: float
    engine: int
    turns: list[tuple[list[int], Answer]] = field(default_factory=list)
    lock: threading.Lock = field(default_factory=threading.Lock)


def draw_sessions(seed: int) -> list[Session]:
    """Sticky routing is given the best case, in which both engines get the same weight."""
    shapes, sessions, weights = random.Random(seed), list[Session](), [0.0, 0.0]
    while sum(len(it.prompt) for it in sessions) < 3 * 2 * ENGINE_TOKENS:
        weight, engine = shapes.uniform(1, 4), weights.index(min(weights))
        sessions.append(Session(token_ids(shapes.randrange(2000, 5000)), weight, engine))
        weights[engine] += weight
    return sessions


@contextlib.contextmanager
def lmcache_server() -> Iterator[dict[str, Any]]:
    """Gives the connector's settings."""
    port, http = free_port(), free_port()
    argv = ["env", *engines.SETTINGS, engines.environment(LMCACHE) / "lmcache", "server"]
    argv += ["--host=127.0.0.1", f"--port={port}", f"--http-port={http}", "--l1-size-gb=6"]
    argv += ["--no-l1-use-lazy", "--eviction-policy=LRU", "--disable-observability"]
    argv += ["--chunk-size=128", "--max-workers=2", f"--shm-name=quillpath-bench-{port}"]
    argv += ["--supported-transfer-mode=engine_driven"]
    with tempfile.NamedTemporaryFile() as log:
        server = Program(argv, Path(log.name), f"http://127.0.0.1:{http}/healthcheck")
        try:
            server.await_ready()
            yield {
                "kv_connector": "LMCacheMPConnector",
                "kv_connector_module_path": "lmcache.integration.vllm.lmcache_mp_connector",
                "kv_role": "kv_both",
                "kv_connector_extra_config": {
                    "lmcache.mp.host": "tcp://127.0.0.1",
                    "lmcache.mp.port": port,
                },
            }
        finally:
            server.kill()
            for segment in Path("/dev/shm").glob(f"*quillpath-bench-{port}"):
                segment.unlink()


@contextlib.contextmanager
def contestant(name: str) -> Iterator[Fleet]:
    with contextlib.ExitStack() as stack:
        if name == "lmcache":
            connector = stack.enter_context(lmcache_server())
            commands = engines.commands(ENGINE_TOKENS, connector, extras=[LMCACHE])
        else:
            tokens = ENGINE_TOKENS * (8 if name == "ceiling" else 1)
            commands = engines.commands(tokens, engines.PLUGIN if name == "plugin" else None)
        stores, tokenizer = int(name == "plugin"), engines.model_folder()
        fleet = stack.enter_context(engines.running(commands, stores, tokenizer, max_wait_s=120))
        if name in STICKY:
            for node in [*fleet.bridges.values(), fleet.router]:
                node.kill()
        engines.warm_up(fleet, 4000)
        yield fleet


def trial(fleet: Fleet, is_sticky: bool, seed: int, clients: int, seconds: int) -> dict[str, Any]:
    sessions = draw_sessions(seed)

    def send(session: Session) -> Answer:
        url = fleet.direct[session.engine] if is_sticky else fleet.url
        return ask(url, fleet.model, session.prompt, max_tokens=ANSWER_TOKENS)

    def client(_: int) -> None:
        while time.monotonic() < began + seconds:
            (session,) = random.choices(sessions, [it.weight for it in sessions])
            if len(session.prompt) < LONGEST and session.lock.acquire(blocking=False):
                news = token_ids(ANSWER_TOKENS + random.randrange(34, 134))
                session.prompt = session.prompt + news
                session.turns.append((session.prompt, send(session)))
                session.lock.release()

    def drifts(engine: int) -> list[float]:
        turns = [turn for it in sessions if it.engine == engine for turn in it.turns]
        return [drift(reference(fleet, engine, prompt), it) for prompt, it in turns if it.odds]

    with ThreadPoolExecutor(clients) as pool:
        list(pool.map(send, sessions))
        began = time.monotonic()
        list(pool.map(client, range(clients)))
        took = time.monotonic() - began
        checks = [it for part in pool.map(drifts, range(2)) for it in part]
    answers = [answer for it in sessions for _, answer in it.turns]
    whole = [it for it in answers if it.ending == "whole"]
    waits = quantiles([it.first_s for it in whole], n=10)
    tokens = sum(len(prompt) for it in sessions for prompt, _ in it.turns)
    return {
        "turns_per_s": round(len(whole) / took, 2),
        "first_token_p50_s": round(waits[4], 2),
        "first_token_p90_s": round(waits[8], 2),
        "hits": round(sum(it.cached for it in whole) / tokens, 3),
        "sources": sum((Counter(it.sources) for it in whole), Counter[str]()),
        "failed": len(answers) - len(whole),
        "most_drift": round(max(checks), 2),
        "wrong": sum(it > MOST_DRIFT for it in checks),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=["plugin", "bridge", *STICKY])
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0], help="of the sessions' shapes")
    args, results = parser.parse_args(), dict[str, list[Any]]()
    for name in args.names:
        with contestant(name) as fleet:
            for seed in args.seeds:
                result = trial(fleet, name in STICKY, seed, args.clients, args.seconds)
                results.setdefault(name, []).append(result)
                print(name, json.dumps(result), flush=True)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
