"""Several hogs in one process, since fifty processes would keep the machine busy for seconds.

Run as a program, it reads the client's settings and then the hogs from standard input.
"""

import asyncio
import gc
import json
import os
import sys
from dataclasses import asdict
from pathlib import Path

from client import Client
from hogs import Hog
from record import Recorder, Row


async def run(hogs: list[Hog], settings: Row) -> None:
    """In a process of its own, so that it cannot delay the clients that are measured."""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    child = await asyncio.create_subprocess_exec(
        sys.executable, __file__, stdin=asyncio.subprocess.PIPE, env=environment
    )
    await child.communicate(json.dumps([settings, [asdict(hog) for hog in hogs]]).encode())
    if child.returncode:
        raise RuntimeError("a flood's process failed")


async def main() -> None:
    settings, hogs = json.load(sys.stdin)
    client = Client(Recorder(Path(settings["folder"])), settings)
    gc.freeze()
    await asyncio.gather(*(Hog(**fields).send(client) for fields in hogs))


if __name__ == "__main__":
    asyncio.run(main())
