"""Long contexts come back from the stores, through idle peers and ahead of their requests, while
those peers fail and one store serves other tenants' blocks."""

import asyncio
import json

import disks
import web
from faults import Faults, names
from pressure import at_part_of_the_load
from prompts import Segment

CONTEXT_TOKENS = 48_000


async def prefetch(faults: Faults, tenant: str, context: Segment) -> int:
    """Returns the tokens that were found in a cache."""
    client = faults.watch.client
    url = faults.rng.choice(list(client.routers.values())) + "/v1/completions/prefetch"
    body = client.body([context], "ids", {"model": client.settings["model"]})
    try:
        return int(
            json.loads(await web.call(url, faults.fleet.keys[tenant], body))["cached_tokens"]
        )
    except web.BROKEN:
        return 0


async def bring_back(faults: Faults) -> None:
    fleet, watch, mix = faults.fleet, faults.watch, faults.traffic.mix
    *owners, stranger = mix.tenants[-3:]
    workers = fleet.of("worker")

    async def relayed() -> float:
        return sum([await watch.metric(worker, "worker_relayed") for worker in names(workers)])

    async def send_and_evict(context: Segment) -> None:
        attempts = await asyncio.gather(*(watch.ask(tenant, context) for tenant in owners))
        await asyncio.sleep(1)
        for worker in {attempt["worker"] for attempt in attempts if "worker" in attempt}:
            await faults.evict(worker)

    with at_part_of_the_load(faults, 0.25):
        context, before = mix.fresh(CONTEXT_TOKENS), await relayed()
        await send_and_evict(context)
        found = [await prefetch(faults, tenant, context) for tenant in (owners[0], stranger)]
        faults.audit("tenants", "only an owner's prefetch hits", found[0] > 0 == found[1], found)
        await send_and_evict(context)
        faults.audit("harness", "peers relay blocks", await relayed() > before)

        for fail in (faults.paused, faults.killed):
            fetching = asyncio.gather(prefetch(faults, owners[0], context), send_and_evict(context))
            await asyncio.sleep(0.1)
            async with fail(faults.rng.sample(workers, len(workers) // 3), "fail while relaying"):
                await fetching
            await asyncio.sleep(3)

        store = faults.rng.choice(fleet.of("store"))
        await faults.restart_on("swap blocks", store, lambda data: disks.swap(data, faults.rng))
        await asyncio.sleep(1)
        await asyncio.gather(prefetch(faults, owners[0], context), send_and_evict(context))
    # A third of the workers are empty, and a store's blocks are worthless.
    await faults.warm_up(15)
