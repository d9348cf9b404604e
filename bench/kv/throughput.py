"""Bytes a second written to and read from a store over TCP, by Quillpath and by its peers."""

import contextlib
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import peers
from cluster import binary, eventually, up

CLIENT = Path(__file__).with_name("client.py")
# One block of SmolLM2-135M on a CPU. 32 of them are a prompt of 4,096 tokens.
BLOCK_BYTES = 2_949_120
PROMPT_BYTES = 32 * BLOCK_BYTES
PROMPTS_PER_ROUND = 32
ROUND_BYTES = PROMPTS_PER_ROUND * PROMPT_BYTES
# By the end of these, every store has touched all of its memory, and Quillpath's is evicting.
WARM_ROUNDS = 3
TIMED_ROUNDS = 3
CELLS = [(order, clients) for clients in (1, 8) for order in ("write", "read")]
Cell = tuple[str, int]


@dataclass
class Bed:
    """A contestant's processes."""

    block_bytes: int
    stack: contextlib.ExitStack
    folder: Path
    pids: list[int] = field(default_factory=list)
    env: dict[str, str] = field(default_factory=dict)

    @property
    def blocks(self) -> int:
        return PROMPT_BYTES // self.block_bytes

    def start(self, *argv: object) -> "subprocess.Popen[str]":
        pipe, quiet = subprocess.PIPE, None if os.environ.get("VERBOSE") else subprocess.DEVNULL
        process = subprocess.Popen(
            list(map(str, argv)),
            stdin=pipe,
            stdout=pipe,
            stderr=quiet,
            text=True,
            env=os.environ | self.env,
        )
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        self.pids.append(process.pid)
        return process

    def serve(self, argv: Callable[[int], Sequence[object]]) -> int:
        """Starts a server on a free port, and returns that once it listens."""
        port = free_port()
        self.start(*argv(port))

        def listens() -> bool:
            with socket.socket() as link:
                return link.connect_ex(("127.0.0.1", port)) == 0

        eventually(listens, f"{argv(port)[0]} to listen", 120)
        return port

    def compile(self, name: str, source: Path) -> Path:
        """Builds a shared library in this contestant's folder."""
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", source, "-o", self.folder / name], check=True
        )
        return self.folder / name

    def unpace(self) -> None:
        if not os.environ.get("PACED"):
            self.env["LD_PRELOAD"] = str(self.compile("unpaced.so", CLIENT.with_name("unpaced.c")))

    def python_client(self, python: object, *settings: object) -> list[object]:
        return [python, CLIENT, self.blocks, self.block_bytes, *settings]

    def cpu_seconds(self) -> float:
        stats = (Path(f"/proc/{pid}/stat").read_text().rsplit(")")[-1].split() for pid in self.pids)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def order_all(
    clients: Sequence["subprocess.Popen[str]"], order: str, prompts: Sequence[int]
) -> tuple[int, int]:
    """Deals the prompts to the clients. Returns the counts of right and of wrong blocks."""
    for at, client in enumerate(clients):
        print(order, *prompts[at :: len(clients)], file=client.stdin, flush=True)
    answers = [client.stdout.readline().split() for client in clients if client.stdout]
    if not all(answers):
        raise RuntimeError("a client has ended. VERBOSE=1 shows why")
    return sum(int(it[0]) for it in answers), sum(int(it[1]) for it in answers)


# Each contestant starts its servers, and returns the command of a client.


def quillpath(bed: Bed, folder: str | None = None) -> list[object]:
    # It keeps blocks that were read in up to half of its room, and a round must fit beside them.
    flags = [
        "--routers",
        1,
        "--workers",
        0,
        "--stores",
        1,
        "--log",
        "warn",
        "--store-bytes",
        ROUND_BYTES * 9 // 4,
    ]
    store = bed.stack.enter_context(up(*flags, parent=folder)).stores[0]
    bed.pids.append(store.pid)
    given = dict(zip(store.argv, store.argv[1:], strict=False))
    client = Path(binary()).parent / "examples/kv-bench"
    secret = ["--cluster-secret-file", given["--cluster-secret-file"]]
    return [client, bed.blocks, bed.block_bytes, f"{store.name}={given['--listen']}", *secret]


