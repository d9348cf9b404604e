"""The faults. Each one ends with the fleet whole again."""

import asyncio
import contextlib
import json
import random
import re
import signal
import time
from collections.abc import AsyncIterator, Callable
from email.utils import parsedate_to_datetime
from itertools import product
from pathlib import Path

import disks
import web
from fleet import Fleet, Node, shell
from links import Link
from record import Fault
from traffic import SALT, Traffic
from watch import LOSSES, Marker, Watch

# A store may take 20 s more to hand its blocks over, but one of this size must not need them.
DRAIN_SECONDS = {"router": 25, "worker": 20, "store": 8}
READY_SECONDS = 12
# After a cut, TCP may take so long to try again.
HEALING_SECONDS = 15
# A throttled link queues two seconds of packets, and drops the rest.
THROTTLED_BITS, THROTTLED_QUEUE_BYTES = 256_000, 64_000
TAP_MODES = ["lose-events", "lose-some-events", "repeat-events", "delay-events"]


def names(nodes: list[Node]) -> list[str]:
    return [node.seat for node in nodes]


class Faults:
    def __init__(self, fleet: Fleet, watch: Watch, traffic: Traffic, rng: random.Random) -> None:
        self.fleet, self.watch, self.traffic, self.rng = fleet, watch, traffic, rng
        self.audit, self.during = watch.recorder.audit, watch.recorder.during
        self.sustained_rate = 0.0
        self.spread = 0.0
        self.busy: set[str] = set()
        self.capped: list[Link] = []

    async def hold(self, seconds: float = 0) -> None:
        """Lets a fault last past the five seconds, and with `spread` past the links' timeouts."""
        await asyncio.sleep(seconds or 6.5 + self.rng.uniform(0, self.spread))

    # Choosing victims

    @contextlib.asynccontextmanager
    async def victim(self, role: str, tapped: bool = False) -> AsyncIterator[Node]:
        """A node with no other fault. A worker holds a marker, which is watched closely."""
        is_engine, role = role == "engine", role.replace("engine", "worker")
        fit = [node for node in self.fleet.of(role) if node.tap or not tapped]
        node, marker = self.rng.choice([node for node in fit if node.name not in self.busy]), None
        for _ in range(40 if role == "worker" else 0):
            planted = await self.watch.plant(160)
            if planted.worker in set(names(fit)) - self.busy:
                node, marker = self.fleet.nodes[planted.worker], planted
                break
        self.busy.add(node.name)
        async with self.watch.following(marker or await self.watch.plant(), 0.04):
            await asyncio.sleep(0.3)
            yield self.fleet.engines([node])[0] if is_engine else node
        self.busy.remove(node.name)

    async def evict(self, worker: str, path: str = "/reset_prefix_cache") -> None:
        with self.during(Fault("evict", [worker])), contextlib.suppress(*web.BROKEN):
            await self.watch.hook(worker, path, seconds=2)

    # Processes

    async def start(self, nodes: list[Node], room: bool = True) -> None:
        fault = Fault("start", names(nodes), "starting", room=room)
        with self.during(fault):
            seconds = max(await asyncio.gather(*map(self.fleet.start, nodes)))
        for node in (node for node in nodes if node.role == "router"):
            self.watch.recorder.write(
                "unready", node=node.name, start=fault.start, end=node.unready_at
            )
        self.audit("service", "a node is soon ready", seconds < READY_SECONDS, f"{seconds:.2f} s")

    @contextlib.asynccontextmanager
    async def killed(
        self, nodes: list[Node], name: str, room: bool = True, is_ready_soon: bool = True
    ) -> AsyncIterator[None]:
        for node in nodes:
            node.signal(signal.SIGKILL)
        with self.during(Fault(name, names(nodes), "dead", room=room)):
            await asyncio.gather(*(node.process.wait() for node in nodes if node.process))
            yield
        await (self.start(nodes, room) if is_ready_soon else self.fleet.launch(*nodes))

    @contextlib.asynccontextmanager
    async def paused(self, nodes: list[Node], name: str, room: bool = True) -> AsyncIterator[None]:
        for node in nodes:
            node.signal(signal.SIGSTOP)
        with self.during(Fault(name, names(nodes), "frozen", room=room)):
            yield
        for node in nodes:
            node.signal(signal.SIGCONT)

    def was_troubled(self, name: str, start: float) -> bool:
        """Whether a fault can have kept this store from answering at any time since `start`."""

        def lasted(fault: Fault) -> bool:
            drops = fault.effect in ("cut", "slowed") or fault.name == "cut from peers"
            return not fault.end or fault.end + (HEALING_SECONDS if drops else 2) >= start

        faults = (it for it in self.watch.recorder.faults if name in it.nodes)
        return any(it.name not in TAP_MODES and lasted(it) for it in faults)

    async def stop(self, node: Node) -> None:
        assert node.process
        with self.during(Fault("drain", [node.name], "draining")):
            start, logged = time.time(), self.fleet.log(node).stat().st_size
            node.signal(signal.SIGTERM)
            code = await node.process.wait()
        seconds, log = time.time() - start, self.fleet.log(node).read_bytes()[logged:]
        # A store whose blocks had nowhere to go must say so.
        is_stuck = b"the other stores are full" in log or b"no other store is staying" in log
        # So must a worker whose last writes met a fault.
        if named := re.search(rb"(\S+) has not confirmed this worker's last blocks", log):
            is_stuck = self.was_troubled(named[1].decode(), start)
        in_time = code == int(is_stuck) and seconds < DRAIN_SECONDS[node.role] + 2
        self.audit("service", f"a {node.role} drains", in_time, f"code {code}, {seconds:.2f} s")

    async def kill(self, role: str) -> None:
        async with self.victim(role) as node, self.killed([node], "kill"):
            await self.hold()

    async def restart(self, role: str) -> None:
        """Back at the same address before any timeout, with a worker's cache gone."""
        async with self.victim(role) as node:
            async with self.killed([node], "restart"):
                pass
            await self.hold()

    async def pause(self, role: str, seconds: float = 0) -> None:
        async with self.victim(role) as node:
            if role != "router":
                async with self.paused([node], "pause"):
                    return await self.hold(seconds)
            # It sleeps through an eviction, and is asked about it the moment that it wakes.
            marker = await self.watch.plant()
            async with self.watch.following(marker, 0.04):
                await asyncio.sleep(0.5)
                async with self.paused([node], "pause"):
                    await self.evict(marker.worker) if marker.worker else None
                    await self.hold(seconds)
                # All that its clients sent meanwhile comes at once: seconds of the fleet's work.
                with self.during(Fault("burst", room=False)):
                    await asyncio.sleep(1)

    async def drain(self, role: str) -> None:
        async with self.victim(role) as node:
            await self.stop(node)
            await self.start([node])

    async def join(self, role: str) -> None:
        node = self.fleet.spare(role)
        await self.start([node, *self.fleet.engines([node])])
        via = {node.name: self.watch.nodes[node.name].url} if role == "router" else None
        for _ in range(8):
            await self.watch.client.send(self.traffic.mix.draw() | {"via": via})
            await asyncio.sleep(0.2)
        if role == "worker":
            amount = await self.watch.jobs_taken(node.name)
        else:
            work = {"store": "store_blocks", "router": "streams_credited"}
            amount = await self.watch.metric(node.name, work[role])
        self.audit("service", f"a {role} that joins is used", amount > 0)
        await self.stop(node)
        for engine in self.fleet.engines([node]):
            await engine.kill()

    async def kill_tenth(self) -> None:
        workers = [node for node in self.fleet.of("worker") if node.name not in self.busy]
        workers = self.rng.sample(workers, -(-len(workers) // 10))
        async with self.killed(workers + self.fleet.engines(workers), "kill a tenth"):
            await self.hold()

    # The network

    async def partition(self, role: str, way: str) -> None:
        """Cuts a node off `both` ways, or drops only what goes `out` of it or `in` to it."""
        async with self.victim(role) as node:
            await self.cut(node, self.fleet.hosts, way, [])

    async def flap(self, role: str) -> None:
        """Partitions that end around the time at which leases and silent jobs do."""
        async with self.victim(role) as node:
            for _ in range(4):
                way, seconds = self.rng.choice(["both", "in", "out"]), self.rng.uniform(0.3, 3)
                await self.cut(node, self.fleet.hosts, way, [], seconds)
                await asyncio.sleep(self.rng.uniform(0.2, 1.5))

    async def partition_from_router(self, role: str) -> None:
        async with self.victim(role) as node:
            router = self.rng.choice(self.fleet.of("router"))
            await self.cut(node, [router], self.rng.choice(["both", "in", "out"]), [router.name])

    async def partition_from_peers(self, role: str) -> None:
        """Routers still credit the node, and plan copies that cannot be made."""
        async with self.victim(role) as node:
            peers = self.fleet.of("worker") + self.fleet.of("store")
            async with self.fleet.cut([*product([node], peers), *product(peers, [node])]):
                with self.during(Fault("cut from peers", [node.name], "hindered")):
                    await self.hold()

    async def cut(
        self, node: Node, others: list[Node], way: str, routers: list[str], seconds: float = 0
    ) -> None:
        directions = list(product([node], others)) if way != "in" else []
        directions += product(others, [node]) if way != "out" else []
        async with self.fleet.cut(directions):
            with self.during(Fault(f"partition {way}", [node.name], "cut", routers)):
                await self.hold(seconds)

    async def throttle(self, role: str) -> None:
        """A link that is slow and loses packets, so that the node is neither well nor gone."""
        async with self.victim(role) as node:
            with self.during(Fault("throttle", [node.name], "slowed")):
                async with Link(node).shaped() as link:
                    await link.cap(THROTTLED_BITS, THROTTLED_QUEUE_BYTES)
                    await asyncio.sleep(3)
                    if role == "worker":
                        await self.evict(node.name)
                    await self.hold(12)
                    self.audit("harness", "a throttle holds packets up", await link.held_up() > 0)

    async def meddle(self, role: str, mode: str) -> None:
        async with self.victim(role, tapped=True) as node:
            with self.during(Fault(mode, [node.name], "hindered")):
                await self.fleet.set_tap(node, mode)
                if role == "worker" and mode in TAP_MODES:
                    await self.evict(node.name)
                await self.hold()
                touched = await self.fleet.set_tap(node, "pass")
            self.audit("harness", f"the tap can {mode}", touched > 0)

    async def restart_router_beside(self, mode: str) -> None:
        """One worker links to the new router, which cannot catch up with it for 14 s. Another
        holds a marker, for which the router owes credit as soon as it is ready."""
        async with (
            self.victim("worker", tapped=True) as worker,
            self.victim("worker"),
            self.victim("router") as router,
        ):
            with self.during(Fault(mode, [worker.name], "hindered")):
                await self.fleet.set_tap(worker, mode)

                async def heal() -> int:
                    await self.hold(14)
                    return await self.fleet.set_tap(worker, "pass")

                healing = asyncio.create_task(heal())
                async with self.killed([router], "restart"):
                    pass
                self.audit("harness", f"the tap can {mode}", await healing > 0)

    # Workers' caches

    async def hook(self, path: str) -> None:
        async with self.victim("worker") as node:
            await self.evict(node.name, path)
            await asyncio.sleep(2)

    async def lose_engine_events(self) -> None:
        """The batches around a reset reach only the engine's replay buffer."""
        async with self.victim("worker") as node:
            with self.during(Fault("lose an engine's events", [node.name], "hindered")):
                await self.watch.hook(node.name, "/test/drop-events", {"batches": 200})
                await self.evict(node.name)
                await self.hold()

    # Stores' disks

    async def restart_on(self, name: str, node: Node, change: Callable[[Path], object]) -> None:
        async with self.killed([node], name):
            await asyncio.to_thread(change, self.fleet.data(node))

    async def forget_former_disks(self, store: Node) -> None:
        """What an operator does once a store runs on another disk."""
        is_done, order = False, {"node": store.name}
        routers = [it for it in self.fleet.of("router") if it.name not in self.busy]
        for router in (it for it in routers if self.fleet.cell(it) == self.fleet.cell(store)):
            with contextlib.suppress(*web.BROKEN):
                is_done = is_done or bool(
                    await self.watch.admin(router.name, "/node/forget", order)
                )
        self.audit("storage", "a store's former disk is listed until it is forgotten", is_done)

    async def expect_refusal(self, store: Node, *words: str) -> None:
        """Started on its folder as that is, the store exits and says why."""
        logged = self.fleet.log(store).stat().st_size
        await self.fleet.launch(store)
        assert store.process
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(store.process.wait(), READY_SECONDS)
        said = self.fleet.log(store).read_bytes()[logged:].decode()
        is_refused = store.process.returncode == 1 and all(it in said for it in words)
        self.audit("storage", "a store refuses a disk that may be another's", is_refused, said)
        if self.is_running(store):
            store.signal(signal.SIGKILL)
            await store.process.wait()

    async def empty_disk(self) -> None:
        async with self.victim("store") as node:
            await self.restart_on("empty disk", node, disks.replace)
            await self.forget_former_disks(node)
            await self.expect_recovery(node)

    async def foreign_disk(self) -> None:
        async with self.victim("store") as node:
            data = self.fleet.data(node)
            async with self.killed([node], "foreign disk"):
                await asyncio.to_thread(disks.replace, data, self.fleet.folder / "foreign")
                await self.expect_refusal(node, self.fleet.cluster_id(node), disks.cluster_of(data))
                await asyncio.to_thread(disks.replace, data)
            await self.forget_former_disks(node)
            await self.expect_recovery(node)

    async def damaged_disk(self) -> None:
        """The stamp is damaged with the rest, so the operator has to say whose disk it is."""
        async with self.victim("store") as node:
            data = self.fleet.data(node)
            async with self.killed([node], "damaged disk"):
                await asyncio.to_thread(disks.damage, data, self.rng)
                await self.expect_refusal(node, "quillpath migrate")
                (data / disks.STAMP).unlink()
                flags = f"--data='{data}' --cluster-id={self.fleet.cluster_id(node)}"
                await shell(f"'{self.fleet.program}' migrate {flags} >/dev/null")
            await self.forget_former_disks(node)
            await self.expect_recovery(node)

    async def old_disk(self) -> None:
        copy = self.fleet.folder / "old"
        async with self.victim("store") as node:
            await self.restart_on("restart", node, lambda data: disks.replace(copy, data))
            marker = await self.watch.plant()
            async with self.watch.following(marker, 0.1):
                await asyncio.sleep(3)
                await self.restart_on("old disk", node, lambda data: disks.replace(data, copy))
                await self.forget_former_disks(node)
                await self.hold()
        disks.replace(copy)

    async def full_disk(self) -> None:
        """Fills the disk under a running store, which then starts on it twice, once wiped."""
        async with self.victim("store") as node:
            disk = self.fleet.disk(node)

            router = next(it for it in self.fleet.of("router") if it.name not in self.busy)

            def wipe_and_fill(data: Path) -> None:
                disks.replace(data)
                disks.fill(disk)

            with self.during(Fault("full disk", [node.name], "hindered")):
                await asyncio.to_thread(disks.fill, disk)
                await self.hold()
                self.audit("service", "a store outlives a full disk", self.is_running(node))
                await self.restart_on("full disk", node, lambda _: disks.fill(disk))
                # It cannot stamp its folder, and so must not join, until there is room.
                async with self.killed([node], "full disk", is_ready_soon=False):
                    await asyncio.to_thread(wipe_and_fill, self.fleet.data(node))
                with self.during(Fault("start", [node.name], "starting")):
                    await asyncio.sleep(3)
                    self.audit("service", "a store outlives a full disk", self.is_running(node))
                    nodes = json.loads(await self.watch.admin(router.name, "/status"))["nodes"]
                    is_live = any((it["name"], it["state"]) == (node.name, "live") for it in nodes)
                    self.audit("storage", "a store joins only with a stamp", not is_live)
                    (disk / "filler").unlink()
                    seconds = await self.fleet.await_ready(node)
                self.audit("service", "a node is soon ready", seconds < READY_SECONDS - 3, seconds)
            await self.forget_former_disks(node)
            await self.expect_recovery(node)

    async def expect_recovery(self, store: Node) -> None:
        """The store takes a new prompt's chunks again."""
        await asyncio.sleep(3)
        before = await self.watch.metric(store.name, "store_written_blocks")
        for _ in range(20):
            await asyncio.sleep(0.5)
            if is_back := await self.watch.metric(store.name, "store_written_blocks") > before:
                break
        self.audit("service", "a store takes writes after its disk's fault", is_back)

    async def swap_blocks(self) -> None:
        """Two tenants' prompts are left only in the store, whose records are then shuffled."""
        segment, tenants = self.traffic.mix.fresh(12 * 1024 + 5), self.traffic.mix.tenants[:2]

        def swap(data: Path) -> None:
            swapped.append(disks.swap(data, self.rng))

        swapped: list[int] = []
        async with self.victim("store") as node:
            first = await asyncio.gather(*(self.watch.ask(tenant, segment) for tenant in tenants))
            await asyncio.sleep(1)
            await self.restart_on("swap blocks", node, swap)
            self.audit("harness", "a store's records are swapped", swapped[0] > 0)
            for worker in {attempt["worker"] for attempt in first if "worker" in attempt}:
                await self.evict(worker)
            await asyncio.sleep(1)
            await asyncio.gather(*(self.watch.ask(tenant, segment) for tenant in tenants))
            await asyncio.sleep(3)

    # The whole fleet

    async def warm_up(self, seconds: float = 25) -> None:
        with self.during(Fault("cold start", room=False)):
            await asyncio.sleep(seconds)

    async def cold_start(self) -> None:
        async with self.killed(self.fleet.members, "kill all", room=False):
            for store in self.fleet.of("store"):
                disks.replace(self.fleet.data(store))
        await asyncio.gather(*map(self.forget_former_disks, self.fleet.of("store")))
        await self.warm_up()

    async def calm(self) -> None:
        await asyncio.sleep(60)

    async def overload(self, seconds: float) -> None:
        self.traffic.flood = 5 * self.sustained_rate - self.traffic.rate
        with self.during(Fault("overload", room=False)):
            await asyncio.sleep(seconds)
        self.traffic.flood = 0
        await asyncio.sleep(7)

    async def blackout(self, role: str) -> None:
        """No worker can finish the streams that have begun, so only the deadline ends them."""
        async with self.paused(self.fleet.of(role), f"pause all {role}s", room=False):
            await asyncio.sleep(12)
        # Requests that waited for a worker are placed only once the links are back.
        await asyncio.sleep(2)

    async def outage(self, role: str) -> None:
        async with self.killed(self.fleet.of(role), f"kill all {role}s", room=False):
            await self.hold()

    async def slow_fleet(self) -> None:
        """Slowness is no failure, so it must not make routers try again and again."""
        workers = names(self.fleet.of("worker"))

        async def set_speed(speed: float) -> float:
            for worker in workers:
                await self.watch.hook(worker, "/test/speed", {"speed": speed})
            return sum([await self.watch.jobs_taken(w) for w in workers])

        with self.during(Fault("slow fleet", room=False, speed=0.4)):
            start, before = time.time(), await set_speed(0.4)
            await asyncio.sleep(12)
            jobs = await set_speed(1) - before
        self.watch.recorder.write("jobs", start=start, end=time.time(), taken=jobs)
        await asyncio.sleep(5)

    @contextlib.asynccontextmanager
    async def quiet(self) -> AsyncIterator[None]:
        rate, self.traffic.rate = self.traffic.rate, 0
        await self.expect_idle("every request's job ends", 15)
        yield
        self.traffic.rate = rate

    @contextlib.asynccontextmanager
    async def silent(self) -> AsyncIterator[None]:
        """Not even markers are sent."""
        self.watch.may_probe.clear()
        async with self.quiet():
            yield
        self.watch.may_probe.set()

    async def expect_idle(self, what: str, seconds: float) -> None:
        """Markers are still planted now and then, so it takes one moment with no job."""
        workers, deadline = names(self.fleet.of("worker")), time.time() + seconds
        while workers and time.time() < deadline:
            workers = [w for w in workers if await self.watch.open_jobs(w)]
            await asyncio.sleep(0.05)
        self.audit("service", what, not workers, workers)

    async def lose_last_event(self) -> None:
        async with self.quiet(), self.victim("worker") as node:
            with self.during(Fault("lose the last event", [node.name], "hindered")):
                await self.watch.hook(node.name, "/test/drop-events", {"batches": 1})
                await self.evict(node.name)
                await self.hold()

    async def disconnect(self) -> None:
        """Clients leave while their prompts, of three seconds each, are queued or computing."""
        mix, leave = self.traffic.mix, {"seconds": 0.7}
        markers = [Marker(mix.tenants[0], mix.fresh(44_000)) for _ in self.fleet.of("worker") * 2]
        async with self.quiet():
            with self.during(Fault("disconnect", room=False)):
                asks = (self.watch.ask(m.tenant, m.segment, leave=leave) for m in markers)
                left = sum(attempt["end"] == "left" for attempt in await asyncio.gather(*asks))
                self.audit(
                    "harness", "clients left before an answer", 2 * left >= len(markers), left
                )
                await self.expect_idle("a client that leaves frees its worker", 1.5)
                await asyncio.sleep(2.5)
            router = self.fleet.of("router")[0].name
            found = [await self.watch.explain(router, self.watch.question(m)) for m in markers]
            most = max((end for row in found for _, _, end in row["ranges"] or []), default=0)
            self.audit("service", "an abandoned prompt is not computed on", most < 2750, most)

    # Audits

    def is_running(self, node: Node) -> bool:
        return bool(node.process and node.process.returncode is None)

    async def expect_skew(self, router: Node) -> None:
        async with web.send(self.watch.nodes[router.name].url + "/health", None, {}) as response:
            date = parsedate_to_datetime(response.headers["date"]).timestamp()
        error = date - time.time() - router.skew_ms / 1000
        self.audit("harness", "a router's wall clock is off", abs(error) < 3, error)

    async def audit_nodes(self) -> None:
        """No node has died by itself, and none shows a prompt, salt, key or secret."""
        opening = (self.traffic.mix.system[0].removeprefix("open<"), 8)
        text, ids = (self.watch.client.spell(opening, form).decode() for form in ("text", "ids"))
        private = [text.strip(), ids, ids.replace(",", ", "), SALT]
        private += [*self.fleet.keys.values(), *self.fleet.secrets.values()]
        for node in self.fleet.nodes.values():
            shown = self.fleet.log(node).read_text() if node.process else ""
            self.audit("service", "no node panics", "panicked" not in shown, node.name)
            if node.process and not node.is_spare:
                self.audit("service", "every node is alive", self.is_running(node), node.name)
                shown += Path(f"/proc/{node.process.pid}/cmdline").read_text()
                shown += await self.watch.admin(node.seat, "/metrics")
            if node.role == "router" and not node.is_spare:
                shown += json.dumps(json.loads(await self.watch.admin(node.name, "/status")))
                # Without this count, a hit on a request's own first try looks like a stranger's.
                is_counted = any(name in shown for name in LOSSES)
                self.audit("harness", "a router counts lost attempts", is_counted, LOSSES)
            if node.role == "router" and node.skew_ms and not node.is_spare:
                await self.expect_skew(node)
            is_clean = not any(secret in shown for secret in private)
            self.audit("secrets", "logs, metrics and command lines are clean", is_clean, node.name)
