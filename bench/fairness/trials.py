"""The trials. Each starts a cluster, records its clients, and returns one row of figures."""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import check_answers
import cluster
import engines
import flood
from client import Client
from hogs import LONGEST_ANSWER, Hog
from prompts import BLOCK, Segment, vocabulary
from record import Record, Recorder, Row, Verdict
from traffic import COMPUTE_PACE, SYSTEM_TOKENS

P90_LIMIT_MS, P99_LIMIT_MS = 100, 500
LEAST_PINNED = 0.9
LEAST_EVENNESS = 0.8
"""The emptiest worker's answers over the fullest's, once the fleet takes no more."""


@dataclass
class Bench:
    program: str
    folder: Path
    workers: int
    seconds: float
    seed: str
    flags: list[str]
    busy: int
    """The tenants that the flood is divided between."""
    context: int
    """The tokens of each of the quiet tenant's openings."""
    quiet_rate: float
    """Its requests a second, for each worker."""
    head_start: float
    """The seconds for which the flood runs before the quiet tenant is timed."""
    blocks: int
    is_bridged: bool
    """Each worker is a bridge and a batching engine, which keeps its own paces."""
    seats: int
    bridge_flags: list[str]

    @contextlib.asynccontextmanager
    async def fleet(self, workers: int, speed: float, decode: float) -> AsyncIterator[Client]:
        """`decode` is each answer's tokens a second, or 0 if decoding is free."""
        flags = ["--workers=0", "--stores=0"] if self.is_bridged else [f"--workers={workers}"]
        flags += ["--routers=2", "--profile=light", f"--speed={speed}"]
        flags += [f"--blocks-per-worker={self.blocks}", "--log=warn", *self.flags]
        flags += [f"--decode-tokens-per-s={decode / speed}"] if decode else []
        keys = {name: f"sk-{name}" for name in ["quiet", *(f"hog{n}" for n in range(self.busy))]}
        bridges = workers if self.is_bridged else 0
        with (
            cluster.up(*flags, tenants=keys, program=self.program) as up,
            engines.bridged(up, self.program, bridges, self.blocks, self.seats, self.bridge_flags),
        ):
            shared = {"model": "stand-in", **await vocabulary(up.routers[0].url, keys["quiet"])}
            recorder = Recorder(self.folder)
            facts = {"profile": "light", "speed": speed, "decode": decode / speed}
            facts |= {"own_fleet": True, "bridged": self.is_bridged}
            recorder.write("setup", at=time.time(), **facts, **shared)
            routers = {router.name: router.url for router in up.routers}
            shared |= {"routers": routers, "keys": keys, "folder": str(self.folder)}
            yield Client(recorder, shared)

    def judge(self) -> tuple[list[Row], list[str]]:
        """Every request, and the breaches of the promises on answers and waits."""
        record, verdict = Record([self.folder]), Verdict()
        for attempt in (it for request in record.requests for it in request["attempts"]):
            # An engine's event may hold several tokens, and all of them have to be recomputed.
            if self.is_bridged and attempt["end"] == "left":
                attempt["events"] = len(attempt["text"]) // check_answers.TOKEN_CHARACTERS
        check_answers.check(record, verdict)
        found = verdict.breaches
        return record.requests, [b for topic in found if topic != "service" for b in found[topic]]


def request(tenant: str, segments: list[Segment], spin: int, **more: object) -> Row:
    row = {"tenant": tenant, "salt": "", "form": "ids", "stream": True, "spin": spin}
    return row | {"segments": segments, "max_tokens": 16} | more


def percentile(values: list[float], share: float) -> int | None:
    """In milliseconds, or None for an endless wait."""
    value = sorted(values)[math.ceil(share * len(values)) - 1]
    return None if value == math.inf else round(1000 * value)


@dataclass
class Worst:
    """What the other tenant sends."""

    tokens: int
    overload: float
    """An open loop's never-seen tokens, over the fleet's pace."""
    connections: int
    """A closed loop's, for each worker."""
    max_tokens: int = 1
    reads: bool = True
    speed: float = 1
    """Raised where memory has to fill early in the trial."""
    decode: float = 50


WORST = {
    "long-prompts": Worst(30_000, overload=4, connections=8),
    "huge-prompts": Worst(200_000, overload=4, connections=3),
    "tiny-prompts": Worst(50, overload=1.5, connections=64),
    "full-seats": Worst(100, 0.2, 96, max_tokens=400),
    "long-answers": Worst(16_000, 2, 80, LONGEST_ANSWER, speed=5),
    "unread-streams": Worst(2_000, 1, 500, LONGEST_ANSWER, reads=False, speed=5, decode=0),
}
HOG_PROCESSES = 2


async def send_quietly(bench: Bench, client: Client, openings: list[list[Segment]]) -> None:
    """An editor's traffic: a known opening, now and then a new file, and a fresh question."""
    await asyncio.sleep(bench.head_start)
    rng, due, end = random.Random(bench.seed), time.time(), time.time() + bench.seconds
    async with asyncio.TaskGroup() as tasks:
        while (due := due + rng.expovariate(bench.quiet_rate * bench.workers)) < end:
            await asyncio.sleep(due - time.time())
            fresh = rng.randint(1, 840) + 2048 * (rng.random() < 0.03)
            segments = [*rng.choice(openings), (f"question/{due}", fresh)]
            tasks.create_task(client.send(request("quiet", segments, rng.randrange(720), due=due)))


