"""Waits for memory, and those that come from faults of routers and their links."""

import statistics
import time

import pytest
from clients import expected, prompt_of
from cluster import eventually
from distance import Distance
from fleet import ask, known_bug, metric, promise

BATCH = 'priority = "batch"'


def open_jobs(worker):
    return metric(worker, "worker_open_jobs")


def test_slow_links_between_routers_cost_a_request_one_wait(nodes):
    """The prompts take 1 s, and their jobs ask for a new plan six times."""
    distance, proxies = Distance(nodes), []
    for _ in range(8):
        listen = nodes.address()
        proxies.append(distance.proxy(listen))
        flags = ["--advertise", proxies[-1].address, "--partition-from-workers", 1]
        nodes.router(*flags, listen=listen)
    nodes.worker()
    nodes.ready()
    routers = nodes.of("router")
    eventually(lambda: sum(metric(it, "index_partitions") for it in routers) == 768, "partitions")
    for proxy in proxies:
        proxy.delay = 0.65
    for seed in range(20):
        answer = ask(routers[0], prompt_of(seed, 15_000), cache_salt=f"{seed}", max_tokens=1)
        assert answer.status == 200 and answer.ended < 5
        if metric(routers[0], "lookups_asked_total"):
            return
    pytest.fail("no peer was asked")


@known_bug("accepted_stream_behind_new_work")
def test_a_stream_at_a_router_that_is_cut_off_finishes_while_another_takes_new_work(nodes, pool):
    listen = nodes.address()
    proxy = nodes.proxy(listen)
    cut_off, sound = nodes.router("--advertise", proxy.address, listen=listen), nodes.router()
    nodes.worker("--routers", f"{proxy.address},{sound.listen}", "--decode-tokens-per-s", 20)
    nodes.ready()
    prompt, seen = prompt_of(1, 100), []
    stream = pool.submit(ask, cut_off, prompt, max_tokens=200, stream=True, on_event=seen.append)
    eventually(lambda: seen, "a token")
    with proxy.cut():
        assert ask(sound, prompt, max_tokens=1).status == 200
        cut = stream.result()
        parts = [cut]
        if not cut.is_whole:
            assert "event: error" in cut.body
            last = {"last-event-id": [it for _, it, _ in cut.events if it][-1]}
            parts.append(ask(sound, prompt, max_tokens=200, stream=True, headers=last))
    assert parts[-1].is_whole
    assert "".join(it.text for it in parts) == expected(prompt, 200, "default")
    promise(cut.is_whole, "the client had to resume its stream")


@known_bug("frozen_router_refuses_late")
def test_a_router_that_gets_no_cpu_at_a_deadline_refuses_in_time(nodes, pool):
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 45_000), max_tokens=1)
    eventually(lambda: open_jobs(worker), "the job")
    with worker.paused():
        with router.paused():
            time.sleep(10.5)
        assert answer.result(timeout=3).status in (429, 503)
    assert "retry-after" in answer.result().headers
    promise(answer.result().ended <= 10, answer.result().ended)


def test_a_long_prompt_is_not_passed_for_ever_by_another_routers_small_ones(nodes, pool):
    busy, quiet = nodes.router(), nodes.router()
    for _ in range(2):
        nodes.worker("--blocks-per-worker", 10_000, "--speed", 4, "--decode-tokens-per-s", 12.5)
    nodes.ready()
    small, long = [], None
    while not (long and long.done()):
        small.append(pool.submit(ask, busy, prompt_of(len(small), 3_000), max_tokens=150))
        if not long and all(open_jobs(it) > 4 for it in nodes.of("worker")):
            long = pool.submit(ask, quiet, prompt_of(-1, 155_000), max_tokens=1)
        assert len(small) < 600
        time.sleep(1 / 6)
    promise(long.result().status == 200)


@pytest.mark.parametrize(
    ("workers", "routers", "settings"), [(1, 1, ""), (1, 2, ""), (2, 2, BATCH)]
)
def test_a_long_prompt_gets_its_memory_and_no_small_one_is_refused_for_it(
    nodes, pool, workers, routers, settings
):
    nodes.list_tenants(small=settings, long=settings)
    busy, quiet = ([nodes.router() for _ in range(routers)] * 2)[:2]
    for _ in range(workers):
        nodes.worker("--blocks-per-worker", 2_000, "--speed", 2, "--decode-tokens-per-s", 25)
    nodes.ready()
    small, long = [], None
    while not (long and long.done()):
        small.append(pool.submit(ask, busy, prompt_of(len(small), 600), "small", max_tokens=100))
        if not long and all(open_jobs(it) > 4 for it in nodes.of("worker")):
            long = pool.submit(ask, quiet, prompt_of(-1, 30_000), "long", max_tokens=1)
        assert len(small) < 600
        time.sleep(1 / 6)
    assert long.result().status == 200
    assert {it.result().status for it in small} == {200}


@pytest.mark.parametrize("is_futile", [True, False], ids=["futile", "met late"])
def test_a_claim_on_memory_does_not_get_a_prompt_refused_that_fits(nodes, pool, is_futile):
    """An answer pins 38% of the only worker, and small prompts keep it 35% busy."""
    router = nodes.router()
    nodes.worker("--blocks-per-worker", 10_000, "--decode-tokens-per-s", 20)
    nodes.ready()
    seen, done = [], []
    note = {"stream": True, "on_event": lambda it: seen.append(it) or done}
    too_long, fitting = prompt_of("too long", 110_000), prompt_of("fits", 42_000)
    tokens = 3_000 if is_futile else 140
    pool.submit(ask, router, prompt_of("answer", 60_000), max_tokens=tokens, **note)
    eventually(lambda: seen, "a token", 30)
    small, answer, start = [], None, time.monotonic()
    while not (answer and answer.done()):
        if len(small) == 10:
            pool.submit(ask, router, too_long, max_tokens=1)
        if len(small) == 17:
            answer = pool.submit(ask, router, fitting, max_tokens=1)
        small.append(pool.submit(ask, router, prompt_of(len(small), 1_050), max_tokens=1))
        time.sleep(max(0, start + len(small) / 5 - time.monotonic()))
    done.append(True)
    assert answer.result().status == 200
    assert not is_futile or statistics.median(it.result().ended for it in small[15:]) < 1


def test_streams_that_branch_from_one_prompt_all_move_to_a_worker_that_it_overfills(nodes, pool):
    router, flags = nodes.router(), ["--blocks-per-worker", 3_000, "--speed", 10]
    flags += ["--decode-tokens-per-s", 2]
    seen = {}

    def begin(name, prompt, tokens):
        note = {"stream": True, "on_event": lambda it: seen.update({name: it.worker})}
        stream = pool.submit(ask, router, prompt, max_tokens=tokens, **note)
        eventually(lambda: name in seen, "a token")
        return stream

    doomed = nodes.worker(*flags)
    nodes.ready()
    prompts = [prompt_of(1, 25_600) + prompt_of(10 + it, 64) for it in range(3)]
    streams = [begin(it, prompt, 260) for it, prompt in enumerate(prompts)]
    other = nodes.worker(*flags)
    nodes.ready()
    begin("other", prompt_of(2, 25_600), 300)
    assert seen["other"] == other.name
    doomed.kill()
    assert [it.result().text for it in streams] == [expected(it, 260, "default") for it in prompts]
