"""Real nodes, each in a network namespace of its own, joined by the harness's as their router.

So a partition drops real packets, acknowledgements included, while clients and the admin API still
reach every node. Each store has a small file system of its own, which can really be filled. Each
process has a clock of its own, days away from the others and from the one before its restart.
"""

import asyncio
import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass, field, replace
from pathlib import Path

import cluster
import web
from watch import Endpoint

HTTP, ADMIN, LINK = 8000, 8001, 8002
# That of the stock engines. Without it, routers do not tokenise for clients.
VOCABULARY = Path(__file__).resolve().parents[2] / "crates/prompt/vocabulary"
TENANTS = ["acme", "globex", "initech", "umbrella"]
HOG, LEAVER = "hog", "leaver"
"""Tenants that send nothing unless a fault has them do so."""
DECODE_TOKENS_PER_S = 12
BLOCKS_PER_WORKER = 20_000
STORED_PER_WORKER = 40_000
DISK_BYTES_PER_BLOCK = {"light": 140, "full": 430}
ENGINE_EVENTS, ENGINE_REPLAY = "tcp://127.0.0.1:5557", "tcp://127.0.0.1:5558"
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
    host: str
    """Its network namespace."""
    slot: int = 0
    """Its place among the nodes of its host."""
    process: asyncio.subprocess.Process | None = None
    tap: asyncio.subprocess.Process | None = None
    unready_at: float = 0.0
    """The last time at which it was asked and was not ready."""
    skew_ms: int = 0
    more_flags: dict[str, object] = field(default_factory=dict)

    @property
    def ip(self) -> str:
        return f"{self.net}.{2 + 2 * self.slot}"

    @property
    def seat(self) -> str:
        """The name that routers know it by. An engine shares its bridge's name and namespace."""
        return self.name.replace("engine", "worker")

    @property
    def enter(self) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.host}"]

    @property
    def has_https(self) -> bool:
        return self.role == "router" and int(self.name.split("-")[1]) % 2 == 1

    def signal(self, number: signal.Signals) -> None:
        assert self.process
        if self.process.returncode is not None:
            raise RuntimeError(f"{self.name} has ended by itself, with {self.process.returncode}")
        self.process.send_signal(number)

    async def kill(self) -> None:
        for process in filter(None, (self.process, self.tap)):
            if process.returncode is None:
                process.kill()
                await process.wait()


@dataclass
class Design:
    counts: dict[str, int]
    profile: str
    is_bridged: bool
    """Each worker is a bridge and a stock engine, and there are no stores."""
    has_tls_links: bool
    """A tap cannot read such links, so there is none."""
    has_skew: bool
    """Each process's wall clock is ahead by a time of its own, of up to an hour."""
    workers_per_host: int = 1
    """Those of one host share its link, and cannot be cut off or tapped one by one."""
    is_large: bool = False
    """Routers behave as in a large fleet: workers report through relays."""

    @property
    def has_taps(self) -> bool:
        return not self.has_tls_links and self.workers_per_host == 1


