"""Known bugs that refuse a request while the fleet has room."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import Broken, ask, in_background, metric, promise
from stepping import Stepping
from test_stalls import bridged, has_answered, ids

# What two stand-ins of the light profile compute in a second.
FLEET_PACE = 30_000


def unsteady(name):
    """Timing decides whether it shows, so the test may pass."""
    return pytest.mark.xfail(reason=name, raises=Broken, strict=False)


@unsteady("answer_seated_late_is_refused")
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


@unsteady("quiet_refused_beside_short_flood")
def test_a_tenant_that_asks_less_than_its_share_is_answered_beside_a_flood(nodes, pool):
    with flooded(nodes, 1.5) as (router, _):
        answers = []
        for turn in range(0, 15, 3):
            answers += [pool.submit(long_prompt, router, turn + it, 26_000) for it in range(3)]
            time.sleep(8)
        statuses = [it.result() for it in answers]
    promise(set(statuses) == {200}, statuses)


@unsteady("open_streams_shield_a_flood")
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
