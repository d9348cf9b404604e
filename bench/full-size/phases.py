"""Where the time of one phase went: the start, the warm-up, a step or the check."""

import math
import statistics
from collections import Counter, defaultdict
from typing import Any

import delays
from figures import print_table
from plan import Cast
from stages import NAMES

#: Streams take four seconds, so a step's costs are not steady before this.
RAMP_S = 5
LAST_SHOWN = 3


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else 0


def sums(parts: list[dict[str, float]], divisor: int = 1) -> dict[str, float]:
    total = defaultdict[str, float](float)
    for part in parts:
        for name, it in part.items():
            total[name] += it
    return {name: round(it / divisor, 2) for name, it in total.items()}


def means(parts: list[dict[str, float]]) -> dict[str, float]:
    return sums(parts, len(parts))


def by_stage(requests: list[dict[str, float]]) -> dict[str, Any]:
    """Each stage's quantiles, and its mean among the 1% whose first token came last."""
    waits = sorted(requests, key=lambda it: -sum(it.get(name, 0) for name in NAMES[:4]))
    slowest = means(waits[: math.ceil(len(waits) / 100)])

    def figures(name: str) -> dict[str, float]:
        times = [it.get(name, 0) for it in requests]
        quantiles = {f"p{it}": quantile(times, it / 100) for it in (50, 90, 99)}
        return quantiles | {"slowest": slowest.get(name, 0)}

    return {name: figures(name) for name in NAMES} if requests else {}


def summary(notes: dict[str, Any], cast: Cast, began: float, is_step: bool) -> dict[str, Any]:
    """`notes` has each host's. Use is counted until nine in ten of them had finished."""
    took = {host: round(it["ended"] - began, 1) for host, it in notes.items() if it["ended"]}
    finished = {str(it): quantile(list(took.values()), it / 100) for it in (50, 90, 100)}
    hosts = {}
    for host, note in sorted(notes.items()):
        samples = [it["use"] for it in note["samples"] if it["time"] <= began + finished["90"] + 1]
        hosts[host] = means(samples[RAMP_S * is_step :] or samples)
    roles = {
        role: means([it for host, it in hosts.items() if cast.role_of(host) == role])
        for role in sorted(set(map(cast.role_of, hosts)))
    }
    memory = (it["gb"].get("router", 0) for note in notes.values() for it in note["samples"])
    counts = {host: Counter(it["counts"]) for host, it in notes.items() if it.get("counts")}
    refusals = {
        host: {name.split('"')[1]: n for name, n in it.items() if name.startswith("refusals_")}
        for host, it in counts.items()
    }
    return {
        "began": began,
        "finished_s": finished,
        "took_s": took,
        "total": sums(list(hosts.values())),
        "roles": roles,
        "largest_router_gb": max(memory, default=0),
        "counts": sum(counts.values(), Counter[str]()),
        "refusals": {host: it for host, it in refusals.items() if it},
        "delays": delays.summary(notes, cast) if is_step else None,
        "stages_ms": by_stage([it for note in notes.values() for it in note.get("stages", [])]),
        "hosts": hosts,
    }


def show(phase: dict[str, Any], cast: Cast, surveys: dict[str, Any]) -> None:
    half, most, last = phase["finished_s"].values()
    print(f"Half of the hosts had finished after {half} s, 90% after {most} s, all after {last} s")
    cores = ["user", "kernel", "interrupts", "disk", "stolen", "idle"]
    pressures = ["cpu_pressure", "io_pressure", "memory_pressure"]
    table = [["cores of", *cores, *pressures, "own processes: on a core/in the kernel/queued"]]

    def row(label: str, use: dict[str, float]) -> list[str]:
        own = [
            f"{it} {use[it]}/{use.get(f'{it}_kernel', 0)}/{use.get(f'{it}_queued', 0)}"
            for it in ("router", "generator", "worker", "store")
            if it in use
        ]
        return [label, *(f"{use.get(it, 0):.2f}" for it in cores + pressures), ", ".join(own)]

    table += [row(f"{role}s' mean host", use) for role, use in phase["roles"].items()]
    took = phase["took_s"]

    def lateness(host: str) -> list[float]:
        return [sum(phase["refusals"].get(host, {}).values()), took[host]]

    for host in sorted(took, key=lateness)[-LAST_SHOWN:]:
        peers = [it for it in phase["hosts"] if cast.role_of(it) == cast.role_of(host)]
        speed = surveys[host]["speed"] / statistics.median(surveys[it]["speed"] for it in peers)
        table.append(row(f"last: {host}, {took[host]} s, speed {speed:.2f}", phase["hosts"][host]))
    print_table(table)
    if stages := phase["stages_ms"]:
        rows = [[it, *(f"{stages[name][it]:.2f}" for name in stages)] for it in stages["wait"]]
        print_table([["ms", *stages], *rows])
    if phase["refusals"]:
        causes = sums(list(phase["refusals"].values()))
        print(f"{len(phase['refusals'])} routers refused: {causes}")
    if phase["delays"]:
        delays.show(phase["delays"], phase["hosts"])
    print(flush=True)
