"""Sends long chats open-loop, in each of the ways in which a client or a gateway connects."""

import asyncio
import gc
import math
import random
import time
from dataclasses import dataclass, field
from typing import cast

WORDS = "let self return value index result match string error token block cache for while true"
OPENINGS = [" ".join(random.Random(n).choices(WORDS.split(), k=24_000)).encode() for n in range(48)]
TOKENS, PACE, TENANTS, PATIENCE_S = 200, 50, 8, 20
PATH = b"/v1/chat/completions"
DATA, HEADERS, RST_STREAM, SETTINGS, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 7, 8
END_STREAM, END_HEADERS, STREAMS, FRAME_BYTES = 1, 4, 200, 16_384


@dataclass
class Chat:
    """Times are seconds after it was due."""

    due: float
    late: float
    first: float = math.inf
    ended: float = math.inf
    is_refused: bool = False
    tail: bytes = b""
    done: asyncio.Event = field(default_factory=asyncio.Event)

    def hear(self, data: bytes) -> None:
        self.first = min(self.first, time.monotonic() - self.due)
        self.is_refused |= not self.tail and b'{"error"' in data[:1000]
        self.tail = self.tail[-20:] + data[-40:]
        if b"[DONE]" in self.tail:
            self.ended = time.monotonic() - self.due

    @property
    def outcome(self) -> str:
        if self.first > 10 or not (self.is_refused or self.ended < math.inf):
            return "lost"
        if self.is_refused:
            return "refused"
        is_good = self.first <= 3 and self.ended - self.first <= TOKENS / PACE + 1
        return "good" if is_good else "slow"


def compose() -> tuple[bytes, bytes]:
    """A key and a body, of which only the question is new."""
    number = random.randrange(len(OPENINGS))
    start = b'{"stream":true,"max_tokens":%d,"messages":[{"role":"system","content":"' % TOKENS
    end = b'"},{"role":"user","content":"%d"}]}' % random.getrandbits(60)
    return b"Bearer key-%d" % (number % TENANTS), b"".join([start, OPENINGS[number], end])


class Link(asyncio.Protocol):
    transport: asyncio.Transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)


class Http1(Link):
    chat = Chat(0, 0)
    is_kept = True

    def send(self, chat: Chat) -> None:
        key, body = compose()
        head = b"POST %s HTTP/1.1\r\nhost: localhost\r\nauthorization: %s\r\n" % (PATH, key)
        self.chat = chat
        if self.transport.is_closing():
            chat.done.set()
        self.transport.writelines([head, b"content-length: %d\r\n\r\n" % len(body), body])

    def data_received(self, data: bytes) -> None:
        self.is_kept &= bool(self.chat.tail) or b"connection: close" not in data
        self.chat.hear(data)
        if self.chat.is_refused or data.endswith(b"0\r\n\r\n"):
            self.chat.done.set()

    def connection_lost(self, _: Exception | None) -> None:
        self.chat.done.set()


def frame(kind: int, flags: int, stream: int, payload: bytes | memoryview) -> bytes:
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


