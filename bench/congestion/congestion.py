"""Shows whether a fleet on tight links recovers, with the load still on.

A first step of steady traffic measures what each host sends and receives. The links are then capped
at --headroom times that, and each scenario strikes in a step of its own.
"""

import argparse
import contextlib
import json
import math
import os
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

from cluster import Node, binary
from hosts import Fleet, Host, fleet

# When a fault strikes, in seconds from the start of its step.
STRIKE_AT = 5
RECOVERY_TARGET = 3
GOODPUT_TARGET = 0.8


@dataclass
class Rig:
    fleet: Fleet
    headroom: float
    # The bits a second that each host receives and sends in steady traffic.
    needs: dict[int, tuple[float, float]]

    def hosts(self, role: str) -> list[Host]:
        fleet = self.fleet
        roles = {"routers": [fleet.routers], "stores": [fleet.stores], "workers": fleet.workers}
        return {**roles, "host": fleet.workers[:1], "all": fleet.hosts}[role]

    def cap(self, hosts: list[Host], times: float) -> None:
        for host in hosts:
            # Links are as fast one way as the other, and the workers' hosts are alike.
            alike = self.fleet.workers if host in self.fleet.workers else [host]
            bits = times * max(max(self.needs[other.number]) for other in alike)
            host.cap((bits, bits))

    @contextlib.contextmanager
    def dip(self, role: str) -> Iterator[None]:
        """The links carry half of the steady traffic."""
        self.cap(self.hosts(role), 0.5)
        yield
        self.cap(self.hosts(role), self.headroom)

    @contextlib.contextmanager
    def freeze(self, role: str) -> Iterator[None]:
        """The first node of each host stops."""
        nodes = [host.nodes[0] for host in self.hosts(role)]
        send(nodes, signal.SIGSTOP)
        yield
        send(nodes, signal.SIGCONT)

    @contextlib.contextmanager
    def starve(self, role: str) -> Iterator[None]:
        """The hosts' nodes run for a fifth of the time."""
        nodes = [node for host in self.hosts(role) for node in host.nodes]
        over = threading.Event()

        def ration() -> None:
            while not over.wait(0.02):
                send(nodes, signal.SIGSTOP)
                time.sleep(0.08)
                send(nodes, signal.SIGCONT)

        (thread := threading.Thread(target=ration, daemon=True)).start()
        yield
        over.set()
        thread.join()


def send(nodes: list[Node], number: int) -> None:
    for node in nodes:
        os.kill(node.pid, number)


@dataclass
class Scenario:
    """KIND:ROLE:SECONDS. A fault of 0 seconds lasts to the end of its step."""

    kind: str
    role: str
    seconds: int

    @staticmethod
    def parse(text: str) -> "Scenario":
        kind, role, seconds = text.split(":")
        return Scenario(kind, role, int(seconds))

    def __str__(self) -> str:
        return f"{self.kind}:{self.role}:{self.seconds}"


def is_good(second: dict[str, Any]) -> bool:
    """Whether a second keeps the limits on extra wait and refusals."""
    p90, p99 = (second["extra_wait"][name] for name in ("p90", "p99"))
    answered = second["unanswered"] <= second["requests"] / 1000
    return bool(answered and p99 is not None and p90 <= 0.5 and p99 <= 3)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


class Steps:
    """Sends one seed's steps in order."""

    def __init__(self, fleet: Fleet, args: argparse.Namespace, rates: list[float]) -> None:
        self.argv = [binary(), "load", "--json", f"--seed={args.seed}", *fleet.load_flags()]
        self.argv += [f"--rate={','.join(map(str, rates))}", f"--duration={args.duration}"]
        self.sent = 0
        subprocess.run([*self.argv, "--only-step=0"], check=True, capture_output=True)

    def start(self, at: int) -> "subprocess.Popen[bytes]":
        self.sent += 1
        argv = [*self.argv, f"--only-step={self.sent}", f"--start-at={at}"]
        return subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def run(self, meanwhile: Callable[[int], None]) -> dict[str, Any]:
        """`meanwhile` is given the time at which the step starts."""
        at = math.ceil(time.time()) + 3
        with self.start(at) as process:
            meanwhile(at)
            report = json.loads(process.communicate()[0].splitlines()[-1])
        return {**report["steps"][-1], "wrong": report["wrong"]}


