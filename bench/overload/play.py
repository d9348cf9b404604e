"""Plays one case on a fresh cluster. Clients retry as the SDKs do, and then give up."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path

import cluster
from cases import RUN_S, SHOCK_FROM, SHOCK_TO, Case, Crowd
from client import Client, sdk_wait
from prompts import BLOCK, Segment, length, vocabulary
from record import Recorder, Row
from traffic import COMPUTE_PACE


@dataclass
class Try:
    crowd: Crowd
    is_cached: bool
    """The fleet has computed all but its last segment, and lost nothing since."""
    sent: float
    took: float
    new_tokens: int
    computed: int | None
    """None if it was refused."""


@dataclass
class Run:
    case: Case
    client: Client
    start: float = 0
    tries: list[Try] = field(default_factory=list)
    computed: float = 0
    """By the workers' own count."""
    contexts: dict[str, int] = field(default_factory=dict)
    """The cached tokens of each live conversation."""
    lost_tokens: int = 0

    async def until(self, second: float) -> None:
        await asyncio.sleep(self.start + second - time.time())

    async def send(self, tenant: str, segments: list[Segment], answer: int) -> Row:
        row = {"tenant": tenant, "salt": "", "form": "ids", "stream": True, "max_tokens": answer}
        row |= {"segments": list(segments), "spin": random.randrange(720)}
        # The client would otherwise take a long answer for a hang.
        row["leave"] = {"seconds": RUN_S}
        return dict((await self.client.send(row))["attempts"][-1])

    async def ask(self, crowd: Crowd, tenant: str, name: str, segments: list[Segment]) -> bool:
        for retries in range(crowd.tries):
            if (sent := time.time() - self.start) > RUN_S:
                break
            is_cached = name in self.contexts or crowd.prefix > 0
            got = await self.send(tenant, segments, crowd.answer)
            computed = got["sources"]["computed"] if got["end"] == "whole" else None
            took = (got.get("head") or got["ended"]) - self.start - sent
            self.tries.append(Try(crowd, is_cached, sent, took, segments[-1][1], computed))
            if computed is not None:
                return True
            await asyncio.sleep(sdk_wait(got.get("retry", [None] * 2)[1], retries))
        return False

    async def converse(self, crowd: Crowd, name: str) -> None:
        rng = random.Random(name)
        tenant = f"{crowd.name}-{rng.randrange(crowd.tenants)}"
        segments = [("prefix", crowd.prefix)] if crowd.prefix else []
        for turn in range(crowd.turns + 1):
            tokens = rng.randint(*(crowd.step if turn else crowd.opening))
            segments.append((f"{name}/{turn}", round(tokens / BLOCK) * BLOCK))
            if not await self.ask(crowd, tenant, name, segments) or turn == crowd.turns:
                break
            self.contexts[name] = length(segments)
            await asyncio.sleep(rng.uniform(1, 3))
        self.contexts.pop(name, None)

    async def offer(self, crowd: Crowd, seed: str) -> None:
        rng, at, most = random.Random(seed), 0.0, max(crowd.loads)
        tokens = (sum(crowd.opening) + crowd.turns * sum(crowd.step)) / 2
        rate = most * self.case.workers * COMPUTE_PACE / tokens
        async with asyncio.TaskGroup() as conversations:
            while (at := at + rng.expovariate(rate)) < RUN_S:
                if rng.uniform(0, most) < crowd.loads[SHOCK_FROM <= at < SHOCK_TO]:
                    await self.until(at)
                    conversations.create_task(self.converse(crowd, f"{seed}/{at}"))

    async def lose(self, up: cluster.Cluster, stack: contextlib.ExitStack) -> None:
        """Kills the nodes that the case loses, and starts them again empty."""
        losses = {"restart": up.workers + up.stores, "half": up.workers[::2]}
        lost = losses.get(self.case.aim, [])
        await self.until(SHOCK_FROM)
        self.computed += computed_by(lost)
        for node in lost:
            os.kill(node.pid, signal.SIGKILL)
        await self.until(SHOCK_TO if self.case.aim == "half" else SHOCK_FROM + 0.5)
        if self.case.aim == "restart":
            self.lost_tokens, self.contexts = sum(self.contexts.values()), {}
        for node in lost:
            if node.role == "store":
                shutil.rmtree(node.data)
            again = stack.enter_context(subprocess.Popen(node.argv, stderr=subprocess.DEVNULL))
            stack.callback(again.kill)


def computed_by(nodes: list[cluster.Node]) -> float:
    pages = (node.call("/metrics").text for node in nodes if node.role == "worker")
    lines = (line for page in pages for line in page.splitlines())
    name = 'quillpath_worker_tokens_total{source="computed"}'
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


async def play(case: Case, program: str, seed: str, folder: Path) -> Run:
    crowds = {f"{it.name}-{n}": it for it in reversed(case.crowds) for n in range(it.tenants)}
    keys = {name: f"sk-{name}" for name in crowds}
    entries = (f'[tenants.{n}]\nkeys = ["{keys[n]}"]\n{it.entry}\n' for n, it in crowds.items())
    (folder / "tenants.toml").write_text("".join(entries))
    flags = [f"--workers={case.workers}", f"--blocks-per-worker={case.blocks}", "--routers=2"]
    flags += [f"--store-blocks={4 * case.workers * case.blocks}"]
    flags += [f"--decode-tokens-per-s={case.decode}"]
    flags += ["--stores=1", "--profile=light", "--log=error", f"--tenants={folder}/tenants.toml"]
    with cluster.up(*flags, program=program) as up, contextlib.ExitStack() as restarted:
        words = await vocabulary(up.routers[0].url, next(iter(keys.values())))
        shared, recorder = {"model": "stand-in", **words}, Recorder(folder)
        facts = {"profile": "light", "speed": 1, "own_fleet": True, "bridged": False}
        recorder.write("setup", at=time.time(), decode=case.decode, **facts, **shared)
        routers = {router.name: router.url for router in up.routers}
        run = Run(case, Client(recorder, shared | {"routers": routers, "keys": keys}))
        for name, crowd in crowds.items():
            if crowd.prefix:
                await run.send(name, [("prefix", crowd.prefix)], 1)
        run.computed, run.start = -computed_by(up.workers), time.time()
        offers = (run.offer(crowd, f"{seed}/{n}") for n, crowd in enumerate(case.crowds))
        await asyncio.gather(run.lose(up, restarted), *offers)
        run.computed += computed_by(up.workers)
    return run
