"""One tenant's flood leaves alone the answers that share its HTTP/2 connection."""

import collections
import itertools
import json
import socket

import hpack
import pytest
from clients import expected
from cluster import eventually
from fleet import in_background, key, pair, promise

DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE = 0, 1, 3, 4, 6, 7, 8
END_STREAM, END_HEADERS, PADDED = 1, 4, 8
PROMPT, TOKENS = [1, 2, 3], 50
BODY = json.dumps({"prompt": PROMPT, "max_tokens": TOKENS, "stream": True}).encode()


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload


def head(fields):
    target = {":method": "POST", ":scheme": "http", ":authority": "r", ":path": "/v1/completions"}
    unindexed = [hpack.NeverIndexedHeaderTuple(*it) for it in (target | fields).items()]
    return hpack.Encoder().encode(unindexed, huffman=False)


class Gateway:
    """Unlike a library's client, it can have frames under way for streams that have been reset."""

    def __init__(self, link, reader):
        self.link, self.reader, self.numbers = link, reader, itertools.count(1, 2)
        self.data, self.ended, self.pongs = collections.defaultdict(bytes), set(), 0
        self.granted, self.resets = collections.Counter(), {}
        link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0))

    def take_numbers(self, count):
        return list(itertools.islice(self.numbers, count))

    def read_until(self, is_done):
        while not is_done():
            assert (header := self.reader.read(9)), "the router has closed the connection"
            kind, flags, stream = header[3], header[4], int.from_bytes(header[5:])
            payload = self.reader.read(int.from_bytes(header[:3]))
            promise(kind != GOAWAY, payload)
            self.pongs += kind == PING
            if kind == RST_STREAM:
                self.resets[stream] = int.from_bytes(payload)
            if kind == WINDOW_UPDATE:
                self.granted[stream] += int.from_bytes(payload)
            if kind == DATA:
                self.data[stream] += payload
                if flags & END_STREAM:
                    self.ended.add(stream)

    def deliver(self, frames):
        """Returns once the router has read them."""
        before, sending = self.pongs, frames + frame(PING, 0, 0, bytes(8))
        sender = in_background(self.link.sendall, sending)
        self.read_until(lambda: self.pongs > before)
        sender.join()

    def begin_answer(self, tenant="acme"):
        stream = next(self.numbers)
        self.link.sendall(frame(HEADERS, END_HEADERS, stream, head(key(tenant))))
        self.link.sendall(frame(DATA, END_STREAM, stream, BODY))
        self.read_until(lambda: self.data[stream])
        return stream

    def text_of(self, stream):
        self.read_until(lambda: stream in self.ended)
        _, *events, last = self.data[stream].decode().split("data: ")
        assert last == "[DONE]\n\n"
        return "".join(json.loads(it.split("\n")[0])["choices"][0]["text"] for it in events)


@pytest.fixture
def gateway(nodes):
    nodes.list_tenants("acme", spent="requests_per_minute = 1")
    router = nodes.router()
    nodes.worker("--decode-tokens-per-s", 25)
    nodes.ready()
    link = socket.create_connection(pair(router.url.removeprefix("http://")), 60)
    with link, link.makefile("rb") as reader:
        yield Gateway(link, reader)


def test_an_answer_outlasts_refused_uploads_whose_bodies_come_late(gateway):
    answer, streams, keyless = gateway.begin_answer(), gateway.take_numbers(3000), head({})
    gateway.deliver(b"".join(frame(HEADERS, END_HEADERS, it, keyless) for it in streams))
    gateway.deliver(b"".join(frame(DATA, END_STREAM, it, b"{}") for it in streams))
    assert gateway.text_of(answer) == expected(PROMPT, TOKENS)


def test_bodies_of_the_wrong_length_do_not_add_up_to_a_connections_end(gateway):
    answer, longer = gateway.begin_answer(), head({"content-length": "3"})
    for _ in range(30):
        requests = (
            frame(HEADERS, END_HEADERS, it, longer) + frame(DATA, END_STREAM, it, b"{}")
            for it in gateway.take_numbers(100)
        )
        gateway.deliver(b"".join(requests))
    for stream in (answer, gateway.begin_answer()):
        assert gateway.text_of(stream) == expected(PROMPT, TOKENS)


