"""Changes that an operator makes, rightly or by mistake, while the fleet is under load."""

import asyncio
import contextlib
import json
import os
import tomllib
from collections import Counter
from itertools import product

import web
from faults import Faults, names
from fleet import ADMIN, LEAVER, Node
from prompts import BLOCK, Segment
from record import Fault, Row
from traffic import LONG_ANSWER
from watch import Marker

# Routers read the tenants file once a second.
RELOAD_SECONDS = 3
CHUNK_TOKENS = 64 * BLOCK


def computed_of(attempt: Row, prompt: Segment) -> int:
    """All of it, if the request was refused."""
    return int(attempt.get("sources", {}).get("computed", prompt[1]))


async def ask_everywhere(faults: Faults, segment: Segment, **extra: object) -> list[Row]:
    """As text, so that each router's memo has it too. The era in the record changes whenever the
    tenant's name loses its cache, and the check of tenants allows no hit from an earlier one."""
    fleet = faults.fleet
    extra = {"form": "text", "era": fleet.leavers_era, "key": fleet.keys[LEAVER]} | extra
    routers = range(len(fleet.of("router")))
    return [await faults.watch.ask(LEAVER, segment, spin=spin, **extra) for spin in routers]


async def in_every_tier(faults: Faults) -> tuple[Segment, Node]:
    """A prompt of the tenant that leaves, and a worker that holds it."""
    segment = faults.traffic.mix.fresh(8 * CHUNK_TOKENS + 5)
    attempts = await ask_everywhere(faults, segment)
    await asyncio.sleep(1)
    return segment, faults.fleet.nodes[attempts[-1].get("worker", "worker-0")]


async def expect_gone(faults: Faults, *segments: Segment) -> None:
    faults.fleet.leavers_era += 1
    nodes = [node.name for node in faults.fleet.members if node.role != "engine"]
    for node, segment in product(nodes, segments):
        question = faults.watch.question(Marker(LEAVER, segment))
        ranges = (await faults.watch.explain(node, question))["ranges"]
        faults.audit("tenants", "a name's former blocks are gone", not ranges, (node, ranges))
    attempts = [it for segment in segments for it in await ask_everywhere(faults, segment)]
    is_served = all(attempt["end"] == "whole" for attempt in attempts)
    faults.audit("service", "a name's next holder is served", is_served)


async def command(faults: Faults, *words: str) -> tuple[bool, str]:
    """Whether `quillpath` succeeded with these words, and what it printed."""
    pipe = asyncio.subprocess.PIPE
    run = asyncio.create_subprocess_exec(faults.fleet.program, *words, stdout=pipe, stderr=pipe)
    out, error = await (process := await run).communicate()
    return not process.returncode, (error if process.returncode else out).decode().strip()


def at_router(faults: Faults) -> list[str]:
    admin, token = (
        f"{faults.fleet.of('router')[0].ip}:{ADMIN}",
        faults.fleet.folder / "admin.secret",
    )
    return [f"--admin=http://{admin}", f"--admin-token-file={token}"]


async def edit(faults: Faults, verb: str, *flags: str) -> None:
    """Runs a `quillpath tenant` command, and notes what it leaves in the file."""
    fleet = faults.fleet
    is_done, said = await command(
        faults, "tenant", verb, LEAVER, f"--tenants={fleet.tenants}", *flags
    )
    faults.audit("service", f"tenant {verb} succeeds", is_done, said)
    if said.startswith("sk-"):
        fleet.keys[LEAVER] = said
    if entry := tomllib.loads(fleet.tenants.read_text())["tenants"].get(LEAVER):
        fleet.leavers_id = "".join(
            f"{it} = {entry[it]!r}\n" for it in ("id", "id_check", "term") if it in entry
        )
    await asyncio.sleep(RELOAD_SECONDS)


async def rotate_key(faults: Faults) -> None:
    """A new key is added, and then the old one is taken away."""
    await edit(faults, "rotate", "--keep-old")
    await edit(faults, "rotate", "--drop-old")


async def hand_over_and_back(faults: Faults, segment: Segment) -> None:
    """Someone else's key replaces the tenant's by hand. The check of tenants allows it no hit."""
    fleet, key = faults.fleet, f"sk-{os.urandom(12).hex()}"
    fleet.write_tenants(fleet.keys | {LEAVER: key})
    await asyncio.sleep(RELOAD_SECONDS)
    question = faults.watch.question(Marker(LEAVER, segment))
    for router in names(fleet.of("router")):
        ranges = (await faults.watch.explain(router, question))["ranges"]
        faults.audit("tenants", "a name's next holder has no credit", not ranges, (router, ranges))
    attempts = await ask_everywhere(faults, segment, key=key, era=key[-8:])
    is_served = all(attempt["end"] == "whole" for attempt in attempts)
    faults.audit("service", "a name's next holder is served", is_served)
    fleet.write_tenants(fleet.keys)
    await asyncio.sleep(RELOAD_SECONDS)


