"""Whether a fleet with many routers starts, idles cheaply, and recovers from faults."""

import argparse
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, nullcontext, suppress
from typing import Any

import cluster
from gauges import Gauge, Roles, router_counts
from timeline import show_timeline

Figures = dict[str, Any]
# An answer lasts 4 s, so all streams are open by the time of a fault.
FAULT_AT_S, STALL_S = 6, 4
STEADY_S, FAULTED_S = 20, 32
# The wave needs a generator for each fifth of the conversations.
FIFTHS = 5
FROZEN = 0.08
# Credit must end within five seconds, and stay away.
WATCHED_S = 8


def recovery_s(timelines: list[list[Figures]], since: int) -> int | None:
    """The time until every later second keeps the limits, or None if the last ones do not."""

    def is_bad(moment: Figures) -> bool:
        waits = moment["extra_wait"]
        # An endless wait comes as null.
        return bool(moment["unanswered"] or waits["p90"] > 0.5 or waits["p99"] > 3)

    moments = [moment for timeline in timelines for moment in timeline]
    last_bad = max((moment["second"] for moment in moments if is_bad(moment)), default=-1)
    has_recovered = last_bad < max(moment["second"] for moment in moments) - 2
    return max(0, last_bad + 1 - since) if has_recovered else None


def least_answered(timelines: list[list[Figures]]) -> float:
    """The share of requests that were answered, in the worst second."""
    seconds: dict[int, list[Figures]] = {}
    for moment in (moment for timeline in timelines for moment in timeline):
        seconds.setdefault(moment["second"], []).append(moment)
    lost: list[float] = [
        sum(it["unanswered"] for it in second) / sum(it["requests"] for it in second)
        for second in seconds.values()
    ]
    return round(1 - max(lost), 3)


