"""Faults in which nodes are alive but short of something, and failures that come together."""

import asyncio
import contextlib
import signal
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager
from itertools import product

from check_answers import WAIT_LIMIT
from faults import Faults, names
from fleet import BLOCKS_PER_WORKER, DECODE_TOKENS_PER_S, HOG, Node
from hogs import LONGEST_ANSWER, Hog
from links import losing
from prompts import BLOCK
from record import Fault, Row
from traffic import COMPUTE_PACE, LONG_ANSWER
from watch import Marker

Failure = Callable[..., AbstractAsyncContextManager[None]]
# The longest that gets no time for its compute, one between, and the longest that is served.
LONG_PROMPTS = [45_000, 120_000, 262_144]
# Each kind's prompt, answer, connections a worker, and seconds. Long answers pin twice the fleet's
# fast memory, which takes half a minute to fill.
HOGS = {
    "tiny-prompts": (50, 1, 16, 8),
    "long-prompts": (30_000, 1, 4, 12),
    "long-answers": (16_000, LONGEST_ANSWER, 2 * BLOCKS_PER_WORKER * BLOCK // 16_000, 40),
}


@contextlib.asynccontextmanager
async def starved(nodes: list[Node], share: float, period: float) -> AsyncIterator[None]:
    """Lets the nodes run for only a `share` of each period, as a CPU quota does."""

    async def ration() -> None:
        while True:
            for number, part in [(signal.SIGSTOP, 1 - share), (signal.SIGCONT, share)]:
                for node in nodes:
                    node.signal(number)
                await asyncio.sleep(part * period)

    rationing = asyncio.create_task(ration())
    try:
        yield
    finally:
        if rationing.done():
            rationing.result()
        rationing.cancel()
        for node in nodes:
            node.signal(signal.SIGCONT)


async def starve(faults: Faults, role: str) -> None:
    """A router gets more, since its clients go on sending to it."""
    share, period = (0.3, 0.1) if role == "router" else (0.04, 0.5)
    async with faults.victim(role) as node:
        with faults.during(Fault("starve", [node.name], "starved")):
            async with starved([node, *faults.fleet.engines([node])], share, period):
                await faults.hold(12)


async def starve_busy_worker(faults: Faults) -> None:
    """On an idle fleet, a worker is starved while it computes a prompt, and another while it
    decodes an answer of five seconds. Both jobs must be moved."""
    mix, tokens = faults.traffic.mix, 5 * DECODE_TOKENS_PER_S
    async with faults.quiet():
        for prompt, answer in [(30_000, 1), (8_000, tokens)]:
            marker = Marker(mix.tenants[0], mix.fresh(prompt))
            asking = asyncio.create_task(
                faults.watch.ask(marker.tenant, marker.segment, max_tokens=answer)
            )
            await asyncio.sleep(0.3)
            workers = await computing(faults, marker)
            await asyncio.sleep(0.5)
            with faults.during(Fault("starve", names(workers), "starved")):
                async with starved(workers, 0.04, 0.5):
                    attempt = await asking
            own = prompt / COMPUTE_PACE + answer / DECODE_TOKENS_PER_S
            seconds = attempt["ended"] - attempt["sent"]
            is_moved = attempt["end"] == "whole" and seconds < own + WAIT_LIMIT
            detail = f"{attempt['end']} after {seconds:.1f} s, for {own:.1f} s of work"
            faults.audit("waits", "a job leaves a starved worker", is_moved, detail)
            await asyncio.sleep(2)


async def lose_packets_of(faults: Faults, role: str) -> None:
    async with faults.victim(role) as node:
        await lose(faults, [node], node, faults.rng.choice([5, 10, 20]))


async def lose_packets(faults: Faults) -> None:
    await lose(faults, faults.fleet.of("worker") + faults.fleet.of("store"), None, 2)


async def lose(faults: Faults, affected: list[Node], node: Node | None, percent: int) -> None:
    with faults.during(Fault(f"lose {percent}% of packets", names(affected), "slowed")):
        async with losing(percent, node) as dropped:
            await faults.hold(10)
    faults.audit("harness", "packets are lost", sum(dropped) > 0)


@contextlib.contextmanager
def at_part_of_the_load(faults: Faults, part: float) -> Iterator[None]:
    rate = faults.traffic.rate
    faults.traffic.rate = part * rate
    yield
    faults.traffic.rate = rate


async def beside_hog(faults: Faults, kind: str) -> None:
    """A fifth tenant sends in a closed loop. The others keep under a fifth of the fleet each, so
    there is room for them."""
    tokens, answer, connections, seconds = HOGS[kind]
    hog = Hog(
        HOG, seconds, tokens, answer, connections=connections * len(faults.fleet.of("worker"))
    )
    with at_part_of_the_load(faults, 0.4):
        await asyncio.sleep(2)
        with faults.during(Fault(f"hog of {kind}")):
            await hog.run(faults.watch.client.settings)
        await asyncio.sleep(2)
    # The hog has displaced everyone's blocks, which now have to be read or computed again.
    with faults.during(Fault("after a hog", room=False)):
        await asyncio.sleep(0)


async def fail_together(faults: Faults, fail: Failure) -> None:
    """Every store and half the workers fail under long streams. The rest cannot carry the
    load, but can finish those streams."""
    workers, mix = faults.fleet.of("worker"), faults.traffic.mix
    victims = faults.rng.sample(workers, len(workers) // 2) + faults.fleet.of("store")
    # Each of these has a context of its own, which is lost with its worker.
    contexts = [(faults.rng.choice(mix.tenants), mix.fresh(36_000)) for _ in workers]
    asks = (faults.watch.ask(*context, max_tokens=2 * LONG_ANSWER) for context in contexts)
    mix.long_answers, streams = 0.15, asyncio.gather(*asks)
    with faults.during(Fault("long streams begin", room=False)), at_part_of_the_load(faults, 0.4):
        await asyncio.sleep(7)
    mix.long_answers = 0
    async with fail(victims, "stores and workers fail", room=False):
        await faults.hold(14)
    with faults.during(Fault("catching up", room=False)):
        await streams


async def heal_late(faults: Faults) -> None:
    """A router is cut off until just before its streams' deadline, when new requests are waiting
    too. One that is unstreamed has just been computed, and is being decoded."""
    mix, router = faults.traffic.mix, faults.fleet.of("router")[0]
    for seconds in (7.6, 8.2, 8.8):
        fields = {"stream": False, "max_tokens": 24, "spin": 0}
        asking = asyncio.create_task(faults.watch.ask(mix.tenants[1], mix.fresh(40_000), **fields))
        await asyncio.sleep(4.2)
        await faults.cut(router, faults.fleet.hosts, "both", [], seconds)
        await asking
        await asyncio.sleep(6)


async def computing(faults: Faults, marker: Marker) -> list[Node]:
    """The worker on which a router counts for a cold prompt."""
    question = faults.watch.question(marker)
    for router in faults.fleet.of("router"):
        if coming := (await faults.watch.explain(router.name, question))["coming"]:
            return [faults.fleet.nodes[coming[0][0]]]
    faults.audit("harness", "a long prompt is being computed", False, marker.segment)
    return []


async def computed(faults: Faults, marker: Marker, holders: list[Node]) -> float:
    """The seconds of compute in what these nodes hold of a prompt that nobody else has sent."""
    question = faults.watch.question(marker)
    rows = await asyncio.gather(*(faults.watch.explain(node.name, question) for node in holders))
    blocks = max((end for row in rows for *_, end in row["ranges"] or []), default=0)
    return float(blocks * BLOCK / COMPUTE_PACE)


def note_progress(faults: Faults, marker: Marker, seconds: float) -> None:
    faults.watch.recorder.write("progress", segment=marker.segment[0], seconds=seconds)


async def interrupt(faults: Faults, tokens: int, fail: Failure, part: float) -> None:
    """The worker of a cold prompt fails a `part` of the way through it."""
    mix = faults.traffic.mix
    marker = Marker(mix.tenants[0], mix.fresh(tokens))
    asking = asyncio.create_task(faults.watch.ask(marker.tenant, marker.segment))
    await asyncio.sleep(part * tokens / COMPUTE_PACE)
    workers = await computing(faults, marker)
    lost = await computed(faults, marker, workers)
    async with fail(workers, "interrupt"):
        await faults.hold()
    attempt = await asking
    again = attempt.get("sources", {}).get("computed", tokens) / COMPUTE_PACE
    note_progress(faults, marker, max(tokens / COMPUTE_PACE, lost + again))
    detail = f"{tokens} tokens, {attempt['end']} after {attempt['ended'] - attempt['sent']:.1f} s"
    faults.audit("answers", "a long prompt outlives its worker", attempt["end"] == "whole", detail)


async def interrupt_long_prompts(faults: Faults) -> None:
    for tokens, fail in product(LONG_PROMPTS, (faults.killed, faults.paused)):
        await interrupt(faults, tokens, fail, 1 / 3)


async def long_prompts_with_no_store(faults: Faults) -> None:
    """On an idle fleet, ten seconds of compute are lost for good."""
    stores = faults.fleet.of("store")
    async with faults.quiet(), faults.killed(stores, "kill the stores of an idle fleet"):
        await interrupt(faults, 180_000, faults.killed, 0.85)


async def long_prompts_in_overload(faults: Faults) -> None:
    """Large cold prompts of the tenant that floods must be computed, or refused in time."""
    mix, nodes = faults.traffic.mix, faults.fleet.of("worker") + faults.fleet.of("store")

    async def ask(delay: float) -> Row:
        await asyncio.sleep(delay)
        marker = Marker(mix.tenants[0], mix.fresh(200_000))
        attempt = await faults.watch.ask(marker.tenant, marker.segment)
        if attempt["end"] != "whole":
            note_progress(faults, marker, await computed(faults, marker, nodes))
        return attempt

    # Short prompts alone take a little more than the whole fleet.
    faults.traffic.flood = 1.4 * faults.sustained_rate - faults.traffic.rate
    with faults.during(Fault("mild overload", room=False)):
        start = time.time()
        await asyncio.gather(*map(ask, [0, 0.5, 1, 2, 4]))
        await asyncio.sleep(start + 10 - time.time())
    faults.traffic.flood = 0
    await asyncio.sleep(7)