def mooncake(bed: Bed, nodes: int, threads: int, slice_bytes: int) -> list[object]:
    python = peers.python("mooncake")
    bed.unpace()
    bed.env |= {"LD_LIBRARY_PATH": peers.libraries("mooncake"), "MC_TCP_BIND_ADDRESS": "127.0.0.1"}
    bed.env |= {"MC_TCP_ENABLE_CONNECTION_POOL": "1", "MC_TCP_SLICE_SIZE": str(slice_bytes)}
    program = next(python.parents[1].glob("lib/*/site-packages/mooncake/mooncake_master"))
    program.chmod(0o755)
    flags = [
        "--rpc_address=127.0.0.1",
        f"--metrics_port={free_port()}",
        "--enable_metric_reporting=false",
    ]
    master = f"127.0.0.1:{bed.serve(lambda port: [program, f'--rpc_port={port}', *flags])}"
    node = [
        python,
        CLIENT,
        1,
        4096,
        "mooncake",
        master,
        1,
        ROUND_BYTES * 3 // 2 // nodes >> 24 << 24,
    ]
    order_all([bed.start(*node) for _ in range(nodes)], "read", [])
    return bed.python_client(python, "mooncake", master, threads, 0)


def lmcache(bed: Bed, servers: int, io_threads: int, threads: int) -> list[object]:
    python, redis = peers.python("lmcache"), peers.program("redis-server")
    bed.unpace()
    # The connector is linked to torch's libraries, of 5 GB with CUDA's, and calls nothing in them.
    for name in ("c10", "torch", "torch_cpu", "torch_python"):
        bed.compile(f"lib{name}.so", Path(os.devnull))
    # Redis keeps the memory that it frees, or each write would pay for fresh pages.
    keep = "dirty_decay_ms:-1,muzzy_decay_ms:-1"
    bed.env |= {"MALLOC_CONF": keep, "JE_MALLOC_CONF": keep}
    bed.env["LD_LIBRARY_PATH"] = f"{bed.folder}:{peers.libraries('redis')}"
    flags = ["--bind", "127.0.0.1", "--save", "", "--dir", str(bed.folder), "--loglevel", "warning"]
    flags += ["--io-threads", str(io_threads), "--io-threads-do-reads", "yes"]
    ports = [bed.serve(lambda port: [redis, "--port", port, *flags]) for _ in range(servers)]
    return bed.python_client(python, "lmcache", threads, *ports)


def plain(bed: Bed, streams: int) -> list[object]:
    bed.unpace()
    sizes = [PROMPTS_PER_ROUND, bed.blocks * bed.block_bytes]
    port = bed.serve(lambda port: [sys.executable, CLIENT, "plain-server", port, *sizes])
    return bed.python_client(sys.executable, "plain", port, streams)


Contestant = Callable[[Bed], list[object]]


@dataclass
class Result:
    # GB/s in each round, and CPU seconds a GB of clients and servers together.
    rates: defaultdict[Cell, list[float]] = field(default_factory=lambda: defaultdict(list))
    cpu: defaultdict[Cell, list[float]] = field(default_factory=lambda: defaultdict(list))
    wrong: int = 0
    missing: int = 0

    def rate(self, cell: Cell) -> float:
        return statistics.median(self.rates[cell])

    def describe(self, cell: Cell) -> str:
        rates, cpu = self.rates[cell], statistics.mean(self.cpu[cell])
        return f"{self.rate(cell):.1f} ({min(rates):.1f}-{max(rates):.1f}) {cpu:.2f}"