class Trials:
    def __init__(self, fleet: cluster.Cluster, args: argparse.Namespace, exits: ExitStack) -> None:
        self.fleet, self.args, self.exits = fleet, args, exits
        # The rate and length of each step so far, which every generator must be told.
        self.steps: list[tuple[float, int]] = []

    def roles(self) -> Roles:
        roles: Roles = {}
        for node in self.fleet.nodes:
            roles.setdefault(node.role, []).append(node.pid)
        return roles

    def watched(self) -> AbstractContextManager[None]:
        return show_timeline(self.fleet.routers) if self.args.timeline else nullcontext()

    def spawn(self, argv: list[str], **options: Any) -> subprocess.Popen[bytes]:
        process = self.exits.enter_context(subprocess.Popen(argv, **options))
        self.exits.callback(process.kill)
        return process

    def generators(
        self, seeds: list[int], *flags: str, only: slice = slice(None)
    ) -> list[Callable[[], Figures]]:
        """Starts one for each seed. Each result waits for that one's report."""
        steps = self.steps or [(self.args.rate, STEADY_S)]
        rates, lengths = (",".join(map(str, column)) for column in zip(*steps, strict=True))
        argv = [cluster.binary(), "load", f"--cluster={self.fleet.folder}", "--json", "--no-fill"]
        argv += ["--workload=long-answers", "--format=chat", "--log=error"]
        argv += [f"--rate={rates}", f"--duration={lengths}", *flags]

        def start(number: int, seed: int) -> Callable[[], Figures]:
            own = [f"--seed={seed}", f"--shard={number}/{len(seeds)}"]
            output = self.exits.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
            process = self.spawn([*argv, *own], stdout=output)

            def report() -> Figures:
                process.wait()
                output.seek(0)
                return dict(json.load(output))

            return report

        return [start(number, seed) for number, seed in list(enumerate(seeds))[only]]

    def warm_up(self) -> Figures:
        gauge = Gauge(self.roles())
        with self.watched():
            seeds, reports = [self.args.seed] * 2 * self.args.gently, []
            for first in range(0, len(seeds), 2):
                pair = self.generators(seeds, "--only-step=0", only=slice(first, first + 2))
                reports += [report() for report in pair]
        return gauge.read() | {"wrong": sum(report["wrong"] for report in reports)}

    def step(
        self,
        rate: float,
        fault: Callable[[], Figures] | None = None,
        seeds: list[int] | None = None,
        fault_s: int = 0,
    ) -> Figures:
        """Sends one step of traffic, and measures from the time of the `fault` on."""
        length = FAULTED_S if fault else STEADY_S
        self.steps.append((rate, length))
        start = int(time.time()) + self.args.lead
        flags = f"--only-step={len(self.steps)}", f"--start-at={start}"
        generators = self.generators(seeds or [self.args.seed] * 2, *flags)
        counts = router_counts(self.fleet.routers)
        time.sleep(max(0, start + FAULT_AT_S - time.time()))
        gauge = Gauge(self.roles())
        with self.watched():
            figures = fault() if fault else {}
            time.sleep(max(0, start + length - 1 - time.time()))
        figures |= gauge.read()
        reports = [report() for report in generators]
        steps = [report["steps"][0] for report in reports]
        timelines = [step["timeline"] for step in steps]
        if fault:
            figures["recovery_s"] = recovery_s(timelines, FAULT_AT_S + fault_s)
        if "ready_s" in figures:
            # The restarted routers have lost their counts and their CPU time.
            del figures["cores"]["router"], figures["wake_ups"]["router"], figures["threads"]
        else:
            figures["counts"] = dict(router_counts(self.fleet.routers) - counts)
        answered = [step for step in steps if step["answered"]]
        waits = (step["answered_waits"]["extra_wait"]["p99"] for step in answered)
        computed = (step["tokens"]["computed_per_never_seen"] for step in answered)
        copied = [step["tokens"]["peer"] + step["tokens"]["store"] for step in answered]
        return figures | {
            **{key: sum(step[key] for step in steps) for key in ("requests", "refused", "failed")},
            "wrong": sum(report["wrong"] for report in reports),
            "least_answered": least_answered(timelines),
            "extra_wait_p99": round(max(waits, default=0), 2),
            "copied_tokens": round(sum(copied) / max(1, len(copied))),
            # The cold fifth's generator takes its conversations to have been seen.
            "computed_over_new": round(next(computed, 0), 2),
        }

    def idle(self) -> Figures:
        time.sleep(5)
        gauge = Gauge(self.roles())
        time.sleep(10)
        return gauge.read()

    def credit(self) -> Figures:
        """Freezes a prompt's worker, and finds the last moment at which any router credits it."""
        prompt, key = random.choices(range(1, 30_000), k=512), "sk-links"
        body, routers = {"model": "stand-in", "prompt": prompt}, self.fleet.routers
        url, bearer = f"{routers[0].url}/v1/completions", {"authorization": f"Bearer {key}"}
        worker = self.fleet[cluster.request(url, body, bearer).headers["x-quillpath-worker"]]
        tenant = hashlib.sha256(key.encode()).hexdigest()[:16]

        def credits(router: cluster.Node) -> bool:
            return any(it["node"] == worker.name for it in router.holders(tenant, prompt))

        def last_credit(router: cluster.Node) -> float:
            last = frozen
            while time.monotonic() < frozen + WATCHED_S:
                asked = time.monotonic()
                last = asked if credits(router) else last
                time.sleep(0.1)
            return last - frozen

        cluster.eventually(lambda: all(map(credits, routers)), "every router's credit")
        os.kill(worker.pid, signal.SIGSTOP)
        frozen = time.monotonic()
        try:
            with ThreadPoolExecutor(len(routers)) as threads:
                return {"stalest_s": round(max(threads.map(last_credit, routers)), 1)}
        finally:
            os.kill(worker.pid, signal.SIGCONT)

    def load(self) -> Figures:
        return self.step(self.args.rate)

    def stall(self) -> Figures:
        """Drops every packet to or from the routers' ports for nodes."""
        addresses = (it.argv[it.argv.index("--listen") + 1] for it in self.fleet.routers)
        ports = ",".join(address.rsplit(":", 1)[1] for address in addresses)
        rules = "".join(f"tcp {end} {{ {ports} }} drop; " for end in ("sport", "dport"))
        table = f"table inet stall {{ chain in {{ type filter hook input priority 0; {rules}}}; }}"

        def fault() -> Figures:
            subprocess.run(["nft", table], check=True)
            time.sleep(STALL_S)
            subprocess.run(["nft", "delete table inet stall"], check=True)
            return {}

        return self.step(self.args.rate, fault, fault_s=STALL_S)

    def restart(self, routers: list[cluster.Node]) -> Figures:
        # The flags do not say how many threads `up` gave it.
        threads = max(4, -(-len(os.sched_getaffinity(0)) // self.args.routers))
        variables = os.environ | {"TOKIO_WORKER_THREADS": str(threads)}

        def is_ready(router: cluster.Node) -> bool:
            with suppress(OSError):
                return cluster.request(f"{router.admin}/ready").status == 200
            return False

        def fault() -> Figures:
            began = time.monotonic()
            for router in routers:
                os.kill(router.pid, signal.SIGKILL)
            for router in routers:
                cluster.eventually(lambda pid=router.pid: has_ended(pid), "a router to end")  # type: ignore[misc]
                quiet = subprocess.DEVNULL
                router.pid = self.spawn(router.argv, env=variables, stdout=quiet, stderr=quiet).pid
            waiting = list(routers)
            while waiting and time.monotonic() - began < self.args.ready_timeout:
                if is_ready(waiting[-1]):
                    waiting.pop()
                else:
                    time.sleep(0.05)
            return {"ready_s": None if waiting else round(time.monotonic() - began, 1)}

        return self.step(self.args.rate, fault)

    def restart_one(self) -> Figures:
        return self.restart(self.fleet.routers[-1:])

    def restart_all(self) -> Figures:
        return self.restart(self.fleet.routers)

    def freeze_one(self) -> Figures:
        """The frozen router's own clients wait, so only the others' should not notice."""

        def fault() -> Figures:
            os.kill(self.fleet.routers[0].pid, signal.SIGSTOP)
            time.sleep(STALL_S)
            os.kill(self.fleet.routers[0].pid, signal.SIGCONT)
            return {}

        return self.step(self.args.rate, fault, fault_s=STALL_S)

    def freeze_workers(self) -> Figures:
        """They stay frozen until the step has ended."""
        workers = self.fleet.workers
        frozen = random.Random(self.args.seed).sample(workers, round(FROZEN * len(workers)))

        def send(number: signal.Signals) -> Figures:
            for worker in frozen:
                os.kill(worker.pid, number)
            return {}

        try:
            return self.step(self.args.wave_rate, lambda: send(signal.SIGSTOP))
        finally:
            send(signal.SIGCONT)

    def busy(self) -> Figures:
        return self.step(self.args.wave_rate)

    def wave(self) -> Figures:
        """No worker has seen the conversations of another seed."""
        seed = self.args.seed
        return self.step(self.args.wave_rate, seeds=[seed] * (FIFTHS - 1) + [seed + 1])


def has_ended(pid: int) -> bool:
    """Its ports are free once its last thread has gone, even if nobody has waited for it."""
    try:
        with open(f"/proc/{pid}/stat") as stat:
            is_zombie = stat.read().rsplit(")", 1)[1].split()[0] == "Z"
        return is_zombie and len(os.listdir(f"/proc/{pid}/task")) == 1
    except OSError:
        return True


ROWS = {
    "idle": Trials.idle,
    "credit": Trials.credit,
    "load": Trials.load,
    "stall": Trials.stall,
    "freeze-one": Trials.freeze_one,
    "restart-one": Trials.restart_one,
    "restart-all": Trials.restart_all,
    "busy": Trials.busy,
    "wave": Trials.wave,
    "freeze-workers": Trials.freeze_workers,
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run links", description=__doc__)
    parser.add_argument("--quick", action="store_true", help="a small fleet, and fewer rows")
    parser.add_argument("--workers", type=int, help="[default: 75 for each core]")
    parser.add_argument("--routers", type=int, default=24)
    parser.add_argument("--rows", nargs="*", choices=ROWS, help="those to follow the start")
    parser.add_argument("--rate", type=float, help="chats a second [default: 0.625 a worker]")
    parser.add_argument(
        "--wave-rate", type=float, help="for the last three rows: fill 70%% of the cores"
    )
    parser.add_argument("--whole-index", action="store_true", help="routers do not divide it")
    parser.add_argument("--timeline", action="store_true", help="show two routers' every second")
    parser.add_argument("--gently", type=int, default=1, help="warm up in so many smaller parts")
    parser.add_argument("--lead", type=int, default=5, help="seconds for generators to prepare")
    parser.add_argument("--ready-timeout", type=int, default=60)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--binary", help="the nodes' program, if it is not the client's")
    args = parser.parse_args()
    args.workers = args.workers or (100 if args.quick else 75 * len(os.sched_getaffinity(0)))
    args.rate = args.rate or 0.625 * args.workers
    args.wave_rate = args.wave_rate or 1.5 * args.rate
    if args.rows is None:
        args.rows = ["idle", "load", "stall", "restart-all"] if args.quick else list(ROWS)
    return args


def main() -> None:
    args = parse()
    if "stall" in args.rows and not shutil.which("nft"):
        sys.exit("the stall needs `nft`, from the package nftables")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    flags = ["--routers", args.routers, "--workers", args.workers, "--stores", 4, "--log=error"]
    flags += ["--profile=light", "--blocks-per-worker=20000", "--decode-tokens-per-s=50"]
    flags += ["--store-blocks", 21_000 * args.workers, "--ready-timeout", args.ready_timeout]
    # A smaller fleet divides the index as the full one does.
    divided_from = args.workers + 1 if args.whole_index else min(960, args.workers * 2 // 5)
    flags += [f"--router-arg=--partition-from-workers={divided_from}"]
    rows: dict[str, Figures] = {}

    def note(name: str, figures: Figures) -> None:
        rows[name] = figures
        print(f"{name:>12}", *(f"{key}={value}" for key, value in figures.items()), flush=True)

    with ExitStack() as exits:
        gauge = Gauge({})
        try:
            fleet = exits.enter_context(cluster.up(*flags, program=args.binary))
        except subprocess.CalledProcessError:
            note("start", gauge.read() | {"ready": False})
        else:
            exits.callback(stop, fleet)
            note("start", gauge.read() | {"ready": True})
            trials = Trials(fleet, args, exits)
            for row in args.rows:
                if row not in ("idle", "credit") and "warm-up" not in rows:
                    note("warm-up", trials.warm_up())
                note(row, ROWS[row](trials))
    print(json.dumps(rows, separators=(",", ":")))
    sys.exit(any(figures.get("wrong") for figures in rows.values()))


def stop(fleet: cluster.Cluster) -> None:
    """A second signal has `up` kill its nodes. A collapsed fleet would take minutes to drain."""
    while fleet.launcher and fleet.launcher.poll() is None:
        fleet.launcher.terminate()
        time.sleep(0.2)


if __name__ == "__main__":
    main()