class Http2(Link):
    """It keeps to the router's windows, and stops sending a body whose stream is reset."""

    def __init__(self) -> None:
        self.chats: dict[int, Chat] = {}
        self.unsent: dict[int, memoryview] = {}
        self.credit: dict[int, int] = {0: 65_535}
        self.first_window, self.next, self.unread, self.is_kept = 65_535, 1, b"", True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        wide = (1 << 30).to_bytes(4)
        opening = frame(SETTINGS, 0, 0, b"\0\4" + wide) + frame(WINDOW_UPDATE, 0, 0, wide)
        self.transport.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + opening)

    def send(self, chat: Chat) -> None:
        key, body = compose()
        stream, self.next = self.next, self.next + 2
        # By their places in HPACK's static table: the path, authority, key and length.
        names = [b"\x04", b"\x01", b"\x0f\x08", b"\x0f\x0d"]
        values = [PATH, b"localhost", key, b"%d" % len(body)]
        block = b"".join(n + bytes([len(v)]) + v for n, v in zip(names, values, strict=True))
        self.chats[stream], self.unsent[stream], self.credit[stream] = chat, memoryview(body), 0
        self.push([frame(HEADERS, END_HEADERS, stream, b"\x83\x86" + block)], [stream])

    def push(self, frames: list[bytes], streams: list[int]) -> None:
        for stream in streams:
            while rest := self.unsent.get(stream):
                window = min(self.credit[0], self.first_window + self.credit[stream])
                if (size := min(len(rest), FRAME_BYTES, window)) <= 0:
                    break
                frames.append(frame(DATA, END_STREAM * (size == len(rest)), stream, rest[:size]))
                self.credit[0] -= size
                self.credit[stream] -= size
                self.unsent[stream] = rest[size:]
                if size == len(rest):
                    del self.unsent[stream]
        if frames:
            self.transport.write(b"".join(frames))

    def data_received(self, data: bytes) -> None:
        data, at, replies, may_send = self.unread + data, 0, [], False
        while (end := at + 9 + int.from_bytes(data[at : at + 3])) <= len(data):
            kind, flags, stream = data[at + 3], data[at + 4], int.from_bytes(data[at + 5 : at + 9])
            payload, at = data[at + 9 : end], end
            if kind == DATA and stream in self.chats:
                self.chats[stream].hear(payload)
            if kind == RST_STREAM:
                self.unsent.pop(stream, None)
            if stream in self.chats and (kind == RST_STREAM or (kind == DATA and flags & 1)):
                self.chats.pop(stream).done.set()
            if kind == WINDOW_UPDATE:
                self.credit[stream] += int.from_bytes(payload)
            if kind == SETTINGS and not flags:
                settings = {
                    payload[n + 1]: payload[n + 2 : n + 6] for n in range(0, len(payload), 6)
                }
                self.first_window = int.from_bytes(settings.get(4, self.first_window.to_bytes(4)))
                replies.append(frame(SETTINGS, 1, 0, b""))
            may_send |= kind in (WINDOW_UPDATE, SETTINGS)
            self.is_kept &= kind != GOAWAY
        self.unread = data[at:]
        self.push(replies, list(self.unsent) if may_send else [])

    def connection_lost(self, _: Exception | None) -> None:
        self.is_kept = False
        for chat in self.chats.values():
            chat.done.set()


class Sender:
    def __init__(self, port: int, manner: str) -> None:
        self.port, self.manner, self.connecting = port, manner, asyncio.Lock()
        self.idle: list[Http1] = []
        self.shared: list[Http2] = []

    async def ask(self, chat: Chat) -> None:
        loop = asyncio.get_running_loop()
        if self.manner == "http2":
            async with self.connecting:
                free = [it for it in self.shared if it.is_kept]
                if not (free := [it for it in free if len(it.chats) + len(it.unsent) < STREAMS]):
                    free = [(await loop.create_connection(Http2, "127.0.0.1", self.port))[1]]
                    self.shared += free
                random.choice(free).send(chat)
            await chat.done.wait()
            return
        while self.idle and self.idle[-1].transport.is_closing():
            self.idle.pop()
        if self.idle:
            link = self.idle.pop()
        else:
            _, link = await loop.create_connection(Http1, "127.0.0.1", self.port)
        try:
            link.send(chat)
            await chat.done.wait()
        finally:
            if self.manner == "kept" and link.is_kept and chat.done.is_set():
                self.idle.append(link)
            else:
                link.transport.close()

    async def offer(self, start: float, rate: float, seconds: float) -> list[Chat]:
        due, chats, tasks = start, [], []
        while (due := due + random.expovariate(rate)) < start + seconds:
            if due > time.monotonic():
                await asyncio.sleep(due - time.monotonic())
            chats.append(Chat(due, time.monotonic() - due))
            tasks.append(asyncio.create_task(asyncio.wait_for(self.ask(chats[-1]), PATIENCE_S)))
        await asyncio.gather(*tasks, return_exceptions=True)
        for link in [*self.idle, *self.shared]:
            link.transport.abort()
        return chats


def offer(
    port: int, manner: str, start: float, rate: float, seconds: float
) -> list[tuple[float, str, float, float]]:
    """When each chat was due, its outcome, the wait for its response, and how late it was sent."""
    gc.disable()
    chats = asyncio.run(Sender(port, manner).offer(start, rate, seconds))
    gc.collect()
    return [(it.due - start, it.outcome, it.first, it.late) for it in chats]
