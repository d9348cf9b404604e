"""Which faults a run makes, and in what order."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial

import changes
import congestion
import keeping
import pressure
import relays
import returns
import room
from faults import TAP_MODES, Faults
from record import Fault

Step = Callable[[], Awaitable[None]]
ROLES = ["worker", "store", "router"]


def catalogue(faults: Faults) -> dict[str, dict[str, Step]]:
    """This fleet's faults by name, under the role that each is done to.

    Those of `fleet`, `relay` and `light` run alone. Most of the last set a lighter load.
    """
    design = faults.fleet.design
    roles = [role for role in ROLES if design.counts[role]]
    steps: dict[str, dict[str, Step]] = {role: {} for role in roles}
    for role, of_role in steps.items():
        for action in (faults.kill, faults.restart, faults.pause, faults.drain, faults.join):
            of_role[f"{action.__name__}-{role}"] = partial(action, role)
        for way in ("both", "in", "out"):
            of_role[f"cut-{role}-{way}"] = partial(faults.partition, role, way)
        of_role[f"flap-{role}"] = partial(faults.flap, role)
        of_role[f"starve-{role}"] = partial(pressure.starve, faults, role)
        of_role[f"lossy-{role}"] = partial(pressure.lose_packets_of, faults, role)
        if role != "router":
            of_role[f"cut-{role}-from-router"] = partial(faults.partition_from_router, role)
        if role != "router" and not design.is_bridged:
            of_role[f"cut-{role}-from-peers"] = partial(faults.partition_from_peers, role)
        if role != "router" and design.has_taps:
            of_role |= {f"{mode}-{role}": partial(faults.meddle, role, mode) for mode in TAP_MODES}
    if design.has_taps:
        steps["worker"] |= {
            "mute-worker": partial(faults.meddle, "worker", "lose-answers"),
            "freeze-load-reports": partial(faults.meddle, "worker", "lose-loads"),
        }
    steps["worker"] |= {
        "kill-tenth": faults.kill_tenth,
        "reset": partial(faults.hook, "/reset_prefix_cache"),
    }
    steps["fleet"] = {
        "overload": partial(faults.overload, 12),
        "blackout": partial(faults.blackout, "worker"),
        "slow-fleet": faults.slow_fleet,
        "lose-last-event": faults.lose_last_event,
        "disconnect": faults.disconnect,
        "kill-all-routers": partial(faults.outage, "router"),
        "cold-start": faults.cold_start,
        "replace-tenant": partial(changes.replace_tenant, faults),
        "purge-tenant": partial(changes.purge_tenant, faults),
        "limit-tenant": partial(changes.limit_tenant, faults),
        "lossy-fleet": partial(pressure.lose_packets, faults),
        **{f"hog-{kind}": partial(pressure.beside_hog, faults, kind) for kind in pressure.HOGS},
    }
    if design.is_large:
        steps["relay"] = relays.steps(faults)
    steps["light"] = {
        "step-from-idle": partial(room.step_from_idle, faults),
        **{f"pause-{r}-briefly": partial(room.pause_briefly, faults, r) for r in roles},
        "delay": partial(room.delay, faults),
        "rewrite-tenants-slowly": partial(keeping.rewrite_tenants_slowly, faults),
        "freeze-only-busy-worker": partial(room.freeze_only_busy_worker, faults),
        "freeze-in-turn": partial(room.freeze_in_turn, faults),
        "freeze-half": partial(room.freeze_half, faults),
        "burst-after-blackout": partial(room.burst_after_blackout, faults),
        "stall-before-deadline": partial(room.stall_before_deadline, faults),
        "rotate-after-return": partial(keeping.rotate_after_return, faults),
        "five-hogs": partial(room.beside_hogs, faults),
        "wait-longer": partial(room.wait_longer, faults),
    }
    if design.is_bridged:
        for action in (faults.kill, faults.restart, faults.pause):
            steps["worker"][f"{action.__name__}-engine"] = partial(action, "engine")
        steps["worker"]["lose-events-engine"] = faults.lose_engine_events
        steps["fleet"]["pause-all-engines"] = partial(faults.blackout, "engine")
        return steps
    steps["worker"] |= {
        "spill": partial(faults.hook, "/test/spill"),
        "corrupt": partial(faults.hook, "/test/corrupt"),
    }
    steps["store"] |= {
        "empty-disk": faults.empty_disk,
        "damaged-disk": faults.damaged_disk,
        "foreign-disk": faults.foreign_disk,
        "old-disk": faults.old_disk,
        "full-disk": faults.full_disk,
        "swap-blocks": faults.swap_blocks,
    }
    steps["fleet"]["kill-all-stores"] = partial(faults.outage, "store")
    for fail in (faults.killed, faults.paused):
        name = f"stores-and-workers-{fail.__name__}"
        steps["fleet"][name] = partial(pressure.fail_together, faults, fail)
    steps["fleet"] |= {
        "long-prompts-in-overload": partial(pressure.long_prompts_in_overload, faults),
        "long-prompts-with-no-store": partial(pressure.long_prompts_with_no_store, faults),
        "heal-router-late": partial(pressure.heal_late, faults),
        "starve-busy-worker": partial(pressure.starve_busy_worker, faults),
        "odd-worker": partial(changes.odd_worker, faults, False),
        "bring-contexts-back": partial(returns.bring_back, faults),
        "resize-stores": partial(changes.resize_stores, faults),
    }
    steps["light"] |= {
        "wake-briefly": partial(room.wake_briefly, faults),
        "purge-another": partial(keeping.purge_another, faults),
        "start-short-of-files": partial(keeping.start_short_of_files, faults),
        "restart-full-stores": partial(then_warm_up, faults, keeping.restart_full_stores),
    }
    return steps


async def then_warm_up(faults: Faults, step: Callable[[Faults], Awaitable[None]]) -> None:
    """For a step that leaves none of the traffic's blocks in any tier."""
    await step(faults)
    await faults.warm_up()


