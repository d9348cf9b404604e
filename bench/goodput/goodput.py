"""Finds the sustained rate of Quillpath and of other routers over the same fleet.

Flags after -- go to `quillpath load` in place of the search, as in `-- --rate 100,200`.
"""

import argparse
import json
import math
import os
import random
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import cluster
import peers
import shapes
from contestants import BATCHING, CONTESTANTS, named

TRIAL = Path(__file__).with_name("trial.py")
# Dynamo listens on every address, so each fleet gets a network of loopback alone.
ISOLATE = "unshare --map-root-user --net --pid --mount-proc --kill-child"
# Roughly the ceiling of one worker, in requests a second. It only says where a search begins.
WORKLOADS = {"steady": 33.0, "flash-crowd": 26.0, "agents": 9.0}
ENGINES = ["batching", "chunked", "stock", "improved"]
# On batching engines, 99% of the times between an answer's tokens must be within this many seconds.
GAP_LIMIT = 0.2
OURS = ["quillpath", "bridged", "baseline"]
REFERENCES = ("round-robin", "hashing")

Result = dict[str, Any]


@dataclass(frozen=True)
class Trial:
    contestant: str
    engines: str
    workload: str
    seed: int
    # One rate that is known to be close to the answer, or several to try with no search.
    rates: tuple[float, ...] = ()


def search_flags(trial: Trial, args: argparse.Namespace) -> list[str]:
    """Climbs from below, since an engine that never refuses takes long to recover from overload."""
    if any(trial.rates):
        rates = ",".join(f"{rate:.1f}" for rate in trial.rates)
        return [f"--rate={rates}", *["--search"] * (len(trial.rates) == 1)]
    share = named(trial.contestant).first_share[trial.engines == "improved"]
    return ["--search", f"--ramp-from={share * WORKLOADS[trial.workload] * args.workers:.1f}"]


def traffic_flags(trial: Trial, args: argparse.Namespace, folder: Path) -> list[str]:
    if trial.workload not in WORKLOADS | shapes.SHAPES:
        return [f"--trace={args.traces / trial.workload}.jsonl", *args.load_flags]
    flags = [f"--duration={args.duration}", *(args.load_flags or search_flags(trial, args))]
    if trial.workload in WORKLOADS:
        return [f"--workload={trial.workload}", *flags]
    requests = int(1.1 * max(trial.rates) * args.duration)
    shapes.write(trial.workload, folder / "trace.jsonl", requests, trial.seed)
    return [f"--trace={folder}/trace.jsonl", *flags]


def run(trial: Trial, args: argparse.Namespace) -> Result:
    script = [sys.executable, str(TRIAL), trial.contestant, trial.engines, str(args.workers)]
    with tempfile.TemporaryDirectory(prefix="quillpath-") as folder:
        environment = {**os.environ, "TMPDIR": folder}
        flags = [*traffic_flags(trial, args, Path(folder)), f"--seed={trial.seed}"]
        argv = [*ISOLATE.split(), *script, *flags]
        ended = subprocess.run(argv, capture_output=True, text=True, env=environment)
    result = asdict(trial) | (json.loads(ended.stdout) if ended.returncode == 0 else {})
    print(f"{trial}\n{ended.stderr}", file=sys.stderr, flush=True)
    if args.out:
        with args.out.open("a") as file:
            file.write(json.dumps(result) + "\n")
    return result


def long_gaps(step: Result) -> float:
    """The share of the times between tokens that passed the limit, by the engines' own count."""
    counts = step.get("fleet", {})
    gaps: int = counts.get("gaps_to_+Inf", 0)
    return gaps and 1 - counts.get(f"gaps_to_{GAP_LIMIT}", 0) / gaps


def is_broken(step: Result) -> bool:
    """In --quick, and on the small batching fleets, chance decides what is left over at the end."""
    is_long = step["seconds"] >= 60 and "gaps_to_+Inf" not in step.get("fleet", {})
    breaches = [it for it in step["breaches"] if is_long or "left over" not in it]
    return bool(breaches) or long_gaps(step) > 0.01


def best_step(result: Result) -> Result:
    """The fastest step of full length that broke no limit, from full caches unless of a trace."""
    is_warm = result.get("fast_tiers") == "full" or result["workload"] not in WORKLOADS
    steps = result.get("steps", []) if is_warm else []
    whole = max((step["seconds"] for step in steps), default=0)
    passed = [step for step in steps if step["seconds"] == whole and not is_broken(step)]
    return max(passed, key=lambda step: step["rate"], default={"rate": 0.0, "base_rate": 0.0})


def describe(result: Result) -> str:
    """One run in one line. A whole step that broke a limit has its rate in brackets."""
    line = f"{result['workload']:12}{result['engines']:12}{result['contestant']:13}"
    if "steps" not in result:
        return f"{line}did not finish"
    whole = max(step["seconds"] for step in result["steps"])
    steps = [step for step in result["steps"] if step["seconds"] == whole]
    tried = " ".join(("({:.0f})" if is_broken(s) else "{:.0f}").format(s["rate"]) for s in steps)
    tried += f", cores {max(s['cores_busy'] for s in steps):.0%} busy"
    if not (step := best_step(result))["rate"]:
        return f"{line}{'none':>5}{'':38}{tried}, caches {result['fast_tiers']}"
    computed = step["fleet"]["computed"] / step["requests"] / step["mean_never_seen"]
    waits = [step["first_token"]["p50"], step["first_token"]["p99"], step["extra_wait"]["p99"]]
    figures = "".join(f"{1000 * wait:7.0f}" for wait in waits)
    return (
        f"{line}{step['rate']:5.0f}{step['share_of_ceiling']:6.0%}{figures}{computed:9.2f}  {tried}"
    )


