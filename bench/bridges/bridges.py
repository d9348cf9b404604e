"""1,000 scripted engines behind three bridges. See docs/benchmarks/bridges.md."""

import argparse
import itertools
import json
import multiprocessing
import os
import random
import resource
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGKILL, SIGSTOP
from typing import Any

import engines
from cluster import eventually

from tests.api_servers import api_server
from tests.fleet import Fleet, ask

TURN_TOKENS, ANSWER_TOKENS = 256, 8
Figures = dict[str, float]


def cpu_seconds(nodes: list[Any]) -> float:
    fields = [Path(f"/proc/{it.pid}/stat").read_text().rpartition(")")[2].split() for it in nodes]
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")


def resident_mb(nodes: list[Any]) -> float:
    pages = sum(int(Path(f"/proc/{it.pid}/statm").read_text().split()[1]) for it in nodes)
    return pages * resource.getpagesize() / 1e6


def seconds_of(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


class Rig:
    def __init__(self, nodes: Any, args: argparse.Namespace) -> None:
        self.args, self.api, self.pipes = args, api_server(nodes), []
        for _ in range(args.processes):
            ours, theirs = multiprocessing.Pipe()
            spawn = multiprocessing.get_context("spawn")
            process = spawn.Process(target=engines.host_engines, args=[theirs])
            process.start()
            nodes.callback(process.kill)
            self.pipes.append(ours)
        self.router = nodes.router()
        flags = ["--group=bench", "--engine-selector=app=vllm", f"--engine-port={engines.PORT}"]
        flags += [f"--engine-events=tcp://{{host}}:{engines.EVENTS}"]
        flags += [f"--engine-replay=tcp://{{host}}:{engines.REPLAY}"]
        flags += [f"--kubeconfig={self.api.kubeconfig()}"]
        self.bridges = [nodes.node("bridge", flags, ()).answers("/live") for _ in range(3)]
        self.network = nodes.host.rsplit(".", 2)[0]
        #: Each session's prompt so far, and the tokens of it that were last answered.
        self.random = random.Random(1)
        self.sessions = [self.tokens(4 * TURN_TOKENS) for _ in range(args.engines)]
        self.answered = [0] * args.engines
        self.turns = itertools.cycle(range(args.engines))

    def tokens(self, count: int) -> list[int]:
        return self.random.choices(range(1, 30_000), k=count)

    def start_pod(self, name: str, number: int) -> None:
        pipe = self.pipes[number % len(self.pipes)]
        pipe.send(f"{self.network}.{number // 250}.{number % 250 + 1}")
        self.api.add(f"{name}-{number}", pipe.recv())

    def await_all(self, without: str = "none") -> None:
        """Waits until the router has a live worker for every engine."""

        def is_whole() -> bool:
            time.sleep(0.15)
            nodes = self.router.call("/status").json()["nodes"]
            live = [it["name"] for it in nodes if it["state"] == "live"]
            pods = {it.split("-")[3] for it in live if not it.startswith(without)}
            return bool(len(pods) == self.args.engines)

        eventually(is_whole, "every engine to be live", 120)

    def turn(self, session: int, prompt: list[int]) -> tuple[str, int, int, float]:
        """Returns the outcome, the tokens that hit, those that could have, and the first's time."""
        options = {"stream": True, "stream_options": {"include_usage": True}}
        answer = ask(self.router, prompt, f"t{session % 8}", max_tokens=ANSWER_TOKENS, **options)
        if answer.status != 200 or not answer.is_whole:
            return "broken" if answer.status == 200 else "refused", 0, 0, 0
        is_right = answer.text == "".join(engines.words(prompt, ANSWER_TOKENS))
        hit = answer.events[-2][2]["usage"]["prompt_tokens_details"]["cached_tokens"]
        could, self.answered[session] = self.answered[session], len(prompt)
        return "right" if is_right else "wrong", min(hit, could), could, answer.events[0][0]

    def under_load(self, fault: Callable[[], Figures]) -> Figures:
        """Sends turns at a steady rate, for the length of a phase or of the fault."""
        began, cpu, sent = time.monotonic(), cpu_seconds(self.bridges), []
        with ThreadPoolExecutor(1000) as pool:
            faulting = pool.submit(fault)
            while time.monotonic() < began + self.args.seconds or not faulting.done():
                session = next(self.turns)
                self.sessions[session] = self.sessions[session] + self.tokens(TURN_TOKENS)
                sent.append(pool.submit(self.turn, session, self.sessions[session]))
                time.sleep(max(0, began + len(sent) / self.args.rate - time.monotonic()))
        outcomes, hits, coulds, waits = zip(*(it.result() for it in sent), strict=True)
        figures: Figures = {
            it: outcomes.count(it) for it in ("right", "wrong", "broken", "refused")
        }
        figures["hit_percent"] = 100 * sum(hits) / max(1, sum(coulds))
        figures["first_token_p99_ms"] = 1000 * sorted(waits)[len(waits) * 99 // 100]
        figures["cores"] = (cpu_seconds(self.bridges) - cpu) / (time.monotonic() - began)
        return figures | faulting.result()

    def join(self) -> Figures:
        self.router.answers("/ready")
        began = time.monotonic()
        for number in range(self.args.engines):
            self.start_pod("old", number)
        self.await_all()
        shares = [len(it.call("/engines").json()) for it in self.bridges]
        return {"seconds": time.monotonic() - began, "largest_share": max(shares)}

    def idle(self) -> Figures:
        time.sleep(self.args.seconds / 2)
        cpu, seconds = cpu_seconds(self.bridges), seconds_of(lambda: time.sleep(self.args.seconds))
        cores = (cpu_seconds(self.bridges) - cpu) / seconds
        return {"cores": cores, "mb_an_engine": resident_mb(self.bridges) / self.args.engines}

    def replace_a_tenth(self) -> Figures:
        """In waves of ten. Each new pod has its predecessor's address and an empty cache."""
        chosen = random.Random(2).sample(range(self.args.engines), self.args.engines // 10)
        for wave in (chosen[at : at + 10] for at in range(0, len(chosen), 10)):
            for number in wave:
                self.api.terminate(f"old-{number}")
            time.sleep(1.5)
            for number in wave:
                self.api.remove(f"old-{number}")
                self.start_pod("new", number)
        return {"replaced": len(chosen), "then_all_live_s": seconds_of(self.await_all)}

    def lose_a_bridge(self) -> Figures:
        time.sleep(2)
        lost = self.bridges[0]
        # It is not reaped, so its CPU time can still be read.
        os.kill(lost.pid, self.args.signal)
        return {"takeover_s": seconds_of(lambda: self.await_all(without=lost.name))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    flag = parser.add_argument
    flag("--quick", action="store_true", help="accepted, since every run is quick")
    flag("--engines", type=int, default=1000)
    flag("--rate", type=float, default=100, help="turns a second")
    flag("--seconds", type=float, default=20, help="the length of each phase")
    flag("--processes", type=int, default=2, help="that the engines run in")
    flag(
        "--freeze",
        dest="signal",
        action="store_const",
        const=SIGSTOP,
        default=SIGKILL,
        help="not kill",
    )
    args, result = parser.parse_args(), {}
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory(prefix="quillpath-") as folder, Fleet(Path(folder)) as nodes:
        rig = Rig(nodes, args)
        phases: dict[str, Callable[[], Figures]] = {
            "join": rig.join,
            "idle": rig.idle,
            "steady": lambda: rig.under_load(dict),
            "replace": lambda: rig.under_load(rig.replace_a_tenth),
            "lose": lambda: rig.under_load(rig.lose_a_bridge),
        }
        for name, phase in phases.items():
            result[name] = {key: round(value, 2) for key, value in phase().items()}
            print(f"{name:8}", *(f"{key}={it}" for key, it in result[name].items()), flush=True)
    print(json.dumps(result))
    sys.exit(any(it.get("wrong") for it in result.values()))


if __name__ == "__main__":
    main()
