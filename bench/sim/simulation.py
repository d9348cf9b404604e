"""Runs fault schedules and large fleets in the simulator. Every figure is simulated."""

import argparse
import json
import os
import subprocess
import sys
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

# Requests a second for each worker: 92% of the ceiling, and three quarters of that.
NEAR_CEILING = (31, 23.25)
NETWORK = ["--latency-us", "1000", "--event-delay-ms", "20"]


@dataclass
class Case:
    """One fleet, and one minute at each rate. A tenth of the workers may die in the last."""

    name: str
    workers: int
    routers: int
    stores: int
    rates: tuple[float, ...]
    blocks_per_worker: int = 50_000
    kill: float = 0.1
    is_quick: bool = False


def near_ceiling(workers: int, routers: int, stores: int) -> Case:
    rates = tuple(rate * workers for rate in NEAR_CEILING)
    return Case(f"{workers}x{routers}", workers, routers, stores, rates, is_quick=workers < 100)


CASES = [
    near_ceiling(24, 1, 2),
    near_ceiling(24, 16, 2),
    near_ceiling(240, 1, 2),
    near_ceiling(240, 16, 2),
    near_ceiling(1000, 16, 8),
    near_ceiling(2400, 16, 16),
    Case("target", 2400, 16, 16, (40_000,), blocks_per_worker=200_000, kill=0),
    Case("headroom", 10_000, 64, 64, (167_000,)),
]


def play(program: Path, case: Case, seed: int) -> list[dict[str, Any]]:
    flags = {
        "workers": case.workers,
        "routers": case.routers,
        "stores": case.stores,
        "blocks-per-worker": case.blocks_per_worker,
        "rate": ",".join(map(str, case.rates)),
        "kill": case.kill,
        "seed": seed,
    }
    command = [str(program), "--json", *NETWORK, *(f"--{k}={v}" for k, v in flags.items())]
    lines = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    return [json.loads(line) for line in lines.splitlines()]


def seconds(value: float | None) -> str:
    return "endless" if value is None else f"{value:.2f}"


def print_row(*cells: object) -> None:
    print(" ".join(f"{cell:>10}" for cell in cells), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run sim", description=__doc__)
    parser.add_argument("--quick", action="store_true", help="fewer schedules, and 24 workers")
    parser.add_argument("--only", nargs="+", choices=["faults", *(case.name for case in CASES)])
    parser.add_argument("--seed", type=int, default=1, help="of the workload")
    options = parser.parse_args()
    subprocess.run(["cargo", "build", "--release", "-p", "quillpath-sim"], check=True)
    program = Path(os.environ.get("CARGO_TARGET_DIR", "target"), "release", "quillpath-sim")
    cases = [case for case in CASES if case.is_quick or not options.quick]
    names = options.only or ["faults", *(case.name for case in cases)]

    result: dict[str, Any] = {"simulated": True, "runs": []}
    if "faults" in names:
        schedules = 20_000 if options.quick else 200_000
        faults = subprocess.run([program, "faults", f"--schedules={schedules}"], check=False)
        result |= {"schedules": schedules, "promises_held": faults.returncode == 0}

    print_row(
        *("case", "requests/s", "a worker", "of ceiling", "sustained"),
        *("extra p90", "extra p99", "cold p90", "refused", "recovery s"),
    )
    for case in (case for case in CASES if case.name in names):
        for run in play(program, case, options.seed):
            result["runs"].append(asdict(case) | run)
            print_row(
                case.name,
                round(run["rate"]),
                f"{run['rate'] / case.workers:.1f}",
                f"{run['share_of_ceiling']:.1%}",
                "yes" if run["sustained"] else "no",
                seconds(run["extra_wait"]["p90"]),
                seconds(run["extra_wait"]["p99"]),
                seconds(run["cold_extra_wait"]["p90"]),
                run["refused"],
                "" if run["recovery_s"] is None else run["recovery_s"],
            )
    print(json.dumps(result))
    return int(not result.get("promises_held", True))


if __name__ == "__main__":
    sys.exit(main())
