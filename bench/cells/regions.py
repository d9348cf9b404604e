"""Three distant regions serve agents while all nodes are replaced, or one is cut off or lost.

Each region is one cell in a network namespace of its own. Every answer is checked.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import secrets
import select
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cluster
from cluster import Cluster, Node
from figures import Figures, aftermath, load, of_residents, turn
from fleet import Node as Host
from fleet import isolate, shell
from links import delaying

HOSTS = [Host("region", f"r{it}", f"10.0.{it}", False, f"r{it}") for it in range(3)]
KEYS = {f"t{it}": f"sk-{secrets.token_hex(16)}" for it in range(64)}
SECRET = secrets.token_hex(32)
FAULT_AT = 10
#: The least time over which a region's replacements are spread. Drains add to it.
REPLACING_S = 150
#: Each part's share of the sustained rate.
SHARES = {"peak": 0.95, "replace": 0.8, "cut-both": 0.8, "cut-out": 0.8, "cut-in": 0.8, "lose": 0.6}
#: The regions between which packets are lost.
CUTS = {"cut-out": ["20", "21"], "cut-in": ["02", "12"], "cut-both": ["20", "21", "02", "12"]}


def admin(node: Node, path: str) -> cluster.Response:
    return cluster.request(node.admin + path, headers={"authorization": f"Bearer {SECRET}"})


@contextlib.asynccontextmanager
async def fleet(hosts: list[Host], workers: int) -> AsyncIterator[list[Cluster]]:
    await shell("mount -t tmpfs none /run; echo 1 >/proc/sys/net/ipv4/ip_forward")
    async with contextlib.AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (folder / "secret").write_text(SECRET)
        usual = [f"--workers={workers}", "--routers=2", "--stores=4", "--profile=light"]
        usual += ["--decode-tokens-per-s=50", "--test-hooks", "--log=error"]
        usual += [f"--store-blocks={workers * 1_600_000}"]
        for name in "cluster-secret", "block-secret", "admin-token":
            usual += [f"--{name}-file={folder}/secret"]
        regions: list[Cluster] = []
        for host in hosts:
            name, net, enter = host.name, host.net, " ".join(host.enter)
            await shell(f"""
                ip netns add {name}; ip link add {name} type veth peer name eth0 netns {name}
                ip address add {net}.1/24 dev {name}; ip link set {name} up
                {enter} sh -ec 'ip link set lo up; ip link set eth0 up
                    ip address add {net}.2/24 dev eth0; ip route add default via {net}.1'""")
            program = folder / name
            program.write_text(f'#!/bin/sh\nexec {enter} "{cluster.binary()}" "$@"\n')
            program.chmod(0o700)
            own = [f"--cell={name}", f"--region={name}", f"--advertise={net}.2"]
            for first in regions[:1]:
                own += [f"--cell-peers={admin(first.routers[0], '/status').json()['address']}"]
            up = cluster.up(*usual, *own, tenants=KEYS, program=str(program))
            regions.append(stack.enter_context(up))
            stack.callback(kill, regions[-1])
        set_round_trip = await stack.enter_async_context(delaying(hosts))
        await set_round_trip(0.075, 0.15)
        await asyncio.sleep(3)
        yield regions


def kill(region: Cluster) -> None:
    for node in region.nodes:
        with contextlib.suppress(ProcessLookupError):
            os.kill(node.pid, signal.SIGKILL)


def replace(node: Node) -> None:
    """Stops it, and starts one with an empty disk in its place."""
    with open(os.pidfd_open(node.pid), "rb") as process:
        os.kill(node.pid, signal.SIGTERM)
        select.select([process], [], [])
    shutil.rmtree(node.data, ignore_errors=True)
    argv = ["ip", "netns", "exec", node.cell, *node.argv]
    node.pid = subprocess.Popen(argv, stderr=subprocess.DEVNULL).pid

    def is_ready() -> bool:
        with contextlib.suppress(OSError):
            return admin(node, "/ready").status == 200
        return False

    cluster.eventually(is_ready, f"{node.name} to be ready")


async def replace_all(region: Cluster, seconds: float) -> None:
    # Routers go last, since each waits for its longest answer.
    for node in reversed(region.nodes):
        pause = asyncio.sleep(seconds / len(region.nodes))
        await asyncio.gather(asyncio.to_thread(replace, node), pause)


async def cut(ways: list[str], seconds: float) -> None:
    rules = [f"pref 1 from 10.0.{it[0]}.2 to 10.0.{it[1]}.2 blackhole" for it in ways]
    await shell(";".join(f"ip rule add {it}" for it in rules))
    await asyncio.sleep(seconds)
    await shell(";".join(f"ip rule del {it}" for it in rules))


async def run_part(name: str, regions: list[Cluster], flags: list[str]) -> Figures:
    """The faults meet the last region. Some conversations of the first are timed apart."""
    routers, key = regions[0].routers, KEYS["t63"]
    for resident in range(20):
        turn(routers[0], resident, key)
    start = int(time.time()) + 8
    run = asyncio.create_task(asyncio.to_thread(load, regions, *flags, f"--start-at={start}"))
    await asyncio.sleep(start + FAULT_AT - time.time())
    print(time.strftime("%T"), name, flush=True)
    if name == "replace":
        await asyncio.gather(*(replace_all(it, REPLACING_S) for it in regions))
    elif name in CUTS:
        await cut(CUTS[name], 20)
    elif name == "lose":
        kill(regions[-1])
    figures: Figures = {"fault_s": round(time.time() - start - FAULT_AT)}
    turns = []
    while name == "lose" and not run.done():
        asking = asyncio.to_thread(turn, random.choice(routers), random.randrange(20), key)
        turns.append(asyncio.create_task(asking))
        await asyncio.sleep(0.5)
    (step,) = await run
    if turns:
        figures |= of_residents(await asyncio.gather(*turns))
    for field in "rate", "requests", "share_of_ceiling", "extra_wait", "breaches":
        figures[field] = step[field]
    figures["computed_over_never_seen"] = step["tokens"]["computed"] / step["mean_never_seen"]
    return figures | aftermath(step, FAULT_AT)


async def measure(options: argparse.Namespace) -> Figures:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(64))
    traffic = ["--workload=long-agents", f"--seed={options.seed}"]
    results: Figures = {"seed": options.seed, "alone": options.alone}
    if not options.alone:
        async with fleet(HOSTS[:1], options.workers) as regions:
            steps = load(regions, *traffic, "--search", f"--rate={1.6 * options.workers}")
        return results | {"alone": max(it["rate"] for it in steps if it["sustained"])}
    rates = (3 * options.alone * SHARES[it] for it in options.parts)
    seconds = (options.seconds if it in ("replace", "lose") else 60 for it in options.parts)
    traffic += ["--rate=" + ",".join(map(str, rates)), "--duration=" + ",".join(map(str, seconds))]
    async with fleet(HOSTS, options.workers) as regions:
        load(regions, *traffic, "--only-step=0")
        for number, name in enumerate(options.parts, 1):
            results[name] = await run_part(name, regions, [*traffic, f"--only-step={number}"])
            print(name, results[name], flush=True)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run cells regions", description=__doc__)
    add = parser.add_argument
    add("--alone", type=float, help="the rate that one region sustains (default: only find that)")
    add("--parts", nargs="+", choices=SHARES, default=list(SHARES), help="`lose` must come last")
    add("--workers", type=int, default=12, help="in each region")
    add("--seconds", type=int, default=480, help="the length of `replace` and of `lose`")
    add("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    isolate()
    print(json.dumps(asyncio.run(measure(options))))


if __name__ == "__main__":
    main()
