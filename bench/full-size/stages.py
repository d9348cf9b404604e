"""How long requests spend in each stage, from the spans that a router exports for some."""

import contextlib
import threading
from collections import defaultdict
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any

#: In a request's order. `fetch` overlaps `first_token`.
NAMES = ("prepare", "wait", "choose", "first_token", "fetch", "answer")
#: The numbers of OTLP's fields. Three lead from an export down to its spans.
TO_SPANS, TRACE_ID, NAME, START, END = (1, 2, 2), 1, 5, 7, 8


def fields(message: bytes) -> Iterator[tuple[int, bytes]]:
    """Those of a protobuf message, but for varints. The hosts have only the standard library."""
    at = 0

    def varint() -> int:
        nonlocal at
        value = shift = 0
        while True:
            byte, at = message[at], at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while at < len(message):
        number, kind = divmod(varint(), 8)
        if kind == 0:
            varint()
            continue
        size = varint() if kind == 2 else {1: 8, 5: 4}[kind]
        yield number, message[at : at + size]
        at += size


class Receiver(HTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        #: They are read after the step, so as to take no CPU from it.
        self.exports: list[bytes] = []

    def variables(self, share: float) -> dict[str, str]:
        return {
            "OTEL_EXPORTER_OTLP_ENDPOINT": f"http://127.0.0.1:{self.server_port}",
            "OTEL_TRACES_SAMPLER": "traceidratio",
            "OTEL_TRACES_SAMPLER_ARG": str(share),
            "OTEL_BSP_SCHEDULE_DELAY": "500",
        }

    def take(self, since: float) -> list[dict[str, float]]:
        """The milliseconds in each stage, of each request that has come since then."""
        messages, self.exports = self.exports, []
        for wanted in TO_SPANS:
            messages = [it for each in messages for number, it in fields(each) if number == wanted]
        requests = defaultdict[bytes, dict[str, float]](dict)
        for span in map(dict, map(fields, messages)):
            start, end = (int.from_bytes(span[it], "little") / 1e6 for it in (START, END))
            if (name := span[NAME].decode()) in NAMES and start >= 1e3 * since:
                stages = requests[span[TRACE_ID]]
                stages[name] = round(stages.get(name, 0) + end - start, 3)
        return list(requests.values())


class Handler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        self.server.exports.append(self.rfile.read(int(self.headers["content-length"])))
        self.send_response(200)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_: Any, **__: Any) -> None:
        pass


@contextlib.contextmanager
def receiving() -> Iterator[Receiver]:
    with Receiver() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