def group(results: list[Result]) -> dict[tuple[str, str, str], list[float]]:
    rates = defaultdict(list)
    for result in results:
        if "steps" in result:
            rates[result["workload"], result["engines"], result["contestant"]].append(
                best_step(result)["rate"]
            )
    return rates


def best_peers(results: list[Result]) -> dict[tuple[str, str], tuple[float, str]]:
    """The median rate and name of the best other router, by workload and form of engine."""
    best: dict[tuple[str, str], tuple[float, str]] = {}
    for (workload, engines, name), rates in group(results).items():
        if name not in OURS and not name.startswith(REFERENCES):
            entry = (statistics.median(rates), name)
            best[workload, engines] = max(best.get((workload, engines), entry), entry)
    return best


def report(results: list[Result]) -> None:
    rates = group(results)
    print("Rates in requests/s; first token at p50 and p99, and extra wait at p99, in ms.")
    print("workload    workers     router        rate  ceil    p50    p99  extra computed  steps")
    print(*sorted(map(describe, results)), sep="\n")
    ratios: dict[str, dict[str, float]] = defaultdict(dict)
    for (workload, engines), (theirs, _) in best_peers(results).items():
        for name, where in [("quillpath", "own"), ("bridged", engines)]:
            if theirs and (ours := rates.get((workload, where, name))):
                ratio = statistics.median(ours) / theirs
                ratios[f"{name}_over_best_peer_on_{engines}"][workload] = round(ratio, 2)
    for by_workload in ratios.values():
        mean = math.prod(by_workload.values()) ** (1 / len(by_workload))
        by_workload["geometric_mean"] = round(mean, 2)
    wrong = sum(result.get("wrong", 0) for result in results)
    unfinished = sum("steps" not in result for result in results)
    print(json.dumps({**ratios, "wrong": wrong, "unfinished": unfinished}))


def parse_arguments() -> argparse.Namespace:
    def names(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(prog="bench/run goodput", description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="4 workers, steps of 10 s, and the best peer alone")
    add("--routers", type=names, help=f"from {', '.join(CONTESTANTS)}; add +SETTING=VALUE to tune")
    add("--only", type=names, default=[], help="runs, as WORKLOAD/ENGINES/ROUTER[/RATE..]")
    add("--engines", type=names, default=ENGINES, help=f"from {', '.join(ENGINES)}")
    add("--traces", type=Path, default=Path(), help="where a WORKLOAD that is a trace lies")
    add("--workloads", type=names, default=list(WORKLOADS))
    add("--workers", type=int, default=24)
    add("--duration", type=float, default=60, help="seconds in a step that confirms a rate")
    add("--repeats", type=int, default=3, help="runs of Quillpath and of the best peer")
    add("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 4), help="fleets at a time")
    add("--seed", type=int, default=random.randrange(10**6))
    add("--baseline", help="a quillpath binary of an earlier version")
    add("--out", type=Path, help="append every step of every run to this file, as JSON Lines")
    add("--show", type=Path, nargs="+", help="run nothing, and report on these files")
    add("load_flags", nargs="*", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.quick:
        args.workers, args.duration, args.repeats, args.jobs = 4, 10, 1, 3
        args.workloads, args.engines = ["steady"], ["stock"]
        args.routers = args.routers or ["quillpath", "bridged", "dynamo-tuned"]
    args.routers = [trial.split("/")[2] for trial in args.only] or args.routers
    args.routers = args.routers or [n for n in CONTESTANTS if n != "baseline" or args.baseline]
    if unknown := {name.partition("+")[0] for name in args.routers} - set(CONTESTANTS):
        parser.error(f"no such router: {', '.join(unknown)}")
    if any(it.split("/")[0] in shapes.SHAPES and it.count("/") < 4 for it in args.only):
        parser.error(f"{', '.join(shapes.SHAPES)} need two rates or more")
    if "baseline" in args.routers and not args.baseline:
        parser.error("the router `baseline` needs --baseline")
    return args


def prepare(routers: list[str]) -> None:
    if "QUILLPATH_BIN" not in os.environ:
        for package in ["-p quillpath", "--manifest-path bench/stock/Cargo.toml"]:
            build = f"cargo build --release --target-dir target {package}"
            subprocess.run(build.split(), cwd=cluster.ROOT, check=True)
    for package in {named(name).package for name in routers} - {""}:
        peers.python(package)


def main() -> None:
    args = parse_arguments()
    if args.show:
        report([json.loads(line) for path in args.show for line in path.read_text().splitlines()])
        return
    prepare(args.routers)
    if args.baseline:
        os.environ["QUILLPATH_BASELINE_BIN"] = os.path.abspath(args.baseline)

    # In each round, every router meets the same seed.
    first = [
        Trial(name, engines, workload, args.seed)
        for workload in args.workloads
        for name in args.routers
        for engines in (["own"] if named(name).has_own_workers else args.engines)
        if engines in BATCHING or not named(name).engine_flags
    ]
    if args.only:
        wanted = [trial.split("/") for trial in args.only]
        first = [Trial(w[2], w[1], w[0], args.seed, tuple(map(float, w[3:]))) for w in wanted]
    with ThreadPoolExecutor(args.jobs) as pool:
        results = list(pool.map(lambda trial: run(trial, args), first))
        best = {(*where, name) for where, (_, name) in best_peers(results).items()}
        again = [
            Trial(
                t.contestant,
                t.engines,
                t.workload,
                args.seed + repeat,
                (best_step(r)["base_rate"],),
            )
            for repeat in range(1, args.repeats)
            for t, r in zip(first, results, strict=True)
            if t.contestant == "quillpath" or (t.workload, t.engines, t.contestant) in best
        ]
        results += pool.map(lambda trial: run(trial, args), again)
    report(results)


if __name__ == "__main__":
    main()
