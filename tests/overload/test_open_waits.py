"""Requests that must not be refused while the fleet has room."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import Broken, ask, in_background, metric, promise
from stepping import Stepping
from test_moves import starve
from test_stalls import bridged, has_answered, ids

# What two stand-ins of the light profile compute in a second.
FLEET_PACE = 30_000


def test_an_unstreamed_answer_that_is_seated_just_in_time_is_not_refused(nodes):
    router, [engine] = bridged(nodes, 1, kind=Stepping)
    leave = threading.Event()
    held = {"stream": True, "max_tokens": 2000, "on_event": lambda _: leave.is_set()}
    for seed in range(engine.seats):
        in_background(lambda it=seed: ask(router, ids(it, 40), **held))
    eventually(lambda: len(engine.batch) == engine.seats, "the seats to fill")
    threading.Timer(8.8, leave.set).start()
    late = ask(router, ids(engine.seats, 40), max_tokens=150)
    assert late.status in (200, 429), late
    promise(has_answered(late, 150), late.body)


@contextlib.contextmanager
def flooded(nodes, load):
    """Two workers, of which one tenant's short prompts ask `load` times what they compute."""
    nodes.list_tenants("flood", "quiet", "third")
    router, is_over = nodes.router(), threading.Event()
    workers = [nodes.worker("--decode-tokens-per-s", 1) for _ in range(2)]
    nodes.ready()

    def flood(pool):
        start, turn = time.monotonic(), 0
        while not is_over.wait(start + turn * 1500 / (load * FLEET_PACE) - time.monotonic()):
            prompt = prompt_of(f"flood {turn}", 1500)
            pool.submit(ask, router, prompt, "flood", max_tokens=1, stream=True)
            turn += 1

    with ThreadPoolExecutor(400) as pool:
        pool.submit(flood, pool)
        try:
            yield router, workers
        finally:
            is_over.set()


def long_prompt(router, turn, tokens):
    answer = ask(router, prompt_of(f"quiet {turn}", tokens), "quiet", max_tokens=1, stream=True)
    assert answer.status in (200, 429), answer
    return answer.status


def test_a_tenant_that_asks_less_than_its_share_is_answered_beside_a_flood(nodes, pool):
    with flooded(nodes, 1.5) as (router, _):
        answers = []
        for turn in range(0, 15, 3):
            answers += [pool.submit(long_prompt, router, turn + it, 26_000) for it in range(3)]
            time.sleep(8)
        statuses = [it.result() for it in answers]
    promise(set(statuses) == {200}, statuses)


def test_a_flood_is_shed_although_another_tenant_has_many_streams_open(nodes):
    def hold(turn):
        ask(router, [turn], "third", max_tokens=60, stream=True)

    with flooded(nodes, 1.5) as (router, workers):
        for turn in range(100):
            in_background(hold, turn)
        eventually(lambda: sum(metric(it, "worker_open_jobs") for it in workers) >= 100, "streams")
        statuses = []
        for turn in range(3):
            time.sleep(4)
            statuses.append(long_prompt(router, turn, 40_000))
    promise(set(statuses) == {200}, statuses)


def test_a_tenant_with_several_long_prompts_gets_its_share_beside_tenants_with_one(nodes, pool):
    """Four of eight clients are of a tenant with half of all the weight."""
    nodes.list_tenants(*"abcd", large="weight = 4")
    router, _ = nodes.router(), [nodes.worker() for _ in range(2)]
    nodes.ready()
    end = time.monotonic() + 25

    def answered(client, tenant):
        lengths, statuses = random.Random(client), []
        while time.monotonic() < end:
            prompt = prompt_of(f"{client} {len(statuses)}", lengths.randrange(24_000, 33_000))
            statuses.append(ask(router, prompt, tenant, max_tokens=1, stream=True).status)
        assert set(statuses) <= {200, 429}, statuses
        return statuses.count(200)

    counts = list(pool.map(answered, range(8), [*"abcd", *["large"] * 4]))
    promise(sum(counts[4:]) >= 0.4 * sum(counts), counts)


@pytest.mark.xfail(reason="move_is_a_guess", raises=Broken, strict=False)
def test_long_prompts_outlast_trouble_at_each_of_three_workers_in_turn(nodes, pool):
    """Two freeze for 5.9 s and 4 s, one after the other, and the third is starved more and more."""
    router, _ = nodes.router(), nodes.store()
    workers = [nodes.worker("--decode-tokens-per-s", 30) for _ in range(3)]
    nodes.ready()
    prompts = [prompt_of(turn, 65_000) for turn in range(4)]

    def send(turn):
        time.sleep(0.3 * turn)
        return ask(router, prompts[turn], max_tokens=100, stream=True)

    def freeze(worker, after, seconds):
        time.sleep(after)
        with worker.paused():
            time.sleep(seconds)

    answers = [pool.submit(send, turn) for turn in range(4)]
    first = eventually(lambda: [it for it in workers if metric(it, "worker_open_jobs")], "a job")[0]
    second, third = (it for it in workers if it is not first)
    pool.submit(freeze, first, 0.7, 5.9)
    pool.submit(freeze, second, 8.9, 4)
    time.sleep(3.85)
    starve(third, pool.submit(time.sleep, 3.9), 0.59, 0.41)
    starve(third, pool.submit(wait, answers), 0.79, 0.21)
    statuses = [it.result().status for it in answers]
    assert all(it.result().is_whole or it.result().status == 429 for it in answers), statuses
    promise(set(statuses) == {200}, statuses)


def test_a_prompt_that_would_just_make_it_outlasts_a_move_to_a_slower_worker(nodes, pool):
    """The first worker gets 42% of the time, and the second 15% once it has the job."""
    router, untried = nodes.router(), [nodes.worker() for _ in range(2)]
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 100_000), max_tokens=1, stream=True)

    def newly_busy():
        return [it for it in untried if metric(it, "worker_open_jobs")]

    for times in [(0.116, 0.084), (0.17, 0.03)]:
        eventually(lambda: answer.done() or newly_busy(), "the job", 30)
        for worker in newly_busy():
            untried.remove(worker)
            pool.submit(starve, worker, answer, *times)
    promise(answer.result().status == 200, answer.result())
