"""Ordinary operations and passing errors, none of which may delete a block."""

import asyncio
import contextlib
import signal
import subprocess
from collections.abc import AsyncIterator

from changes import RELOAD_SECONDS, ask_everywhere, computed_of, in_every_tier, purge, rotate_key
from check_credit import blocks
from faults import Faults, names
from fleet import DECODE_TOKENS_PER_S, LEAVER
from prompts import BLOCK
from record import Fault
from room import ask_all, cold_prompts, with_room
from watch import Marker

FILLER_TOKENS = 16_385
FILLING_SPEED = 20
FULL = 0.85
# A worker gathers the blocks that it has evicted for so long, and then writes what stores lack.
GATHER_SECONDS = 2


async def stored(faults: Faults, markers: list[Marker]) -> list[int]:
    """The blocks of each prompt that any store holds, as bits."""
    found = []
    for marker in markers:
        question, stores = faults.watch.question(marker), names(faults.fleet.of("store"))
        rows = await asyncio.gather(*(faults.watch.explain(s, question) for s in stores))
        found.append(blocks([range for row in rows for range in row["ranges"] or []]))
    return found


async def fill(faults: Faults, part: float) -> list[Marker]:
    """Sends new prompts as large as a `part` of the stores' capacity, to workers that hurry."""
    fleet, workers = faults.fleet, names(faults.fleet.of("worker"))
    capacity = fleet.store_blocks * len(fleet.of("store"))
    markers = cold_prompts(faults, int(part * capacity * BLOCK / FILLER_TOKENS), FILLER_TOKENS)

    async def send(some: list[Marker]) -> None:
        for marker in some:
            await faults.watch.ask(marker.tenant, marker.segment)

    async def set_speed(speed: float) -> None:
        for worker in workers:
            await faults.watch.hook(worker, "/test/speed", {"speed": speed})

    with faults.during(Fault("fill the stores", room=False)):
        await set_speed(FILLING_SPEED)
        await asyncio.gather(*(send(markers[n :: len(workers)]) for n in range(len(workers))))
        await set_speed(1)
    return markers


@contextlib.asynccontextmanager
async def losing_nothing(faults: Faults, markers: list[Marker], what: str) -> AsyncIterator[None]:
    """Nothing is sent meanwhile, so no store has a reason to evict once the workers have written
    what they gathered."""
    await asyncio.sleep(GATHER_SECONDS)
    earlier, before = None, await stored(faults, markers)
    while before != earlier:
        await asyncio.sleep(1)
        earlier, before = before, await stored(faults, markers)
    held = sum(bits.bit_count() for bits in before)
    is_enough = held * BLOCK > len(markers) * FILLER_TOKENS / 4
    faults.audit("harness", "new prompts are stored", is_enough, held)
    yield
    after = await stored(faults, markers)
    lost = sum((old & ~new).bit_count() for old, new in zip(before, after, strict=True))
    faults.audit("storage", f"{what} loses no block", not lost, f"{lost} of {held} were lost")


async def restart_full_stores(faults: Faults) -> None:
    """Each in turn, with SIGTERM, as in an upgrade."""
    fleet = faults.fleet
    async with faults.silent():
        markers = await fill(faults, 1.1)
        async with losing_nothing(faults, markers, "a rolling restart"):
            for store in fleet.of("store"):
                used = await faults.watch.metric(store.name, "store_blocks") / fleet.store_blocks
                faults.audit("harness", "a store is full", used > FULL, f"{used:.2f}")
            for store in fleet.of("store"):
                await faults.stop(store)
                await faults.start([store])
                # Stores may move blocks some seconds after their number has changed.
                await asyncio.sleep(5)


async def purge_another(faults: Faults) -> None:
    await in_every_tier(faults)
    async with faults.silent():
        markers = await fill(faults, 0.1)
        async with losing_nothing(faults, markers, "another tenant's purge"):
            await purge(faults)
            faults.fleet.leavers_era += 1
            await asyncio.sleep(3)


async def start_short_of_files(faults: Faults) -> None:
    """A store is started with ever more open files allowed, so that each step of its start fails
    once. It is killed first, because one that stops may leave copies that would hide a loss."""
    fleet, store = faults.fleet, faults.rng.choice(faults.fleet.of("store"))

    async def start_with(files: int) -> None:
        argv = [*store.enter, "prlimit", f"--nofile={files}", *fleet.command(store)]
        process = await asyncio.create_subprocess_exec(*argv, stderr=subprocess.DEVNULL)
        try:
            await asyncio.wait_for(process.wait(), 0.4)
        except TimeoutError:
            process.kill()
            await process.wait()

    async with faults.silent():
        markers = await fill(faults, 0.1)
        async with losing_nothing(faults, markers, "a passing error"):
            with faults.during(Fault("start short of files", [store.name], "starting")):
                assert store.process
                store.signal(signal.SIGKILL)
                await store.process.wait()
                for files in range(6, 36):
                    await start_with(files)
            await faults.start([store])


async def rotate_after_return(faults: Faults) -> None:
    """A tenant's entry is deleted by mistake and put back, which erases nothing. Later its key is
    rotated."""
    fleet = faults.fleet
    segment, _ = await in_every_tier(faults)
    for keys in ({name: key for name, key in fleet.keys.items() if name != LEAVER}, fleet.keys):
        fleet.write_tenants(keys)
        await asyncio.sleep(4 * RELOAD_SECONDS)
    await rotate_key(faults)
    computed = computed_of((await ask_everywhere(faults, segment))[0], segment)
    faults.audit("storage", "a new key keeps the cache", computed < segment[1] / 2, computed)


async def rewrite_tenants_slowly(faults: Faults) -> None:
    """A script writes the same tenants again, in place, and takes half a second for each. No
    request begins meanwhile, since nothing says whether a key that is missing still works."""
    fleet = faults.fleet
    markers = cold_prompts(faults, len(fleet.of("worker")), 8000)
    async with faults.silent():
        with with_room(faults, "a slow rewrite of the tenants file"):
            streams = ask_all(faults, markers, max_tokens=7 * DECODE_TOKENS_PER_S)
            await asyncio.sleep(2)
            with faults.during(Fault("rewrite the tenants")), fleet.tenants.open("w") as file:
                # The tenants with streams come last, and so are missing for longest.
                for entry in reversed(fleet.tenant_entries(fleet.keys)):
                    print(entry, end="", file=file, flush=True)
                    await asyncio.sleep(0.5)
            await asyncio.gather(streams, asyncio.sleep(RELOAD_SECONDS))
            again = await ask_all(faults, markers)
    computed = [computed_of(attempt, m.segment) for attempt, m in zip(again, markers, strict=True)]
    faults.audit("storage", "a slow rewrite keeps every cache", max(computed) < 4000, computed)
