"""Finds the most chats that a router on one core answers well, and then offers it more."""

import argparse
import contextlib
import json
import math
import multiprocessing
import multiprocessing.pool
import os
import resource
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from urllib.parse import urlsplit

from cluster import Node, eventually, request, up
from senders import PACE, offer

# What happens in a step's first seconds is left out of its rates, though not of what is lost.
SETTLING_S = 5
RUNG = 1.2


@dataclass
class Step:
    """Rates are for a second, and times in seconds."""

    offered: float
    good: float
    slow: float
    refused: float
    lost: int
    slowest_response: float
    router_cores: float
    sent_late_p99: float


@contextlib.contextmanager
def confined(router: Node, core: int, rivals: int) -> Iterator[int]:
    """Starts the router again on one core, as it counts them at the start. Gives its pid."""

    def is_ready() -> bool:
        with contextlib.suppress(OSError):
            return request(router.url + "/health").status == 200
        return False

    os.kill(router.pid, 9)
    eventually(lambda: not is_ready(), "the router to end")
    commands = [router.argv, *[[sys.executable, "-c", "while True: pass"]] * rivals]
    quiet = subprocess.DEVNULL
    processes = [
        subprocess.Popen(["taskset", "-c", str(core), *it], stderr=quiet) for it in commands
    ]
    try:
        eventually(is_ready, "the router")
        yield processes[0].pid
    finally:
        for process in processes:
            process.kill()
            process.wait()


@dataclass
class Trial:
    pool: multiprocessing.pool.Pool
    senders: int
    port: int
    pid: int
    manner: str

    def step(self, rate: float, seconds: float) -> Step:
        share = (self.port, self.manner, time.monotonic(), rate / self.senders, seconds)
        parts, clock = self.pool.starmap_async(offer, [share] * self.senders), ~self.pid << 3 | 2
        time.sleep(SETTLING_S)
        before, counted = time.clock_gettime(clock), seconds - SETTLING_S
        time.sleep(counted)
        cores = (time.clock_gettime(clock) - before) / counted
        chats = [it for part in parts.get() for it in part]
        outcomes = Counter(outcome for due, outcome, _, _ in chats if due >= SETTLING_S)
        good, slow, refused = (outcomes[it] / counted for it in ("good", "slow", "refused"))
        lost = sum(it[1] == "lost" for it in chats)
        slowest = max((it[2] for it in chats if it[2] < math.inf), default=0)
        late = sorted(it[3] for it in chats)[len(chats) * 99 // 100]
        print(
            f"{self.manner:>6} {rate:7.0f} {good:6.0f} {slow:6.0f} {refused:8.0f} {lost:6}",
            f"{slowest:10.1f} {cores:6.2f} {late:10.2f}",
            flush=True,
        )
        return Step(rate, good, slow, refused, lost, slowest, cores, late)

    def peak(self, rate: float) -> list[Step]:
        steps = [self.step(rate, 12)]
        while steps[-1].good > 0.9 * rate:
            steps.append(self.step(rate := rate * RUNG, 12))
        return steps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="only new connections, and twice")
    parser.add_argument("--manners", default="new,kept,http2")
    parser.add_argument("--times", default="2,4", help="the multiples of the peak to offer")
    parser.add_argument("--rate", type=float, default=400, help="where the search begins")
    parser.add_argument("--rivals", type=int, default=0, help="busy loops on the router's core")
    parser.add_argument("--forgetful", action="store_true", help="a memo too small for the chats")
    args = parser.parse_args()
    manners, times = ("new", "2") if args.quick else (args.manners, args.times)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    senders, results = min(len(others), 6), {}
    flags = ["--profile=light", "--workers=8", "--speed=20", "--store-blocks=1000000"]
    flags += ["--router-arg=--memo-mib=1"] * args.forgetful
    print("manner offered   good   slow  refused   lost  slowest s  cores  sent late")
    with multiprocessing.Pool(senders) as pool:
        for manner in manners.split(","):
            with (
                up(*flags, f"--decode-tokens-per-s={PACE / 20}", "--log=error") as cluster,
                confined(cluster.routers[0], core, args.rivals) as pid,
            ):
                trial = Trial(
                    pool, senders, urlsplit(cluster.routers[0].url).port or 0, pid, manner
                )
                trial.step(40, SETTLING_S + 1)
                steps = trial.peak(args.rate)
                peak = max(it.good for it in steps)
                past = {it: trial.step(float(it) * peak, 20) for it in times.split(",")}
                steps += [*past.values(), trial.step(peak / 2, 12)]
            shares = {times: it.good / max(peak, it.good) for times, it in past.items()}
            results[manner] = {"peak": peak, "shares": shares, "steps": list(map(asdict, steps))}
    print(json.dumps(results))


if __name__ == "__main__":
    main()
