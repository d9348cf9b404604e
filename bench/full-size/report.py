"""What the first host makes of all hosts' figures."""

import json
import subprocess
from pathlib import Path
from typing import Any

from board import Failed
from cluster import binary
from figures import milliseconds
from plan import Step


def merged(records: list[Path], out: Path) -> dict[str, Any]:
    argv = [
        binary(),
        "load",
        "--json",
        f"--report={out}/report.html",
        "--merge",
        *map(str, records),
    ]
    # Its status is 1 after a failed request or a wrong answer, both of which the report has.
    result = subprocess.run(argv, capture_output=True, text=True)
    if not result.stdout:
        raise Failed(result.stderr)
    return dict(json.loads(result.stdout))


def row(plan: Step, step: dict[str, Any]) -> list[str]:
    cores = step["costs"]["total"]
    notes = ["sustained" if step["sustained"] else "NOT SUSTAINED", *step["breaches"]]
    if plan.faults:
        notes += [f"within the limits {step['recovery_s']} s after {'+'.join(plan.faults)}"]
    return [
        f"{step['rate']:.0f} for {plan.seconds} s",
        f"{step['share_of_ceiling']:.0%}",
        "/".join(str(step[it]) for it in ("refused", "failed", "wrong")),
        "/".join(milliseconds(step["extra_wait"][it]) for it in ("p90", "p99")),
        milliseconds((step["token_age"] or {}).get("p99")),
        "/".join(f"{cores.get(it, 0):.1f}" for it in ("router", "worker", "store", "generator")),
        f"{cores.get('stolen', 0):.1f}",
        f"{step['costs']['largest_router_gb']:.1f}",
        "; ".join(notes),
    ]


HEADINGS = [
    ["requests/s", "of the", "refused/", "extra wait", "age", "cores: routers/workers/"]
    + ["stolen", "router", "result"],
    ["", "ceiling", "failed/wrong", "p90/p99 ms", "p99 ms", "stores/generators", "cores", "GB", ""],
]
