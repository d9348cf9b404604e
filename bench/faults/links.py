"""Slow and lossy links between nodes. The harness's own traffic always passes freely."""

import asyncio
import contextlib
import os
import re
from collections.abc import AsyncIterator
from dataclasses import dataclass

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
