"""Plants marker prompts, and asks routers whom they credit and holders what they really hold."""

import asyncio
import contextlib
import json
import os
import time
from collections.abc import AsyncIterator, Coroutine
from dataclasses import dataclass, field
from typing import Any

import web
from client import Client
from model import Segment
from record import Recorder, Row
from traffic import SALT, Mix

WORDS = """the of to and in is for that if it with as be this not on or by an are from at we can
will you all self return let use else true false type class import new value name data key error
result list index size file path line text read write open close start end next time"""
# Two whole chunks, which is the least that a router must credit a store with, and a bit.
MARKER_TOKENS = 2100
# A node that takes longer than this over /explain is noted as not answering.
ANSWER_SECONDS = 1.5


@dataclass
class Endpoint:
    role: str
    admin: str
    url: str = ""


@dataclass
class Marker:
    tenant: str
    segment: Segment
    worker: str = ""
    salt: str = ""
    nature: str = "planted"
    """`planted` once, `hot` in most requests, or a `stranger`'s that is not yet sent."""
    name: str = field(default_factory=lambda: os.urandom(6).hex())
    last_credited: float = field(default_factory=time.time)


async def alphabet(url: str, key: str) -> Row:
    """256 words of one token each, so that a prompt can be sent as text or as ids."""

    async def tokenize(text: str) -> list[int]:
        body = {"prompt": text, "add_special_tokens": False}
        return list(json.loads(await web.call(url + "/tokenize", key, body))["tokens"])

    found = {f" {word}": await tokenize(f" {word}") for word in WORDS.split()}
    words = ([word for word, tokens in found.items() if len(tokens) == 1] * 256)[:256]
    return {"words": words, "alphabet": [found[word][0] for word in words]}


class Watch:
    def __init__(self, client: Client, mix: Mix, nodes: dict[str, Endpoint], token: str) -> None:
        self.client, self.mix, self.nodes, self.token = client, mix, nodes, token
        self.recorder: Recorder = client.recorder

    def named(self, role: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node.role == role]

    async def admin(self, node: str, path: str, body: Any = None, seconds: float = 10) -> str:
        return await web.call(self.nodes[node].admin + path, self.token, body, seconds)

    async def metric(self, node: str, name: str) -> float:
        lines = (await self.admin(node, "/metrics")).splitlines()
        return sum(float(x.split()[-1]) for x in lines if x.startswith(f"quillpath_{name}"))

    async def ask(self, tenant: str, segment: Segment, **extra: Any) -> Row:
        """The last attempt at a one-token request."""
        request = await self.client.send(self.mix.plain(tenant, [segment]) | extra)
        return dict(request["attempts"][-1])

    async def plant(self, tokens: int = MARKER_TOKENS) -> Marker:
        """If the request is refused, the marker has no worker."""
        tenant, segment = self.mix.random.choice(self.mix.tenants), self.mix.fresh(tokens)
        return Marker(tenant, segment, (await self.ask(tenant, segment)).get("worker", ""))

    def question(self, marker: Marker) -> bytes:
        fields = {"tenant": marker.tenant, "cache_salt": marker.salt}
        return self.client.body([marker.segment], False, fields)

    async def explain(self, node: str, question: bytes) -> Row:
        """The `ranges` that are held, and those `coming` from work in flight."""
        try:
            answer = json.loads(await self.admin(node, "/explain", question, ANSWER_SECONDS))
        except web.BROKEN:
            return {"ranges": None, "coming": []}
        return {
            name: [(r["node"], r["from_block"], r["to_block"]) for r in answer.get(key, [])]
            for name, key in [("ranges", "holders"), ("coming", "in_flight")]
        }

    @contextlib.asynccontextmanager
    async def following(self, marker: Marker, period: float) -> AsyncIterator[None]:
        """Samples every router, and each holder from when it is first named."""
        question = self.question(marker)
        polls: dict[str, asyncio.Task[None]] = {}

        def include(node: str) -> None:
            if node in self.nodes and node not in polls:
                polls[node] = asyncio.create_task(poll(node))

        async def poll(node: str) -> None:
            while True:
                row: Row = {"marker": marker.name, "nature": marker.nature, "node": node}
                row["asked"] = time.time()
                row |= await self.explain(node, question) | {"answered": time.time()}
                if self.nodes[node].role != "router":
                    self.recorder.write("holding", role=self.nodes[node].role, **row)
                    # A prefix that the whole fleet holds must not cost more than one on a few.
                    await asyncio.sleep(period * max(1, len(polls) / 8))
                    continue
                if row["ranges"] is not None:
                    self.recorder.write("credit", **row)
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
                        await self.admin(marker.worker, "/reset_prefix_cache", b"")
                    await asyncio.sleep(7)
                while not evict and time.time() < min(start + 90, marker.last_credited + 1):
                    await asyncio.sleep(0.5)

    async def follow_system_prompt(self) -> None:
        opening = (self.mix.system[0], MARKER_TOKENS)
        async with self.following(Marker(self.mix.tenants[0], opening, nature="hot"), 0.15):
            await asyncio.Event().wait()

    async def send_twins(self) -> None:
        """One prompt from its owner, another tenant, another salt, and then its owner again."""
        while True:
            marker = await self.plant()
            other = self.mix.random.choice([t for t in self.mix.tenants if t != marker.tenant])
            stranger = self.mix.random.choice([(other, ""), (marker.tenant, SALT)])
            twin = Marker(stranger[0], marker.segment, marker.worker, stranger[1], "stranger")
            await asyncio.sleep(1)
            async with self.following(twin, 1):
                await asyncio.sleep(0.5)
            await self.ask(twin.tenant, twin.segment, salt=twin.salt)
            if marker.worker:
                await self.ask(marker.tenant, marker.segment, repeat=True)
            await asyncio.sleep(1)

    def chores(self, evict: bool = False) -> list[Coroutine[None, None, None]]:
        """What runs beside the traffic for the whole of a run."""
        followers = [self.follow_to_eviction(evict and number == 0) for number in range(3)]
        return [self.follow_system_prompt(), self.send_twins(), *followers]
