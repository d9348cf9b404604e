"""A proxy between one node and its routers that loses, repeats and delays single messages.

    tap.py SOURCE_IP LISTEN_PORT=ROUTER_HOST:PORT ...

Each line of standard input names the next mode. It is answered with the number of messages that
the last mode interfered with.
"""

import asyncio
import contextlib
import random
import re
import sys
from collections import deque
from collections.abc import Iterator
from functools import partial
from itertools import islice
from pathlib import Path

# The magic and the version come before the greeting's frame, and the proof after it.
OPENING_BYTES = 9 + 4
PROOF_BYTES = 32
PIECE, RECEIPT = 1 << 31, (1 << 32) - 2
WIRE = Path(__file__).resolve().parents[2] / "crates/core/src/wire/stream.rs"


def tags(enum: str, *variants: str) -> Iterator[int]:
    """A variant travels as its place in its enum, so the source says which is which."""
    body = WIRE.read_text().split(f"pub enum {enum} {{")[1].split("\n}")[0]
    return map(re.findall(r"^    (\w+)", body, re.MULTILINE).index, variants)


REPORT, LOAD, JOB, BUNDLE = tags("ToRouter", "Report", "Load", "Job", "Bundle")
[ECHO] = tags("ReportBody", "Echo")


def size_of(header: bytes) -> int:
    """Of a frame, a piece of one, or a header that stands alone for a receipt."""
    length = int.from_bytes(header, "little")
    return 4 if length >= RECEIPT else 4 + length % PIECE


def is_events(frame: bytes) -> bool:
    """Whether this is a report of events, rather than the heartbeat that proves there were none."""
    if frame[4] != REPORT:
        return frame[4] == BUNDLE
    # The body's tag follows two lengths and two numbers, each of which ends at a byte below 128.
    ends = (index for index in range(5, len(frame)) if frame[index] < 128)
    return frame[next(islice(ends, 3, None)) + 1] != ECHO


class Tap:
    mode = "pass"
    touched = 0

    def meddle(self, frame: bytes, held: deque[bytes], past: deque[bytes]) -> list[bytes]:
        """The frames to send in place of this one."""
        frames = [frame]
        match self.mode:
            case "lose-events" if is_events(frame):
                frames = []
            case "lose-some-events" if is_events(frame) and random.random() < 0.2:
                frames = []
            case "repeat-events" if frame[4] in (REPORT, BUNDLE) and past:
                frames = [frame, frame, random.choice(past)]
            case "delay-events" if frame[4] in (REPORT, BUNDLE):
                held.append(frame)
                frames = []
            case "lose-loads" if frame[4] in (LOAD, BUNDLE):
                frames = []
            case "lose-answers" if frame[4] == JOB:
                frames = []
        self.touched += frames != [frame]
        if frame[4] in (REPORT, BUNDLE):
            past.append(frame)
        if self.mode != "delay-events":
            frames = [*held, *frames]
            held.clear()
        return frames

    async def to_router(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        held: deque[bytes] = deque()
        past: deque[bytes] = deque(maxlen=300)
        writer.write(opening := await reader.readexactly(OPENING_BYTES + 4))
        writer.write(await reader.readexactly(int.from_bytes(opening[-4:], "little")))
        writer.write(await reader.readexactly(PROOF_BYTES))
        unread = b""
        while data := await reader.read(1 << 16):
            frames, unread = [], unread + data
            while len(unread) >= (size := size_of(unread[:4])):
                is_whole = int.from_bytes(unread[:4], "little") < PIECE
                frames += self.meddle(unread[:size], held, past) if is_whole else [unread[:size]]
                unread = unread[size:]
            writer.write(b"".join(frames))

    async def link(
        self, source: str, router: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        async def to_node() -> None:
            with contextlib.suppress(OSError):
                while data := await from_router.read(1 << 16):
                    writer.write(data)
            writer.close()

        host, port = router.split(":")
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            connecting = asyncio.open_connection(host, port, local_addr=(source, 0))
            from_router, router_writer = await asyncio.wait_for(connecting, 3)
            copying = asyncio.create_task(to_node())
            try:
                await self.to_router(reader, router_writer)
            finally:
                copying.cancel()
                router_writer.close()


async def main(source: str, *routes: str) -> None:
    tap = Tap()
    for port, router in (route.split("=") for route in routes):
        await asyncio.start_server(partial(tap.link, source, router), "127.0.0.1", int(port))
    while mode := (await asyncio.to_thread(sys.stdin.readline)).strip():
        print(tap.touched, flush=True)
        tap.mode, tap.touched = mode, 0


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
