"""The packets that a streamed chat takes between nodes, in a slice of a large fleet.

It counts all of loopback's, so give it a network namespace of its own.
"""

import argparse
import json
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

import cluster

CHATS_PER_WORKER = 40_000 / 2400
# An answer lasts 4 s, so as many streams are open after this as ever will be.
SETTLING_S = 5
CASES = {"affinity": ["--affinity"], "repository": ["--affinity=repository"], "none": []}


def kinds_by_port(fleet: cluster.Cluster) -> dict[str, str]:
    nodes = json.loads((fleet.folder / "cluster.json").read_text())["nodes"]
    kinds = {it["address"]: f"to_{it['role']}" for it in nodes}
    kinds |= {it.url: "clients" for it in fleet.routers}
    return {address.rsplit(":", 1)[1]: kind for address, kind in kinds.items()}


def totals(fleet: cluster.Cluster) -> Counter[str]:
    """Links are named by the role that was dialled. Closed ones count only in `segments`."""
    counts, kinds = Counter[str](), kinds_by_port(fleet)
    names, values = re.findall(r"^Tcp: (.*)", Path("/proc/net/snmp").read_text(), re.MULTILINE)
    tcp = dict(zip(names.split(), map(int, values.split()), strict=True))
    counts.update(segments=tcp["OutSegs"], dials=tcp["ActiveOpens"], ms=time.time_ns() // 10**6)
    for role, nodes in {"router": fleet.routers, "worker": fleet.workers}.items():
        counts[f"{role}_us"] = round(1e6 * cluster.spent([it.pid for it in nodes])[0])
    for line in subprocess.check_output(["ss", "-tinHO"], text=True).splitlines():
        kind = kinds.get(line.split()[3].rsplit(":", 1)[1])
        if kind and kind != "to_worker":
            counts[kind] += sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", line)))
    return counts


def open_jobs(fleet: cluster.Cluster) -> list[int]:
    pattern = re.compile(r"^quillpath_worker_open_jobs (\d+)", re.MULTILINE)
    return sorted(int(pattern.findall(it.call("/metrics").text)[0]) for it in fleet.workers)


def time_step(fleet: cluster.Cluster, load: list[str], rate: int, seconds: int) -> dict[str, float]:
    start = int(time.time()) + 3
    with subprocess.Popen([*load, f"--start-at={start}"], stdout=subprocess.PIPE) as client:
        time.sleep(start + SETTLING_S - time.time())
        before = totals(fleet)
        time.sleep(start + SETTLING_S + seconds - time.time())
        grown, jobs = totals(fleet) - before, open_jobs(fleet)
        report = json.loads(client.communicate()[0])
    chats, step = rate * grown.pop("ms") / 1000, report["steps"][0]
    grown["packets"] = grown.pop("segments") - grown.pop("clients", 0)
    row = {name: count / chats for name, count in grown.items()}
    row |= {"most_jobs": jobs[-1], "age_p99": (step.get("token_age") or {}).get("p99", 0)}
    row |= {f"wait_{it}": step["answered_waits"]["extra_wait"][it] for it in ("p50", "p90", "p99")}
    row |= {it: step["tokens"][it] for it in ("peer", "store", "computed_per_never_seen")}
    row |= {"refused": step["refused"], "failed": step["failed"], "wrong": report["wrong"]}
    return {name: round(value, 3) for name, value in row.items()}


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run packets", description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="four routers and twelve workers")
    add("--only", nargs="+", choices=CASES, default=["affinity"], help="the first also warms up")
    add("--routers", type=int, default=24)
    add("--workers", type=int, default=240)
    add("--seconds", type=int, default=8, help="that are timed in each step")
    add("--seed", type=int, default=int(time.time()))
    add("--router-arg", action="append", default=[])
    args = parser.parse_args()
    routers, workers = (4, 12) if args.quick else (args.routers, args.workers)
    rate = round(CHATS_PER_WORKER * workers)
    flags = [f"--routers={routers}", f"--workers={workers}", "--stores=2", "--profile=light"]
    flags += ["--decode-tokens-per-s=50", "--store-blocks=8000000", "--test-hooks", "--log=error"]
    flags += [f"--router-arg={it}" for it in ["--partition-from-workers=1", *args.router_arg]]
    results = {}
    with cluster.up(*flags, "--ready-timeout=120") as fleet:
        load = [cluster.binary(), "load", f"--cluster={fleet.folder}", "--json", "--format=chat"]
        load += ["--workload=long-answers", "--no-fill", "--http2=250", f"--seed={args.seed}"]
        load += ["--log=error", "--rate=" + ",".join(str(rate) for _ in args.only)]
        load.append(f"--duration={SETTLING_S + args.seconds + 1}")
        warm_up = [*load, *CASES[args.only[0]], "--only-step=0", "--warm-up-speed=10"]
        subprocess.run(warm_up, stdout=subprocess.DEVNULL, check=True)
        for number, case in enumerate(args.only, 1):
            step = [*load, *CASES[case], f"--only-step={number}"]
            results[case] = time_step(fleet, step, rate, args.seconds)
    print(json.dumps(results, separators=(",", ":")))
    raise SystemExit(any(it["wrong"] or it["failed"] for it in results.values()))


if __name__ == "__main__":
    main()
