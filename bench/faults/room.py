"""Faults that a fleet may mistake for an overload, at loads so low that it certainly has room."""

import asyncio
import contextlib
import os
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator

from changes import RELOAD_SECONDS
from faults import Faults, names
from fleet import DECODE_TOKENS_PER_S, HOG, LEAVER, Node
from hogs import Hog
from links import delaying
from pressure import at_part_of_the_load, starved
from record import Fault, Row
from traffic import COMPUTE_PACE
from watch import Marker

LOW_LOAD = 0.35
ROUND_TRIPS = [(0.16, 0.16), (0.4, 0.4), (0, 0.4)]
"""The least and the most delay of each phase, in seconds."""
LONGER_LIMIT = 20


@contextlib.contextmanager
def with_room(faults: Faults, name: str) -> Iterator[None]:
    """No request that is sent meanwhile may be refused, or end in an error."""
    start = time.time()
    yield
    faults.watch.recorder.write("room", name=name, start=start, end=time.time())


async def steadily(rate: int, seconds: float, send: Callable[[], Awaitable[Row]]) -> list[Row]:
    async def later(delay: float) -> Row:
        await asyncio.sleep(delay)
        return await send()

    return await asyncio.gather(*(later(number / rate) for number in range(int(rate * seconds))))


def cold_prompts(faults: Faults, count: int, tokens: int) -> list[Marker]:
    """The tenants take turns, so that none is past its share."""
    mix = faults.traffic.mix
    return [Marker(mix.tenants[n % len(mix.tenants)], mix.fresh(tokens)) for n in range(count)]


def ask_all(faults: Faults, markers: list[Marker], **extra: object) -> Awaitable[list[Row]]:
    return asyncio.gather(*(faults.watch.ask(m.tenant, m.segment, **extra) for m in markers))


async def working_on(faults: Faults, marker: Marker) -> set[str]:
    """The workers that some router credits with a prompt, or counts on for it."""
    question, routers = faults.watch.question(marker), names(faults.fleet.of("router"))
    rows = await asyncio.gather(*(faults.watch.explain(router, question) for router in routers))
    named = {node for row in rows for node, *_ in [*(row["ranges"] or []), *row["coming"]]}
    return named & set(names(faults.fleet.of("worker")))


async def step_from_idle(faults: Faults) -> None:
    async with faults.silent():
        await asyncio.sleep(4)
    with with_room(faults, "a step from idle"):
        await asyncio.sleep(4)


async def pause_briefly(faults: Faults, role: str) -> None:
    """The backlog of either pause is under a second of the fleet's work."""
    async with faults.victim(role) as node:
        with with_room(faults, f"a {role}'s pause"):
            for seconds, load in [(0.7, 1), (4, LOW_LOAD)]:
                with at_part_of_the_load(faults, load):
                    async with faults.paused([node], "pause"):
                        await asyncio.sleep(seconds)
                    await asyncio.sleep(1.5)


async def delay(faults: Faults) -> None:
    """Every packet between nodes is late, and none is lost."""
    fleet = faults.fleet
    affected = names(fleet.of("worker") + fleet.of("store"))
    with at_part_of_the_load(faults, LOW_LOAD), with_room(faults, "delay and jitter"):
        await asyncio.sleep(1)
        with faults.during(Fault("delay", affected, "delayed")):
            async with delaying(fleet.hosts) as set_round_trip:
                for least, most in ROUND_TRIPS:
                    await set_round_trip(least, most)
                    await asyncio.sleep(4)
                faults.audit("harness", "packets are delayed", await set_round_trip(0, 0) > 0)


async def freeze_only_busy_worker(faults: Faults) -> None:
    """All requests share a long opening and add little, so one worker can serve them all."""
    mix = faults.traffic.mix
    opening = (mix.fresh(24_000)[0].removesuffix(">close"), 24_000)

    async def ask() -> Row:
        end = mix.fresh(40, "turn")
        return await faults.watch.ask(mix.tenants[0], end, segments=[opening, end], spin=0)

    async with faults.silent():
        with with_room(faults, "a frozen worker at low load"):
            await ask()
            workers = Counter(attempt.get("worker") for attempt in await steadily(40, 1.5, ask))
            busiest = max(faults.fleet.of("worker"), key=lambda node: workers[node.name])
            async with faults.paused([busiest], "pause"):
                await steadily(40, 6, ask)


async def freeze_in_turn(faults: Faults) -> None:
    """A cold prompt's worker freezes, and then the worker that takes it over. If each is given up
    within the 3 s that a stream's is, a third has time for all of it."""
    [marker], frozen = cold_prompts(faults, 1, 24_000), set[str]()

    async def next_worker() -> list[Node]:
        while not asking.done():
            if found := await working_on(faults, marker) - frozen:
                frozen.update(found)
                return [faults.fleet.nodes[name] for name in found]
            await asyncio.sleep(0.1)
        return []

    with at_part_of_the_load(faults, LOW_LOAD / 2), with_room(faults, "workers frozen in turn"):
        await asyncio.sleep(1)
        asking = asyncio.ensure_future(ask_all(faults, [marker]))
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(2):
                await stack.enter_async_context(faults.paused(await next_worker(), "pause"))
            await asking
    faults.audit("harness", "two workers freeze in turn", len(frozen) >= 2, frozen)