class Fleet:
    def __init__(self, program: str, folder: Path, design: Design) -> None:
        self.program, self.folder, self.design = program, folder, design
        self.tenants = folder / "tenants.toml"
        counts = design.counts
        self.store_blocks = STORED_PER_WORKER * counts["worker"] // max(1, counts["store"])
        self.keys = {tenant: f"sk-{os.urandom(12).hex()}" for tenant in [*TENANTS, HOG, LEAVER]}
        self.cluster_ids: defaultdict[str, str] = defaultdict(cluster.new_id)
        self.leavers_era = 0
        self.leavers_id = ""
        """The lines that `quillpath tenant` has last added to that tenant's entry."""
        self.secrets = {name: os.urandom(16).hex() for name in ("cluster", "block", "admin")}
        # Each role has one node more, which joins later.
        self.nodes: dict[str, Node] = {}
        for kind, (role, count) in enumerate(counts.items()):
            for n in range(count + 1 if count else 0):
                slot = n % design.workers_per_host if role == "worker" else 0
                name, net, host = f"{role}-{n}", f"10.{kind}.{n - slot}", f"{role}-{n - slot}"
                self.nodes[name] = Node(role, name, net, n == count, host, slot)
        for node in list(self.nodes.values()):
            if design.is_bridged and node.role == "worker":
                name = node.name.replace("worker", "engine")
                self.nodes[name] = replace(node, role="engine", name=name)

    def engines(self, workers: Iterable[Node]) -> list[Node]:
        seats = {worker.name for worker in workers}
        return [n for n in self.nodes.values() if n.role == "engine" and n.seat in seats]

    @property
    def hosts(self) -> list[Node]:
        """One node for each address."""
        return [node for node in self.nodes.values() if node.role != "engine"]

    def of(self, role: str) -> list[Node]:
        return [node for node in self.members if node.role == role]

    @property
    def members(self) -> list[Node]:
        return [node for node in self.nodes.values() if not node.is_spare]

    def spare(self, role: str) -> Node:
        return next(node for node in self.nodes.values() if node.role == role and node.is_spare)

    def endpoints(self) -> dict[str, Endpoint]:
        return {
            node.name: Endpoint(
                node.role,
                admin=f"http://{node.ip}:{ADMIN}",
                url=f"{'https' if node.has_https else 'http'}://{node.ip}:{HTTP}",
                engine=f"http://{node.ip}:{HTTP}" if self.engines([node]) else "",
            )
            for node in self.hosts
        }

    def disk(self, store: Node) -> Path:
        return self.folder / "disks" / store.name

    def data(self, node: Node) -> Path:
        return self.disk(node) / "data"

    def cell(self, node: Node) -> str:
        return ""

    def cluster_id(self, node: Node) -> str:
        return self.cluster_ids[self.cell(node)]

    def log(self, node: Node) -> Path:
        return self.folder / "logs" / f"{node.name}.log"

    async def build(self) -> None:
        (self.folder / "logs").mkdir(parents=True)
        for name, secret in self.secrets.items():
            (self.folder / f"{name}.secret").write_text(secret)
        self.write_tenants(self.keys)
        for first in {self.cell(it): it for it in reversed(self.of("router"))}.values():
            cluster.found(self.data(first), self.cluster_id(first), self.program)
        await self.certify()
        if self.design.has_skew:
            source = Path(__file__).with_name("skew.c")
            await shell(f"cc -O2 -shared -fPIC -o '{self.folder}/skew.so' '{source}' -ldl")
        await shell(
            "mount -t tmpfs none /run; ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward"
        )
        for node in self.hosts:
            name, net = node.name, node.net
            if node.slot:
                await shell(f"{' '.join(node.enter)} ip address add {node.ip}/24 dev eth0")
                continue
            await shell(f"""
                ip netns add {name}
                ip link add {name} type veth peer name eth0 netns {name}
                ip address add {net}.1/24 dev {name}; ip link set {name} up
                {" ".join(node.enter)} sh -ec 'ip link set lo up; ip link set eth0 up
                    ip address add {net}.2/24 dev eth0; ip address add {net}.3/24 dev eth0
                    ip route add default via {net}.1'""")
            if node.role == "store":
                self.disk(node).mkdir(parents=True)
                size = DISK_BYTES_PER_BLOCK[self.design.profile] * self.store_blocks + (96 << 20)
                await shell(f"mount -t tmpfs -o size={size} none '{self.disk(node)}'")
        if self.design.has_taps:
            for node in self.of("worker")[::8] + self.of("store")[:1]:
                await self.add_tap(node)

    def tenant_entries(self, keys: dict[str, str]) -> list[str]:
        ids = {LEAVER: self.leavers_id}
        return [f"[tenants.{it}]\nkeys = {[key]}\n{ids.get(it, '')}" for it, key in keys.items()]

    def write_tenants(self, keys: dict[str, str], settings_of_last: str = "") -> None:
        text = "".join(self.tenant_entries(keys)) + settings_of_last
        (self.folder / "tenants.new").write_text(text)
        (self.folder / "tenants.new").replace(self.tenants)

    async def certify(self) -> None:
        """Makes one certificate for links and routers, and has the clients trust it."""
        names = ",".join(f"IP:{node.ip}" for node in self.hosts if node.has_https)
        await shell(f"""cd '{self.folder}'
            openssl req -x509 -newkey ed25519 -nodes -subj /CN=quillpath -days 1 \
                -addext subjectAltName=DNS:quillpath,{names} -addext basicConstraints=CA:FALSE \
                -out cert.pem -keyout key.pem 2>logs/openssl.log""")
        os.environ["SSL_CERT_FILE"] = str(self.folder / "cert.pem")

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

    def command(self, node: Node) -> list[str]:
        stand_in: dict[str, object] = {
            "profile": self.design.profile,
            "block-secret-file": self.folder / "block.secret",
            "blocks-per-worker": BLOCKS_PER_WORKER,
            "decode-tokens-per-s": DECODE_TOKENS_PER_S,
        }
        argv = [self.program, node.role]
        if node.role == "engine":
            argv[0] += "-stock"
            flags = stand_in | {"blocks-per-worker": BLOCKS_PER_WORKER + STORED_PER_WORKER}
            flags |= {"http": f"{node.ip}:{HTTP}", "events": ENGINE_EVENTS, "replay": ENGINE_REPLAY}
        elif node.role == "worker" and self.design.is_bridged:
            argv[1] = "bridge"
            flags = self.flags(node) | {"engine": f"http://{node.ip}:{HTTP}"}
            flags |= {"engine-events": ENGINE_EVENTS, "engine-replay": ENGINE_REPLAY}
        elif node.role == "worker":
            argv.append("--test-hooks")
            flags = self.flags(node) | stand_in
        else:
            flags = self.flags(node)
        return argv + [f"--{name}={value}" for name, value in (flags | node.more_flags).items()]

    def link_address(self, node: Node) -> str:
        return f"{node.ip}:{LINK}"

    def flags(self, node: Node) -> dict[str, object]:
        routers = list(map(self.link_address, self.of("router")))
        if node.tap:
            routers = [f"127.0.0.1:{9000 + n}" for n in range(len(routers))]
        cert, key = self.folder / "cert.pem", self.folder / "key.pem"
        flags: dict[str, object] = {
            "name": node.name,
            "listen": f"{node.ip}:{LINK}",
            "admin": f"{node.ip}:{ADMIN}",
            "admin-token-file": self.folder / "admin.secret",
            "cluster-secret-file": self.folder / "cluster.secret",
        }
        if node.role != "worker":
            flags["cluster-id"] = self.cluster_id(node)
        if self.design.has_tls_links:
            flags |= {"cluster-tls-cert": cert, "cluster-tls-key": key, "cluster-tls-ca": cert}
        if node.has_https:
            flags |= {"tls-cert": cert, "tls-key": key}
        if node.role == "router":
            flags |= {"http": f"{node.ip}:{HTTP}", "tenants": self.tenants, "data": self.data(node)}
            if self.design.is_bridged:
                flags["tokenizer"] = VOCABULARY
            else:
                flags["expect-model"] = f"stand-in={self.design.profile}"
            if self.design.is_large:
                flags["partition-from-workers"] = 1
            return flags | {"memo-mib": 32} | ({"join": ",".join(routers)} if node.is_spare else {})
        if node.role == "store":
            flags |= {"data": self.data(node), "store-blocks": self.store_blocks}
            flags["profile"] = self.design.profile
        return flags | {"routers": ",".join(routers)}

    async def launch(self, node: Node) -> None:
        ahead = random.randrange(1_000_000)
        clock = ["unshare", "--time", f"--monotonic={ahead}", f"--boottime={ahead}"]
        argv = [*node.enter, *clock, *self.command(node)]
        environment = os.environ | {"TOKIO_WORKER_THREADS": "2"}
        if self.design.has_skew:
            node.skew_ms = random.randrange(3_600_000)
            environment |= {"LD_PRELOAD": f"{self.folder}/skew.so", "SKEW_MS": str(node.skew_ms)}
        with self.log(node).open("a") as log:
            # In the harness's own process group, a frozen node would get the whole group a SIGHUP
            # when the shell that started the run exits.
            node.process = await asyncio.create_subprocess_exec(
                *argv,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=environment,
                start_new_session=True,
            )

    async def start(self, node: Node) -> float:
        """Returns how long the node took to be ready. An engine is ready once its bridge is."""
        await self.launch(node)
        return await self.await_ready(node)

    async def await_ready(self, node: Node) -> float:
        assert node.process
        start = time.time()
        while node.process.returncode is None and time.time() < start + 30:
            asked = time.time()
            with contextlib.suppress(*web.BROKEN):
                if node.role == "engine":
                    await web.call(f"http://{node.ip}:{HTTP}/health", "", seconds=1)
                await web.call(f"http://{node.ip}:{ADMIN}/ready", "", seconds=1)
                return time.time() - start
            node.unready_at = asked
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
