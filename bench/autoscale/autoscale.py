"""Adds and drains workers by `quillpath_saturation` alone, while the load triples and falls back.

With `--newcomers` it adds a third more workers at once instead, and shows how soon they take their
share.
"""

import argparse
import itertools
import json
import random
import statistics
import subprocess
import time
from contextlib import ExitStack
from typing import Any

import cluster

TARGET = 0.7
# As in Kubernetes, a figure this close to the target changes nothing.
TOLERANCE = 0.1
# The figure covers 10 s, so that is how often it is read.
PERIOD_S = 10
# It goes by the median of so many readings, unless the fleet is full.
READINGS, FULL = 7, 1.0
# A full fleet's figure overstates how many workers are missing.
MOST_GROWTH = 1.5
COMPUTE_PACE = 15_000
# Each workload's ceiling for one worker, in requests a second.
CEILINGS = {"steady": 34.5, "hot-prefix": 34, "agents": 8.5}
BLOCKS = 50_000
REQUESTS = "quillpath_worker_jobs_taken_total"
COMPUTED = 'quillpath_worker_tokens_total{source="computed"}'


def metric(admin: str, name: str) -> float:
    lines = cluster.request(f"{admin}/metrics").text.splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


class Stage(ExitStack):
    """A cluster, the workers that are added to it, and its clients."""

    def __init__(self, args: argparse.Namespace, workers: int) -> None:
        super().__init__()
        self.workload, self.rate = args.workload, TARGET * CEILINGS[args.workload] * args.speed
        flags = ["--profile=light", "--test-hooks", "--routers=2", "--stores=1"]
        flags += [f"--blocks-per-worker={BLOCKS}", "--store-blocks=8000000"]
        flags += [f"--speed={args.speed}"]
        self.first = self.enter_context(cluster.up(*flags, "--workers", workers))
        self.added: dict[str, subprocess.Popen[bytes]] = {}
        self.host = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.1"
        self.ports = itertools.count(12_000)

    @property
    def workers(self) -> int:
        return len(self.first.workers) + len(self.added)

    def spawn(self, argv: list[str]) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.callback(self.enter_context(process).kill)
        return process

    def resize(self, workers: int) -> None:
        while self.workers < workers:
            admin, listen = (f"{self.host}:{next(self.ports)}" for _ in range(2))
            own = [f"--name=added-{next(self.ports)}", f"--admin={admin}", f"--listen={listen}"]
            self.added[f"http://{admin}"] = self.spawn([*self.first.workers[0].argv, *own])
        while self.workers > workers and self.added:
            self.added.popitem()[1].terminate()

    def warm_up(self, workers: int, seconds: int) -> list[str]:
        """Returns the command of a load that needs so many workers."""
        load = [cluster.binary(), "load", "--json", "--no-fill", f"--cluster={self.first.folder}"]
        load += [f"--workers={workers}", f"--rate={workers * self.rate}"]
        load += [f"--workload={self.workload}"]
        load += [f"--duration={seconds}", f"--seed={random.randrange(10**9)}"]
        subprocess.run([*load, "--only-step=0"], check=True, stdout=subprocess.DEVNULL)
        return [*load, "--only-step=1"]

    def saturation(self) -> float:
        return max(metric(it.admin, "quillpath_saturation{") for it in self.first.routers)


class Autoscaler:
    def __init__(self) -> None:
        self.wishes: list[float] = []

    def decide(self, workers: int, saturation: float) -> int:
        wish = workers * saturation / TARGET
        if saturation >= FULL:
            self.wishes = []
            return round(min(wish, workers * MOST_GROWTH))
        self.wishes = [*self.wishes, wish][-READINGS:]
        wanted = statistics.median(self.wishes)
        # Fewer readings leave more to chance, and the first after an overload have its backlog.
        is_clear = abs(wanted / workers - 1) > TOLERANCE * READINGS / len(self.wishes)
        return round(wanted) if is_clear and 2 * len(self.wishes) > READINGS else workers


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def outcome(clients: list[subprocess.Popen[bytes]]) -> tuple[list[Any], dict[str, Any]]:
    """Each client's step, and what became of all their requests."""
    steps = [json.loads(client.communicate()[0])["steps"][0] for client in clients]
    fates = ("answered", "refused", "failed", "wrong")
    return steps, {fate: sum(step[fate] for step in steps) for fate in fates}


