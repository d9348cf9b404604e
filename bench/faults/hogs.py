"""A tenant that does its worst, in an open or a closed loop. It ignores every hint to wait.

Run as a program, it reads the client's settings and then a `Hog` from standard input.
"""

import asyncio
import gc
import json
import os
import random
import resource
import sys
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path

from client import Client
from prompts import Segment
from record import Recorder, Row

LONGEST_ANSWER = 131_072
# One Python process cannot be refused much more often than this.
REFUSALS_PER_S = 400


@dataclass
class Hog:
    tenant: str
    seconds: float
    tokens: int
    """The never-seen tokens of each prompt, to within a quarter."""
    max_tokens: int = 1
    reads: bool = True
    rate: float = 0
    """Requests a second, in an open loop."""
    connections: int = 0
    """Requests at a time, in a closed loop."""
    prefix: list[Segment] = field(default_factory=list)

    async def run(self, settings: Row) -> None:
        """In a process of its own, so that it cannot delay the clients that are measured."""
        start = asyncio.create_subprocess_exec
        child = await start(sys.executable, __file__, stdin=asyncio.subprocess.PIPE)
        await child.communicate(json.dumps([settings, asdict(self)]).encode())
        if child.returncode:
            raise RuntimeError("a hog's process failed")

    async def send(self, client: Client) -> None:
        end = time.time() + self.seconds

        async def one() -> bool:
            tokens = round(self.tokens * random.uniform(0.75, 1.25))
            request: Row = {"tenant": self.tenant, "salt": "", "form": "ids", "is_hog": True}
            request |= {"segments": [*self.prefix, (os.urandom(8).hex(), tokens)], "stream": True}
            request |= {"max_tokens": self.max_tokens, "spin": random.randrange(720)}
            request["leave"] = {"seconds": max(0.01, end - time.time()), "reads": self.reads}
            await client.send(request)
            return bool(request["attempts"][-1]["end"] == "whole")

        async def loop() -> None:
            pause = max(0.02, self.connections / REFUSALS_PER_S)
            while True:
                await asyncio.sleep(min(random.uniform(0, 2 * pause), end - time.time()))
                while time.time() < end and await one():
                    pass
                if time.time() >= end:
                    return

        async with asyncio.TaskGroup() as tasks:
            for _ in range(self.connections):
                tasks.create_task(loop())
            due = time.time()
            while self.rate and time.time() < end:
                while due < time.time() < end:
                    due += random.expovariate(self.rate)
                    tasks.create_task(one())
                await asyncio.sleep(0.002)


def allow_many_connections() -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


if __name__ == "__main__":
    settings, fields = json.load(sys.stdin)
    allow_many_connections()
    gc.freeze()
    asyncio.run(Hog(**fields).send(Client(Recorder(Path(settings["folder"])), settings)))