async def replace_tenant(faults: Faults) -> None:
    """A rotation keeps the cache, and a hand-over neither shares nor erases it. Then the tenant is
    removed while its worker and a store are frozen, and the name is given out again."""
    fleet, mix = faults.fleet, faults.traffic.mix
    first, _ = await in_every_tier(faults)
    await rotate_key(faults)
    computed = computed_of((await ask_everywhere(faults, first))[0], first)
    faults.audit("tenants", "a new key keeps the cache", computed < first[1] / 2, computed)
    await hand_over_and_back(faults, first)
    computed = computed_of((await ask_everywhere(faults, first))[0], first)
    faults.audit("storage", "an edit erases nothing", computed < first[1] / 2, computed)

    await forget_spare_stores(faults)
    segment, worker = await in_every_tier(faults)
    away = [worker, *fleet.of("store")[:1]]
    doomed = {"key": fleet.keys[LEAVER], "max_tokens": 3 * LONG_ANSWER, "is_doomed": True}
    stream = asyncio.create_task(faults.watch.ask(LEAVER, mix.fresh(500), spin=0, **doomed))
    await asyncio.sleep(2)
    removal = ["tenant", "remove", LEAVER, f"--tenants={fleet.tenants}", *at_router(faults)]
    async with faults.paused(away, "pause"):
        with faults.during(Fault("remove a tenant")):
            removing = asyncio.create_task(command(faults, *removal))
            await asyncio.sleep(RELOAD_SECONDS)
        faults.audit("tenants", "a removed tenant's stream ends", stream.done())
        for router in fleet.of("router"):
            is_taken = await takes(faults.watch.nodes[router.name].url, doomed["key"])
            faults.audit("tenants", "a removed key is refused", not is_taken)
        is_done, said = await removing
    is_listed = LEAVER in tomllib.loads(fleet.tenants.read_text())["tenants"]
    faults.audit("tenants", "an entry goes once that is confirmed", is_listed != is_done, said)
    if is_listed:
        await edit(faults, "remove", *at_router(faults))
    await edit(faults, "add")
    await expect_gone(faults, first, segment)
    await stream


async def takes(url: str, key: object) -> bool:
    try:
        await web.call(f"{url}/v1/models", str(key))
    except web.BROKEN as error:
        return "answered 401" not in str(error)
    return True


async def forget_spare_stores(faults: Faults) -> None:
    """Commands wait for a store that has joined and left. This fails for one that never joined."""
    for node in faults.fleet.nodes.values():
        if node.role == "store" and node.is_spare:
            await command(faults, "node", "forget", node.name, *at_router(faults))


async def purge(faults: Faults) -> None:
    await forget_spare_stores(faults)
    is_done, said = await command(faults, "purge", LEAVER, *at_router(faults))
    faults.audit("service", "a purge succeeds", is_done, said)


async def purge_tenant(faults: Faults) -> None:
    """A store is down during the purge, and a worker that holds the blocks is cut off."""
    fleet = faults.fleet
    await forget_spare_stores(faults)
    segment, worker = await in_every_tier(faults)
    async with contextlib.AsyncExitStack() as stack:
        if stores := fleet.of("store")[:1]:
            await stack.enter_async_context(faults.killed(stores, "kill"))
        cut = asyncio.create_task(faults.cut(worker, fleet.hosts, "both", [], 14))
        # By then its links have closed, so the purge does not wait for it.
        await asyncio.sleep(12)
        is_done, said = await command(faults, "purge", LEAVER, *at_router(faults))
        pending = said.partition("not yet confirmed by ")[2].partition(". Run this again")[0]
        is_right = is_done != bool(stores) and pending == ", ".join(it.name for it in stores)
        faults.audit(
            "service", "a purge waits for a store that is down, and no worker", is_right, said
        )
        await cut
    # The worker that was cut off has to dial again before it hears of the purge.
    await asyncio.sleep(6)
    await expect_gone(faults, segment)
    # Only now, so that it cannot make up for what the first one missed.
    await purge(faults)
    await expect_gone(faults, segment)


