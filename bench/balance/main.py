"""Four routers behind a balancer, one of which loses most of its CPU: docs/deployment.md."""

import argparse
import contextlib
import json
import math
import os
import re
import signal
import subprocess
import sys
import time
from typing import Any

from balancers import NAMES, in_front
from cluster import Node, binary, up
from figures import milliseconds, print_table

ROUTERS = 4
#: Each does the work of so many, so that few processes carry the load.
SPEED = 8
#: The shortage begins so long into the step, and ends so long before its end.
MARGIN_S = 6
PAUSE_PERIOD_S = 0.06


def pin(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def metric(router: Node, name: str) -> float:
    found = re.search(rf"(?m)^quillpath_{re.escape(name)} (\S+)", router.call("/metrics").text)
    return float(found[1]) if found else 0


def starve(router: Node, core: int, args: argparse.Namespace, until: float) -> None:
    """Leaves it `args.share` of its core, as busy neighbours would, or a host that pauses it."""
    with contextlib.ExitStack() as stack:
        for _ in range(round(1 / args.share) - 1 if args.shortage == "neighbours" else 0):
            spinner = stack.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
            stack.callback(spinner.kill)
            pin(spinner.pid, [core])
        stack.callback(os.kill, router.pid, signal.SIGCONT)
        while args.shortage == "pauses" and time.time() < until:
            for how, part in [(signal.SIGSTOP, 1 - args.share), (signal.SIGCONT, args.share)]:
                os.kill(router.pid, how)
                time.sleep(part * PAUSE_PERIOD_S)
        time.sleep(max(0, until - time.time()))


def measure(name: str, args: argparse.Namespace, cores: list[int]) -> dict[str, Any]:
    # With few cores, only the router that will be starved has one of its own.
    has_many = len(cores) >= 2 * args.router_cores
    own = cores[: args.router_cores if has_many else 1]
    os.sched_setaffinity(0, cores[len(own) :])
    flags = [f"--routers={ROUTERS}", f"--workers={math.ceil(args.rate / 17 / SPEED)}", "--stores=0"]
    flags += [f"--speed={SPEED}", f"--decode-tokens-per-s={50 / SPEED}", "--profile=light"]
    flags += [f"--blocks-per-worker={200_000 * SPEED}", "--test-hooks", "--log=error"]
    os.environ["TOKIO_WORKER_THREADS"] = "1"
    with up(*flags) as cluster, in_front(name, cluster) as through:
        del os.environ["TOKIO_WORKER_THREADS"]
        for router, core in zip(cluster.routers, own * ROUTERS if has_many else own, strict=False):
            pin(router.pid, [core])
        argv = [binary(), "load", f"--cluster={cluster.folder}", "--workload=long-answers"]
        argv += ["--format=chat", "--affinity", "--no-fill", "--json", f"--seed={args.seed}"]
        argv += [f"--rate={args.rate}", f"--duration={args.seconds}", "--start-times=/dev/stdin"]
        pipe = subprocess.PIPE
        with subprocess.Popen(argv + through, stdin=pipe, stdout=pipe, stderr=pipe) as load:
            assert load.stdin and load.stderr
            load.stdin.write(b"warm\n")
            load.stdin.flush()
            if not any(it.startswith(b"warmed up") for it in load.stderr):
                sys.exit(f"the warm-up through {name} failed")
            start, answered = math.ceil(time.time() + 3), 'requests_total{outcome="answered"}'
            load.stdin.write(b"%d\n" % start)
            load.stdin.flush()
            time.sleep(start + MARGIN_S - time.time())
            before = [metric(it, answered) for it in cluster.routers]
            starve(cluster.routers[0], own[0], args, start + args.seconds - MARGIN_S)
            served = [
                metric(it, answered) - n for it, n in zip(cluster.routers, before, strict=True)
            ]
            time.sleep(max(0, start + args.seconds - time.time()))
            weights = [metric(it, "weight_percent") for it in cluster.routers]
            report = json.loads(load.communicate()[0])
    step = report["steps"][0]
    figures = {it: step[it] for it in ("requests", "refused", "failed", "wrong", "token_age")}
    figures |= {"extra_wait": step["answered_waits"]["extra_wait"], "last_weights": weights}
    return figures | {"balancer": name, "slow_routers_share": served[0] / sum(served)}


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run balance", description=__doc__)
    add = parser.add_argument
    add("--balancers", nargs="+", choices=NAMES, default=NAMES)
    add("--rate", type=int, default=1600, help="streamed chats a second, for all four routers")
    add("--seconds", type=int, default=40)
    add("--shortage", choices=["neighbours", "pauses", "none"], default="neighbours")
    add("--share", type=float, default=1 / 3, help="of its core, which the slow router keeps")
    add("--router-cores", type=int, default=ROUTERS, help="with fewer, all routers are busy")
    add("--seed", type=int, default=1)
    add("--quick", action="store_true", help="try only HAProxy, with and without its agent check")
    args, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    runs = [measure(it, args, cores) for it in (NAMES[:2] if args.quick else args.balancers)]
    table = [["balancer", "refused/failed/wrong", "wait p90/p99 ms", "age p99", "slow router's"]]
    table += [
        [
            it["balancer"],
            f"{it['refused']}/{it['failed']}/{it['wrong']} of {it['requests']}",
            "/".join(milliseconds(it["extra_wait"][name]) for name in ("p90", "p99")),
            milliseconds(it["token_age"]["p99"]),
            f"{it['slow_routers_share']:.1%} of the answers; last weights {it['last_weights']}",
        ]
        for it in runs
    ]
    print_table(table)
    print(json.dumps({"runs": runs}))
    return int(any(it["wrong"] for it in runs))


if __name__ == "__main__":
    sys.exit(main())
