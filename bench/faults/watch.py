"""Plants marker prompts, and asks routers whom they credit and holders what they really hold."""

import asyncio
import contextlib
import json
import os
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Coroutine
from dataclasses import dataclass, field
from typing import Any

import web
from client import Client
from prompts import Segment
from record import Recorder, Row
from traffic import SALT, Mix

# Two whole chunks, which is the least that a router must credit a store with, and a bit.
MARKER_TOKENS = 2100
# A node that takes longer than this over /explain is noted as not answering.
ANSWER_SECONDS = 1.5
# The ends of attempts after which a worker may have computed some of the prompt.
CAUSES = ("silent", "failed", "link_lost", "slow")
LOSSES = [f'setbacks_total{{cause="{cause}"}}' for cause in CAUSES] + ["cell_retries_total"]


@dataclass
class Endpoint:
    role: str
    admin: str
    url: str = ""
    engine: str = ""
    """The URL of a bridge's engine."""


@dataclass
class Marker:
    tenant: str
    segment: Segment
    worker: str = ""
    salt: str = ""
    nature: str = "planted"
    """`planted` once, `hot` in most requests, or a `stranger`'s that is not yet sent."""
    manner: Row = field(default_factory=dict)
    """The form and the router in which it was sent."""
    engine_salt: str = ""
    name: str = field(default_factory=lambda: os.urandom(6).hex())
    last_credited: float = field(default_factory=time.time)


def total(metrics: str, *starts: str) -> float:
    return sum(float(line.split()[-1]) for line in metrics.splitlines() if line.startswith(starts))


