"""A request keeps its deadline, its admission and its account from one router to the next."""

import json
import signal
import time

import pytest
from clients import expected, prompt_of
from cluster import eventually
from fleet import ask, known_bug, metric, promise
from test_usage import usage
from world import answered, cell_of, prompt_at


def start_with_workers_in_b(world, *flags, **settings):
    world.start("ab", worker=None, **settings)
    world.cells["a"].define(world.cells["a"].worker("--model=other"))
    worker = world.cells["b"].worker(*flags)
    world.ready()
    return worker


def test_a_request_whose_home_loses_a_router_counts_once_and_gets_no_hit_from_itself(world, pool):
    def send(prompt, tokens):
        return ask(world["a"], prompt, "acme", model="stand-in", max_tokens=tokens)

    limits = {"acme": "requests_per_minute = 100"}
    worker = start_with_workers_in_b(world, "--decode-tokens-per-s=10", routers=2, limits=limits)
    answers = [pool.submit(send, prompt_of(seed, 1000), 50) for seed in range(10)]
    eventually(lambda: metric(worker, "worker_open_jobs") == 10, "the jobs")
    # By the end of this one, their prompts have been computed.
    assert send([1], 10).status == 200
    world["b"].kill()
    usages = [json.loads(it.result().body)["usage"] for it in answers]
    assert {it["prompt_tokens_details"]["cached_tokens"] for it in usages} == {0}
    assert send([2], 1).headers["x-ratelimit-remaining-requests"] == "88"


@known_bug("tries_in_two_cells_count_twice")
def test_a_request_that_was_sent_to_a_home_which_is_cut_off_counts_once(world):
    def left():
        return int(answered(world["a"], prompt).headers["x-ratelimit-remaining-requests"])

    limits = {"acme": "requests_per_minute = 1000"}
    world.start("ab", limits=limits)
    prompt = prompt_at(world["a"], "b")
    time.sleep(2)
    before = left()
    with world.cut("ab", "ba"):
        assert cell_of(answered(world["a"], prompt)) == "a"
    world.ready()
    time.sleep(3)
    promise(left() >= before - 2)


@pytest.mark.lasting
def test_a_router_that_stood_still_past_a_streams_deadline_takes_it_to_another_home(world, pool):
    world.start("ab", worker=["--decode-tokens-per-s=1"])
    prompt, seen = prompt_at(world["a"], "b"), []
    fields = {"max_tokens": 5, "stream": True, "on_event": seen.append}
    stream = pool.submit(ask, world["a"], prompt, "acme", **fields)
    eventually(lambda: seen, "the first token")
    with world["a"].paused():
        world["b"].restart(how=signal.SIGKILL)
        time.sleep(11)
    assert stream.result().is_whole and stream.result().text == expected(prompt, 5)


def test_a_stream_whose_homes_router_is_killed_is_billed_in_full(world):
    def kill(answer):
        if len(answer.events) == 2:
            world["b"].kill()

    world.start("ab", worker=None)
    world.cells["a"].worker()
    world.cells["b"].worker("--decode-tokens-per-s=5")
    world.ready()
    prompt = prompt_at(world["a"], "b")
    fields = {"max_tokens": 100, "stream": True, "user": "ann", "on_event": kill}
    assert ask(world["a"], prompt, "acme", **fields).text == expected(prompt, 100)
    rows, _ = usage("--by=user", *world.folder.glob("*/*.requests"))
    [row] = (it for it in rows if it[0] == "ann")
    assert row[-1] == "100", row


def test_streams_that_a_purge_ends_are_logged_as_failed_in_every_cell(world, pool):
    def send(seed):
        fields = {"max_tokens": 999, "stream": True, "on_event": lambda _: begun.add(seed)}
        return ask(world["a"], prompt_of(seed, 100), "acme", **fields)

    def logged():
        lines = (it for lines in world.logged().values() for it in lines)
        return [it["outcome"] for it in lines if "is_cut" not in it["cell_try"]]

    world.start("ab", worker=["--decode-tokens-per-s=10"])
    begun = set()
    streams = [pool.submit(send, seed) for seed in range(16)]
    eventually(lambda: len(begun) == 16, "the streams")
    world["a"].call("/purge", {"tenant": "acme"})
    assert all("event: error" in it.result().body for it in streams)
    eventually(lambda: len(logged()) == 16, "their lines")
    lines = [it for lines in world.logged().values() for it in lines]
    assert {it["outcome"] for it in lines} == {"failed"}
    cuts = [tuple(it["cell_try"]["request"]) for it in lines if "is_cut" in it["cell_try"]]
    assert len(cuts) == len(set(cuts))
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    assert (row[1], row[-1]) == ("16", str(sum(len(it.result().text.split()) for it in streams)))


def test_a_request_that_has_queued_in_a_silent_home_is_refused_before_the_link_is_given_up(
    world, pool
):
    def send(tokens, **fields):
        fields |= {"model": "coder", "max_tokens": tokens, "stream": True}
        return pool.submit(ask, world["a"], [tokens], "acme", **fields)

    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.worker()
    b.bridge(b.engine(), "--engine-seats=1")
    world.ready()
    seated = send(750, on_event=(seen := []).append)
    eventually(lambda: seen, "the only seat to be taken")
    queued = send(2)
    eventually(lambda: len(seen) > 350, "seven seconds' tokens")
    with world.cut("ab", "ba"):
        assert queued.result().status in (429, 503)
    assert seated.result().is_whole