async def quiet_tenant(worst: Worst | None, is_open: bool, bench: Bench) -> Row:
    speed, decode = (worst.speed, worst.decode) if worst and not bench.is_bridged else (1, 50)
    pace, seconds = COMPUTE_PACE * speed, bench.head_start + bench.seconds
    async with bench.fleet(bench.workers, speed, decode) as client:
        files = (bench.context - SYSTEM_TOKENS) // BLOCK * BLOCK
        openings = [[("system", SYSTEM_TOKENS), (f"repository/{n}", files)] for n in range(4)]
        for number, opening in enumerate(openings):
            await client.send(request("quiet", opening, number))
        await asyncio.sleep(1)
        hogs = []
        if worst:
            parts = max(HOG_PROCESSES, bench.busy)
            hog = Hog("", seconds, worst.tokens, worst.max_tokens, worst.reads)
            if is_open:
                hog.rate = worst.overload * bench.workers * pace / worst.tokens / parts
            else:
                hog.connections = math.ceil(worst.connections * bench.workers / parts)
            each = [replace(hog, tenant=f"hog{n % bench.busy}") for n in range(parts)]
            hogs = [
                flood.run(each[n::HOG_PROCESSES], client.settings) for n in range(HOG_PROCESSES)
            ]
        await asyncio.gather(send_quietly(bench, client, openings), *hogs)

    requests, breaches = bench.judge()
    quiet = [r for r in requests if "due" in r]
    # A request that had to be sent again counts as refused.
    waits = [
        max(0, first["head"] - r["due"] - r["segments"][-1][1] / pace)
        if (first := r["attempts"][0])["end"] == "whole"
        else math.inf
        for r in quiet
    ]
    statuses = Counter(r["attempts"][-1].get("status") for r in requests if "is_hog" in r)
    served = (r for r in requests[len(openings) :] if r["attempts"][-1].get("status") == 200)
    used = sum(r["segments"][-1][1] for r in served) / seconds / bench.workers / pace
    row: Row = {"requests": len(quiet), "refused": waits.count(math.inf), "breaches": breaches}
    row |= {f"p{n}_ms": percentile(waits, n / 100) for n in (50, 90, 99)}
    row |= {"hog_accepted": statuses[200], "hog_refused": statuses[429] + statuses[503]}
    row["pace_used"] = round(used, 2)
    row["client_lag_p99_ms"] = percentile([r["at"] - r["due"] for r in quiet], 0.99)
    is_served = not (row["refused"] or breaches)
    return row | {
        "met": is_served and row["p90_ms"] < P90_LIMIT_MS and row["p99_ms"] < P99_LIMIT_MS
    }


async def pinning(load: float, bench: Bench) -> Row:
    """Answers that never end arrive at `load` of the fleet's pace, until a fifth too many came."""
    workers, speed, prefix, own = 2 * bench.workers, 20, 30_000, 4_800
    can_pin = workers * ((bench.blocks - prefix // BLOCK) // (own // BLOCK))
    rate, count = load * workers * speed * COMPUTE_PACE / own, round(1.2 * can_pin)
    async with bench.fleet(workers, speed, decode=2) as client, asyncio.TaskGroup() as tasks:
        await client.send(request("hog0", [("prefix", prefix)], 0, max_tokens=1))
        start = time.time()
        # The last to come is answered or refused before any client leaves.
        end = start + count / rate + check_answers.WAIT_LIMIT + 1
        for number in range(count):
            await asyncio.sleep(start + number / rate - time.time())
            fields = {"max_tokens": LONGEST_ANSWER, "leave": {"seconds": end - time.time()}}
            segments = [("prefix", prefix), (f"own/{number}", own)]
            tasks.create_task(client.send(request("hog0", segments, number, **fields)))

    requests, breaches = bench.judge()
    attempts = [r["attempts"][0] for r in requests[1:]]
    held = [a["worker"] for a in attempts if a.get("status") == 200 and a["end"] == "left"]
    refusals = (n for n, attempt in enumerate(attempts) if attempt["end"] == "refused")

    def evenness(holders: list[str]) -> float:
        counts = Counter(holders).values()
        return round(min(counts) / max(counts), 2) if len(counts) == workers else 0

    row: Row = {"can_pin": can_pin, "pinned": len(held), "share": round(len(held) / can_pin, 3)}
    row |= {"first_refusal_at": round(next(refusals, count) / can_pin, 2), "breaches": breaches}
    row |= {"evenness_half_full": evenness(held[: can_pin // 2]), "evenness_full": evenness(held)}
    is_used = min(row["share"], row["first_refusal_at"]) >= LEAST_PINNED
    return row | {"met": is_used and row["evenness_full"] >= LEAST_EVENNESS and not breaches}


TRIALS: dict[str, Callable[[Bench], Coroutine[None, None, Row]]] = {
    "alone": partial(quiet_tenant, None, False),
    **{
        f"{name}-{loop}": partial(quiet_tenant, worst, loop == "open")
        for name, worst in WORST.items()
        for loop in ("open", "closed")
    },
    "pinning-slowly": partial(pinning, 0.1),
    "pinning-quickly": partial(pinning, 0.5),
}
