"""Open-loop traffic: a shared system prompt, then often a repository, then a fresh question.

Repositories come and go, and recent ones are the popular ones, so at any moment some are cold, some
are in fast memory and some are only in the store. Every tenant sends the same repositories.
"""

import asyncio
import json
import random
import sys
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from pathlib import Path

from prompts import FRAMED_TOKENS, Segment
from record import Row

COMPUTE_PACE = 15_000
SUSTAINED = {"light": 0.93, "full": 0.77, "bridged": 0.7}
"""The part of its ceiling that each kind of fleet sustains."""
SYSTEM_TOKENS = 6000
LONG_ANSWER = 120
SALT = "salt-that-must-stay-private"


class Mix:
    def __init__(self, seed: str, tenants: Sequence[str], workers: int, question: int) -> None:
        self.seed, self.tenants, self.question = seed, list(tenants), question
        self.random = random.Random(seed)
        # How requests are worded has its own draws, so that it has no effect on the load.
        self.wording = random.Random(f"{seed}/wording")
        self.apis: list[str] = []
        """The other APIs in which a chat may be sent."""
        self.choice_of_api = random.Random(f"{seed}/api")
        self.has_chats = self.has_stops = False
        self.long_answers = 0.0
        """The share of requests that are streams of `LONG_ANSWER` tokens."""
        self.system: Segment = (f"open<{seed}/system", SYSTEM_TOKENS)
        # Each kind's tokens, its chance of being new, and how many of the latest are in use.
        self.kinds = {
            "small": (2048, 0.02, 4 * workers),
            "large": (30_000, 0.012, 2 + workers // 3),
        }
        self.newest: Counter[str] = Counter()
        self.count = 0

    def fresh(self, tokens: int, head: str = "open") -> Segment:
        """A whole prompt, or with another `head` the end of one."""
        self.count += 1
        name = f"{self.seed}/{self.count}"
        return (f"{head}<{name}>close" if tokens >= FRAMED_TOKENS else name, tokens)

    def stops(self) -> list[str]:
        """Most tokens could begin one of these, and so are held back. One in eight ends it."""
        pairs = (self.wording.choices("0123456789abcdef", k=2) for _ in range(24))
        return [(" " if number else "").join(pair) for number, pair in enumerate(pairs)]

    def plain(self, tenant: str, segments: list[Segment]) -> Row:
        request = {"tenant": tenant, "salt": "", "segments": segments, "max_tokens": 1}
        return request | {"stream": True, "form": "ids", "spin": self.random.randrange(720)}

    def draw(self, is_flood: bool = False) -> Row:
        """A flood has its own repositories. If it aged the others, they would be cold after it."""
        rng = self.random
        weights = [0.5**rank for rank in range(len(self.tenants))]
        segments = [self.system]
        if kind := rng.choices([None, "small", "large"], [36, 60, 4])[0]:
            tokens, novelty, window = self.kinds[kind]
            family = f"flood/{kind}" if is_flood else kind
            self.newest[family] += rng.random() < novelty
            age = int((window + 1) ** rng.random()) - 1
            segments.append((f"turn<{self.seed}/{family}/{self.newest[family] - age}", tokens))
        # A question is a message of its own, or goes on from the last.
        head = self.wording.choice(["turn", ""])
        segments.append(self.fresh(rng.randint(1, 2 * self.question), head))
        tenant = self.tenants[0] if is_flood else rng.choices(self.tenants, weights)[0]
        request = self.plain(tenant, segments)
        request["max_tokens"] = tokens = rng.choice([1, 2, 3, 4, 6, 12])
        request["stream"] = rng.random() < 0.6
        if rng.random() < 0.25:
            can_chat = self.has_chats and segments[-1][1] >= FRAMED_TOKENS
            request["form"] = "chat" if can_chat and self.wording.random() < 0.6 else "text"
        if self.has_stops and self.wording.random() < 0.15:
            request["stop"] = self.stops()
        if self.long_answers and self.wording.random() < self.long_answers:
            request |= {"max_tokens": LONG_ANSWER, "stream": True}
        match rng.randrange(100):
            case 0:
                request["leave"] = {"seconds": rng.uniform(0.001, 0.3)}
            case 1 | 2 | 3 if request["stream"]:
                request["leave"] = {"tokens": rng.randint(1, tokens), "resume": rng.random() < 0.8}
            case 4:
                request |= {"fields": {"n": 2}, "invalid": True}
            case 5 | 6 if kind != "large":
                request["salt"] = SALT
            case 7 | 8:
                request["fields"] = {"tenant": self.tenants[-1], "user": self.tenants[-1]}
        if request["form"] == "chat" and "fields" not in request:
            request["form"] = self.api_for(request)
        return request

    def api_for(self, chat: Row) -> str:
        """Messages need one from a user, and Responses have no `stop`."""
        has_user = any(id.startswith("turn<") for id, _ in chat["segments"])
        fits = {"messages": has_user, "responses": "stop" not in chat}
        return self.choice_of_api.choice(["chat", *(api for api in self.apis if fits[api])])

    def never_seen_mean(self, requests: int = 40_000) -> float:
        """Uses the mix up. The first quarter warms an imaginary cache."""
        seen, total = set(), 0
        for number in range(-requests // 3, requests):
            request = self.draw()
            for id, tokens in [] if "invalid" in request else request["segments"]:
                key = (request["tenant"], request["salt"], id)
                total += tokens if key not in seen and number >= 0 else 0
                seen.add(key)
        return total / requests


class Traffic:
    """Deals requests out to client processes, since one Python process cannot send them all."""

    def __init__(self, mix: Mix, rate: float) -> None:
        self.mix, self.rate = mix, rate
        self.flood = 0.0
        """Requests a second that the first tenant sends on top."""

    async def run(self, settings: Row, processes: int, stop: asyncio.Event) -> None:
        program, pipe = str(Path(__file__).with_name("client.py")), asyncio.subprocess.PIPE
        # Linux divides busy cores between sessions. Each node has one, and so must each client.
        start = partial(asyncio.create_subprocess_exec, start_new_session=True)
        children = [await start(sys.executable, program, stdin=pipe) for _ in range(processes)]
        pipes = [child.stdin for child in children if child.stdin]
        for client in pipes:
            client.write(json.dumps(settings).encode() + b"\n")
        await asyncio.sleep(0.5)
        rng, due = self.mix.random, time.time()
        while not stop.is_set():
            await asyncio.sleep(0.004)
            rate, now = self.rate + self.flood, time.time()
            due = due if rate else now
            while due < now:
                due += rng.expovariate(rate)
                request = self.mix.draw(is_flood=rng.random() * rate < self.flood)
                request["due"] = now
                rng.choice(pipes).write(json.dumps(request).encode() + b"\n")
        for client in pipes:
            client.close()
        if any([await child.wait() for child in children]):
            raise RuntimeError("a client process failed")


async def under_load(
    plan: Awaitable[None],
    send: Callable[[asyncio.Event], Coroutine[None, None, None]],
    chores: Sequence[Coroutine[None, None, None]],
) -> None:
    """Open requests end even if the plan fails. Hits on a prompt that is missing from the record
    would look like hits on another tenant's."""
    stop, planning = asyncio.Event(), asyncio.ensure_future(plan)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(send(stop))
        running = [tasks.create_task(chore) for chore in chores]
        await asyncio.wait([planning])
        stop.set()
        for chore in running:
            chore.cancel()
    planning.result()
