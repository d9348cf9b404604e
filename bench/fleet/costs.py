"""What a streamed chat costs each role of a large fleet, with every node on this machine."""

import argparse
import json
import random
import re
import shlex
import subprocess
import tempfile
import time
from collections import Counter
from typing import Any

import cluster

# An answer lasts 4 s, so as many streams are open after this as ever will be.
SETTLING_S = 6
# One would pass the usual limit on open files.
CLIENTS = 2
Roles = dict[str, list[int]]


class Meter:
    def __init__(self, roles: Roles) -> None:
        self.starts = [
            (role, pids, time.monotonic(), cluster.spent(pids)) for role, pids in roles.items()
        ]

    def read(self) -> dict[str, Any]:
        """Each role's cores, and its wake-ups a second, since the meter was made."""
        cores, wake_ups = {}, {}
        for role, pids, began, (first_cpu, first_turns) in self.starts:
            seconds, (cpu, turns) = time.monotonic() - began, cluster.spent(pids)
            cores[role] = round((cpu - first_cpu) / seconds, 2)
            wake_ups[role] = round((turns - first_turns) / seconds)
        return {"seconds": round(seconds, 1), "cores": cores, "wake_ups": wake_ups}


def timed_step(load: list[str], roles: Roles, args: argparse.Namespace) -> dict[str, Any]:
    start = int(time.time()) + 5
    with tempfile.TemporaryDirectory() as folder:
        records = [f"{folder}/{number}" for number in range(CLIENTS)]
        own = ([f"--shard={n}/{CLIENTS}", f"--records={file}"] for n, file in enumerate(records))
        argvs = ([*load, f"--start-at={start}", *flags] for flags in own)
        clients = [subprocess.Popen(argv, stdout=subprocess.DEVNULL) for argv in argvs]
        time.sleep(start + SETTLING_S - time.time())
        meter = Meter(roles | {"client": [client.pid for client in clients]})
        time.sleep(args.duration - SETTLING_S - 2)
        figures = meter.read()
        for client in clients:
            client.wait()
        merge = [cluster.binary(), "load", "--json", "--merge", *records]
        report = json.loads(subprocess.run(merge, stdout=subprocess.PIPE, check=False).stdout)
    step = report["steps"][0]
    waits, sources = step["answered_waits"]["extra_wait"], step["tokens"]
    return figures | {
        "refused": step["refused"],
        "failures": report["failures"],
        "wrong": report["wrong"],
        "extra_wait_ms": [round(1000 * waits[rank]) for rank in ("p50", "p90", "p99")],
        "age_p99": step.get("token_age", {}).get("p99"),
        "copied_tokens": round(sources["peer"] + sources["store"]),
    }


def refusals(fleet: cluster.Cluster) -> Counter[str]:
    counts: Counter[str] = Counter()
    metrics = "".join(router.call("/metrics").text for router in fleet.routers)
    for cause, count in re.findall(r'quillpath_refusals_total\{cause="(\w+)"} (\d+)', metrics):
        counts[cause] += int(count)
    return counts


def measure(fleet: cluster.Cluster, args: argparse.Namespace) -> dict[str, dict[str, Any]]:
    roles: Roles = {}
    for node in fleet.nodes:
        roles.setdefault(node.role, []).append(node.pid)
    meter = Meter(roles)
    time.sleep(4)
    phases = {"idle": meter.read()}
    load = [cluster.binary(), "load", f"--cluster={fleet.folder}", "--json", "--format=chat"]
    load += ["--workload=long-answers", f"--seed={args.seed}", f"--duration={args.duration}"]
    load += [f"--rate={','.join(args.rate)}", *shlex.split(args.load)]
    meter = Meter(roles)
    report = json.loads(subprocess.check_output([*load, "--only-step=0"]))
    phases["warm-up"] = meter.read() | {"fast_tiers": report["fast_tiers"]}
    for number, rate in enumerate(args.rate, 1):
        before = refusals(fleet)
        step = timed_step([*load, f"--only-step={number}"], roles, args)
        phases[f"{rate}/s"] = step | {"causes": refusals(fleet) - before}
    return phases


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run fleet", description=__doc__)
    parser.add_argument("--quick", action="store_true", help="a tenth of the fleet and its rates")
    parser.add_argument("--workers", type=int, help="[default: 2400]")
    parser.add_argument("--routers", type=int, default=4)
    parser.add_argument("--rate", nargs="+", help="chats a second, a step for each")
    parser.add_argument("--duration", type=int, default=20, help="seconds in a step")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--binary", help="the nodes' program, if it is not the client's")
    parser.add_argument("--load", default="--no-fill", help="more flags for `quillpath load`")
    args = parser.parse_args()
    args.workers = args.workers or (240 if args.quick else 2400)
    args.rate = args.rate or [f"{args.workers * each:g}" for each in (0.625, 2.5)]
    flags = ["--routers", args.routers, "--workers", args.workers, "--stores", 4, "--log=error"]
    flags += ["--profile=light", "--blocks-per-worker=20000", "--decode-tokens-per-s=50"]
    flags += ["--store-blocks", 21_000 * args.workers, "--ready-timeout=300"]
    with cluster.up(*flags, program=args.binary) as fleet:
        phases = measure(fleet, args)
    for name, phase in phases.items():
        cores = "".join(f"{role:>8} {used:5.2f}" for role, used in phase["cores"].items())
        print(f"{name:>8} for {phase['seconds']:3.0f} s, cores:{cores}")
    print(json.dumps(phases, separators=(",", ":")))
    raise SystemExit(any(phase.get("wrong") for phase in phases.values()))


if __name__ == "__main__":
    main()