def test_a_client_that_takes_no_resets_is_not_read_until_it_does(gateway):
    answer, malformed = gateway.begin_answer(), head({"content-length": "x" * 500})
    gateway.link.settimeout(2)
    with pytest.raises(TimeoutError):
        for _ in range(2000):
            streams = gateway.take_numbers(100)
            unsent = b"".join(frame(HEADERS, END_HEADERS, it, malformed) for it in streams)
            while unsent:
                unsent = unsent[gateway.link.send(unsent) :]
    gateway.link.settimeout(60)
    gateway.deliver(unsent)
    for stream in (answer, gateway.begin_answer()):
        assert gateway.text_of(stream) == expected(PROMPT, TOKENS)


@pytest.mark.parametrize(("piece", "trailers"), [(b"{", 0), (b"", 0), (b"{", 1)])
def test_an_answer_outlasts_small_pieces_of_bodies_that_are_no_longer_wanted(
    gateway, piece, trailers
):
    answer, malformed = gateway.begin_answer(), head({"content-length": "x"})
    for _ in range(40):
        requests = (
            frame(HEADERS, END_HEADERS, it, malformed)
            + frame(DATA, 0, it, piece)
            + frame(HEADERS, END_HEADERS | END_STREAM, it) * trailers
            for it in gateway.take_numbers(100)
        )
        gateway.deliver(b"".join(requests))
    assert gateway.text_of(answer) == expected(PROMPT, TOKENS)


def test_a_body_in_tiny_padded_pieces_is_answered_and_gets_its_windows_back(gateway):
    [stream] = gateway.take_numbers(1)
    pieces = [b""] * 200 + [bytes([it]) for it in BODY]
    padded = b"".join(frame(DATA, PADDED, stream, b"\x09" + it + bytes(9)) for it in pieces)
    gateway.deliver(frame(HEADERS, END_HEADERS, stream, head(key("acme"))) + padded)
    gateway.read_until(lambda: gateway.granted[stream] >= 10 * len(pieces))
    gateway.deliver(frame(DATA, END_STREAM, stream))
    assert gateway.text_of(stream) == expected(PROMPT, TOKENS)


def test_a_gateway_is_told_not_to_send_a_long_body_that_is_refused(gateway):
    def refusal():
        [stream], long = gateway.take_numbers(1), {"content-length": "100000"}
        gateway.deliver(frame(HEADERS, END_HEADERS, stream, head(key("spent") | long)))
        return stream

    gateway.begin_answer("spent")
    alone = refusal()
    waiting = gateway.take_numbers(110)
    gateway.deliver(b"".join(frame(HEADERS, END_HEADERS, it, head(key("acme"))) for it in waiting))
    answer, among_many = gateway.begin_answer(), refusal()
    gateway.read_until(lambda: among_many in gateway.resets)
    assert json.loads(gateway.data[among_many])["error"]["code"] == "rate_limit_exceeded"
    assert gateway.resets == {among_many: 0} and alone not in gateway.ended
    assert gateway.text_of(answer) == expected(PROMPT, TOKENS)


def test_few_refusals_wait_for_their_bodies_however_many_connections_bring_them(gateway):
    def refusals(at):
        long = head(key("spent") | {"content-length": "100000"})
        at.deliver(b"".join(frame(HEADERS, END_HEADERS, it, long) for it in at.take_numbers(90)))

    def refused():
        for it in (gateway, other):
            it.deliver(b"")
        bodies = [*gateway.data.values(), *other.data.values()]
        return sum(b"rate_limit_exceeded" in it for it in bodies)

    gateway.begin_answer("spent")
    link = socket.create_connection(gateway.link.getpeername(), 60)
    with link, link.makefile("rb") as reader:
        other = Gateway(link, reader)
        refusals(gateway)
        refusals(other)
        eventually(lambda: refused() == 80, "the refusals beyond the first hundred")