def by_name(faults: Faults) -> dict[str, Step]:
    """The catalogue, and the steps that are only for `--only`."""
    if faults.fleet.design.workers_per_host > 1:
        return congestion.steps(faults)
    steps = {name: step for group in catalogue(faults).values() for name, step in group.items()}
    roles = [role for role in ROLES if faults.fleet.design.counts[role]]
    steps |= {f"throttle-{role}": partial(faults.throttle, role) for role in roles}
    for mode in ["delay-events", "lose-events"] if faults.fleet.design.has_taps else []:
        steps[f"restart-router-beside-{mode}"] = partial(faults.restart_router_beside, mode)
    if not faults.fleet.design.is_bridged:
        steps["odd-worker-alone"] = partial(changes.odd_worker, faults, True)
        steps["long-prompts"] = partial(pressure.interrupt_long_prompts, faults)
    return steps | {"calm": faults.calm, "long-pause-router": partial(faults.pause, "router", 13)}


async def one_by_one(faults: Faults, chosen: list[str], rest: float = 0) -> None:
    steps, groups = by_name(faults), catalogue(faults)
    chosen = [name for word in chosen for name in groups.get(word, [word])]
    if unknown := [name for name in chosen if name not in steps]:
        raise SystemExit(f"there is no fault {unknown[0]}. There are: {', '.join(steps)}")
    for name in chosen:
        print(time.strftime("%T"), name, flush=True)
        await steps[name]()
        await asyncio.sleep(rest)


async def short(faults: Faults) -> None:
    """Every kind of fault once, with workers, stores and routers failing side by side."""
    lanes = [
        """kill-tenth restart-worker pause-worker drain-worker join-worker cut-worker-in corrupt
        lose-events-worker repeat-events-worker delay-events-worker mute-worker cut-worker-out
        kill-engine restart-engine pause-engine lose-events-engine""",
        """swap-blocks pause-store drain-store empty-disk old-disk damaged-disk full-disk
        foreign-disk join-store cut-store-both""",
        "kill-router pause-router drain-router join-router cut-router-both restart-router",
    ]

    async def those_that_apply(names: str, rest: float = 0) -> None:
        await one_by_one(faults, [name for name in names.split() if name in by_name(faults)], rest)

    await one_by_one(faults, ["overload"])
    await asyncio.gather(*map(those_that_apply, lanes, [0, 0, 6]))
    await those_that_apply("kill-relay pause-relay cut-trunk-both cut-relay-from-workers", 1)
    await those_that_apply("blackout pause-all-engines disconnect lose-last-event")
    await those_that_apply(
        """step-from-idle pause-router-briefly delay freeze-only-busy-worker freeze-in-turn
        rewrite-tenants-slowly wake-briefly stall-before-deadline"""
    )
    if faults.fleet.of("store"):
        # A restart empties the stores' metrics, which are searched for secrets.
        await faults.audit_nodes()
        await keeping.restart_full_stores(faults)
        # No warm-up is needed after the last step. But the run must end under load, or the check
        # that no job is left would have none to find.
        with faults.during(Fault("cold caches", room=False)):
            await asyncio.sleep(1)


async def long(faults: Faults, end: float, skips_singles: bool) -> None:
    """Every fault alone, and then at random: one on a worker, a store and a router at a time."""
    steps = catalogue(faults)
    for name in (name for group in steps.values() for name in group):
        if time.time() < end and not skips_singles:
            await one_by_one(faults, [name], rest=1)
    faults.spread = 7

    async def lane(role: str, until: float) -> None:
        while time.time() < until:
            name = faults.rng.choice(list(steps[role]))
            await one_by_one(faults, [name], rest=faults.rng.uniform(0, 4))

    while time.time() < end:
        until = min(end, time.time() + 150)
        await asyncio.gather(*(lane(role, until) for role in ROLES if role in steps))
        await faults.audit_nodes()
        if time.time() < end - 30:
            await one_by_one(faults, [faults.rng.choice(list(steps["fleet"]))])
