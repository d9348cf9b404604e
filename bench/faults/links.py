"""Slow, late and lossy links between nodes. The harness's own traffic always passes freely."""

import asyncio
import contextlib
import os
import re
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path

from fleet import PIPE, Node, shell

UNLIMITED_BITS = 10**10


@dataclass
class Link:
    """The link of a node's host, both ways."""

    node: Node
    steady_bits: float = 0
    headroom: float = 0

    @property
    def ends(self) -> list[tuple[str, str, str]]:
        inside = f"{' '.join(self.node.enter)} tc"
        return [("tc", self.node.host, "src"), (inside, "eth0", "dst")]

    @contextlib.asynccontextmanager
    async def shaped(self) -> AsyncIterator["Link"]:
        for tc, device, side in self.ends:
            await shell(f"""
                {tc} qdisc add dev {device} root handle 1: htb default 1
                {tc} class add dev {device} parent 1: classid 1:1 htb rate {UNLIMITED_BITS}bit \
                    quantum 60000
                {tc} filter add dev {device} parent 1: protocol ip u32 \
                    match ip {side} {self.node.net}.1/32 flowid 1:0""")
        try:
            yield self
        finally:
            await shell(
                ";".join(f"{tc} qdisc del dev {device} root" for tc, device, _ in self.ends)
            )

    async def cap(self, bits: float, queue_bytes: float, burst_bytes: int = 1600) -> None:
        rate = f"rate {bits:.0f}bit burst {burst_bytes} cburst {burst_bytes} quantum 60000"
        for tc, device, _ in self.ends:
            await shell(f"""
                {tc} class change dev {device} parent 1: classid 1:1 htb {rate}
                {tc} qdisc replace dev {device} parent 1:1 handle 2: bfifo \
                    limit {queue_bytes:.0f}""")

    async def counts(self, pattern: str) -> list[int]:
        """One for each direction."""
        script = ";".join(f"{tc} -s class show dev {device}" for tc, device, _ in self.ends)
        process = await asyncio.create_subprocess_shell(script, stdout=PIPE)
        return list(map(int, re.findall(pattern, (await process.communicate())[0].decode())))

    async def held_up(self) -> int:
        return sum(await self.counts(r"overlimits (\d+)"))

    async def sent_bytes(self) -> list[int]:
        return await self.counts(r"Sent (\d+) bytes")


@contextlib.asynccontextmanager
async def losing(percent: int, node: Node | None = None) -> AsyncIterator[list[int]]:
    """Drops packets to and from one node, or between all, at random. Afterwards the list holds
    how many each rule dropped."""
    table, dropped = f"ip loss{os.urandom(3).hex()}", list[int]()
    matches = [f"ip {side}addr {node.net}.0/24" for side in "sd"] if node else [""]
    rules = "".join(f"{m} numgen random mod 100 < {percent} counter drop;" for m in matches)
    await shell(
        f"nft 'table {table} {{ chain c {{ type filter hook forward priority 0; {rules} }}; }}'"
    )
    try:
        yield dropped
    finally:
        script = f"nft list table {table}; nft delete table {table}"
        process = await asyncio.create_subprocess_shell(script, stdout=PIPE)
        dropped += map(int, re.findall(rb"packets (\d+)", (await process.communicate())[0]))


@contextlib.asynccontextmanager
async def delaying(nodes: list[Node]) -> AsyncIterator[Callable[[float, float], Awaitable[int]]]:
    """Routes what these nodes send to each other through `delay.py`. The function sets the least
    and the most of a round trip, and returns how many packets were delayed since its last call."""
    argv = [sys.executable, str(Path(__file__).with_name("delay.py")), "delay"]
    line = await asyncio.create_subprocess_exec(*argv, stdin=PIPE, stdout=PIPE)

    async def set_round_trip(least: float, most: float) -> int:
        assert line.stdin and line.stdout
        line.stdin.write(f"{least / 2} {most / 2}\n".encode())
        return int(await line.stdout.readline())

    async def change(verb: str) -> None:
        batch = "".join(f"rule {verb} iif {host} table 100\n" for host in {n.host for n in nodes})
        await shell(f"printf '{batch}' | ip -batch -")

    await set_round_trip(0, 0)
    await shell("""
        for device in all delay; do echo 0 >/proc/sys/net/ipv4/conf/$device/rp_filter; done
        ip link set delay txqueuelen 20000 up; ip route add default dev delay table 100""")
    await change("add")
    try:
        yield set_round_trip
    finally:
        await change("del")
        # The packets that it still holds must not be lost.
        await asyncio.sleep(0.5)
        line.kill()
        await line.wait()
