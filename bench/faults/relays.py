"""Faults aimed at a router through which the others hear workers."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial

from faults import Faults
from fleet import Node
from record import Fault

SETTLING_SECONDS = 10


async def await_relays(faults: Faults) -> dict[str, float]:
    """Waits until every router hears every worker through a relay. Gives each router's share."""
    routers, workers = faults.fleet.of("router"), len(faults.fleet.of("worker"))
    for _ in range(4 * SETTLING_SECONDS):
        heard = [await faults.watch.metric(it.name, "streams_relayed") for it in routers]
        if heard == [workers] * len(routers):
            break
        await asyncio.sleep(0.25)
    faults.audit("service", "workers go back to relays", min(heard) == workers, heard)
    return {it.name: await faults.watch.metric(it.name, "streams_relaying") for it in routers}


@contextlib.asynccontextmanager
async def busiest_relay(faults: Faults) -> AsyncIterator[Node]:
    """Meanwhile some workers lose their blocks, and others gain new ones, under close watch."""
    shares = await await_relays(faults)
    relay = max(shares, key=shares.__getitem__)
    faults.audit("harness", "the router is a relay", shares[relay] > 0, shares)

    async def change_a_cache(delay: float) -> None:
        await asyncio.sleep(delay)
        marker = await faults.watch.plant()
        async with faults.watch.following(marker, 0.1):
            await asyncio.sleep(1.5)
            if marker.worker:
                await faults.evict(marker.worker)
            await asyncio.sleep(5.5)

    changing = asyncio.gather(*map(change_a_cache, [0, 0.5, 1, 1.5]))
    await asyncio.sleep(1.25)
    yield faults.fleet.nodes[relay]
    await changing
    await await_relays(faults)


async def kill(faults: Faults) -> None:
    async with busiest_relay(faults) as relay, faults.killed([relay], "kill a relay"):
        await faults.hold()


async def pause(faults: Faults, seconds: float) -> None:
    async with busiest_relay(faults) as relay:
        async with faults.paused([relay], "pause a relay"):
            await faults.hold(seconds)
        with faults.during(Fault("burst", room=False)):
            await asyncio.sleep(1)


async def cut_from_router(faults: Faults, way: str) -> None:
    """Both routers still reach every worker, so the fault excuses nothing."""
    async with busiest_relay(faults) as relay:
        other = faults.rng.choice([it for it in faults.fleet.of("router") if it is not relay])
        ways = {"in": [(other, relay)], "out": [(relay, other)]}
        async with faults.fleet.cut(ways.get(way, ways["in"] + ways["out"])):
            with faults.during(Fault(f"cut a trunk {way}")):
                await faults.hold()


async def cut_from_workers(faults: Faults) -> None:
    """It still answers the other routers, which go on choosing it."""
    async with busiest_relay(faults) as relay:
        await faults.cut(relay, faults.fleet.of("worker") + faults.fleet.of("store"), "both", [])


def steps(faults: Faults) -> dict[str, Callable[[], Awaitable[None]]]:
    cuts = {f"cut-trunk-{it}": partial(cut_from_router, faults, it) for it in ("both", "in", "out")}
    return cuts | {
        "kill-relay": partial(kill, faults),
        "pause-relay": partial(pause, faults, 0),
        "pause-relay-briefly": partial(pause, faults, 1),
        "cut-relay-from-workers": partial(cut_from_workers, faults),
    }
