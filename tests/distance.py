"""Slow links for a mesh of routers.

A `Proxy` has four threads for each connection. Twelve routers would need a thousand, which hold
each other up for longer than the delay. So one thread carries all of these links.
"""

import asyncio
import contextlib
from types import SimpleNamespace

from fleet import in_background, pair


class Distance:
    def __init__(self, nodes):
        self.nodes, self.is_over = nodes, asyncio.Event()
        self.runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self.loop, self.servers, self.links = self.runner.get_loop(), [], []
        nodes.callback(in_background(self.run).join)
        nodes.callback(self.loop.call_soon_threadsafe, self.is_over.set)

    def proxy(self, target):
        """Gives an `address` before `target`, a `delay` to set, in seconds each way, and the bytes
        that it has `carried`."""
        proxy = SimpleNamespace(address=self.nodes.address(), target=target, delay=0, carried=0)

        def accept(*near):
            self.links.append(asyncio.create_task(serve(proxy, *near)))

        listening = asyncio.start_server(accept, *pair(proxy.address))
        self.servers.append(asyncio.run_coroutine_threadsafe(listening, self.loop).result())
        return proxy

    def run(self):
        with self.runner:
            self.runner.run(self.is_over.wait())
            for server in self.servers:
                server.close()


async def serve(proxy, from_near, to_near):
    with contextlib.closing(to_near), contextlib.suppress(OSError):
        from_far, to_far = await asyncio.open_connection(*pair(proxy.target))
        await asyncio.gather(carry(proxy, from_near, to_far), carry(proxy, from_far, to_near))


async def carry(proxy, source, sink):
    under_way, now = asyncio.Queue(), asyncio.get_running_loop().time

    async def take():
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                proxy.carried += len(data)
                under_way.put_nowait((now() + proxy.delay, data))
        under_way.put_nowait((now() + proxy.delay, b""))

    async def deliver():
        while not sink.is_closing():
            due, data = await under_way.get()
            if due > now():
                await asyncio.sleep(due - now())
            sink.write(data) if data else sink.close()

    with contextlib.closing(sink):
        await asyncio.gather(take(), deliver())
