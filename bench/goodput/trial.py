"""One contestant on one workload. Prints the result as JSON.

Arguments: CONTESTANT ENGINES WORKERS, then flags for `quillpath load`. It must be the first process
of new network and process namespaces, which goodput.py arranges.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

import cluster
from contestants import FRONT, ROUTER_ADMIN, Fleet, bridged, local, named

TOKENS = re.compile(r'^quillpath_worker_tokens_total\{source="(\w+)"\} (\d+)', re.MULTILINE)
GAPS = re.compile(r'^vllm:inter_token_latency_seconds_bucket.*le="(.+)"\} (\d+)', re.MULTILINE)
SETBACKS = re.compile(
    r'^quillpath_\w*(?:setbacks|refusals)_total\{cause="(\w+)"\} (\d+)', re.MULTILINE
)
MOVES = re.compile(r"^quillpath_bridge_(\w*(?:blocks|saves|slices)_total\S*) (\d+)", re.MULTILINE)


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def totals(fleet: Fleet) -> Counter[str]:
    """The workers' own token counts, which no router's report could flatter, and CPU use."""
    counts: Counter[str] = Counter(ms=int(1000 * time.monotonic()))
    for url in fleet.engines:
        metrics = cluster.request(f"{url}/metrics").text
        for source, tokens in TOKENS.findall(metrics):
            counts[source] += int(tokens)
        for bound, gaps in GAPS.findall(metrics):
            counts[f"gaps_to_{bound}"] += int(gaps)
    if fleet.is_bridged:
        for cause, count in SETBACKS.findall(cluster.request(f"{ROUTER_ADMIN}/metrics").text):
            counts[f"setbacks_{cause}"] = int(count)
    for n in range(fleet.workers if fleet.is_bridged and fleet.moves_blocks else 0):
        for name, count in MOVES.findall(
            cluster.request(f"http://{local(12_000 + n)}/metrics").text
        ):
            counts[name] += int(count)
    # The cores that the fleet may use, and how much of them anything on the machine took.
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in cores:
            counts["core_ticks"] += sum(map(int, ticks[:8]))
            counts["idle_ticks"] += int(ticks[3]) + int(ticks[4])
    everyone = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    for name, pids in [("router_cpu_ms", fleet.router_pids), ("cpu_ms", everyone)]:
        counts[name] = int(1000 * sum(map(cpu_seconds, pids)))
    return counts


def measure(fleet: Fleet, flags: list[str]) -> dict[str, Any]:
    target = ["--url", FRONT, "--worker-admin", ",".join(fleet.engines), "--profile=light"]
    argv = [cluster.binary(), "load", *target, "--one-tenant", "--json", *flags]
    with (fleet.folder / "report").open("w") as output:
        load = subprocess.Popen(argv, stdout=output, stderr=subprocess.PIPE, text=True)
    assert load.stderr
    # It prints a line after the warm-up, if there is one, and after each step.
    marks = [totals(fleet)]
    for line in load.stderr:
        print(line, end="", file=sys.stderr, flush=True)
        if not line.startswith("answers to come"):
            marks = [*(marks if "/s for" in line or len(marks) > 1 else []), totals(fleet)]
    load.wait()
    report: dict[str, Any] = json.loads((fleet.folder / "report").read_text())
    for step, before, after in zip(report["steps"], marks, marks[1:], strict=False):
        step["fleet"] = after - before
        step["cores_busy"] = 1 - step["fleet"]["idle_ticks"] / max(1, step["fleet"]["core_ticks"])
        del step["timeline"]
    report["load_average"] = os.getloadavg()[1]
    return report


def main() -> None:
    name, engines, workers, *flags = sys.argv[1:]
    contestant = named(name)
    folder = Path(tempfile.mkdtemp())
    fleet = Fleet(folder, int(workers), name.split("+")[1:])
    fleet.is_bridged = contestant.start is bridged
    try:
        if not contestant.has_own_workers:
            fleet.start_engines(engines, *contestant.engine_flags)
        contestant.start(fleet)
        # Subscriptions to the engines' events take a moment.
        time.sleep(2)
        print(json.dumps(measure(fleet, [f"--format={contestant.format}", *flags])))
    finally:
        # A peer that cannot read the events only warns, and would be measured unfairly.
        log = re.sub(r"\x1b\[\d+m", "", (folder / "log").read_text(errors="replace"))
        warnings = re.findall(r"(?:WARN|ERROR|Error|panicked)(?!.*no link to a router).*", log)
        for text, count in Counter(re.sub(r"\d+", "N", w) for w in warnings).most_common(6):
            print(f"{count} x {text[:300]}", file=sys.stderr)


if __name__ == "__main__":
    main()