def follow(args: argparse.Namespace, workers: int, phase_s: int) -> dict[str, Any]:
    with Stage(args, workers // 2) as stage:
        surge, base = stage.warm_up(2 * workers, phase_s), stage.warm_up(workers, 3 * phase_s)
        stage.resize(workers)
        start, autoscaler, sizes = int(time.time()) + 5, Autoscaler(), []
        starts = [(base, start), (surge, start + phase_s)]
        clients = [stage.spawn([*load, f"--start-at={at}"]) for load, at in starts]
        print("Second  Workers  Saturation  Refused")
        for second in range(PERIOD_S, 3 * phase_s + 1, PERIOD_S):
            sleep_until(start + second)
            sizes.append(stage.workers)
            saturation = stage.saturation()
            refused = stage.first.routers[0].call("/status").json()["cluster"]["recent"]["refusals"]
            print(f"{second:6}  {stage.workers:7}  {saturation:10.2f}  {refused or ''}", flush=True)
            stage.resize(autoscaler.decide(stage.workers, saturation))
        steps, fates = outcome(clients)
    # The clients know what no router could avoid computing.
    pace = COMPUTE_PACE * args.speed * TARGET
    low, more = (it["rate"] * it["mean_never_seen"] / pace for it in steps)
    needed, length = [low, low + more, low], phase_s // PERIOD_S
    ended = sizes[length - 1 :: length]
    moves = [b > a for a, b in itertools.pairwise(sizes[length - 1 :]) if a != b]
    return fates | {
        "needed": [round(it, 1) for it in needed],
        "ended_with": ended,
        "errors": [round(had / need - 1, 2) for had, need in zip(ended, needed, strict=True)],
        "most_workers": max(sizes),
        # One is the load's own.
        "turns": sum(a != b for a, b in itertools.pairwise(moves)),
    }


def welcome(args: argparse.Namespace, workers: int, seconds: int) -> dict[str, Any]:
    with Stage(args, workers) as stage:
        load = stage.warm_up(workers, 2 * PERIOD_S + seconds)
        start = int(time.time()) + 3
        client = stage.spawn([*load, f"--start-at={start}"])
        sleep_until(start := start + 2 * PERIOD_S)
        old, shares = [it.admin for it in stage.first.workers], []
        last = {(it, name): metric(it, name) for it in old for name in (REQUESTS, COMPUTED)}
        stage.resize(workers + workers // 3)

        def gained(admin: str, name: str) -> float:
            before, last[admin, name] = last.get((admin, name), 0), metric(admin, name)
            return last[admin, name] - before

        def share(name: str) -> float:
            theirs, others = ([gained(it, name) for it in group] for group in (stage.added, old))
            return round(statistics.fmean(theirs) / statistics.fmean(theirs + others), 2)

        print("A new worker's work, over the mean of all\nSecond  Requests  Computed")
        for second in range(PERIOD_S, seconds + 1, PERIOD_S):
            sleep_until(start + second)
            shares.append((share(REQUESTS), share(COMPUTED)))
            print(f"{second:6}  {shares[-1][0]:8}  {shares[-1][1]:8}", flush=True)
        (step,), fates = outcome([client])
    waits = [it["extra_wait"]["p90"] or 10 for it in step["timeline"][2 * PERIOD_S :]]
    return fates | {
        "requests": [it[0] for it in shares],
        "computed": [it[1] for it in shares],
        "extra_wait_p90_ms": round(1000 * statistics.fmean(waits)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=9, help="those that the first load needs")
    parser.add_argument("--workload", choices=CEILINGS, default="steady")
    parser.add_argument("--speed", type=float, default=1, help="lower it if cores are few")
    parser.add_argument("--newcomers", action="store_true")
    parser.add_argument("--quick", action="store_true", help="hold each load for 80 s, not 150 s")
    args = parser.parse_args()
    if args.newcomers:
        print(json.dumps(welcome(args, args.workers, 40)))
    else:
        print(json.dumps(follow(args, args.workers, 80 if args.quick else 150)))


if __name__ == "__main__":
    main()
