"""What dividing a fleet into cells costs, and what losing one does. Every answer is checked."""

import argparse
import contextlib
import json
import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import cluster
from cluster import Cluster, Node

#: The requests a second of `steady` whose new tokens would fill one worker.
CEILING = 34
Figures = dict[str, Any]


@contextlib.contextmanager
def fleet(cells: int, workers: int, *flags: object, apart: bool = False) -> Iterator[list[Cluster]]:
    """Cells of so many workers each, or one plain cluster. `apart` gives each its own region."""
    with contextlib.ExitStack() as stack:
        secret = Path(stack.enter_context(tempfile.TemporaryDirectory()), "secret")
        secret.write_text(secrets.token_hex(32))
        usual = ["--workers", workers, "--profile=light", "--test-hooks", "--log=warn", *flags]
        started: list[Cluster] = []
        for number in range(cells):
            own: list[object] = [f"--cell=c{number}"] if cells > 1 else []
            own += [f"--region=r{number}"] if apart and cells > 1 else []
            own += [f"--cell-peers={status(it)['address']}" for it in started[:1]]
            own = [f"--router-arg={it}" for it in own]
            up = cluster.up(*usual, *own, "--cluster-secret-file", secret)
            started.append(stack.enter_context(up))

        def are_linked() -> bool:
            states = [cell["state"] for it in started for cell in status(it)["cells"]]
            return cells == 1 or states == ["live"] * cells**2

        cluster.eventually(are_linked, "the cells to link")
        yield started


def status(cell: Cluster) -> Any:
    return cell.routers[0].call("/status").json()


def load(cells: list[Cluster], *flags: object) -> list[Figures]:
    """The steps of a run. A wrong answer or a failed request raises an error."""
    argv = [cluster.binary(), "load", "--json", *(f"--cluster={it.folder}" for it in cells)]
    output = subprocess.run([*argv, *map(str, flags)], stdout=subprocess.PIPE, check=True).stdout
    return list(json.loads(output)["steps"]) if output else []


def cpu_seconds(node: Node) -> float:
    tasks = Path(f"/proc/{node.pid}/task").glob("*/schedstat")
    return sum(int(it.read_text().split()[0]) for it in tasks) / 1e9


def resident_mb(node: Node) -> float:
    pages = int(Path(f"/proc/{node.pid}/statm").read_text().split()[1])
    return pages * os.sysconf("SC_PAGE_SIZE") / 1e6


