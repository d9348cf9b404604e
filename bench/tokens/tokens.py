"""Measures what streamed chats cost a router. See docs/benchmarks/tokens.md."""

import argparse
import json
import os
import resource
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import cycle
from statistics import median

import peers
from cluster import binary
from stage import CORES, Stage

ANSWER_SECONDS = 4


@dataclass(frozen=True)
class Case:
    behind: str = "workers"
    workers: int = 24
    http2: bool = True
    tls: bool = False
    format: str = "chat"
    prompt_bytes: int = 130_000
    tokens: int = 200
    # The client sends as many chats as the router takes.
    is_full: bool = False
    # It fills each connection before it opens another.
    is_packed: bool = False
    # It then sends so many times that, whatever the router does.
    overload: float = 0
    # Each core has a router, a client and workers of its own.
    is_apart: bool = False


CASES = {
    "http2": Case(),
    "http1": Case(http2=False),
    "http2-tls": Case(tls=True),
    "http1-tls": Case(http2=False, tls=True),
    "no-answer": Case(tokens=1),
    "no-prompt": Case(prompt_bytes=600),
    "links": Case(workers=2400),
    # Real ones, for a release that the benchmark's own cannot link to.
    "stand-ins-http2": Case("stand-ins"),
    "stand-ins-http1": Case("stand-ins", http2=False),
    "stand-ins-tls": Case("stand-ins", http2=False, tls=True),
    "stand-ins-messages": Case("stand-ins", http2=False, format="messages"),
    "stand-ins-responses": Case("stand-ins", http2=False, format="responses"),
    "bridges-http2": Case("bridges"),
    "bridges-http1": Case("bridges", http2=False),
    "bridges-tls": Case("bridges", tls=True),
    "bridges-messages": Case("bridges", http2=False, format="messages"),
    "smg": Case("smg", http2=False),
    "full": Case(workers=240, is_full=True),
}
USUAL_CASES = list(CASES)
CASES["full-http1"] = replace(CASES["full"], http2=False)
CASES["full-links"] = replace(CASES["full"], workers=2400)
CASES["full-packed"] = replace(CASES["full"], is_packed=True)
CASES["full-apart"] = replace(CASES["full"], is_apart=True)
CASES["twice"] = replace(CASES["full"], overload=2)
CASES["twice-http1"] = replace(CASES["twice"], http2=False)
FAILURES = ("refused", "broken", "wrong")
COLUMNS = {
    "chats_per_s": "Chats/s",
    "router_us": "Router µs",
    "bridges_us": "Bridges µs",
    "router_cores": "Cores",
    "other_cores": "Others'",
    "first_p50_ms": "First p50",
    "first_p99_ms": "p99",
    "age_p99_ms": "Age p99",
    "stream_kb": "KB/stream",
    "refused": "Refused",
    "broken": "Broken",
    "wrong": "Wrong",
}


def run_apart(program: str, cores: int, args: argparse.Namespace) -> dict[str, float]:
    def run_one(pair: tuple[int, int]) -> dict[str, float]:
        argv = ["taskset", "--cpu-list", ",".join(map(str, pair)), sys.executable, sys.argv[0]]
        argv += ["--quick", "--only=full", "--cores=1", f"--seconds={args.seconds}"]
        lines = subprocess.check_output(argv, env={**os.environ, "QUILLPATH_BIN": program})
        return dict(json.loads(lines.splitlines()[-1])["full on 1"])

    with ThreadPoolExecutor(cores) as pool:
        rows = list(pool.map(run_one, zip(CORES[:cores], cycle(CORES[cores:]))))
    totals = ("chats_per_s", "router_cores", "other_cores", *FAILURES)
    return {it: sum(row[it] for row in rows) / (1 if it in totals else cores) for it in COLUMNS}