async def limit_tenant(faults: Faults) -> None:
    """A limit holds across routers. If one dies, only what it served itself may be forgotten."""
    fleet, limit = faults.fleet, 100

    async def accepted_by_router() -> Counter[str]:
        async def ask(number: int) -> Row:
            await asyncio.sleep(number / 60)
            marks = {"key": fleet.keys[LEAVER], "is_hog": True, "is_limited": True}
            return await faults.watch.ask(LEAVER, faults.traffic.mix.fresh(20), **marks)

        attempts = await asyncio.gather(*map(ask, range(3 * limit)))
        return Counter(attempt["router"] for attempt in attempts if attempt["end"] == "whole")

    fleet.write_tenants(fleet.keys, f"requests_per_minute = {limit}\n")
    await asyncio.sleep(RELOAD_SECONDS)
    first = await accepted_by_router()
    faults.audit("service", "a limit holds", abs(first.total() - limit) <= limit / 10, first)
    router = faults.rng.choice(fleet.of("router"))
    async with faults.killed([router], "kill"):
        more = await accepted_by_router()
    is_kept = more.total() <= first[router.name] + limit / 10
    faults.audit("service", "a limit outlives a router", is_kept, (router.name, first, more))
    fleet.write_tenants(fleet.keys)


async def odd_worker(faults: Faults, is_alone: bool) -> None:
    """A worker of the other profile is there when a router restarts. If it `is_alone`, it is new,
    and for some seconds it is the only node that reaches that router."""
    fleet = faults.fleet
    odd, router = fleet.spare("worker"), faults.rng.choice(fleet.of("router"))
    others = [node for node in fleet.members if node != router]
    odd.more_flags = {"profile": "full" if fleet.design.profile == "light" else "light"}
    if is_alone:
        odd.more_flags["routers"] = fleet.link_address(router)
    pairs = [*product([router, odd], others), *product(others, [router, odd])]
    async with contextlib.AsyncExitStack() as stack:
        async with faults.killed([router], "restart", is_ready_soon=not is_alone):
            if is_alone:
                stack.enter_context(faults.during(Fault("partition both", [router.name], "cut")))
                await stack.enter_async_context(fleet.cut(pairs))
            await fleet.launch(odd)
            await asyncio.sleep(1)
        await faults.hold()
    await faults.hold(10)
    status = json.loads(await faults.watch.admin(router.name, "/status"))
    is_named = odd.name in json.dumps(status.get("misconfigured"))
    faults.audit("service", "a misconfigured worker is named", is_named)
    with contextlib.suppress(*web.BROKEN):
        taken = await faults.watch.jobs_taken(odd.name)
        faults.audit("answers", "a misconfigured worker gets no job", not taken, taken)
    await odd.kill()
    odd.more_flags = {}


async def resize_stores(faults: Faults) -> None:
    """A store joins, and then another leaves. Blocks that are credited must not be computed."""
    fleet, watch, mix = faults.fleet, faults.watch, faults.traffic.mix
    spare, leaving = fleet.spare("store"), faults.rng.choice(fleet.of("store"))

    async def only_in_stores(tenants: list[str]) -> list[Marker]:
        markers = [Marker(tenant, mix.fresh(16 * CHUNK_TOKENS + 5)) for tenant in tenants]
        await asyncio.gather(*(watch.ask(marker.tenant, marker.segment) for marker in markers))
        await asyncio.sleep(1)
        for worker in names(fleet.of("worker")):
            await faults.evict(worker)
        for marker in markers:
            ranges = (await watch.explain("router-0", watch.question(marker)))["ranges"] or []
            stored = sum(end - start for node, start, end in ranges if "store" in node) * BLOCK
            faults.audit("harness", "a new prompt is stored", stored >= 15 * CHUNK_TOKENS, ranges)
        return markers

    async def expect_hits(markers: list[Marker], what: str) -> None:
        """Some at once, and some while blocks are being moved."""
        for marker in markers:
            router = fleet.of("router")[0].name
            ranges = (await watch.explain(router, watch.question(marker)))["ranges"]
            attempt = await watch.ask(marker.tenant, marker.segment, spin=0)
            computed = computed_of(attempt, marker.segment)
            detail = f"{computed} were computed and not {usual}, with credit for {ranges}"
            is_hit = computed < 2 * CHUNK_TOKENS and computed <= usual + CHUNK_TOKENS
            faults.audit("service", what, is_hit, detail)
            await asyncio.sleep(1.2)

    async with faults.quiet():
        control, *markers = await only_in_stores([mix.tenants[0], *mix.tenants])
        usual = computed_of(await watch.ask(control.tenant, control.segment), control.segment)
        faults.audit("service", "a stored prompt is read", usual < control.segment[1] / 3, usual)
        await faults.start([spare])
        await expect_hits(markers, "no hit is lost when a store joins")
        markers = await only_in_stores(mix.tenants)
        await faults.stop(leaving)
        with faults.during(Fault("left", [leaving.name], "dead")):
            await expect_hits(markers, "no hit is lost when a store leaves")
        await faults.start([leaving])
        await faults.stop(spare)
    # Every worker's fast memory is empty now.
    await faults.warm_up(15)
