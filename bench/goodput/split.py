"""Split prefill beside the same batching engines unsplit, and beside SMG's split."""

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count, groupby
from pathlib import Path

from goodput import ISOLATE, TRIAL, Result, prepare

# Each has its form of engine and its contestant.
FLEETS = {
    "unsplit": ("batching", "bridged"),
    "unsplit-chunked": ("chunked", "bridged"),
    "split": ("batching-nixl", "bridged+prefillers={}"),
    "smg-split": ("batching-nixl", "smg+prefillers={}"),
    "smg-tuned-split": ("batching-nixl", "smg-tuned+prefillers={}+decode-policy=round_robin"),
}
COLUMNS = ["first p50", "first p99", "gaps>50ms", "gaps>200ms", "unanswered", "computed"]
Segments = list[list[int]]


def documents(rng: random.Random) -> Iterator[Segments]:
    """Each request has its own document, after one system prompt."""
    return ([[0, 1000], [number, rng.randint(2000, 14_000)]] for number in count(1))


def agents(rng: random.Random) -> Iterator[Segments]:
    """Sessions of about eight turns. Most add a few hundred tokens, and some a long file."""
    sessions: list[Segments] = []
    for number in count(1):
        if len(sessions) < 40 and rng.random() < 0.3 or not sessions or rng.random() < 0.12:
            session = [[0, 4000], [number, rng.randint(4000, 16_000)]]
        else:
            added = min(20_000, int(rng.lognormvariate(6.5, 1.4)) + 1)
            session = [*sessions.pop(rng.randrange(len(sessions) // 2 + 1)), [number, added]]
        sessions = [*sessions[-59:], session]
        yield session


WORKLOADS = {"documents": documents, "agents": agents}


def run(args: argparse.Namespace, case: str, fleet: str, seed: int) -> Result:
    workload, rate, prefillers = case.split("/")
    rng, at_ms, lines = random.Random(seed), 0.0, []
    for segments in WORKLOADS[workload](rng):
        if (at_ms := at_ms + 1000 * rng.expovariate(float(rate))) > 1000 * args.duration:
            break
        line = {"timestamp": at_ms, "segments": segments, "output_length": rng.randint(100, 500)}
        lines.append(json.dumps(line | {"tenant": "default"}))
    engines, contestant = FLEETS[fleet]
    with tempfile.TemporaryDirectory(prefix="quillpath-") as folder:
        (trace := Path(folder) / "trace.jsonl").write_text("\n".join(lines))
        argv = ["env", f"TMPDIR={folder}", *ISOLATE.split(), sys.executable, str(TRIAL)]
        argv += [contestant.format(prefillers), engines, str(args.workers), f"--trace={trace}"]
        report = json.loads(subprocess.run(argv, stdout=subprocess.PIPE, check=True).stdout)
    step = report["steps"][0]
    counts = step["fleet"]
    gaps = [100 - 100 * counts[f"gaps_to_{it}"] / counts["gaps_to_+Inf"] for it in (0.05, 0.2)]
    figures = [step["first_token"]["p50"], step["first_token"]["p99"], *gaps]
    figures += [step["refused"] + step["failed"]]
    figures += [counts["computed"] / step["requests"] / step["mean_never_seen"]]
    figures = [float("inf") if it is None else it for it in figures]
    print(
        case,
        fleet,
        *(f"{it:.2f}" for it in figures),
        f"cores {step['cores_busy']:.0%}",
        file=sys.stderr,
    )
    return {"case": case, "fleet": fleet, "figures": figures, "wrong": report["wrong"]}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run split", description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="one run of the first case")
    cases = ["documents/8/5", "agents/14/4"]
    add("--cases", nargs="+", default=cases, help="as WORKLOAD/RATE/PREFILLERS")
    add("--fleets", nargs="+", default=list(FLEETS), choices=FLEETS)
    add("--workers", type=int, default=8)
    add("--duration", type=float, default=60)
    add("--repeats", type=int, default=3)
    add("--jobs", type=int, default=3, help="fleets at a time")
    add("--seed", type=int, default=random.randrange(10**6))
    args = parser.parse_args()
    if args.quick:
        args.cases, args.repeats = args.cases[:1], 1
    prepare([FLEETS[it][1] for it in args.fleets])
    seeds = range(args.seed, args.seed + args.repeats)
    runs = [(case, fleet, seed) for seed in seeds for case in args.cases for fleet in args.fleets]
    with ThreadPoolExecutor(args.jobs) as pool:
        results = list(pool.map(lambda it: run(args, *it), runs))
    results.sort(key=lambda it: (args.cases.index(it["case"]), args.fleets.index(it["fleet"])))
    print("Medians (and the worst): seconds, percentages, requests, and times the new tokens")
    print(" " * 32 + "".join(f"{it:>16}" for it in COLUMNS))
    for (case, fleet), alike in groupby(results, lambda it: (it["case"], it["fleet"])):
        columns = zip(*(it["figures"] for it in alike), strict=True)
        cells = (f"{statistics.median(it):.2f} ({max(it):.2f})" for it in columns)
        print(f"{case:16}{fleet:16}" + "".join(f"{it:>16}" for it in cells))
    print(json.dumps({"runs": len(results), "wrong": sum(it["wrong"] for it in results)}))


if __name__ == "__main__":
    main()
