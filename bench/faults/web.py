"""Just enough HTTP/1.1 to see exactly when each byte arrives, and whether a response was whole."""

import asyncio
import contextlib
import functools
import json
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass
from typing import Any
from urllib.parse import SplitResult, urlsplit

BROKEN = (OSError, EOFError)
"""What a refused, reset or cut connection raises. It includes `TimeoutError`."""
IDLE_SECONDS = 20

_idle: dict[str, list[tuple[float, asyncio.StreamReader, asyncio.StreamWriter]]] = defaultdict(list)


@dataclass
class Response:
    reader: asyncio.StreamReader
    sent: float
    status: int
    headers: dict[str, str]
    is_whole: bool = False

    async def chunks(self) -> AsyncIterator[bytes]:
        if "chunked" in self.headers.get("transfer-encoding", ""):
            while size := int(await self.reader.readuntil(b"\r\n"), 16):
                yield (await self.reader.readexactly(size + 2))[:-2]
            await self.reader.readexactly(2)
        else:
            yield await self.reader.readexactly(int(self.headers.get("content-length", 0)))
        self.is_whole = True

    async def read(self) -> bytes:
        return b"".join([chunk async for chunk in self.chunks()])


@functools.cache
def _trust() -> ssl.SSLContext:
    context = ssl.create_default_context()
    # A flood opens hundreds of connections at once, and with its default curve OpenSSL 3.0 can
    # take five times as long over each. The router still makes a full handshake.
    context.set_ecdh_curve("prime256v1")
    return context


async def _connect(url: SplitResult) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    while _idle[url.netloc]:
        since, reader, writer = _idle[url.netloc].pop()
        if time.time() - since < IDLE_SECONDS and not (reader.at_eof() or writer.is_closing()):
            return reader, writer
        writer.transport.abort()
    tls = _trust() if url.scheme == "https" else None
    return await asyncio.open_connection(url.hostname, url.port, ssl=tls)


@contextlib.asynccontextmanager
async def send(url: str, body: bytes | None, headers: Mapping[str, str]) -> AsyncIterator[Response]:
    """Hangs up unless the response was read to its end."""
    parts = urlsplit(url)
    reader, writer = await _connect(parts)
    response = None
    try:
        fields = {"host": parts.netloc, "content-type": "application/json", **headers}
        head = f"{'GET' if body is None else 'POST'} {parts.path} HTTP/1.1\r\n"
        head += "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        writer.write(f"{head}content-length: {len(body or b'')}\r\n\r\n".encode() + (body or b""))
        sent = time.time()
        status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        pairs = (line.partition(":") for line in lines)
        received = {name.lower(): value.strip() for name, _, value in pairs}
        response = Response(reader, sent, int(status.split()[1]), received)
        yield response
    finally:
        if response and response.is_whole and response.headers.get("connection") != "close":
            _idle[parts.netloc].append((time.time(), reader, writer))
        else:
            writer.transport.abort()


async def call(url: str, key: str, body: Any = None, seconds: float = 10) -> str:
    """The text of a response that must be a success."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    headers = {"authorization": f"Bearer {key}"} if key else {}
    async with asyncio.timeout(seconds), send(url, body, headers) as response:
        text = (await response.read()).decode()
    if response.status >= 300:
        raise ConnectionError(f"{url} answered {response.status}: {text[:200]}")
    return text
