"""Shortages on a network with little to spare, where any extra work that a failure causes can feed
on itself. The load stays on, and the fleet must be back within its limits soon after each."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from faults import Faults, names
from links import Link
from pressure import starved
from record import Fault

WORKER_HOSTS = 4
ROLES = ["worker", "store", "router"]
MEASURING_SECONDS = 15
QUEUE_SECONDS, BURST_BYTES = 0.3, 128 << 10
DIP = 0.5
"""What a link carries in a dip, as a part of its steady traffic."""
WATCHED_SECONDS = 12


async def cap(links: list[Link], share: float = 0) -> None:
    async def one(link: Link) -> None:
        bits = (share or link.headroom) * link.steady_bits
        await link.cap(bits, BURST_BYTES + QUEUE_SECONDS * bits / 8, BURST_BYTES)

    await asyncio.gather(*map(one, links))


@contextlib.asynccontextmanager
async def capped(faults: Faults, headroom: float) -> AsyncIterator[None]:
    """A role's links are alike, and sized by the busier direction of its busiest host."""
    links = [Link(node) for node in faults.fleet.members if node.name == node.host]
    async with contextlib.AsyncExitStack() as stack:
        for link in links:
            await stack.enter_async_context(link.shaped())
        before = await asyncio.gather(*(link.sent_bytes() for link in links))
        await asyncio.sleep(MEASURING_SECONDS)
        after = await asyncio.gather(*(link.sent_bytes() for link in links))
        steady = dict.fromkeys(ROLES, 0.0)
        for link, earlier, later in zip(links, before, after, strict=True):
            sent = max(b - a for a, b in zip(earlier, later, strict=True))
            steady[link.node.role] = max(steady[link.node.role], 8 * sent / MEASURING_SECONDS)
        for link in links:
            link.steady_bits, link.headroom = steady[link.node.role], headroom
        print("Steady Mbit/s:", {role: round(bits / 1e6, 1) for role, bits in steady.items()})
        await cap(links)
        faults.capped = links
        yield


async def shortage(faults: Faults, fault: Fault, cause: Awaitable[None]) -> None:
    fault.room, fault.recovery = False, WATCHED_SECONDS
    with faults.during(fault):
        await cause
    await asyncio.sleep(WATCHED_SECONDS)


async def calm(faults: Faults) -> None:
    """Shows whether the limits hold at all on these links."""
    with faults.during(Fault("calm", recovery=WATCHED_SECONDS)):
        await asyncio.sleep(WATCHED_SECONDS)


async def dip(faults: Faults, role: str, seconds: int) -> None:
    links = [link for link in faults.capped if link.node.role == role]

    async def squeeze() -> None:
        await cap(links, DIP)
        await asyncio.sleep(seconds)
        await cap(links)

    fault = Fault(f"{seconds} s dip of {role}s", names(faults.fleet.of(role)), "slowed")
    fault.carries = DIP * faults.traffic.rate
    await shortage(faults, fault, squeeze())


async def starve(faults: Faults, role: str, share: float) -> None:
    nodes = faults.fleet.of(role)

    async def ration() -> None:
        async with starved(nodes, share, 0.2):
            await asyncio.sleep(15)

    fault = Fault(f"starved {role}s", names(nodes), "starved")
    fault.carries = share * faults.sustained_rate if role == "worker" else 0
    await shortage(faults, fault, ration())


async def burst(faults: Faults) -> None:
    async def fivefold() -> None:
        rate = faults.traffic.rate
        faults.traffic.flood = 4 * rate
        await asyncio.sleep(3)
        faults.traffic.flood = 0

    await shortage(faults, Fault("fivefold burst"), fivefold())


async def freeze(faults: Faults) -> None:
    """The rest have room, so recovery counts from the fault's start."""
    workers = faults.fleet.of("worker")
    nodes = faults.rng.sample(workers, round(0.08 * len(workers)))
    with faults.during(Fault("frozen workers", recovery=WATCHED_SECONDS)):
        async with faults.paused(nodes, "pause"):
            await asyncio.sleep(WATCHED_SECONDS)
    await asyncio.sleep(5)


def steps(faults: Faults) -> dict[str, Callable[[], Awaitable[None]]]:
    roles = [role for role in ROLES if faults.fleet.design.counts[role]]
    shares = {"worker": 0.5, "store": 0.05, "router": 0.2}
    return {
        "calm": partial(calm, faults),
        **{f"dip-{role}s-{s}": partial(dip, faults, role, s) for s in (2, 20) for role in roles},
        "dip-workers-8": partial(dip, faults, "worker", 8),
        "freeze-workers": partial(freeze, faults),
        **{f"starve-{role}s": partial(starve, faults, role, shares[role]) for role in roles},
        "burst": partial(burst, faults),
    }