def run(case: Case, command: str, cores: int, args: argparse.Namespace) -> dict[str, float]:
    program, *flags = command.split()
    if case.is_apart:
        return run_apart(program, cores, args)
    with Stage(cores) as stage:
        if case.behind in ("bridges", "smg"):
            stage.start_engines()
        if case.behind == "smg":
            stage.start_smg()
        else:
            flags += ["--expect-model=stand-in=light"] * (case.behind != "bridges")
            stage.start_router(program, *flags, *(stage.tls_flags() if case.tls else []))
        if case.behind == "bridges":
            stage.start_bridges(program)
        if case.behind == "workers":
            stage.start_workers(case.workers)
        client = ["--http2=250"] * case.http2 + [f"--certificate={stage.certificate}"] * case.tls
        client += [f"--bytes={case.prompt_bytes}", f"--format={case.format}"]
        if case.behind == "stand-ins":
            stage.start_stand_ins(program, case.workers)
            client.append("--count-only")
        idle_kb = stage.measure(0, 1, *client, "--rate=3000", "--most-waiting=4", "--tokens=1")[
            "kb"
        ]
        settle, load = ANSWER_SECONDS + 0.5, [f"--rate={args.rate * cores}"]
        if case.is_full:
            threads = max(1, min(cores, len(stage.others) * 2 // 3))
            load = [f"--rate={args.full_rate * cores}", f"--most-waiting={64 * cores}"]
            client.append(f"--spread={1 if case.is_packed or not case.http2 else 3 * cores}")
            settle, load = 2 * ANSWER_SECONDS, [*load, f"--threads={threads}"]
        load.append(f"--tokens={case.tokens}")
        seen = stage.measure(settle, args.seconds, *client, *load, during=args.during)
        if case.overload:
            rate = case.overload * seen["tokens"] / case.tokens / seen["seconds"]["wall"]
            load = [f"--rate={rate}", f"--threads={threads}", f"--tokens={case.tokens}"]
            seen = stage.measure(settle, args.seconds, *client, *load)
    chats, used, endings = max(1, seen["tokens"]) / case.tokens, seen["seconds"], seen["endings"]
    wall = used.pop("wall")
    return {
        "chats_per_s": chats / wall,
        "router_us": 1e6 * used["router"] / chats,
        "bridges_us": 1e6 * used.get("bridge", 0) / chats,
        "router_cores": used["router"] / wall,
        "other_cores": (sum(used.values()) - used["router"]) / wall,
        "first_p50_ms": seen["first_ms"][0],
        "first_p99_ms": seen["first_ms"][1],
        "age_p99_ms": seen["age_ms"][1],
        "stream_kb": (seen["kb"] - idle_kb) / (chats / wall * ANSWER_SECONDS),
        **{it: endings.get(it, 0) for it in FAILURES},
    }


def show(name: str, row: dict[str, float], note: str = "") -> None:
    cells = (f"{row[it]:>11.{0 if row[it] >= 100 else 2}f}" for it in COLUMNS)
    print(f"{name:<32}{''.join(cells)}  {note}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run tokens", description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="one round")
    add("--only", nargs="+", choices=CASES, default=USUAL_CASES)
    add("--beside", nargs="+", default=[], metavar="NAME=COMMAND", help="other builds, with flags")
    add("--cores", nargs="+", type=int, default=[min(4, len(CORES) // 2)], help="the router's")
    add("--rate", type=float, default=100, help="chats a second for each of those")
    add("--full-rate", type=float, default=5000, help="the most that the full cases send")
    add("--seconds", type=float, default=4)
    add("--rounds", type=int, default=3)
    add("--during", default="", help="a command for each timed span; $BRIDGES has pids, and so on")
    add("--isolated", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.isolated:
        if "smg" in args.only:
            peers.python("smg")
        again = [sys.executable, *sys.argv, "--isolated"]
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *again])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    builds = {"": binary(), **dict(it.split("=", 1) for it in args.beside)}
    trials = {
        f"{name} on {cores} {build}".strip(): (CASES[name], command, cores)
        for name in args.only
        for cores in args.cores
        for build, command in builds.items()
        if not (build and name == "smg")
    }
    runs: dict[str, list[dict[str, float]]] = {name: [] for name in trials}
    print(" " * 32 + "".join(f"{it:>11}" for it in COLUMNS.values()))
    for _ in range(1 if args.quick else args.rounds):
        for name, trial in trials.items():
            runs[name].append(run(*trial, args))
            show(name, runs[name][-1])
    print("Medians, and the range of the router's µs. Failures are summed.")
    results = {}
    for name, rows in runs.items():
        result = {it: round(median(row[it] for row in rows), 2) for it in COLUMNS}
        results[name] = result | {it: sum(row[it] for row in rows) for it in FAILURES}
        costs = [row["router_us"] for row in rows]
        show(name, results[name], f"{min(costs):.0f} to {max(costs):.0f}")
    print(json.dumps(results))
    sys.exit(any(it["wrong"] or it["broken"] or it["chats_per_s"] < 1 for it in results.values()))


if __name__ == "__main__":
    main()
