"""Measures a real router that is fed by thousands of streams. See docs/benchmarks/streams.md."""

import argparse
import contextlib
import json
import os
import random
import resource
import signal
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

from cluster import eventually, request, up
from rig import FEEDERS, STORES, Fleet, Process, Rig, on_cores

# Stored and evicted blocks a second, for each worker: 12 million for 2,400.
RATE = 5000
ROUTERS = 12
SECONDS, QUICK_SECONDS = 24, 8
Rows = Iterator[tuple[str, dict[str, Any]]]


def milliseconds(seconds: Sequence[float]) -> dict[str, float]:
    ordered = sorted(seconds)
    at = {"p50_ms": len(ordered) // 2, "p99_ms": len(ordered) * 99 // 100, "max_ms": -1}
    return {name: round(1000 * ordered[position], 1) for name, position in at.items()}


def cost(rig: Rig, router: Process, seconds: float) -> dict[str, Any]:
    def read() -> list[float]:
        metrics = rig.metrics()
        counts = [metrics[f"stream_{name}_total"] for name in ("batches_applied", "gaps")]
        return [time.monotonic(), router.cpu_seconds(), rig.updates(), *counts]

    before = read()
    time.sleep(seconds)
    elapsed, cpu, updates, batches, gaps = (b - a for a, b in zip(before, read(), strict=True))
    return {
        "M_updates_s": round(updates / elapsed / 1e6, 1),
        "batches_s": round(batches / elapsed),
        "cores": round(cpu / elapsed, 3),
        "rss_gb": round(router.memory_gb(), 2),
        "gaps": int(gaps),
        "credited": int(rig.metrics()["streams_credited"]),
    }


def marker_delays(
    rig: Rig, seconds: float, patience: float = 10
) -> tuple[list[float], list[float]]:
    """How long stored blocks, and evicted ones, take to show in /explain."""
    end = time.monotonic() + seconds

    def follow(part: int) -> list[tuple[float, float]]:
        delays = []
        while time.monotonic() < end:
            token, pair = random.randrange(1 << 31), []
            for verb, limit in (("store", patience), ("evict", 10)):
                # Otherwise each event would follow a report at once, and wait the longest.
                time.sleep(random.uniform(0, 0.05))
                pair.append(rig.time_marker(verb, token, part, limit))
            delays.append((pair[0], pair[1]))
        return delays

    with ThreadPoolExecutor(FEEDERS) as pool:
        pairs = [pair for delays in pool.map(follow, range(FEEDERS)) for pair in delays]
    return [stored for stored, _ in pairs], [evicted for _, evicted in pairs]


def restart(rig: Rig, *flags: str) -> tuple[Process, dict[str, Any]]:
    start = time.monotonic()
    router = rig.start_router(*flags)
    ready = time.monotonic() - start
    nodes = rig.fleet.workers + STORES
    eventually(lambda: rig.metrics()["streams_credited"] == nodes, "the whole index", 120)
    whole, metrics = time.monotonic() - start, rig.metrics()
    return router, {
        "ready_s": round(ready, 1),
        "whole_index_s": round(whole, 1),
        "M_fast_blocks": round(metrics["index_fast_blocks"] / 1e6),
        "M_store_blocks": round(metrics["index_store_blocks"] / 1e6),
        "snapshots": int(metrics["stream_snapshots_total"]),
        "peak_rss_gb": round(router.memory_gb("VmHWM"), 2),
    }


def steady(fleet: Fleet, seconds: int) -> Rows:
    with contextlib.closing(Rig(fleet)) as rig:
        rig.set_rate(RATE)
        router, row = restart(rig)
        yield "restart", row
        for name, rate in (("idle", 0), ("rate_1x", RATE), ("rate_2x", 2 * RATE)):
            rig.set_rate(rate)
            time.sleep(1)
            yield name, cost(rig, router, seconds)
            stored, evicted = marker_delays(rig, seconds / 2)
            yield f"{name}_delay", {**milliseconds(stored + evicted), "events": 2 * len(stored)}


def decisions(fleet: Fleet, seconds: int) -> Rows:
    """The feeders and the pacing thread stand for other machines, so each has its own cores."""
    pacing, *cores = sorted(os.sched_getaffinity(0))
    feeding, routing = cores[: len(cores) // 2], cores[len(cores) // 2 :]
    with on_cores(feeding), contextlib.closing(Rig(fleet)) as rig:
        rate = f"--decisions-per-s={40_000 * fleet.workers // 2400}"
        with on_cores(routing):
            decider = rig.start_helper("decide", f"--listen={rig.address}", rate)
        decider.read()
        os.sched_setaffinity(decider.child.pid, [pacing])

        def measure(meanwhile: Callable[[], None] = lambda: None) -> dict[str, Any]:
            decider.tell(str(seconds))
            meanwhile()
            return dict(json.loads(decider.read()))

        def kill_and_revive() -> None:
            for part in range(seconds // 3):
                rig.feeders[part % FEEDERS].kill()
                time.sleep(1)
                rig.feeders[part % FEEDERS] = rig.start_feeder(part % FEEDERS)
                time.sleep(2)

        # The first moments still belong to the start, and would make the idle figure look slow.
        decider.tell("2")
        decider.read()
        yield "decide_idle", measure()
        rig.set_rate(RATE)
        yield "decide_1x", measure()
        yield "decide_resync", measure(kill_and_revive)


def turnovers(fleet: Fleet, seconds: int) -> Rows:
    """Ten turnovers of prompts that share nothing. A quick run has a fifth of the blocks."""
    blocks = fleet.blocks_per_worker // (5 if seconds == QUICK_SECONDS else 1)
    fleet = replace(fleet, shape="no-sharing", blocks_per_worker=blocks)
    with contextlib.closing(Rig(fleet)) as rig:
        router, _ = restart(rig)
        rig.set_rate(2 * RATE)
        memory = [round(router.memory_gb(), 2)]
        while len(memory) <= 10:
            time.sleep(0.2)
            if rig.updates() >= len(memory) * 2 * fleet.workers * fleet.blocks_per_worker:
                memory.append(round(router.memory_gb(), 2))
        yield "turnovers", {"rss_gb": memory, "gaps": int(rig.metrics()["stream_gaps_total"])}


def overload(fleet: Fleet, seconds: int) -> Rows:
    def observe(rig: Rig, router: Process) -> dict[str, Any]:
        before = rig.metrics()["stream_snapshots_total"]
        with ThreadPoolExecutor(1) as pool:
            delays, credited = pool.submit(marker_delays, rig, 2 * seconds, 1.5), []
            while not delays.done():
                time.sleep(0.5)
                credited.append((metrics := rig.metrics())["streams_credited"])
        return {
            "mean_credited": round(sum(credited) / len(credited)),
            "M_fast_blocks": round(metrics["index_fast_blocks"] / 1e6),
            "snapshots": int(metrics["stream_snapshots_total"] - before),
            "stalest_ms": milliseconds(delays.result()[1])["max_ms"],
            "peak_rss_gb": round(router.memory_gb("VmHWM"), 2),
        }

    with contextlib.closing(Rig(fleet)) as rig:
        rig.set_rate(2 * RATE)
        router, _ = restart(rig)
        limit = int(rig.metrics()["index_memory_bytes"]) // 2 >> 20
        # The threads that apply workers' events get a tenth of a processor beside a busy neighbour.
        indexers = [router.threads(f"indexer-{queue}")[0] for queue in (0, 2, 4, 6)]
        neighbour = rig.start(sys.executable, "-c", "while True: pass")
        for task in (*indexers, neighbour.child.pid):
            os.sched_setaffinity(task, {max(os.sched_getaffinity(0))})
        for task in indexers:
            os.setpriority(os.PRIO_PROCESS, task, os.getpriority(os.PRIO_PROCESS, 0) + 16)
        yield "starved", observe(rig, router)
        neighbour.kill()
        start, nodes = time.monotonic(), fleet.workers + STORES
        eventually(lambda: rig.metrics()["streams_credited"] == nodes, "recovery", 120)
        yield "starved_recovery", {"whole_index_s": round(time.monotonic() - start, 1)}

        router.kill()
        router = rig.start_router(f"--index-memory-mib={limit}")
        yield "half_memory", {"limit_gb": round(limit * 2**20 / 1e9, 2), **observe(rig, router)}


def partitions(fleet: Fleet, seconds: int) -> Rows:
    """Routers that divide the index, and the same with the whole of it in each."""
    for design, least in (("divided", 1), ("whole", fleet.workers + 1)):
        with contextlib.closing(Rig(fleet)) as rig:
            flag = f"--partition-from-workers={least}"
            routers = [rig.start_router(flag)]
            for number in range(1, ROUTERS):
                routers.append(rig.start_peer(f"router-{number}", flag))
                time.sleep(fleet.workers / 600)
            rig.set_rate(RATE)
            time.sleep(20)
            cpu, sent = sum(map(Process.cpu_seconds, routers)), routers[0].sent_bytes()
            time.sleep(seconds)
            memory = [router.memory_gb() for router in routers]
            row = {
                "cores": round((sum(map(Process.cpu_seconds, routers)) - cpu) / seconds, 2),
                "MB_s": round((routers[0].sent_bytes() - sent) / seconds / 1e6),
                "mean_rss_gb": round(sum(memory) / ROUTERS, 2),
                "most_rss_gb": round(max(memory), 2),
            }
            stored, evicted = marker_delays(rig, seconds)
            yield design, row | milliseconds(stored + evicted)
            routers[0].kill()
            yield f"{design}_restart", restart(rig, flag)[1]


def bystander(fleet: Fleet, seconds: int) -> Rows:
    """A real, full worker answers through one router while another keeps restarting."""
    flags = ("--workers=1", "--routers=2", "--stores=0", "--profile=light", "--speed=1000")
    with up(*flags, f"--blocks-per-worker={fleet.blocks_per_worker}") as cluster:
        serving, victim = cluster.routers

        def ask(first_token: int) -> float:
            start, body = time.monotonic(), {"prompt": [first_token] + [1] * 4095, "max_tokens": 1}
            assert request(serving.url + "/v1/completions", body).status == 200
            return time.monotonic() - start

        def measure() -> dict[str, float]:
            end, waits = time.monotonic() + seconds, []
            while time.monotonic() < end:
                waits.append(ask(0))
            return milliseconds(waits)

        for prompt in range(fleet.blocks_per_worker // 256, -1, -1):
            ask(prompt)
        yield "worker_calm", measure()
        os.kill(victim.pid, signal.SIGKILL)
        with ThreadPoolExecutor(1) as pool:
            waits, restarts = pool.submit(measure), 0
            while not waits.done():
                time.sleep(0.1)
                router, restarts = Process(*victim.argv, "--log=error"), restarts + 1
                time.sleep(0.9)
                router.kill()
        yield "worker_resyncing", {**waits.result(), "restarts": restarts}


PARTS: dict[str, Callable[[Fleet, int], Rows]] = {
    part.__name__: part for part in (steady, decisions, overload, turnovers, bystander, partitions)
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run streams", description=__doc__)
    parser.add_argument("--quick", action="store_true", help="take under five minutes")
    parser.add_argument("--only", nargs="+", choices=PARTS, default=list(PARTS)[:-1])
    parser.add_argument("--workers", type=int, default=2400)
    parser.add_argument("--blocks-per-worker", type=int, default=200_000)
    parser.add_argument("--shape", default="fleet", help="a shape of `bench/run index`")
    args = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    fleet, results = Fleet(args.workers, args.blocks_per_worker, args.shape), {}
    for part in args.only:
        for name, row in PARTS[part](fleet, QUICK_SECONDS if args.quick else SECONDS):
            results[name] = row
            print(f"{name:17}", *(f"{key} {value} " for key, value in row.items()), flush=True)
    print(json.dumps(results, separators=(",", ":")))


if __name__ == "__main__":
    main()
