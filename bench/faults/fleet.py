"""Real nodes, each in a network namespace of its own, joined by the harness's as their router.

So a partition drops real packets, acknowledgements included, while clients and the admin API still
reach every node. Each store has a small file system of its own, which can really be filled.
"""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass
from pathlib import Path

import web
from watch import Endpoint

HTTP, ADMIN, LINK = 8000, 8001, 8002
TENANTS = ["acme", "globex", "initech", "umbrella"]
DECODE_TOKENS_PER_S = 12
BLOCKS_PER_WORKER = 20_000
PIPE = asyncio.subprocess.PIPE


def isolate() -> None:
    """Runs this program again in new namespaces, whose processes and mounts all end with it."""
    if os.getpid() != 1:
        flags = ["--map-root-user", "--net", "--mount-proc", "--pid", "--fork", "--kill-child"]
        os.execvp("unshare", ["unshare", *flags, sys.executable, *sys.argv])


async def shell(script: str) -> None:
    process = await asyncio.create_subprocess_exec("sh", "-ec", script)
    if await process.wait():
        raise subprocess.CalledProcessError(process.returncode or 0, script)


@dataclass
class Node:
    role: str
    name: str
    net: str
    """The first three numbers of its address."""
    is_spare: bool
    process: asyncio.subprocess.Process | None = None
    tap: asyncio.subprocess.Process | None = None

    @property
    def ip(self) -> str:
        return f"{self.net}.2"

    @property
    def enter(self) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.name}"]

    def signal(self, number: signal.Signals) -> None:
        assert self.process
        self.process.send_signal(number)


