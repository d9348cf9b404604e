"""Agents in three distant regions, while every node is replaced and then a region is lost."""

import argparse
import contextlib
import json
import os
import random
import select
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import cluster
from cluster import Node, eventually
from network import Network, entering, run

NAMES = "abc"
ROUND_TRIPS_S = {(0, 1): 0.075, (0, 2): 0.085, (1, 2): 0.150}
#: A router's longest answers then resume at the other.
ROUTER_DRAIN_S = 10
Figures = dict[str, Any]


@dataclass
class Region:
    name: str
    folder: Path
    #: The words that run a command there.
    enter: list[str]
    nodes: list[Node]

    def of(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def replace(self, role: str, parts: int) -> None:
        """Stops a part of these nodes at a time, and starts them again as an upgrade would."""
        for part in range(parts):
            nodes = self.of(role)[part::parts]
            stop(nodes, signal.SIGTERM)
            for node in nodes:
                with (self.folder / f"logs/{node.name}.log").open("ab") as log:
                    node.pid = subprocess.Popen(self.enter + node.argv, stdout=log, stderr=log).pid
            eventually(lambda nodes=nodes: all(map(is_ready, nodes)), f"{role}s")  # type: ignore[misc]
            # Clients and routers need a moment to see that.
            time.sleep(2)


def stop(nodes: list[Node], how: signal.Signals) -> None:
    handles = [os.pidfd_open(node.pid) for node in nodes if node.pid]
    for node in nodes:
        node.pid = 0
    for handle in handles:
        signal.pidfd_send_signal(handle, how)
    for handle in handles:
        select.select([handle], [], [])
        os.close(handle)


def is_ready(node: Node) -> bool:
    with contextlib.suppress(OSError):
        return cluster.request(node.admin + "/ready").status == 200
    return False


def wire(network: Network) -> list[list[str]]:
    """Gives each region a host. Clients are near to all, and what passes between two is delayed."""
    run("ip", "link", "set", "lo", "up")
    for setting, value in {"ip_forward": "1", "conf/all/rp_filter": "0"}.items():
        Path("/proc/sys/net/ipv4", setting).write_text(value)
    Path("/proc/sys/net/ipv4/conf/default/rp_filter").write_text("0")
    hosts = []
    for number in range(len(NAMES)):
        pid = network.namespace()
        run(*f"ip link add port{number} up type veth peer name eth0 netns {pid}".split())
        run(*f"ip address add 10.9.{number}.1/24 dev port{number}".split())
        hosts.append(entering(pid))
        for words in "link set lo up", "link set eth0 up":
            run(*hosts[-1], "ip", *words.split())
        run(*hosts[-1], *f"ip address add 10.9.{number}.2/24 dev eth0".split())
        run(*hosts[-1], *f"ip route add default via 10.9.{number}.1".split())
    for table, (pair, seconds) in enumerate(ROUND_TRIPS_S.items(), 100):
        device = f"delay{table}"
        line = network.start(sys.executable, "bench/faults/delay.py", device)
        assert line.stdin
        os.write(line.stdin.fileno(), f"{seconds / 2} {seconds / 2}\n".encode())
        eventually(lambda it=device: it in run("ip", "link"), device)  # type: ignore[misc]
        run(*f"ip link set {device} txqueuelen 20000 up".split())
        run(*f"ip route add default dev {device} table {table}".split())
        for near, far in pair, pair[::-1]:
            run(*f"ip rule add iif port{near} to 10.9.{far}.0/24 table {table}".split())
    return hosts


def start(network: Network, folder: Path, options: argparse.Namespace) -> list[Region]:
    for secret in "cluster", "block", "admin":
        (folder / secret).write_text(os.urandom(16).hex())
    tenants = (f'[tenants.tenant-{it}]\nkeys = ["sk-{it}"]\n' for it in range(options.workers))
    (folder / "tenants").write_text("".join(tenants))
    regions = []
    for number, (name, enter) in enumerate(zip(NAMES, wire(network), strict=True)):
        flags = f"""--dir={folder}/{name} --advertise=10.9.{number}.2 --cell={name} --region={name}
            --routers=2 --workers={options.workers} --stores=4 --profile=light --test-hooks
            --decode-tokens-per-s=50 --store-blocks={1_600_000 * options.workers}
            --cluster-secret-file={folder}/cluster --block-secret-file={folder}/block
            --admin-token-file={folder}/admin --tenants={folder}/tenants
            --router-arg=--drain-s={ROUTER_DRAIN_S}""".split()
        flags += ["--cell-peers=10.9.0.2:8002,10.9.0.2:8005"] * bool(number)
        flags += ["--cell-copies"] * options.copies
        up = network.start(*enter, cluster.binary(), "up", "--log=error", *flags)
        regions.append(Region(name, folder / name, enter, cluster.nodes_of(folder / name, up)))
    return regions


def load(region: Region, regions: list[Region], *flags: object) -> subprocess.Popen[bytes]:
    """One region's clients. Each conversation keeps to a router, and turns to another region's."""
    spares = ",".join(it.url for far in regions if far != region for it in far.of("router"))
    argv = [cluster.binary(), "load", "--json", "--log=error", f"--cluster={region.folder}"]
    argv += [f"--spare-url={spares}", f"--admin-token-file={region.folder.parent}/admin"]
    argv += ["--workload=long-agents", "--affinity=conversation", "--no-fill", *map(str, flags)]
    return subprocess.Popen(argv, stdout=subprocess.PIPE)


def figures(client: subprocess.Popen[bytes]) -> Figures:
    (step,) = json.loads(client.communicate()[0])["steps"]
    waits = (step["answered_waits"] or step)["extra_wait"]
    return {
        **{name: step[name] for name in ("answered", "refused", "failed", "wrong")},
        **{f"extra_wait_{name}": waits[name] for name in ("p50", "p90", "p99")},
        "computed_over_never_seen": (step["tokens"] or {}).get("computed_per_never_seen"),
    }


def play(regions: list[Region], options: argparse.Namespace) -> list[Figures]:
    def replacing(role: str, parts: int) -> Callable[[], object]:
        return lambda: list(ThreadPoolExecutor().map(lambda it: it.replace(role, parts), regions))

    phases: list[tuple[str, int, Callable[[], object]]] = [("calm", 40, list)]
    if not options.quick:
        phases += [
            ("routers replaced", 35, replacing("router", 2)),
            ("stores replaced", 35, replacing("store", 4)),
            ("workers replaced", 100, replacing("worker", 4)),
            ("calm again", 20, list),
        ]
    phases += [("a is lost", 30, lambda: stop(regions[0].nodes, signal.SIGKILL))]
    phases += [("30 s later", 30, list), ("60 s later", 30, list)]
    durations = ",".join(str(seconds) for _, seconds, _ in phases)
    rates = ",".join([str(options.rate * options.workers)] * len(phases))

    def clients(step: int, *flags: object) -> list[subprocess.Popen[bytes]]:
        flags += (f"--rate={rates}", f"--duration={durations}", f"--only-step={step}")
        seeds = enumerate(regions, options.seed)
        return [load(it, regions, f"--seed={seed}", *flags) for seed, it in seeds]

    if any([it.wait() for it in clients(0, f"--warm-up-speed={options.warm_up_speed}")]):
        raise SystemExit("the warm-up failed")
    # Each phase has clients of its own, so that it begins while the last one's streams are open.
    starts = [int(time.time()) + 10]
    for _, seconds, _ in phases:
        starts.append(starts[-1] + seconds)
    steps = [clients(step, f"--start-at={at}") for step, at in enumerate(starts[:-1], 1)]
    for (name, _, act), at in zip(phases, starts, strict=False):
        print(f"{name}, {max(0, time.time() - at):.0f} s late", file=sys.stderr)
        time.sleep(max(0, at - time.time()))
        act()
    return [
        {"phase": name, "clients_of": region.name, **figures(client)}
        for (name, _, _), step in zip(phases, steps, strict=True)
        for region, client in zip(regions, step, strict=True)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/run regions", description=__doc__)
    add = parser.add_argument
    add("--quick", action="store_true", help="only lose a region")
    add("--copies", action="store_true", help="give routers --cell-copies")
    add("--workers", type=int, default=8, help="in each region")
    add("--rate", type=float, default=1.0, help="turns a second for each worker")
    add("--warm-up-speed", type=float, default=10)
    add("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    if "QUILLPATH_BIN" not in os.environ:
        subprocess.run(["cargo", "build", "--release", "--quiet"], cwd=cluster.ROOT, check=True)
    with tempfile.TemporaryDirectory(prefix="quillpath-") as name, Network() as network:
        regions = start(network, Path(name), options)
        try:
            rows = play(regions, options)
        finally:
            stop([node for it in regions for node in it.nodes], signal.SIGKILL)
    widths = [max(16 * (it == "phase"), len(it)) for it in rows[0]]
    for row in [list(rows[0]), *(list(it.values()) for it in rows)]:
        texts = (f"{it:.2f}" if isinstance(it, float) else str(it) for it in row)
        print("  ".join(map(str.rjust, texts, widths)))
    print(json.dumps({"seed": options.seed, "phases": rows}))
    sys.exit(any(it["wrong"] for it in rows))


if __name__ == "__main__":
    main()
