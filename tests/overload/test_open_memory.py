"""A known bug of a router's memory, against what "Sizing" in docs/operations.md allows."""

import contextlib
import json
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from fleet import known_bug, pair, promise_soon

THREADS, SIZES = 2, {"--request-mib": 96, "--memo-mib": 16, "--index-memory-mib": 16}
ALLOWED_MIB = sum(SIZES.values()) + 40 + 10 * THREADS


def own_mib(node):
    lines = Path(f"/proc/{node.pid}/status").read_text().splitlines()
    return next(int(it.split()[1]) >> 10 for it in lines if it.startswith("RssAnon"))


@known_bug("open_streams_keep_uncounted_buffers")
def test_open_streams_whose_bodies_dwarf_their_prompts_stay_within_the_stated_memory(nodes):
    flags = [f"{flag}={size}" for flag, size in SIZES.items()]
    router = nodes.router(*flags, env={"TOKIO_WORKER_THREADS": str(THREADS)})
    nodes.worker("--decode-tokens-per-s=1"), nodes.ready()
    # The template prints no earlier thinking.
    blocks = [{"type": "thinking", "thinking": "x" * 3000}] * 300
    question = {"role": "user", "content": "Go on."}
    answer = {"role": "assistant", "content": [*blocks, {"type": "text", "text": "a b " * 300}]}
    body = json.dumps({"messages": [question, answer, question], "stream": True, "max_tokens": 999})
    head = f"POST /v1/messages HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n\r\n"
    streams = 0
    for _ in range(1000):
        link, status = nodes.enter_context(socket.socket()), None
        with contextlib.suppress(OSError):
            link.settimeout(60), link.connect(pair(urlsplit(router.url).netloc))
            link.sendall((head + body).encode())
            status = link.recv(12)[9:]
        if status != b"200":
            link.close(), time.sleep(0.02)
        elif (streams := streams + 1) == 400:
            break
    # The allocator gives freed memory back within seconds.
    promise_soon(lambda: own_mib(router) <= ALLOWED_MIB, "the memory to be given back", 12)
