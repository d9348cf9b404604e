"""Hundreds of scripted engines in one process, each with vLLM's pages, a cache and its events.

An engine is cheap to poll and computes nothing. Its answer follows from the prompt, so a client can
check it.
"""

import asyncio
import contextlib
import json
import time
from collections.abc import Awaitable, Callable
from multiprocessing.connection import Connection
from typing import Any

import msgpack

PORT, EVENTS, REPLAY = 11_000, 11_001, 11_002
BLOCK, TOKEN_TIME = 16, 0.02
#: ZeroMQ's greeting, for its version 3.0 with no authentication.
GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x00" + b"NULL".ljust(52, b"\0")

Reader = asyncio.StreamReader
Writer = asyncio.StreamWriter
Handler = Callable[[Reader, Writer], Awaitable[None]]


def words(prompt: list[int], count: int) -> list[str]:
    return [f"{sum(prompt)}.{at} " for at in range(count)]


def message(*frames: bytes) -> bytes:
    flags = [3] * (len(frames) - 1) + [2]
    return b"".join(
        bytes([f]) + len(it).to_bytes(8) + it for f, it in zip(flags, frames, strict=True)
    )


async def last_frame(reader: Reader) -> bytes:
    while True:
        [flags] = await reader.readexactly(1)
        size = int.from_bytes(await reader.readexactly(8 if flags & 2 else 1))
        frame = await reader.readexactly(size)
        if not flags & 1:
            return frame


async def greet(reader: Reader, writer: Writer, kind: bytes) -> None:
    ready = b"\x05READY\x0bSocket-Type" + len(kind).to_bytes(4) + kind
    writer.write(GREETING + bytes([4, len(ready)]) + ready)
    await reader.readexactly(len(GREETING))
    await last_frame(reader)


def head(kind: str, framing: str, status: int = 200) -> bytes:
    return f"HTTP/1.1 {status} -\r\ncontent-type: {kind}\r\n{framing}\r\n\r\n".encode()


def reply(body: str, status: int = 200) -> bytes:
    return head("application/json", f"content-length: {len(body)}", status) + body.encode()


def event(data: str) -> bytes:
    return f"{len(data) + 8:x}\r\ndata: {data}\n\n\r\n".encode()


class Engine:
    def __init__(self) -> None:
        self.cache: set[int] = set()
        self.batches: list[tuple[bytes, bytes]] = []
        self.subscribers: set[Writer] = set()
        self.open: set[Writer | asyncio.Server] = set()
        self.running = self.generated = 0

    async def start(self, host: str) -> "Engine":
        for port, handler in ((PORT, self.serve), (EVENTS, self.publish), (REPLAY, self.replay)):
            self.open.add(await asyncio.start_server(self.guarded(handler), host, port))
        return self

    def stop(self) -> None:
        for it in self.open:
            it.close()

    def guarded(self, handler: Handler) -> Handler:
        async def run(reader: Reader, writer: Writer) -> None:
            self.open.add(writer)
            with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
                await handler(reader, writer)
            self.open.discard(writer)
            self.subscribers.discard(writer)

        return run

    async def publish(self, reader: Reader, writer: Writer) -> None:
        await greet(reader, writer, b"PUB")
        self.subscribers.add(writer)
        await reader.read()

    async def replay(self, reader: Reader, writer: Writer) -> None:
        await greet(reader, writer, b"ROUTER")
        while start := await last_frame(reader):
            batches = [*self.batches[int.from_bytes(start) :], (b"\xff" * 8, b"")]
            writer.write(b"".join(message(b"", b"", *it) for it in batches))

    async def serve(self, reader: Reader, writer: Writer) -> None:
        while request := await reader.readuntil(b"\r\n\r\n"):
            length = request.partition(b"content-length: ")[2].partition(b"\r")[0]
            body, path = await reader.readexactly(int(length or 0)), request.split(b" ", 2)[1]
            if path == b"/v1/completions":
                await self.answer(json.loads(body), writer)
            else:
                writer.write(self.page(path))

    def page(self, path: bytes) -> bytes:
        match path:
            case b"/health":
                return reply("")
            case b"/v1/models":
                return reply('{"data":[{"id":"coder","owned_by":"vllm","max_model_len":131072}]}')
            case b"/metrics":
                return reply(
                    f"vllm:num_requests_running {self.running}\nvllm:num_requests_waiting 0\n"
                    f"vllm:generation_tokens_total {self.generated}\n"
                    "vllm:external_prefix_cache_queries_total 0\n"
                )
        return reply("{}", 404)

    def prefill(self, tokens: list[int], salt: str | None) -> int:
        """Caches a prompt, and returns how many of its tokens were cached before."""
        links = [hash(salt)]
        for end in range(BLOCK, len(tokens) + 1, BLOCK):
            links.append(hash((links[-1], *tokens[end - BLOCK : end])) % 2**56)
        held = sum(it in self.cache for it in links[1:])
        if new := links[1 + held :]:
            self.cache.update(new)
            stored = {"type": "BlockStored", "block_hashes": new, "block_size": BLOCK}
            stored |= {"parent_block_hash": links[held] if held else None, "medium": "GPU"}
            stored["token_ids"] = tokens[held * BLOCK : (held + len(new)) * BLOCK]
            stored["extra_keys"] = [None if held + at else [salt] for at in range(len(new))]
            payload = msgpack.packb([time.time(), [stored], 0])
            self.batches.append((len(self.batches).to_bytes(8), payload))
            for subscriber in self.subscribers:
                subscriber.write(message(b"", *self.batches[-1]))
        return min(held, (len(tokens) - 1) // BLOCK) * BLOCK

    async def answer(self, body: dict[str, Any], writer: Writer) -> None:
        prompt, count = body["prompt"], body["max_tokens"]
        cached = self.prefill(prompt, body.get("cache_salt"))
        usage = {"prompt_tokens": len(prompt), "completion_tokens": count}
        usage["prompt_tokens_details"] = {"cached_tokens": cached}
        self.generated += 1
        if not body.get("stream"):
            choice = {"index": 0, "text": "".join(words(prompt, count)), "finish_reason": "length"}
            writer.write(reply(json.dumps({"choices": [choice], "usage": usage})))
            return
        writer.write(head("text/event-stream", "transfer-encoding: chunked"))
        self.running += 1
        for at, word in enumerate(words(prompt, count), 1):
            await asyncio.sleep(TOKEN_TIME)
            self.generated += 1
            choice = {"index": 0, "text": word, "finish_reason": "length" if at == count else None}
            if not writer.is_closing():
                writer.write(event(json.dumps({"choices": [choice]})))
        self.running -= 1
        last = json.dumps({"choices": [], "usage": usage})
        writer.write(event(last) + event("[DONE]") + b"0\r\n\r\n")


def host_engines(orders: Connection) -> None:
    """Starts an engine at each host that it is sent, in place of any that is there."""

    async def obey() -> None:
        engines: dict[str, Engine] = {}
        while host := await asyncio.to_thread(orders.recv):
            if host in engines:
                engines[host].stop()
            engines[host] = await Engine().start(host)
            orders.send(host)

    asyncio.run(obey())
