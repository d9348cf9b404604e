"""Who goes first in a full fleet, whichever routers its tenants use."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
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


@pytest.mark.parametrize("are_listed", [True, False])
def test_a_quiet_tenant_gets_the_reserve_whichever_router_filled_the_rest(nodes, pool, are_listed):
    """The reserve is 400 blocks, of which the quiet tenant asks for half."""
    if are_listed:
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


def test_a_quiet_tenants_long_prompt_fits_beside_long_answers_on_a_small_worker(nodes, pool):
    """The reserve is 1,538 blocks, and the prompt needs 2,250."""
    nodes.list_tenants("heavy", "quiet")
    router, begun = nodes.router(), set()
    nodes.worker("--blocks-per-worker", 20_000, "--speed", 10, "--decode-tokens-per-s", 0.1)
    nodes.ready()

    def hold(seed):
        note = {"stream": True, "on_event": lambda _: begun.add(seed)}
        return ask(router, prompt_of(seed, 8000), "heavy", max_tokens=100, **note).status

    held = [pool.submit(hold, seed) for seed in range(45)]
    eventually(lambda: len(begun) + sum(it.done() for it in held) == 45, "the memory to fill")
    assert {it.result() for it in held if it.done()} == {429}
    answer = ask(router, prompt_of("quiet", 36_000), "quiet", max_tokens=1)
    nodes.close()
    promise(answer.status == 200, answer.body)


def test_a_tenant_that_keeps_to_one_router_gets_as_much_as_one_that_uses_all(nodes):
    nodes.list_tenants("spread", "sticky")
    routers, _ = [nodes.router() for _ in range(5)], nodes.worker()
    nodes.ready()
    clients = [("spread", it) for it in routers * 4] + [("sticky", routers[0])] * 20
    tenants = answered_in_turn(nodes, clients, 60, 1500, max_tokens=1)
    promise(tenants.count("sticky") >= 24, f"{tenants.count('sticky')} of 60")


@pytest.mark.alone
def test_batch_work_takes_no_memory_that_interactive_work_awaits_at_another_router(nodes):
    """The worker holds eight of these prompts, each for about a second."""
    nodes.list_tenants("interactive", batch='priority = "batch"')
    first, second = nodes.router(), nodes.router()
    nodes.worker("--blocks-per-worker", 2000, "--speed", 10, "--decode-tokens-per-s", 2)
    nodes.ready()
    clients = [("interactive", first)] * 4 + [("batch", second)] * 60
    tenants = answered_in_turn(nodes, clients, 40, 3550, max_tokens=20, stream=True)
    promise(tenants.count("interactive") >= 15, f"{tenants.count('interactive')} of 40")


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


def test_an_overload_sheds_none_of_the_streams_that_resume_together(nodes):
    """As when a router dies. They are four seconds of work, so all can keep their deadline."""

    def open_conversation():
        statuses.add(ask(router, prompt_of(next(seeds), 6000), max_tokens=1).status)
        time.sleep(0.3)

    def resume(prompt, start):
        return ask(router, prompt, stream=True, headers={"last-event-id": start.events[0][1]})

    router, worker, seeds, statuses = nodes.router(), nodes.worker(), itertools.count(), set()
    nodes.ready()
    prompts = [prompt_of(f"resumed {it}", 2000) for it in range(30)]
    starts = [ask(router, it, stream=True, on_event=lambda _: True) for it in prompts]
    eventually(lambda: not metric(worker, "worker_open_jobs"), "the jobs to end")
    worker.call("/reset_prefix_cache", b"")
    with repeating(*[open_conversation] * 60), ThreadPoolExecutor(len(prompts)) as clients:
        eventually(lambda: 429 in statuses, "an overload")
        rests = list(clients.map(resume, prompts, starts))
        router.kill()
    assert [it.body for it in rests if not it.is_whole] == []


def ask_as_a_flood_begins(nodes, pool, engines, tokens):
    """A quiet tenant's answer, once each engine has one of the flood's first prompts."""
    nodes.list_tenants("quiet", "flood")
    router = nodes.router()
    pairs = [(it, nodes.bridge(it)) for it in engines]
    nodes.ready()
    for seed in range(4):
        pool.submit(ask, router, prompt_of(seed, tokens), "flood", stream=True)
    eventually(
        lambda: all(it.seen or metric(bridge, "bridge_slices") for it, bridge in pairs), "the flood"
    )
    answer = ask(router, prompt_of("quiet", 600), "quiet", stream=True)
    router.kill()
    assert answer.status in (200, 429), answer
    return answer


def test_a_quiet_tenant_is_answered_as_a_flood_of_long_prompts_reaches_an_engine(nodes, pool):
    answer = ask_as_a_flood_begins(nodes, pool, [nodes.engine(pace=4000)], 80_000)
    promise(answer.is_whole, answer.body)


@pytest.mark.parametrize(
    "owner", ["vllm", pytest.param("sglang", marks=known_bug("split_flood_delays_others"))]
)
def test_a_quiet_tenant_waits_for_no_whole_prompt_as_a_flood_reaches_a_split_pair(
    nodes, pool, owner
):
    settings = {"owner": owner, "exchange": Exchange(), "pace": 4000}
    engines = [nodes.engine(Paired, role=it, **settings) for it in ("prefill", "decode")]
    answer = ask_as_a_flood_begins(nodes, pool, engines, 30_000)
    promise(answer.is_whole and answer.began < 3, (answer.status, answer.began))


@pytest.mark.parametrize("do_agree", [True, False])
def test_a_first_long_text_is_sliced_only_if_its_engine_makes_the_same_tokens(nodes, do_agree):
    def tokenise(handler, _):
        own = [it + (not do_agree) for it in tokens]
        return handler.path == "/tokenize" and handler.reply({"tokens": own})

    router, engine, text = nodes.router(), nodes.engine(pace=4000), " one two" * 20_000
    bridge, _ = nodes.bridge(engine), nodes.worker()
    nodes.ready()
    tokens = json.loads(ask(router, text, path="/tokenize", model="stand-in").body)["tokens"]
    engine.pace, engine.on_probe = 1_000_000, tokenise
    assert ask(router, text, model=engine.model, max_tokens=1, stream=True).is_whole
    assert bool(metric(bridge, "bridge_slices")) == do_agree


def test_an_engine_that_a_flood_has_left_takes_a_burst_that_it_has_time_for(nodes, pool):
    """The burst is six seconds' work."""
    router, engine, seeds, statuses = nodes.router(), nodes.engine(pace=4000), itertools.count(), []
    nodes.bridge(engine)
    nodes.ready()

    def send(_=None):
        statuses.append(ask(router, prompt_of(next(seeds), 1000), max_tokens=1, stream=True).status)

    with repeating(*[send] * 60):
        eventually(lambda: statuses.count(429) > 200, "an overload")
    statuses.clear()
    list(pool.map(send, range(24)))
    assert set(statuses) <= {200, 429}
    promise(429 not in statuses, statuses)
