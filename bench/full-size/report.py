"""What the first host makes of all hosts' figures."""

import json
import subprocess
from pathlib import Path
from typing import Any

from board import Failed
from cluster import binary
from figures import milliseconds, recovery_seconds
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


def recovery(plan: Step, step: dict[str, Any]) -> list[list[str]]:
    """The seconds around the faults, and any later one that left a request unanswered."""
    table = [[f"s from {'+'.join(plan.faults)}", "refused", "failed", "extra wait p90/p99 ms"]]
    for moment in step["timeline"]:
        second, refused = moment["second"] - plan.fault_second, moment["refused"]
        if -3 <= second < 10 or second > 0 and recovery_seconds([moment], 0):
            waits = "/".join(milliseconds(moment["extra_wait"][it]) for it in ("p90", "p99"))
            share = f"{refused / moment['requests']:.2%}"
            table.append([str(second), share, str(moment["unanswered"] - refused), waits])
    return table


def row(plan: Step, step: dict[str, Any]) -> list[str]:
    cores = step["costs"]["total"]
    notes = ["sustained" if step["sustained"] else "NOT SUSTAINED", *step["breaches"]]
    if plan.faults:
        notes += [f"within the limits {step['recovery_s']} s after the faults (target 5)"]
    return [
        f"{step['rate']:.0f} for {plan.seconds} s",
        f"{step['share_of_ceiling']:.0%}",
        "/".join(str(step[it]) for it in ("refused", "failed", "wrong")),
        "/".join(milliseconds(step["extra_wait"][it]) for it in ("p90", "p99")),
        milliseconds((step["token_age"] or {}).get("p99")),
        f"{step['passed_on_share']:.1%}",
        "/".join(f"{cores.get(it, 0):.1f}" for it in ("router", "worker", "store", "generator")),
        f"{cores.get('stolen', 0):.1f}",
        f"{step['costs']['largest_router_gb']:.1f}",
        "; ".join(notes),
    ]


HEADINGS = [
    ["requests/s", "of the", "refused/", "extra wait", "age", "passed"]
    + ["cores: routers/workers/", "stolen", "router", "result"],
    ["", "ceiling", "failed/wrong", "p90/p99 ms", "p99 ms", "on"]
    + ["stores/generators", "cores", "GB", ""],
]