def rates(options: argparse.Namespace) -> Iterator[Figures]:
    """Three cells beside one cluster of the same nodes, on the same requests."""
    steps = ",".join(str(round(it * CEILING * options.workers)) for it in options.shares)
    for cells in 1, 3:
        nodes = ["--routers", 3 // cells, "--stores", 3 // cells, *options.memory]
        with fleet(cells, options.workers // cells, *nodes) as started:
            flags = ["--rate", steps, "--duration", options.seconds, "--seed", options.seed]
            for step in load(started, *flags):
                yield {
                    "cells": cells,
                    "rate": step["rate"],
                    "share_of_ceiling": step["share_of_ceiling"],
                    "extra_wait_p90": step["extra_wait"]["p90"],
                    "extra_wait_p99": step["extra_wait"]["p99"],
                    "computed_over_never_seen": step["tokens"]["computed"]
                    / step["mean_never_seen"],
                    "refused": step["refused"],
                    "sustained": step["sustained"],
                }


def chat_cost(cells: list[Cluster], options: argparse.Namespace, rate: int) -> Figures:
    """Each of these cells' routers is sent the same chats. Gives the first one's cost."""
    router, seconds = cells[0].routers[0], options.seconds // 3
    chats = ["--format=chat", "--no-fill", "--seed", options.seed]
    chats += ["--rate", rate, "--duration", seconds]
    with ThreadPoolExecutor(len(cells)) as pool:
        list(pool.map(lambda it: load([it], *chats, "--only-step=0"), cells))
        start = int(time.time()) + 3
        timed = [*chats, "--only-step=1", f"--start-at={start}"]
        runs = pool.map(lambda it: load([it], *timed), cells)
        time.sleep(start - time.time())
        before = cpu_seconds(router)
        time.sleep(seconds)
        spent = cpu_seconds(router) - before
        list(runs)
    return {"cpu_ms_a_chat": 1000 * spent / rate / seconds, "resident_mb": resident_mb(router)}


QUICK_WORKER = ["--speed=50", "--stores=0"]


def forwarding(options: argparse.Namespace) -> Iterator[Figures]:
    """A router that answers every chat, beside one that forwards them all."""
    for name, cells in {"no cell": 1, "at home": 2, "forwarded": 2}.items():
        with fleet(cells, 1, *QUICK_WORKER, apart=True) as started:
            if name == "forwarded":
                started[0].routers[0].call("/cell/drain", {"seconds": 0})
            yield {"chats": name, **chat_cost(started[:1], options, 800)}


def growth(options: argparse.Namespace) -> Iterator[Figures]:
    """A router among two cells and among eight, with the same load for each and no forwarding."""
    for cells in 2, 8:
        with fleet(cells, 1, *QUICK_WORKER, apart=True) as started:
            yield {"cells": cells, **chat_cost(started, options, 60)}


def turn(router: Node, conversation: int) -> tuple[str | None, float]:
    """The cell that answers a turn of 100 new tokens, and the seconds that it takes."""
    prompt = random.Random(conversation).choices(range(50_000), k=4000)
    body = {"prompt": prompt + random.choices(range(50_000), k=100), "max_tokens": 1}
    sent = time.monotonic()
    response = cluster.request(router.url + "/v1/completions", body)
    seconds = time.monotonic() - sent if response.status == 200 else float("inf")
    return response.headers["x-quillpath-cell"], seconds


def loss(options: argparse.Namespace) -> Iterator[Figures]:
    """One of four cells is killed at 60%. Some conversations of the others are timed apart."""
    kill_at, seconds = 10, 10 + 2 * options.seconds
    flags = ["--rate", 0.6 * 32 * options.workers, "--duration", seconds, "--seed", options.seed]
    with fleet(4, options.workers // 4, *options.memory) as cells, ThreadPoolExecutor(64) as pool:
        router = cells[0].routers[0]
        load(cells, *flags, "--only-step=0")
        residents = [it for it in range(40) if turn(router, it)[0] != "c3"]
        start = int(time.time()) + 8
        run = pool.submit(load, cells, *flags, "--only-step=1", f"--start-at={start}")
        time.sleep(start + kill_at - time.time())
        for node in cells[3].nodes:
            os.kill(node.pid, signal.SIGKILL)
        turns = []
        while time.time() < start + seconds:
            turns.append(pool.submit(turn, router, random.choice(residents)))
            time.sleep(0.1)
        waits, (step,) = sorted(it.result()[1] for it in turns), run.result()

    def last(moments: Iterator[Figures]) -> int:
        return max([0, *(int(it["second"]) + 1 - kill_at for it in moments)])

    def is_bad(moment: Figures) -> bool:
        wait = moment["extra_wait"]
        return bool(moment["unanswered"] or wait["p90"] > 0.5 or wait["p99"] > 3)

    answered = [it for it in waits if it != float("inf")]
    yield {
        "refused": step["refused"],
        "refusals_end_s": last(it for it in step["timeline"] if it["unanswered"]),
        "recovery_s": last(filter(is_bad, step["timeline"])),
        "residents_refused": len(waits) - len(answered),
        "residents_p90": answered[len(answered) * 90 // 100],
        "residents_p99": answered[len(answered) * 99 // 100],
    }


PARTS = {it.__name__: it for it in (rates, forwarding, growth, loss)}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run cells", description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="12 small workers, and one short step")
    add("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    add("--workers", type=int, help="in all cells together, a multiple of 12 (default: 24)")
    add("--shares", type=float, nargs="+", help="of the ceiling, for each step of `rates`")
    add("--seconds", type=int, help="the length of a step (default: 60)")
    add("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    options.workers = options.workers or (12 if options.quick else 24)
    options.shares = options.shares or ([0.8] if options.quick else [0.8, 0.84, 0.88, 0.92])
    options.seconds = options.seconds or (24 if options.quick else 60)
    options.memory = ["--blocks-per-worker", 50_000 if options.quick else 200_000]
    if "QUILLPATH_BIN" not in os.environ:
        subprocess.run(["cargo", "build", "--release", "--quiet"], cwd=cluster.ROOT, check=True)
    results = {}
    for name in options.parts:
        rows = results[name] = list(PARTS[name](options))
        widths = [max(9, len(it)) for it in rows[0]]
        print(f"\n{PARTS[name].__doc__}")
        for row in [list(rows[0]), *(list(it.values()) for it in rows)]:
            texts = (f"{it:.3f}" if isinstance(it, float) else str(it) for it in row)
            print("  ".join(map(str.rjust, texts, widths)), flush=True)
    json.dump({"seed": options.seed, **results}, sys.stdout)
    print()


if __name__ == "__main__":
    main()