async def freeze_half(faults: Faults) -> None:
    """With no store, half the workers freeze just before some of them finish a prompt of 3 s. There
    is time to compute it once more, and none to try another frozen worker first. A router that
    would do so may be lucky in one round."""
    workers, stores = faults.fleet.of("worker"), faults.fleet.of("store")

    async def freeze() -> None:
        markers = cold_prompts(faults, max(1, len(workers) // 4), 45_000)
        start, asking = time.time(), ask_all(faults, markers)
        await asyncio.sleep(1.5)
        busy = {name for marker in markers for name in await working_on(faults, marker)}
        victims = sorted(workers, key=lambda node: node.name not in busy)[: len(workers) // 2]
        await asyncio.sleep(start + 2.8 - time.time())
        async with faults.paused(victims, "pause"):
            await asking

    async with faults.silent(), contextlib.AsyncExitStack() as stack:
        if stores:
            await stack.enter_async_context(faults.killed(stores, "kill an idle fleet's stores"))
        for number in range(4):
            await asyncio.sleep(3 if number else 0)
            with with_room(faults, "half the workers frozen"):
                await freeze()


async def burst_after_blackout(faults: Faults) -> None:
    """A second after all workers wake, each has two cold prompts to compute. The later ones can
    begin after 1.9 s, so no overload lasts for 2 s."""
    workers = faults.fleet.of("worker")
    async with faults.silent():
        await asyncio.sleep(3)
        # These give up during the pause, so that the workers wake to no work.
        markers = cold_prompts(faults, 2 * len(workers), 3000)
        streams = ask_all(faults, markers, max_tokens=24, leave={"seconds": 8})
        await asyncio.sleep(1.5)
        async with faults.paused(workers, "pause all workers", room=False):
            await asyncio.sleep(12)
        await asyncio.sleep(1)
        with with_room(faults, "a burst after a pause of all workers"):
            await ask_all(faults, cold_prompts(faults, 2 * len(workers), 28_500))
        await streams


async def wake_briefly(faults: Faults) -> None:
    """All workers freeze for 10 s, but half of them work for 1.7 s in the middle. One token would
    save a stream, and new requests compete for that time."""
    workers, mix = faults.fleet.of("worker"), faults.traffic.mix
    back, away = workers[: len(workers) // 2], workers[len(workers) // 2 :]
    async with faults.silent():
        markers = cold_prompts(faults, 6 * len(workers), 2500)
        streams = ask_all(faults, markers, max_tokens=5 * DECODE_TOKENS_PER_S)
        await asyncio.sleep(2.5)
        async with faults.paused(away, "pause half the workers", room=False):
            async with faults.paused(back, "pause the others", room=False):
                await asyncio.sleep(4.2)
            new = steadily(20, 1.5, lambda: faults.watch.ask(mix.tenants[0], mix.fresh(100)))
            asking = asyncio.create_task(new)
            await asyncio.sleep(1.7)
            async with faults.paused(back, "pause the others", room=False):
                await asyncio.sleep(4.1)
        await asyncio.gather(streams, asking)


async def stall_before_deadline(faults: Faults) -> None:
    """Requests wait in the sockets of a router that stands still for a moment, and then at workers
    that hardly run. Their ten seconds began when they were sent."""
    fleet = faults.fleet
    workers = fleet.of("worker") + fleet.engines(fleet.of("worker"))
    async with faults.silent():
        async with faults.paused(fleet.of("router")[:1], "stall"):
            asking = ask_all(faults, cold_prompts(faults, 4, 9000), spin=0)
            await asyncio.sleep(0.78)
        await asyncio.sleep(0.1)
        with faults.during(Fault("starve all workers", names(workers), "starved", room=False)):
            async with starved(workers, 0.016, 0.6):
                await asyncio.sleep(9.5)
        await asking


async def beside_hogs(faults: Faults) -> None:
    """Five more tenants keep the fleet busy. Each of the usual four asks for less than a ninth of
    it, so none is past its share."""
    fleet, settings = faults.fleet, faults.watch.client.settings
    keys = {f"{HOG}-{number}": f"sk-{os.urandom(12).hex()}" for number in range(5)}
    hogs = [Hog(tenant, 12, 8000, connections=2 * len(fleet.of("worker"))) for tenant in keys]
    fleet.write_tenants(fleet.keys | keys)
    with at_part_of_the_load(faults, LOW_LOAD / 2):
        await asyncio.sleep(RELOAD_SECONDS)
        with faults.during(Fault("five hogs")), with_room(faults, "a quiet tenant beside hogs"):
            await asyncio.gather(*(hog.run(settings | {"keys": keys}) for hog in hogs))
    fleet.write_tenants(fleet.keys)
    # The hogs have displaced half of every worker's blocks.
    await faults.warm_up(5)


async def wait_longer(faults: Faults) -> None:
    """A tenant with a longer limit sends 12 s of the fleet's work at once. All of it fits that
    limit, and the other tenants keep their own."""
    fleet, mix = faults.fleet, faults.traffic.mix
    markers = [Marker(LEAVER, mix.fresh(COMPUTE_PACE)) for _ in fleet.of("worker") * 12]
    marks = {"key": fleet.keys[LEAVER], "era": fleet.leavers_era, "max_wait": LONGER_LIMIT}
    async with faults.quiet():
        fleet.write_tenants(fleet.keys, f"max_wait_s = {LONGER_LIMIT}\n")
        await asyncio.sleep(RELOAD_SECONDS)
        with with_room(faults, "a burst of a tenant with a longer limit"):
            await ask_all(faults, markers, **marks)
        fleet.write_tenants(fleet.keys)
    # The burst has displaced over half of every worker's blocks.
    await faults.warm_up(5)