def measure_steady(rig: Rig, steps: Steps, duration: int) -> dict[str, float]:
    """Notes each host's need, and returns the traffic between hosts for one request."""
    fleet, readings = rig.fleet, []

    def read(start: int) -> None:
        for second in (duration // 3, duration - 1):
            sleep_until(start + second)
            links = [host.traffic() for host in fleet.hosts]
            readings.append((time.time(), links, fleet.routers.sockets(), fleet.stores.sockets()))

    step = steps.run(read)
    (began, before, *sockets_before), (ended, after, *sockets_after) = readings
    seconds, total = ended - began, Counter[str]()
    for host, first, last in zip(fleet.hosts, before, after, strict=True):
        moved = last - first
        rig.needs[host.number] = (8 * moved["bytes_in"] / seconds, 8 * moved["bytes_out"] / seconds)
        total.update(bytes=moved["bytes_out"], packets=moved["packets_out"])
    for role, first, last in zip(("routers", "stores"), sockets_before, sockets_after, strict=True):
        total.update({f"{role}_{name}": count for name, count in (last - first).items()})
    requests = step["requests"] * seconds / duration
    figures = {name: round(count / requests, 1) for name, count in total.items()}
    print(f"Steady at {step['share_of_ceiling']:.0%} of the ceiling: {step['tokens']}")
    print(f"Extra wait: {step['extra_wait']}\nFor each request: {figures}", flush=True)
    return figures


def strike(rig: Rig, steps: Steps, scenario: Scenario, args: argparse.Namespace) -> dict[str, Any]:
    fleet = rig.fleet
    end = STRIKE_AT + scenario.seconds if scenario.seconds else args.duration

    def meanwhile(start: int) -> None:
        if args.verbose:
            threading.Thread(target=trace, args=(fleet, start, args.duration), daemon=True).start()
        if scenario.kind == "burst":
            # The next step, which is four times as dense, is laid over this one and cut short.
            with steps.start(start + STRIKE_AT) as burst:
                sleep_until(start + end)
                burst.kill()
        elif scenario.kind != "none":
            sleep_until(start + STRIKE_AT)
            with getattr(rig, scenario.kind)(scenario.role):
                sleep_until(start + end)

    step = steps.run(meanwhile)
    timeline = step["timeline"]
    # Frozen workers leave enough capacity, so their recovery counts from the fault itself.
    since = STRIKE_AT if scenario.kind in ("freeze", "none") else end
    bad = [second["second"] + 1 - since for second in timeline[since:] if not is_good(second)]
    during = timeline[STRIKE_AT:end]
    answered = 1 - sum(s["unanswered"] for s in during) / sum(s["requests"] for s in during)
    result = {
        "scenario": str(scenario),
        "recovery_s": max(bad, default=0) if since < args.duration else None,
        "answered_during": round(answered, 3),
        **{name: step[name] for name in ("refused", "failed", "wrong")},
        "copied_tokens": round(step["tokens"]["peer"] + step["tokens"]["store"]),
        "computed_per_never_seen": round(step["tokens"]["computed_per_never_seen"], 2),
    }
    print(*(f"{name}={value}" for name, value in result.items()), flush=True)
    if args.verbose:
        print("  unanswered:", *(second["unanswered"] for second in timeline))
        for name in ("p50", "p90"):
            waits = (second["extra_wait"][name] for second in timeline)
            print(f"  {name}:", *("-" if wait is None else f"{wait:.2f}" for wait in waits))
    return result


def trace(fleet: Fleet, start: int, duration: int) -> None:
    """Prints what the routers counted and each role sent, two seconds at a time."""
    causes = ("setbacks", "attempt", "prompts_resent", "refusals", "stream_gaps", "stream_snap")
    last = Counter[str]()
    for second in range(0, duration, 2):
        sleep_until(start + second)
        metrics = fleet.metrics(fleet.routers.nodes)
        now = Counter({name: n for name, n in metrics.items() if name.startswith(causes)})
        roles = {"routers": [fleet.routers], "stores": [fleet.stores], "workers": fleet.workers}
        for role, hosts in roles.items():
            now[f"{role}_sent_kB"] = sum(host.traffic()["bytes_out"] for host in hosts) // 1000
        if last:
            counts = (f"{name}={count}" for name, count in (now - last).items())
            queued = [sum(host.sockets()["queued"] for host in it) // 1000 for it in roles.values()]
            state = f"credited={metrics['streams_credited']} queued_kB={queued}"
            print(f"  {second:3} s: {state}", *counts, flush=True)
        last = now


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    usual = "dip:workers:2 dip:workers:20 dip:host:10 dip:routers:5 dip:stores:10 freeze:workers:0"
    usual += " starve:workers:5 starve:routers:5 starve:stores:10 dip:workers:0 burst:clients:2"
    parser.add_argument("scenarios", nargs="*", type=Scenario.parse, help=f"default: {usual}")
    parser.add_argument("--quick", action="store_true", help="only the first scenario")
    parser.add_argument("--headroom", type=float, default=1.5)
    parser.add_argument("--tight", default="all", help="the role whose links are capped")
    parser.add_argument("--hosts", type=int, default=4, help="hosts with workers")
    parser.add_argument("--workers", type=int, default=12, help="workers on each of them")
    parser.add_argument("--blocks", type=int, default=50_000, help="fast memory of a worker")
    parser.add_argument("--rate", type=float, default=24, help="requests a second for each worker")
    parser.add_argument("--duration", type=int, default=35, help="seconds in a step")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--verbose", action="store_true", help="show each step second by second")
    args = parser.parse_args()
    scenarios = args.scenarios or [Scenario.parse(text) for text in usual.split()]
    scenarios = scenarios[:1] if args.quick else scenarios

    rate = args.rate * args.hosts * args.workers
    rates = [rate]
    for scenario in scenarios:
        rates += [rate, 4 * rate] if scenario.kind == "burst" else [rate]
    with fleet(args.hosts, args.workers, args.blocks) as hosts:
        rig, steps = Rig(hosts, args.headroom, {}), Steps(hosts, args, rates)
        traffic = measure_steady(rig, steps, args.duration)
        rig.cap(rig.hosts(args.tight), args.headroom)
        results = [strike(rig, steps, scenario, args) for scenario in scenarios]
    print(json.dumps({"per_request": traffic, "scenarios": results}))
    return int(any(result["wrong"] or result["failed"] for result in results))


if __name__ == "__main__":
    sys.exit(main())