class Watch:
    def __init__(self, client: Client, mix: Mix, nodes: dict[str, Endpoint], token: str) -> None:
        self.client, self.mix, self.nodes, self.token = client, mix, nodes, token
        self.recorder: Recorder = client.recorder
        self.may_probe = asyncio.Event()
        self.may_probe.set()

    def named(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node.role == role]

    async def admin(self, node: str, path: str, body: Any = None, seconds: float = 10) -> str:
        return await web.call(self.nodes[node].admin + path, self.token, body, seconds)

    async def hook(self, worker: str, path: str, body: Any = b"", seconds: float = 10) -> str:
        """Calls whatever has the worker's cache."""
        node = self.nodes[worker]
        return await web.call((node.engine or node.admin) + path, self.token, body, seconds)

    async def metric(self, node: str, *names: str, seconds: float = 10) -> float:
        text = await self.admin(node, "/metrics", seconds=seconds)
        return total(text, *(f"quillpath_{name}" for name in names))

    async def jobs_taken(self, worker: str) -> float:
        ended = (f'bridge_requests_total{{outcome="{how}"}}' for how in ("relayed", "failed"))
        return await self.metric(worker, "worker_jobs_taken", *ended)

    async def open_jobs(self, worker: str) -> float:
        jobs = await self.metric(worker, "worker_open_jobs", "bridge_requests_open")
        if self.nodes[worker].engine:
            jobs += total(await self.hook(worker, "/metrics", None), "vllm:num_requests")
        return jobs

    async def ask(self, tenant: str, segment: Segment, **extra: Any) -> Row:
        """The last attempt at a one-token request."""
        request = await self.client.send(self.mix.plain(tenant, [segment]) | extra)
        return dict(request["attempts"][-1])

    async def probe(self, tenant: str, segment: Segment, **extra: Any) -> Row:
        """Asks for a marker, once no fault needs the fleet to be silent."""
        await self.may_probe.wait()
        return await self.ask(tenant, segment, **extra)

    async def plant(self, tokens: int = MARKER_TOKENS) -> Marker:
        """If the request is refused, the marker has no worker."""
        tenant, segment = self.mix.random.choice(self.mix.tenants), self.mix.fresh(tokens)
        forms, wording = ["ids", "text", *["chat"] * 2 * self.mix.has_chats], self.mix.wording
        manner = {"form": wording.choice(forms), "spin": wording.randrange(720)}
        attempt = await self.probe(tenant, segment, **manner)
        worker, salt = attempt.get("worker", ""), attempt.get("engine_salt", "")
        return Marker(tenant, segment, worker, manner=manner, engine_salt=salt)

    def question(self, marker: Marker, of_engine: bool = False) -> bytes:
        tenant, salt = (
            ("default", marker.engine_salt) if of_engine else (marker.tenant, marker.salt)
        )
        return self.client.body([marker.segment], "ids", {"tenant": tenant, "cache_salt": salt})

    async def explain(self, node: str, question: bytes, of_engine: bool = False) -> Row:
        """The `ranges` that are held, and those `coming` from work in flight."""
        try:
            call = self.hook if of_engine else self.admin
            answer = json.loads(await call(node, "/explain", question, ANSWER_SECONDS))
        except web.BROKEN:
            return {"ranges": None, "coming": []}
        return {
            name: [(r["node"], r["from_block"], r["to_block"]) for r in answer.get(key, [])]
            for name, key in [("ranges", "holders"), ("coming", "in_flight")]
        }

    @contextlib.asynccontextmanager
    async def following(self, marker: Marker, period: float) -> AsyncIterator[None]:
        """Samples every router, and each holder from when it is first named. A store can evict a
        chunk and be sent it again within a period, so it is also sampled as it loses credit."""
        polls: dict[str, asyncio.Task[None]] = {}
        is_due: defaultdict[str, asyncio.Event] = defaultdict(asyncio.Event)

        def include(node: str) -> None:
            if node in self.nodes and node not in polls:
                polls[node] = asyncio.create_task(poll(node))

        async def poll(node: str) -> None:
            # A bridge knows only its mirror, so the engine is asked wherever its salt is known.
            of_engine = node == marker.worker and bool(marker.engine_salt)
            question = self.question(marker, of_engine)
            credited: set[tuple[str, int, int]] = set()
            while True:
                is_due[node].clear()
                row: Row = {"marker": marker.name, "nature": marker.nature, "node": node}
                row["asked"] = time.time()
                row |= await self.explain(node, question, of_engine) | {"answered": time.time()}
                row |= {"engine_salt": marker.engine_salt} if of_engine else {}
                if self.nodes[node].role != "router":
                    self.recorder.write("holding", role=self.nodes[node].role, **row)
                    # A prefix that the whole fleet holds must not cost more than one on a few.
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(period * max(1, len(polls) / 8)):
                            await is_due[node].wait()
                    continue
                if row["ranges"] is not None:
                    self.recorder.write("credit", **row)
                    withdrawn, credited = credited - set(row["ranges"]), set(row["ranges"])
                    for store in {holder for holder, _, _ in withdrawn} & set(self.named("store")):
                        is_due[store].set()
                for holder, _, _ in row["ranges"] or []:
                    marker.last_credited = row["asked"]
                    include(holder)
                await asyncio.sleep(period)

        for node in [marker.worker, *self.named("router"), *self.named("store")[:4]]:
            include(node)
        try:
            yield
        finally:
            for task in polls.values():
                if task.done():
                    task.result()
                task.cancel()

    async def follow_to_eviction(self, evict: bool) -> None:
        while True:
            marker = await self.plant()
            start = time.time()
            async with self.following(marker, 0.3):
                await asyncio.sleep(3)
                if evict and marker.worker in self.nodes:
                    with contextlib.suppress(*web.BROKEN):
                        await self.hook(marker.worker, "/reset_prefix_cache")
                    await asyncio.sleep(7)
                while not evict and time.time() < min(start + 90, marker.last_credited + 1):
                    await asyncio.sleep(0.5)

    async def follow_system_prompt(self) -> None:
        opening = (self.mix.system[0], MARKER_TOKENS)
        async with self.following(Marker(self.mix.tenants[0], opening, nature="hot"), 0.15):
            await asyncio.Event().wait()

    async def send_twins(self) -> None:
        """One body, at one router, from its owner, a stranger, and then its owner again. A chat
        is also sent with tools, which change its first token and none of its messages."""
        while True:
            marker = await self.plant()
            other = self.mix.random.choice([t for t in self.mix.tenants if t != marker.tenant])
            stranger = self.mix.random.choice([(other, ""), (marker.tenant, SALT)])
            twin = Marker(stranger[0], marker.segment, marker.worker, stranger[1], "stranger")
            await asyncio.sleep(1)
            async with self.following(twin, 1):
                await asyncio.sleep(0.5)
            await self.probe(twin.tenant, twin.segment, salt=twin.salt, **marker.manner)
            if marker.manner["form"] == "chat":
                settings = self.client.settings
                segments = [("tools<", len(settings["frames"]["tools"])), marker.segment]
                extra = {"segments": segments, "fields": {"tools": settings["tools"]}}
                await self.probe(marker.tenant, marker.segment, **marker.manner, **extra)
            if marker.worker:
                await self.probe(marker.tenant, marker.segment, repeat=True)
            await asyncio.sleep(1)

    async def count_losses(self, router: str) -> None:
        while True:
            with contextlib.suppress(*web.BROKEN):
                asked = time.time()
                count = await self.metric(router, *LOSSES, seconds=ANSWER_SECONDS)
                row = {"node": router, "asked": asked, "answered": time.time(), "count": count}
                self.recorder.write("losses", **row)
            await asyncio.sleep(0.25)

    def chores(self, evict: bool = False) -> list[Coroutine[None, None, None]]:
        """What runs beside the traffic for the whole of a run."""
        followers = [self.follow_to_eviction(evict and number == 0) for number in range(3)]
        counters = map(self.count_losses, self.named("router"))
        return [self.follow_system_prompt(), self.send_twins(), *followers, *counters]
