"""A client of the throughput benchmark: client.py BLOCKS BLOCK_BYTES KIND [ITS SETTINGS].

Each line of input is an order and the numbers of prompts, which are moved one at a time. `write`
stamps each block at both ends, `read` checks the stamps, and `check` reads and compares every byte.
The answer is a line with the counts of right blocks and of wrong ones.
"""

import ctypes
import importlib.util
import mmap
import os
import random
import select
import socket
import struct
import sys
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

STAMP = struct.Struct("<Q")
# To the plain server: whether it is a write, the prompt, and the range of its bytes.
PLAIN = struct.Struct("<?QQQ")


def names(prompt: int, blocks: list[memoryview]) -> list[str]:
    return [f"{prompt}-{at}" for at in range(len(blocks))]


def address(memory: memoryview) -> int:
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


class Mooncake:
    """Its store's batched calls, straight from and into registered memory."""

    def __init__(self, memory: memoryview, master: str, threads: str, segment_bytes: str) -> None:
        from mooncake.store import MooncakeDistributedStore

        self.store, self.calls = MooncakeDistributedStore(), int(threads)
        self.threads = ThreadPoolExecutor(self.calls)
        settings = ("P2PHANDSHAKE", int(segment_bytes), 16 << 20, "tcp", "", master)
        if self.store.setup("127.0.0.1", *settings) or self.store.register_buffer(
            address(memory), len(memory)
        ):
            raise RuntimeError("Mooncake did not start")

    def move(self, is_write: bool, prompt: int, blocks: list[memoryview]) -> int:
        call = self.store.batch_put_from if is_write else self.store.batch_get_into
        columns = names(prompt, blocks), list(map(address, blocks)), list(map(len, blocks))
        parts = ([column[at :: self.calls] for at in range(self.calls)] for column in columns)
        codes = [code for part in self.threads.map(call, *parts) for code in part]
        return len(blocks) if min(codes) >= 0 else 0

    def forget(self) -> None:
        self.store.remove_all(True)


class LMCache:
    """Its C++ connector to Redis, without the Python above it. We deal blocks over servers."""

    def __init__(self, _: memoryview, threads: str, *ports: str) -> None:
        # Importing the package would import torch. The connector takes from that only a helper
        # for strings that overlap, which it never calls.
        sys.setdlopenflags(os.RTLD_LAZY)
        path = next(Path(sysconfig.get_path("platlib"), "lmcache").glob("lmcache_redis*.so"))
        spec: Any = importlib.util.spec_from_file_location("lmcache_redis", path)
        module = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(module)
        connect = module.LMCacheRedisClient
        self.ports = list(map(int, ports))
        self.servers = [connect("127.0.0.1", port, int(threads), "", "") for port in self.ports]

    def move(self, is_write: bool, prompt: int, blocks: list[memoryview]) -> int:
        keys, step = names(prompt, blocks), len(self.servers)
        for at, server in enumerate(self.servers):
            submit = server.submit_batch_set if is_write else server.submit_batch_get
            submit(keys[at::step], blocks[at::step])
        is_whole = True
        for server in self.servers:
            while not (done := server.drain_completions()):
                select.select([server.event_fd()], [], [])
            _, succeeded, _, found = done[0]
            is_whole &= succeeded and all(found or [])
        return len(blocks) * is_whole

    def forget(self) -> None:
        for port in self.ports:
            with socket.create_connection(("127.0.0.1", port)) as link:
                # FLUSHALL would give its memory back to the system.
                script = (
                    "for _, key in ipairs(redis.call('keys', '*')) do redis.call('del', key) end"
                )
                link.sendall(f'EVAL "{script}" 0\r\n'.encode())
                link.recv(16)


class Plain:
    """Bare sockets between the memory of two processes, with no keys and no checks."""

    def __init__(self, memory: memoryview, port: str, streams: str) -> None:
        self.memory, self.threads = memory, ThreadPoolExecutor(int(streams))
        self.links = [
            socket.create_connection(("127.0.0.1", int(port))) for _ in range(int(streams))
        ]
        for link in self.links:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def move(self, is_write: bool, prompt: int, blocks: list[memoryview]) -> int:
        half, streams = len(self.memory) // 2, len(self.links)
        memory = self.memory[:half] if is_write else self.memory[half:]

        def stream(at: int) -> None:
            link, start, end = self.links[at], half * at // streams, half * (at + 1) // streams
            link.sendall(PLAIN.pack(is_write, prompt, start, end))
            if is_write:
                link.sendall(memory[start:end])
                link.recv(1)
            else:
                link.recv_into(memory[start:end], 0, socket.MSG_WAITALL)

        list(self.threads.map(stream, range(streams)))
        return len(blocks)


def serve_plain(port: int, prompts: int, prompt_bytes: int) -> None:
    places = [memoryview(bytearray(b"x") * prompt_bytes) for _ in range(prompts)]

    def serve(link: socket.socket) -> None:
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while request := link.recv(PLAIN.size, socket.MSG_WAITALL):
            is_write, prompt, start, end = PLAIN.unpack(request)
            place = places[prompt % prompts][start:end]
            if is_write:
                link.recv_into(place, 0, socket.MSG_WAITALL)
            link.sendall(b"." if is_write else place)

    with socket.create_server(("127.0.0.1", port)) as server, ThreadPoolExecutor(64) as threads:
        while True:
            threads.submit(serve, server.accept()[0])


def main(count: int, size: int, kind: str, settings: list[str]) -> None:
    # The peers' libraries log to standard output.
    answers = os.fdopen(os.dup(1), "w", buffering=1)
    os.dup2(2, 1)
    memory = memoryview(mmap.mmap(-1, 2 * count * size, flags=mmap.MAP_PRIVATE))
    blocks = [memory[at * size : (at + 1) * size] for at in range(2 * count)]
    source, target, generator = blocks[:count], blocks[count:], random.Random(0)
    for sent, got in zip(source, target, strict=True):
        sent[:], got[:] = generator.randbytes(size), bytes(size)
    kinds: dict[str, Any] = {"mooncake": Mooncake, "lmcache": LMCache, "plain": Plain}
    mover = kinds[kind](memory, *settings)
    for order, *prompts in map(str.split, sys.stdin):
        right = wrong = 0
        if order == "forget" and hasattr(mover, "forget"):
            mover.forget()
        for prompt in map(int, prompts):
            stamps = [STAMP.pack(prompt << 16 | at) for at in range(count)]
            if order == "write":
                for block, stamp in zip(source, stamps, strict=True):
                    block[: STAMP.size] = block[-STAMP.size :] = stamp
                right += mover.move(True, prompt, source)
                continue
            if order == "check":
                memory[count * size :] = bytes(count * size)
            middle = slice(STAMP.size, -STAMP.size)
            for at in range(mover.move(False, prompt, target)):
                got = target[at]
                is_right = got[: STAMP.size] == got[-STAMP.size :] == stamps[at] and (
                    order != "check" or bytes(got[middle]) == bytes(source[at][middle])
                )
                right, wrong = right + is_right, wrong + (not is_right)
        print(right, wrong, file=answers)


if __name__ == "__main__":
    if sys.argv[1] == "plain-server":
        serve_plain(*map(int, sys.argv[2:]))
    else:
        main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3], sys.argv[4:])
