"""Known bugs in who goes first in a full fleet."""

import contextlib
import itertools
import time

from clients import prompt_of
from cluster import eventually
from fleet import ask, known_bug, metric, promise, repeating
from pairs import Exchange, Paired


def answered_in_turn(nodes, clients, count, tokens, **body):
    """Each client is a tenant and a router. Gives the tenants of `count` answers, after as many."""
    seeds, tenants = itertools.count(), []

    def send(tenant, router):
        if ask(router, prompt_of(next(seeds), tokens), tenant, **body).is_whole:
            tenants.append(tenant)
        else:
            time.sleep(0.2)

    with repeating(*(lambda it=it: send(*it) for it in clients)):
        eventually(lambda: len(tenants) >= 2 * count, "the answers", 90)
        for router in nodes.of("router"):
            router.kill()
    return tenants[count : 2 * count]


@known_bug("quiet_tenant_barred_from_reserve")
def test_a_quiet_tenant_gets_the_reserve_whichever_router_filled_the_rest(nodes, pool):
    """The reserve is 400 blocks, of which the quiet tenant asks for half."""
    nodes.list_tenants("heavy", "quiet")
    first, second, begun = nodes.router(), nodes.router(), set()
    nodes.worker("--blocks-per-worker", 4000, "--speed", 10, "--decode-tokens-per-s", 0.1)
    nodes.ready()

    def hold(seed):
        note = {"stream": True, "on_event": lambda _: begun.add(seed)}
        return ask(first, prompt_of(seed, 1600), "heavy", max_tokens=100, **note).status

    held = [pool.submit(hold, seed) for seed in range(45)]
    eventually(lambda: len(begun) + sum(it.done() for it in held) == 45, "the memory to fill")
    assert {it.result() for it in held if it.done()} == {429}
    answer = ask(second, prompt_of("quiet", 3200), "quiet", max_tokens=1)
    nodes.close()
    promise(answer.status == 200, answer.body)


@known_bug("tenant_at_one_router_loses_share")
def test_a_tenant_that_keeps_to_one_router_gets_as_much_as_one_that_uses_all(nodes):
    nodes.list_tenants("spread", "sticky")
    routers, _ = [nodes.router() for _ in range(5)], nodes.worker()
    nodes.ready()
    clients = [("spread", it) for it in routers * 4] + [("sticky", routers[0])] * 20
    tenants = answered_in_turn(nodes, clients, 60, 1500, max_tokens=1)
    promise(tenants.count("sticky") >= 24, f"{tenants.count('sticky')} of 60")


@known_bug("batch_takes_memory_from_other_router")
def test_batch_work_takes_no_memory_that_interactive_work_awaits_at_another_router(nodes):
    """The worker holds eight of these prompts, each for about a second."""
    nodes.list_tenants("interactive", batch='priority = "batch"')
    first, second = nodes.router(), nodes.router()
    nodes.worker("--blocks-per-worker", 2000, "--speed", 10, "--decode-tokens-per-s", 2)
    nodes.ready()
    clients = [("interactive", first)] * 4 + [("batch", second)] * 60
    tenants = answered_in_turn(nodes, clients, 40, 3550, max_tokens=20, stream=True)
    promise(tenants.count("interactive") >= 15, f"{tenants.count('interactive')} of 40")


@known_bug("resumed_stream_is_new_work")
def test_a_stream_that_its_client_resumes_where_it_is_cold_goes_ahead_of_new_work(nodes):
    def open_conversation():
        statuses.add(ask(router, prompt_of(next(seeds), 6000), max_tokens=1).status)
        time.sleep(0.3)

    router, worker, seeds, statuses = nodes.router(), nodes.worker(), itertools.count(), set()
    nodes.ready()
    prompts = [prompt_of(f"resumed {it}", 15_000) for it in range(4)]
    starts = [ask(router, it, stream=True, on_event=lambda _: True) for it in prompts]
    eventually(lambda: not metric(worker, "worker_open_jobs"), "the jobs to end")
    worker.call("/reset_prefix_cache", b"")
    with repeating(*[open_conversation] * 60):
        eventually(lambda: 429 in statuses, "an overload")
        try:
            for prompt, start in zip(prompts, starts, strict=True):
                last = {"last-event-id": start.events[0][1]}
                resumed = ask(router, prompt, stream=True, headers=last)
                assert resumed.status in (200, 429), resumed.body
                promise(resumed.is_whole, resumed.body)
        finally:
            router.kill()


def ask_as_a_flood_begins(nodes, pool, engines, tokens):
    """A quiet tenant's answer, once each engine has one of the flood's first prompts."""
    nodes.list_tenants("quiet", "flood")
    router = nodes.router()
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()
    for seed in range(4):
        pool.submit(ask, router, prompt_of(seed, tokens), "flood", stream=True)
    eventually(lambda: all(it.seen for it in engines), "the flood")
    answer = ask(router, prompt_of("quiet", 600), "quiet", stream=True)
    router.kill()
    assert answer.status in (200, 429), answer
    return answer


@known_bug("quiet_refused_as_engine_flood_begins")
def test_a_quiet_tenant_is_answered_as_a_flood_of_long_prompts_reaches_an_engine(nodes, pool):
    answer = ask_as_a_flood_begins(nodes, pool, [nodes.engine(pace=4000)], 80_000)
    promise(answer.is_whole, answer.body)


@known_bug("split_flood_delays_others")
def test_a_quiet_tenant_waits_for_no_whole_prompt_as_a_flood_reaches_a_split_pair(nodes, pool):
    settings = {"exchange": Exchange(), "pace": 4000}
    engines = [nodes.engine(Paired, role=it, **settings) for it in ("prefill", "decode")]
    answer = ask_as_a_flood_begins(nodes, pool, engines, 30_000)
    promise(answer.is_whole and answer.began < 3, (answer.status, answer.began))


@known_bug("move_is_a_guess")
def test_a_prompt_outlasts_workers_that_each_freeze_once_they_have_begun_it(nodes, pool):
    """The sixth is sound and idle throughout."""

    def busy():
        return [it for it in sound if metric(it, "worker_blocks") > 100]

    router, sound = nodes.router(), [nodes.worker() for _ in range(6)]
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 44_000), max_tokens=1, stream=True)
    with contextlib.ExitStack() as pauses:
        for _ in range(5):
            eventually(lambda: answer.done() or busy(), "its first blocks")
            for worker in busy()[:1]:
                sound.remove(worker)
                pauses.enter_context(worker.paused())
        assert answer.result().status in (200, 429), answer.result()
    promise(answer.result().is_whole, answer.result().body)
