"""A client of HTTP/2 that sends any head, and reads on one thread, so that it dates each frame."""

import contextlib
import itertools
import json
import socket
import time
from dataclasses import dataclass

import hpack
from fleet import pair

DATA, HEADERS, RST_STREAM, SETTINGS, GOAWAY, WINDOW_UPDATE, CONTINUATION = 0, 1, 3, 4, 7, 8, 9
ACK, END_STREAM, END_HEADERS = 1, 1, 4
FRAME_BYTES, WIDE = 16_384, 1 << 30


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


@dataclass
class Stream:
    sent: float
    status: int | None = None
    body: bytes = b""
    frames: int = 0
    reset: int | None = None
    # Seconds from when it was sent.
    ended: float | None = None


class Connection:
    """It never gives a window back, and its bodies must fit in the router's."""

    def __init__(self, link, reader, window):
        self.link, self.reader, self.numbers = link, reader, itertools.count(1, 2)
        self.encoder, self.decoder, self.streams = hpack.Encoder(), hpack.Decoder(), {}
        windows = frame(SETTINGS, 0, 0, b"\0\4" + window.to_bytes(4))
        windows += frame(WINDOW_UPDATE, 0, 0, WIDE.to_bytes(4))
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + windows)

    def post(self, body, *fields, path="/v1/completions", huffman=True):
        number = next(self.numbers)
        target = {":method": "POST", ":scheme": "http", ":authority": "localhost", ":path": path}
        block = self.encoder.encode([*target.items(), *fields], huffman=huffman)
        frames = []
        for first, later, last, whole in [
            (HEADERS, CONTINUATION, END_HEADERS, block),
            (DATA, DATA, END_STREAM, json.dumps(body).encode()),
        ]:
            for at in range(0, len(whole), FRAME_BYTES):
                flags = last if at + FRAME_BYTES >= len(whole) else 0
                frames += [frame(later if at else first, flags, number, whole[at:][:FRAME_BYTES])]
        self.streams[number] = Stream(time.monotonic())
        self.link.sendall(b"".join(frames))
        return self.streams[number]

    def read_until(self, is_done):
        while not is_done():
            assert (header := self.reader.read(9)), "the router has closed the connection"
            kind, flags, stream = header[3], header[4], self.streams.get(int.from_bytes(header[5:]))
            payload = self.reader.read(int.from_bytes(header[:3]))
            assert kind != GOAWAY, f"the router has ended the connection: {payload}"
            if kind == SETTINGS and not flags & ACK:
                self.link.sendall(frame(SETTINGS, ACK, 0))
            elif kind == HEADERS:
                stream.status = int(dict(self.decoder.decode(payload))[":status"])
            elif kind == DATA:
                stream.body += payload
                stream.frames += 1
            elif kind == RST_STREAM:
                stream.reset = int.from_bytes(payload)
            if kind == RST_STREAM or (kind in (HEADERS, DATA) and flags & END_STREAM):
                stream.ended = stream.ended or time.monotonic() - stream.sent

    def finish(self, *streams):
        self.read_until(lambda: all(it.ended for it in streams))


def narrow_link(router):
    """A socket that leaves with the router what its client has not read, as a slow network does."""
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    link.settimeout(60)
    link.connect(pair(router.url.removeprefix("http://")))
    return link


@contextlib.contextmanager
def connected(router, window=WIDE):
    with narrow_link(router) as link, link.makefile("rb", 512) as reader:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        yield Connection(link, reader, window)