def trial(contestant: Contestant, block_bytes: int, result: Result) -> None:
    with contextlib.ExitStack() as stack:
        bed = Bed(block_bytes, stack, Path(stack.enter_context(tempfile.TemporaryDirectory())))
        argv = contestant(bed)
        clients = [bed.start(*argv) for _ in range(8)]
        order_all(clients, "read", [])

        def run(order: str, count: int, prompts: Sequence[int]) -> tuple[float, float]:
            cpu, began = bed.cpu_seconds(), time.perf_counter()
            right, wrong = order_all(clients[:count], order, prompts)
            took, gigabytes = time.perf_counter() - began, right * block_bytes / 1e9
            result.wrong += wrong
            result.missing += len(prompts) * bed.blocks - right - wrong
            return gigabytes / took, (bed.cpu_seconds() - cpu) / max(gigabytes, 1e-3)

        for number, count in enumerate([8] * WARM_ROUNDS + [1, 8] * TIMED_ROUNDS):
            # The peers' stores are emptied for them, untimed. Quillpath's evicts as it goes.
            order_all(clients[:1], "forget", [])
            prompts = list(range(number * PROMPTS_PER_ROUND, (number + 1) * PROMPTS_PER_ROUND))
            # Of eight clients, each reads what another wrote.
            for order, dealt in (("write", prompts), ("read", prompts[1:] + prompts[:1])):
                rate, cpu = run(order, count, dealt)
                if number >= WARM_ROUNDS:
                    result.rates[order, count].append(rate)
                    result.cpu[order, count].append(cpu)
            if number >= WARM_ROUNDS:
                run("check", 8, prompts)


def contestants(is_quick: bool) -> dict[str, Contestant]:
    """A name's first word is its family. A quick run keeps the settings that usually win."""
    cores = len(os.sched_getaffinity(0))
    usual: dict[str, Contestant] = {
        "Quillpath": quillpath,
        f"LMCache, {cores} Redis servers": lambda bed: lmcache(bed, cores, 1, 1),
        f"Mooncake, {cores} nodes": lambda bed: mooncake(bed, cores, 1, 256 << 10),
        "TCP, 1 stream": lambda bed: plain(bed, 1),
        "TCP, 4 streams": lambda bed: plain(bed, 4),
    }
    others: dict[str, Contestant] = {
        "LMCache, 1 Redis as it comes": lambda bed: lmcache(bed, 1, 1, 8),
        "LMCache, 1 Redis with threads": lambda bed: lmcache(bed, 1, cores, 8),
        "Mooncake, 1 node as it comes": lambda bed: mooncake(bed, 1, 1, 64 << 10),
        f"Mooncake, {cores} nodes, 4 MiB slices": lambda bed: mooncake(bed, cores, 1, 4 << 20),
    }
    return usual if is_quick else usual | others


def measure(is_quick: bool, block_bytes: int = BLOCK_BYTES) -> dict[str, Any]:
    entered, passes = contestants(is_quick), 1 if is_quick else 3
    results = {name: Result() for name in entered}
    # They take turns, so that whatever else the machine does falls on all alike.
    for _ in range(passes):
        for name, contestant in entered.items():
            trial(contestant, block_bytes, results[name])

    def best(family: str | tuple[str, ...], cell: Cell) -> float:
        return max(it.rate(cell) for name, it in results.items() if name.startswith(family))

    def row(name: str, cells: Iterable[str]) -> None:
        print(f"{name:36}", *(f"{cell:>24}" for cell in cells))

    print(f"\nBlocks of {block_bytes:,} bytes: median GB/s, (range), CPU seconds a GB")
    row("", (f"{order}, {clients} at once" for order, clients in CELLS))
    for name, result in sorted(results.items()):
        row(name, map(result.describe, CELLS))
    ratios = {it: best("Quillpath", it) / best(("LMCache", "Mooncake"), it) for it in CELLS}
    row("Quillpath over the best peer", (f"{ratio:.2f}" for ratio in ratios.values()))
    for name, result in results.items():
        if result.wrong or result.missing:
            print(f"{name}: {result.wrong} blocks were wrong, and {result.missing} missing")
    return {
        "throughput_ratio": round(min(ratios.values()), 2),
        "wrong": results["Quillpath"].wrong,
        "missing": results["Quillpath"].missing,
        "gigabytes_per_s": {
            family: {f"{it[0]}_{it[1]}": round(best(family, it), 2) for it in CELLS}
            for family in ("Quillpath", "LMCache", "Mooncake", "TCP")
        },
    }
