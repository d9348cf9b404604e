"""Breaks bridged engines under load, and checks the answers and the five seconds.

Its argument is an empty folder. Like trial.py, it must be the first process of new namespaces.
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import cluster
from contestants import FRONT, Fleet, bridged, local

WORKERS, RATE, SECONDS = 6, 30, 75
PROMISE = 5.0


class Marker:
    """A prompt that one engine holds, and that nothing asks for again."""

    def __init__(self, fleet: Fleet) -> None:
        self.prompt = random.choices(range(30_000), k=100)
        response = cluster.request(
            f"{FRONT}/v1/completions", {"model": "stand-in", "prompt": self.prompt}
        )
        self.fleet, self.node = fleet, response.headers["x-quillpath-worker"]
        self.n = int(self.node.removeprefix("b"))
        self.engine = fleet.engines[self.n]
        self.await_credit(True)

    def await_credit(self, wanted: bool) -> float:
        def is_as_wanted() -> bool:
            question = {"tenant": "default", "prompt": self.prompt}
            holders = cluster.request(f"http://{local(17_000)}/explain", question).json()["holders"]
            return any(holder["node"] == self.node for holder in holders) == wanted

        began = time.monotonic()
        cluster.eventually(is_as_wanted, f"credit to be {wanted}")
        return time.monotonic() - began

    def kill(self, pids: list[int]) -> list[str]:
        argv = Path(f"/proc/{pids[self.n]}/cmdline").read_text().split("\0")[:-1]
        os.kill(pids[self.n], signal.SIGKILL)
        os.waitpid(pids[self.n], 0)
        return argv

    def restart(self, pids: list[int], argv: list[str]) -> None:
        pids[self.n] = self.fleet.spawn(*argv)

    def await_service(self) -> None:
        self.fleet.await_ok(f"http://{local(12_000 + self.n)}/ready")


def faults(fleet: Fleet) -> Iterator[tuple[str, float]]:
    """Each fault, and the seconds that the router's credit took to follow it."""
    marker = Marker(fleet)
    cluster.request(f"{marker.engine}/test/drop-events", {"batches": 200})
    cluster.request(f"{marker.engine}/reset_prefix_cache", {})
    yield "cache reset, events lost", marker.await_credit(False)

    marker = Marker(fleet)
    marker.restart(fleet.engine_pids, marker.kill(fleet.engine_pids))
    yield "engine restarted at once", marker.await_credit(False)
    marker.await_service()

    marker = Marker(fleet)
    argv = marker.kill(fleet.engine_pids)
    yield "engine killed", marker.await_credit(False)
    marker.restart(fleet.engine_pids, argv)
    marker.await_service()

    for name, pids in [("engine", fleet.engine_pids), ("bridge", fleet.bridge_pids)]:
        marker = Marker(fleet)
        os.kill(pids[marker.n], signal.SIGSTOP)
        yield f"{name} frozen", marker.await_credit(False)
        time.sleep(3)
        os.kill(pids[marker.n], signal.SIGCONT)
        yield f"{name} thawed: credit back", marker.await_credit(True)

    marker = Marker(fleet)
    argv = marker.kill(fleet.bridge_pids)
    yield "bridge killed", marker.await_credit(False)
    marker.restart(fleet.bridge_pids, argv)
    yield "bridge restarted: credit back", marker.await_credit(True)


def main() -> None:
    fleet = Fleet(Path(sys.argv[1]), WORKERS)
    fleet.start_engines(improved=False)
    bridged(fleet)
    target = ["--url", FRONT, "--worker-admin", ",".join(fleet.engines), "--profile=light"]
    traffic = ["--one-tenant", "--no-fill", f"--rate={RATE}", f"--duration={SECONDS}", "--seed=1"]
    argv = [cluster.binary(), "load", *target, *traffic, "--json"]
    load = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert load.stderr
    print(load.stderr.readline(), end="", file=sys.stderr)
    time.sleep(5)
    delays = {}
    for fault, seconds in faults(fleet):
        print(f"{fault:32}{seconds:5.2f} s", flush=True)
        delays[fault] = round(seconds, 2)
        time.sleep(3)
    was_under_load = load.poll() is None
    report = json.loads(load.communicate()[0])
    step = report["steps"][0]
    counts = {name: step[name] for name in ("answered", "refused", "failed", "wrong")}
    print(json.dumps({"credit_seconds": delays, **counts}))
    # Refusals are allowed: an engine's cache dies with it, and the rest must compute that again.
    is_right = not report["wrong"] and not step["failed"]
    sys.exit(0 if was_under_load and is_right and max(delays.values()) <= PROMISE else 1)


if __name__ == "__main__":
    main()