class Fleet:
    def __init__(self, program: str, folder: Path, counts: dict[str, int]) -> None:
        self.program, self.folder = program, folder
        self.store_blocks = 2 * BLOCKS_PER_WORKER * counts["worker"] // counts["store"]
        self.keys = {tenant: f"sk-{os.urandom(12).hex()}" for tenant in TENANTS}
        self.secrets = {name: os.urandom(16).hex() for name in ("cluster", "block", "admin")}
        # Each role has one node more, which joins later.
        self.nodes = {
            f"{role}-{n}": Node(role, f"{role}-{n}", f"10.{kind}.{n}", n == count)
            for kind, (role, count) in enumerate(counts.items())
            for n in range(count + 1)
        }

    def of(self, role: str) -> list[Node]:
        return [node for node in self.members if node.role == role]

    @property
    def members(self) -> list[Node]:
        return [node for node in self.nodes.values() if not node.is_spare]

    def spare(self, role: str) -> Node:
        return next(node for node in self.nodes.values() if node.role == role and node.is_spare)

    def endpoints(self) -> dict[str, Endpoint]:
        return {
            name: Endpoint(node.role, f"http://{node.ip}:{ADMIN}", f"http://{node.ip}:{HTTP}")
            for name, node in self.nodes.items()
        }

    def disk(self, store: Node) -> Path:
        return self.folder / "disks" / store.name

    def log(self, node: Node) -> Path:
        return self.folder / "logs" / f"{node.name}.log"

    async def build(self) -> None:
        (self.folder / "logs").mkdir(parents=True)
        for name, secret in self.secrets.items():
            (self.folder / f"{name}.secret").write_text(secret)
        entries = (f'[tenants.{name}]\nkeys = ["{key}"]\n' for name, key in self.keys.items())
        (self.folder / "tenants.toml").write_text("".join(entries))
        await shell(
            "mount -t tmpfs none /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward"
        )
        for node in self.nodes.values():
            name, net = node.name, node.net
            await shell(f"""
                ip netns add {name}
                ip link add {name} type veth peer name eth0 netns {name}
                ip address add {net}.1/24 dev {name}; ip link set {name} up
                {" ".join(node.enter)} sh -ec 'ip link set lo up; ip link set eth0 up
                    ip address add {net}.2/24 dev eth0; ip address add {net}.3/24 dev eth0
                    ip route add default via {net}.1'""")
            if node.role == "store":
                self.disk(node).mkdir(parents=True)
                size = 140 * self.store_blocks + (96 << 20)
                await shell(f"mount -t tmpfs -o size={size} none '{self.disk(node)}'")
        for node in [*self.of("worker")[::8], self.of("store")[0]]:
            await self.add_tap(node)

    async def add_tap(self, node: Node) -> None:
        routers = self.of("router")
        routes = [f"{9000 + n}={router.ip}:{LINK}" for n, router in enumerate(routers)]
        argv = [*node.enter, sys.executable, str(Path(__file__).with_name("tap.py"))]
        node.tap = await asyncio.create_subprocess_exec(
            *argv, f"{node.net}.3", *routes, stdin=PIPE, stdout=PIPE
        )
        # Nodes learn the routers' own addresses, and would go round the tap.
        for router in routers:
            await shell(f"ip rule add from {node.ip} to {router.ip} blackhole")

    async def set_tap(self, node: Node, mode: str) -> int:
        assert node.tap and node.tap.stdin and node.tap.stdout
        node.tap.stdin.write(f"{mode}\n".encode())
        return int(await node.tap.stdout.readline())

    def flags(self, node: Node) -> dict[str, object]:
        routers = [f"{router.ip}:{LINK}" for router in self.of("router")]
        if node.tap:
            routers = [f"127.0.0.1:{9000 + n}" for n in range(len(routers))]
        flags: dict[str, object] = {
            "name": node.name,
            "listen": f"{node.ip}:{LINK}",
            "admin": f"{node.ip}:{ADMIN}",
            "admin-token-file": self.folder / "admin.secret",
            "cluster-secret-file": self.folder / "cluster.secret",
        }
        if node.role == "router":
            flags |= {"http": f"{node.ip}:{HTTP}", "tenants": self.folder / "tenants.toml"}
            return flags | {"memo-mib": 32} | ({"join": ",".join(routers)} if node.is_spare else {})
        flags |= {"routers": ",".join(routers), "profile": "light"}
        if node.role == "store":
            return flags | {"data": self.disk(node) / "data", "store-blocks": self.store_blocks}
        return flags | {
            "block-secret-file": self.folder / "block.secret",
            "blocks-per-worker": BLOCKS_PER_WORKER,
            "decode-tokens-per-s": DECODE_TOKENS_PER_S,
        }

    async def start(self, node: Node) -> float:
        """Returns how long the node took to be ready."""
        argv = [*node.enter, self.program, node.role]
        argv += [f"--{name}={value}" for name, value in self.flags(node).items()]
        argv += ["--test-hooks"] if node.role == "worker" else []
        environment = os.environ | {"TOKIO_WORKER_THREADS": "2"}
        with self.log(node).open("a") as log:
            node.process = await asyncio.create_subprocess_exec(
                *argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment
            )
        start = time.time()
        while node.process.returncode is None and time.time() < start + 30:
            with contextlib.suppress(*web.BROKEN):
                await web.call(f"http://{node.ip}:{ADMIN}/ready", "", seconds=1)
                return time.time() - start
            await asyncio.sleep(0.05)
        raise RuntimeError(f"{node.name} did not get ready:\n{self.log(node).read_text()[-2000:]}")

    @contextlib.asynccontextmanager
    async def cut(self, directions: Iterable[tuple[Node, Node]]) -> AsyncIterator[None]:
        """Drops every packet from the first node of a pair to the second."""
        rules = [f"from {a.net}.0/24 to {b.net}.0/24 blackhole" for a, b in directions if a != b]

        async def change(verb: str) -> None:
            batch = "".join(f"rule {verb} {rule}\n" for rule in rules)
            await shell(f"printf '{batch}' | ip -batch -")

        await change("add")
        try:
            yield
        finally:
            await change("del")
