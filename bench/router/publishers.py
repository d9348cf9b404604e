"""Engines that answer at once and publish the blocks of each prompt, for event-fed peers.

Usage: publishers.py vllm FIRST_PORT COUNT, or publishers.py dynamo TOKENIZER COUNT.
Runs in Dynamo's environment, and prints a line once it is ready.
"""

import asyncio
import itertools
import sys
import time
from collections.abc import AsyncIterator
from typing import Any

import msgspec
import zmq
from aiohttp import web

MODEL = "stand-in"
BLOCK_TOKENS = 16
# Each engine's events are on its own port plus this.
EVENT_PORT_OFFSET = 2000


class Cache:
    def __init__(self) -> None:
        self.held: set[int] = set()

    def store(self, tokens: list[int]) -> tuple[int | None, list[int], list[int]]:
        """Takes in a prompt. Returns the parent, hashes and tokens of the blocks that are new."""
        blocks = zip(*[iter(tokens)] * BLOCK_TOKENS, strict=False)
        chain = list(itertools.accumulate(blocks, lambda *link: hash(link) % 2**63, initial=0))[1:]
        known = next((i for i, block in enumerate(chain) if block not in self.held), len(chain))
        self.held.update(chain[known:])
        new_tokens = tokens[known * BLOCK_TOKENS : len(chain) * BLOCK_TOKENS]
        return chain[known - 1] if known else None, chain[known:], new_tokens


async def serve_vllm(port: int) -> None:
    cache, sequence = Cache(), itertools.count()
    events: zmq.Socket[bytes] = zmq.Context.instance().socket(zmq.PUB)
    events.bind(f"tcp://127.0.0.1:{port + EVENT_PORT_OFFSET}")

    async def complete(request: Any) -> Any:
        parent, hashes, tokens = cache.store(msgspec.json.decode(await request.read())["prompt"])
        event = {
            "type": "BlockStored",
            "block_hashes": hashes,
            "parent_block_hash": parent,
            "token_ids": tokens,
            "block_size": BLOCK_TOKENS,
            "lora_id": None,
            "lora_name": None,
            "medium": "GPU",
        }
        batch = msgspec.msgpack.encode([time.time(), [event], 0])
        if hashes:
            events.send_multipart([b"", next(sequence).to_bytes(8, "big"), batch])
        return web.json_response({"choices": [{"text": "0123abcd ", "finish_reason": "length"}]})

    async def models(_: Any) -> Any:
        return web.json_response({"object": "list", "data": [{"id": MODEL, "object": "model"}]})

    app = web.Application(client_max_size=2**24)
    app.router.add_post("/v1/completions", complete)
    app.router.add_get("/v1/models", models)
    app.router.add_get("/health", models)
    runner = web.AppRunner(app, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", port).start()


async def serve_dynamo(tokenizer: str) -> Any:
    from dynamo.llm import KvEventPublisher, ModelInput, ModelType, WorkerType, register_model
    from dynamo.runtime import DistributedRuntime

    runtime = DistributedRuntime(asyncio.get_running_loop(), "etcd", "tcp", event_plane="zmq")
    endpoint = runtime.endpoint("dynamo.backend.generate")
    cache, events = Cache(), KvEventPublisher(endpoint, kv_block_size=BLOCK_TOKENS)

    async def generate(request: Any) -> AsyncIterator[Any]:
        parent, hashes, tokens = cache.store(request["token_ids"])
        if hashes:
            events.publish_stored(tokens, [BLOCK_TOKENS] * len(hashes), hashes, parent)
        yield {"token_ids": [100], "finish_reason": "length"}

    await register_model(
        ModelInput.Tokens,
        ModelType.Chat | ModelType.Completions,
        endpoint,
        tokenizer,
        MODEL,
        worker_type=WorkerType.Aggregated,
        kv_cache_block_size=BLOCK_TOKENS,
    )
    return asyncio.ensure_future(endpoint.serve_endpoint(generate))


async def main(kind: str, where: str, count: str) -> None:
    zmq.Context.instance().set(zmq.MAX_SOCKETS, 4096)
    _running = [
        await (serve_vllm(int(where) + number) if kind == "vllm" else serve_dynamo(where))
        for number in range(int(count))
    ]
    print("ready", flush=True)
    await asyncio.Event().wait()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
