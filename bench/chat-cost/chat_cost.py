"""What a streamed chat costs a router, in a slice of the fleet at the full rate for each worker.

See docs/benchmarks/tokens.md.
"""

import argparse
import json
import os
import random
import shlex
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from statistics import median

import cluster

CHATS_PER_WORKER = 40_000 / 2400
# The memo of a router with 32 GB, in proportion.
MEMO_MIB_PER_WORKER = 1600 / 2400
# An answer lasts 4 s, so as many streams are open after this as ever will be.
SETTLING_S = 5
CASES = {
    "http1": "",
    "http2": "--http2=250",
    "affinity": "--http2=250 --affinity=repository",
    "whole": "--no-stream",
}
ROLES = ("router", "worker", "client")
Row = dict[str, float]


def pin(pid: int, cores: list[int]) -> None:
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)


class Slice:
    """One build's cluster, whose routers have the first cores to themselves."""

    def __init__(self, command: str, args: argparse.Namespace, stack: ExitStack) -> None:
        program, *own = shlex.split(command)
        flags = [f"--routers={args.routers}", f"--workers={args.workers}", "--stores=1"]
        flags += ["--profile=light", "--decode-tokens-per-s=50", "--store-blocks=4000000"]
        flags += [f"--router-arg=--memo-mib={round(MEMO_MIB_PER_WORKER * args.workers)}"]
        flags += ["--log=error", "--test-hooks", "--ready-timeout=300", *own]
        self.fleet = stack.enter_context(cluster.up(*flags, program=program))
        self.args, self.durations = args, list[int]()
        cores, threads = sorted(os.sched_getaffinity(0)), args.threads
        self.others = cores[args.routers * threads :] or cores
        for node in self.fleet.workers + self.fleet.stores:
            pin(node.pid, self.others)
        for number, node in enumerate(self.fleet.routers):
            pin(node.pid, cores[number * threads :][:threads] or cores)
        stack.callback(lambda: self.client.kill())
        self.send("--only-step=0", "--duration=1", f"--rate={args.rate}")
        self.client.communicate()

    def send(self, *flags: str) -> None:
        argv = ["taskset", "--cpu-list", ",".join(map(str, self.others)), cluster.binary(), "load"]
        argv += [f"--cluster={self.fleet.folder}", "--json", "--format=chat", "--no-fill"]
        argv += ["--workload=long-answers", f"--seed={self.args.seed}", "--log=error", *flags]
        self.client = subprocess.Popen(
            [*argv, *shlex.split(self.args.load)], stdout=subprocess.PIPE
        )

    def begin_step(self, case: str, start: int) -> None:
        self.durations.append(SETTLING_S + self.args.seconds + 1)
        steps = [f"--duration={','.join(map(str, self.durations))}"]
        steps.append(f"--rate={','.join(str(self.args.rate) for _ in self.durations)}")
        steps += [f"--only-step={len(self.durations)}", f"--start-at={start}"]
        self.send(*steps, *CASES[case].split())

    def spent(self) -> Row:
        pids = [[node.pid for node in it] for it in (self.fleet.routers, self.fleet.workers)]
        spent = {"wall": time.monotonic()}
        for role, its in zip(ROLES, [*pids, [self.client.pid]], strict=True):
            spent[role], spent[f"{role}_wakes"] = cluster.spent(its)
        return spent

    def end_step(self, before: Row, after: Row) -> Row:
        report = json.loads(self.client.communicate()[0])
        step, chats = report["steps"][0], self.args.rate * (after["wall"] - before["wall"])
        row = {f"{role}_us": 1e6 * (after[role] - before[role]) / chats for role in ROLES}
        row["router_wakes"] = (after["router_wakes"] - before["router_wakes"]) / chats
        row["age_p99_ms"] = 1000 * (step.get("token_age") or {}).get("p99", 0)
        row["wait_p50_ms"] = 1000 * step["answered_waits"]["extra_wait"]["p50"]
        return row | {
            "refused": step["refused"],
            "failed": step["failed"],
            "wrong": report["wrong"],
        }


def time_step(slices: dict[str, Slice], case: str, args: argparse.Namespace) -> dict[str, Row]:
    start = int(time.time()) + 3
    for it in slices.values():
        it.begin_step(case, start)
    time.sleep(start + SETTLING_S - time.time())
    routers = ",".join(str(node.pid) for it in slices.values() for node in it.fleet.routers)
    before = {name: it.spent() for name, it in slices.items()}
    with subprocess.Popen(args.during, shell=True, env=os.environ | {"ROUTERS": routers}):
        time.sleep(args.seconds)
        after = {name: it.spent() for name, it in slices.items()}
    return {name: it.end_step(before[name], after[name]) for name, it in slices.items()}


def show(name: str, row: Row, note: str = "") -> None:
    cells = (
        f"{key}={value:.{0 if value >= 100 or not value else 1}f}" for key, value in row.items()
    )
    print(f"{name:<14}", *cells, note, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run chat-cost", description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="one round")
    add("--only", nargs="+", choices=CASES, default=list(CASES))
    add("--beside", nargs="+", default=[], metavar="NAME=COMMAND", help="builds, with up's flags")
    add("--together", action="store_true", help="load all builds at once, on a noisy machine")
    add("--routers", type=int, default=4)
    add("--threads", type=int, default=1, help="of each router")
    add("--workers", type=int, default=60)
    add("--rate", type=float, help="chats a second [default: 16.7 for each worker]")
    add("--seconds", type=int, default=6, help="that are timed in each step")
    add("--rounds", type=int, default=3)
    add("--seed", type=int, default=random.randrange(10**6))
    add("--load", default="", help="more flags for `quillpath load`")
    add("--during", default="", help="a command for each timed span, with pids in $ROUTERS")
    args = parser.parse_args()
    args.rate = args.rate or round(CHATS_PER_WORKER * args.workers)
    builds = {**dict(it.split("=", 1) for it in args.beside), "this": os.environ.get("PROGRAM") or cluster.binary()}
    runs = {(case, name): list[Row]() for case in args.only for name in builds}
    with ExitStack() as stack:
        os.environ["TOKIO_WORKER_THREADS"] = str(args.threads)
        slices = {name: Slice(command, args, stack) for name, command in builds.items()}
        groups = [slices] if args.together else [{name: it} for name, it in slices.items()]
        # The first step fills the routers' memos and heaps, and is not counted.
        for number, case in enumerate(
            [args.only[0], *args.only * (1 if args.quick else args.rounds)]
        ):
            for group in groups:
                for name, row in time_step(group, case, args).items():
                    show(f"{case} {name}", row, "" if number else "(warm-up)")
                    runs[case, name] += [row] if number or row["wrong"] else []
    print(f"Medians, and routers' CPU over that of {next(iter(builds))}. Failures are summed.")
    results = {}
    for (case, name), rows in runs.items():
        result = {key: round(median(row[key] for row in rows), 1) for key in rows[0]}
        result |= {key: sum(row[key] for row in rows) for key in ("refused", "failed", "wrong")}
        pairs = zip(rows, runs[case, next(iter(builds))], strict=False)
        ratios = sorted(row["router_us"] / base["router_us"] for row, base in pairs)
        show(f"{case} {name}", result, f"x{median(ratios):.3f} ({ratios[0]:.2f}-{ratios[-1]:.2f})")
        results[f"{case} {name}"] = result | {"ratio": round(median(ratios), 3)}
    print(json.dumps(results, separators=(",", ":")))
    raise SystemExit(any(it["wrong"] or it["failed"] for it in results.values()))


if __name__ == "__main__":
    main()
