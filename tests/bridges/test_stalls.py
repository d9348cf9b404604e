"""Engines that are slow, stalled or hung. Predictions steer requests, and only facts fail them."""

import itertools
import json
import random
import threading
import time
from types import SimpleNamespace

import pytest
from cluster import eventually
from engine import words
from fleet import ask, credit, in_background, known_bug, promise, status_of


def ids(seed, count):
    return random.Random(seed).choices(range(300, 7000), k=count)


def bridged(nodes, count, *flags, **settings):
    router, engines = nodes.router(), [nodes.engine(**settings) for _ in range(count)]
    for engine in engines:
        nodes.bridge(engine, *flags)
    nodes.ready()
    return router, engines


def stall(rank, seconds):
    """One step that takes so long."""
    with rank.computing:
        rank.awake.clear()
        time.sleep(seconds)
        rank.awake.set()


def has_answered(answer, tokens):
    return answer.is_whole and answer.text == "".join(words(tokens))


def compile_kernel(handler, body):
    if "logprobs" in body:
        stall(handler.rank, 13)


def test_a_slow_step_cuts_no_answer_and_its_request_reaches_two_engines_at_most(nodes, pool):
    router, engines = bridged(nodes, 4, on_request=compile_kernel)
    answers = [
        pool.submit(ask, router, ids(number, 300), max_tokens=200, stream=number % 3 > 0)
        for number in range(12)
    ]
    eventually(lambda: sum(len(it.seen) for it in engines) == 12, "the answers to begin")
    time.sleep(1)
    slow = pool.submit(ask, router, ids(12, 300), logprobs=5, stream=True)
    time.sleep(7)
    assert has_answered(ask(router, ids(13, 300), stream=True), 4)
    assert slow.result().status == 429 and slow.result().ended < 10
    assert all(has_answered(it.result(), 200) for it in answers)
    assert sum(any("logprobs" in body for body in it.seen) for it in engines) == 2


@pytest.mark.parametrize("count", [1, 2])
def test_a_prompt_that_takes_far_longer_than_predicted_is_answered(nodes, count):
    router, _ = bridged(nodes, count, on_request=lambda handler, body: handler.answer(body, 7))
    assert has_answered(ask(router, ids(1, 1900), stream=True), 4)


def test_two_slow_requests_are_answered_by_two_engines(nodes, pool):
    """Sent directly, each begins after 7.5 s. Behind the first, the second needs over ten."""
    router, engines = bridged(nodes, 2, on_request=lambda handler, body: handler.answer(body, 7.5))
    first = pool.submit(ask, router, ids(1, 300), stream=True)
    eventually(lambda: any(it.seen for it in engines), "the first to reach an engine")
    time.sleep(4.5)
    second = ask(router, ids(2, 300), stream=True)
    assert has_answered(first.result(), 4) and has_answered(second, 4), second.body
    assert second.began < 10


def test_a_slow_step_in_one_of_two_engines_leaves_the_other_to_other_requests(nodes, pool):
    router, engines = bridged(nodes, 2, on_request=compile_kernel)
    pool.submit(ask, router, ids(0, 300), logprobs=5, stream=True)
    eventually(lambda: any(it.seen for it in engines), "it to reach an engine")
    time.sleep(3.5)
    assert has_answered(ask(router, ids(1, 300), stream=True), 4)


def test_a_request_asks_the_last_engine_in_time_though_its_slow_step_has_ended(nodes):
    def take_two_slow_steps(handler, body):
        if sum(bool(it.seen) for it in engines) == 1:
            rank = handler.rank
            rank.running.add(threading.get_ident())
            with rank.computing:
                time.sleep(5.8)
                rank.publish(rank.stored(body["prompt"][:2048], body.get("cache_salt")))
                time.sleep(8)

    router, engines = bridged(nodes, 2, on_request=take_two_slow_steps)
    answer = ask(router, ids(1, 3000), stream=True)
    assert has_answered(answer, 4) and answer.began < 8.8


def test_a_stream_in_an_engine_with_steps_of_two_seconds_is_answered_by_another(nodes):
    def take_slow_steps(handler, _):
        if sum(bool(it.seen) for it in engines) == 1:
            handler.rank.running.add(threading.get_ident())
            with handler.rank.computing:
                for _ in range(6):
                    time.sleep(2)
                    handler.rank.generated += 1

    router, engines = bridged(nodes, 2, on_request=take_slow_steps)
    assert has_answered(ask(router, ids(1, 1500), stream=True), 4)


@pytest.mark.parametrize("stream", [True, False])
def test_a_small_prompt_on_a_starved_host_is_answered_by_another_engine(nodes, pool, stream):
    def crawl_at_first(handler, body):
        if sum(bool(it.seen) for it in engines) == 1:
            rank, prompt = handler.rank, body["prompt"]
            rank.running.add(threading.get_ident())
            for end in range(256, 6400, 256):
                time.sleep(0.5)
                rank.publish(rank.stored(prompt[:end], body.get("cache_salt"), (end - 256) // 16))

    router, engines = bridged(nodes, 2)
    seeds = itertools.count(2)
    # Each bridge must first see that routers count tokens as its engine does.
    while min(len(it.seen) for it in engines) < 4:
        list(pool.map(lambda it: ask(router, ids(it, 3000)), itertools.islice(seeds, 4)))
    for engine in engines:
        engine.seen, engine.on_request = [], crawl_at_first
    answer = pool.submit(ask, router, ids(1, 9000), stream=stream)
    eventually(lambda: any(it.seen for it in engines), "it to reach an engine")
    starved = nodes["bridge-0" if engines[0].seen else "bridge-1"]
    while not answer.done():
        with starved.paused():
            time.sleep(0.9)
        time.sleep(0.1)
    assert has_answered(answer.result(), 4) and answer.result().began < 10


def test_a_request_that_comes_during_a_stall_of_the_only_engine_waits_for_it(nodes):
    router, [engine] = bridged(nodes, 1)
    in_background(stall, engine.ranks[0], 10)
    time.sleep(5)
    assert has_answered(ask(router, ids(1, 300), stream=True), 4)


def test_long_unstreamed_answers_are_kept_after_a_hang_of_an_idle_engine(nodes):
    def hang_once(handler, body):
        if body["prompt"] == [1] and not has_hung.is_set():
            has_hung.set()
            stall(handler.rank, 10.5)
            handler.answer(body)
            return has_woken.set() or True
        if body["prompt"] != [1] and has_hung.is_set():
            # A salt trial would time the engine afresh, but those soon become rare.
            time.sleep(20)

    has_hung, has_woken = threading.Event(), threading.Event()
    router, [engine] = bridged(nodes, 1)
    engine.on_probe = hang_once
    assert has_woken.wait(30)
    time.sleep(0.2)
    assert has_answered(ask(router, ids(1, 300), max_tokens=550), 550)


def test_a_hung_rank_of_sglang_loses_its_credit_and_its_sessions(nodes):
    router, [engine] = bridged(nodes, 1, owner="sglang", rank_count=2)
    prompt = ids(1, 8000)
    holder = ask(router, prompt).worker
    eventually(lambda: holder in credit(router, prompt), "credit")
    engine.ranks[int(holder[-1])].awake.clear()
    eventually(lambda: not credit(router, prompt), "the credit to end", 5)
    eventually(lambda: status_of(nodes["bridge-0"].admin + "/ready") != 200, "it not to be ready")
    answer = ask(router, prompt, stream=True)
    assert has_answered(answer, 4) and answer.worker != holder


def test_an_engine_that_stops_in_a_long_prompt_loses_all_credit_within_five_seconds(nodes, pool):
    router, [engine] = bridged(nodes, 1, pace=10_000)
    held, long = ids(1, 2000), ids(2, 100_000)

    def stop_at_long_prompt(handler, body):
        if body["prompt"][:100] == long[:100]:
            handler.rank.awake.clear()

    def in_flight():
        question = {"tenant": "default", "prompt": long[:8192]}
        return router.call("/explain", question).json()["in_flight"]

    ask(router, held)
    eventually(lambda: credit(router, held), "credit")
    engine.on_request = engine.on_probe = stop_at_long_prompt
    pool.submit(ask, router, long, stream=True, timeout=8)
    eventually(lambda: not engine.ranks[0].awake.is_set() and in_flight(), "it to be in flight")
    eventually(lambda: not credit(router, held) and not in_flight(), "all credit to end", 5)


def test_the_ages_of_an_engines_step_and_of_its_replay_do_not_add_up(nodes):
    """A bridge has 2 s of the five. The rest is for a lease and another router's answer."""
    (router, [engine]), prompt = bridged(nodes, 1), ids(1, 2000)
    steps = []

    def lose_a_reset(handler, body):
        if len(steps) == 1:
            # The reset came just after the last step. This one publishes it, and nobody hears.
            time.sleep(max(0, steps[0] + 1.8 - time.monotonic()))
            engine.answers_replays = False
        handler.answer(body)
        steps.append(time.monotonic())
        return True

    ask(router, prompt)
    eventually(lambda: credit(router, prompt), "credit")
    engine.on_probe = lose_a_reset
    eventually(lambda: steps, "a step")
    eventually(lambda: not credit(router, prompt), "credit to end")
    assert time.monotonic() - steps[0] < 2.9
    engine.answers_replays = True
    eventually(lambda: credit(router, prompt), "credit to return")


@pytest.mark.parametrize("owner", ["vllm", "other"])
def test_a_hung_scheduler_holds_no_request_past_ten_seconds(nodes, pool, owner):
    router, [engine] = bridged(nodes, 1, owner=owner)
    engine.on_request = lambda handler, _: handler.rank.awake.clear()
    answers = [pool.submit(ask, router, ids(it, 300), stream=it) for it in (False, True)]
    assert all(it.result().status == 429 and it.result().ended < 10 for it in answers)


@pytest.mark.parametrize("flags", [[], ["--let-engine-idle"]])
def test_the_requests_in_a_hung_scheduler_are_answered_by_another_engine(nodes, pool, flags):
    router, engines = bridged(nodes, 2, *flags)
    engines[0].on_request = lambda handler, _: handler.rank.awake.clear()
    answers = [pool.submit(ask, router, ids(it, 3000), stream=it % 2 > 0) for it in range(10)]
    assert all(has_answered(it.result(), 4) for it in answers) and engines[0].seen


def test_a_stream_on_a_frozen_engine_ends_within_ten_seconds(nodes):
    router, [engine] = bridged(nodes, 1)
    answer = ask(
        router, [1, 2], stream=True, max_tokens=999, on_event=lambda _: engine.thawed.clear()
    )
    *_, (last_token, _, _), (ended, _, error) = answer.events
    assert error["error"]["code"] == "engine_lost" and ended - last_token < 10


def test_an_unstreamed_request_does_not_queue_in_an_engine_past_ten_seconds(nodes):
    def wait_for_a_seat(handler, _):
        handler.rank.waiting.add(threading.get_ident())
        time.sleep(15)

    router, _ = bridged(nodes, 1, on_request=wait_for_a_seat)
    answer = ask(router, ids(1, 300))
    assert answer.status == 429 and answer.ended < 10


def test_an_unstreamed_answer_outlives_a_pause_of_the_only_bridge(nodes, pool):
    router, [engine] = bridged(nodes, 1)
    answer = pool.submit(ask, router, ids(1, 300), max_tokens=400)
    time.sleep(2.5)
    with nodes["bridge-0"].paused():
        time.sleep(3.5)
    assert has_answered(answer.result(), 400) and len(engine.seen) == 1


def test_an_engine_that_returns_with_more_ranks_still_serves_every_tenant(nodes):
    def in_turn(handler, _):
        if "x-data-parallel-rank" not in handler.headers:
            handler.rank = engine.ranks[next(turns) % len(engine.ranks)]

    nodes.list_tenants("acme")
    turns, router, engine = itertools.count(), nodes.router(), nodes.engine(owner="sglang")
    engine.on_probe, bridge = in_turn, nodes.bridge(engine)
    nodes.ready()
    engine.stop()
    eventually(lambda: status_of(bridge.admin + "/ready") != 200, "the bridge to notice")
    engine.rank_count = 2
    engine.start()
    nodes.ready()
    assert has_answered(ask(router, ids(1, 300), "acme"), 4)


def hung_beside_an_answer(nodes, owner, delay, has_events=True, **fields):
    """The answer to a request whose prompt hangs its engine so long after it has come."""

    def hang_in_prompt(handler, body):
        if body["prompt"] == ids(2, 300):
            time.sleep(delay)
            handler.rank.running.add(threading.get_ident())
            stall(handler.rank, 20)

    settings = {"owner": owner, "has_events": has_events, "on_request": hang_in_prompt}
    router, [engine] = bridged(nodes, 1, **settings)
    in_background(lambda: ask(router, ids(1, 300), stream=True, max_tokens=2000))
    eventually(lambda: engine.seen, "the stream to begin")
    return ask(router, ids(2, 300), timeout=15, **fields)


@pytest.mark.alone
@pytest.mark.parametrize(
    ("owner", "fields"),
    [
        ("vllm", {}),
        ("vllm", {"has_events": False}),
        ("sglang", {}),
        ("other", {}),
        ("other", {"logprobs": 1}),
    ],
)
def test_a_hang_in_an_unstreamed_prompt_beside_an_answer_holds_it_no_longer(nodes, owner, fields):
    answer = hung_beside_an_answer(nodes, owner, 0.3, **fields)
    assert answer.status == 429 and answer.ended < 11


@pytest.mark.parametrize("owner", ["vllm", "sglang"])
def test_an_unstreamed_request_is_refused_in_time_if_its_prompt_hangs_a_moment_later(nodes, owner):
    """Others' blocks are published meanwhile, as vLLM does for the answers that it decodes."""

    def hang_in_prompt(handler, body):
        time.sleep(1)
        handler.rank.publish(handler.rank.stored(ids(4, 16), body["cache_salt"]))
        time.sleep(0.5)
        stall(handler.rank, 20)

    router, [engine] = bridged(nodes, 1, owner=owner)
    # The bridge must first see that routers count tokens as its engine does.
    for seed in range(5, 9):
        ask(router, ids(seed, 3000))
    in_background(lambda: ask(router, ids(1, 300), stream=True, max_tokens=2000))
    eventually(lambda: credit(router, ids(1, 300)), "the stream to begin")
    engine.on_request = hang_in_prompt
    answer = ask(router, ids(2, 300), timeout=15)
    assert answer.status == 429 and answer.ended < 11


@pytest.mark.parametrize("lost", ["its count", "its blocks", "its count and all events"])
def test_a_running_answer_that_does_not_show_in_full_outlives_a_slow_step(nodes, pool, lost):
    router, [engine] = bridged(nodes, 1)
    rank = engine.ranks[0]
    if "count" in lost:
        rank.running = type("Uncounted", (set,), {"add": lambda *_: None})()
    if lost != "its count":
        rank.publish, engine.answers_replays = lambda *_: None, lost == "its blocks"
    before = rank.generated
    answer = pool.submit(ask, router, ids(1, 300), max_tokens=300)
    eventually(lambda: rank.generated > before + 150, "three seconds of the answer")
    stall(rank, 12)
    assert has_answered(answer.result(), 300) and len(engine.seen) == 1


@pytest.mark.parametrize("stream", [True, False])
def test_a_request_leaves_an_engine_that_freezes_before_it_has_been_sent(nodes, stream):
    """A bridge asks its engine for a page before it lets another tenant in."""
    nodes.list_tenants("acme", "globex")
    router, engines = bridged(nodes, 2)
    nodes.tried()
    prompt = ids(1, 8000)
    holder = ask(router, prompt, "acme").worker
    eventually(lambda: credit(router, prompt, "acme"), "credit")
    seeds = itertools.count(2)
    eventually(lambda: ask(router, ids(next(seeds), 300), "globex").worker == holder, "a change")
    engines[int(holder[-1])].thawed.clear()
    answer = ask(router, prompt, "acme", stream=stream)
    assert has_answered(answer, 4) and answer.began < 4.5, answer.began


def test_an_unstreamed_answer_that_has_begun_outlives_a_slow_step_of_the_only_engine(nodes, pool):
    router, [engine] = bridged(nodes, 1)
    before = engine.ranks[0].generated
    answer = pool.submit(ask, router, ids(1, 300), max_tokens=200)
    eventually(lambda: engine.ranks[0].generated > before + 100, "two seconds of the answer")
    stall(engine.ranks[0], 12)
    assert has_answered(answer.result(), 200)


def pass_over(handler, body):
    """Keeps some requests waiting, as for an adapter's slot, and lets later ones pass."""
    if body.get("user") == "waits":
        handler.rank.waiting.add(threading.get_ident())
        time.sleep(30)


def passed_over(nodes, pool, **body):
    """A router, and the answer to a request that its engine keeps waiting."""
    nodes.list_tenants("acme", patient="max_wait_s = 60")
    router, [engine] = bridged(nodes, 1, on_request=pass_over)
    answer = pool.submit(ask, router, ids(0, 300), user="waits", timeout=16, **body)
    eventually(lambda: engine.seen, "the request to wait")
    time.sleep(1)
    return router, answer


def test_other_requests_earn_a_waiting_one_no_time(nodes, pool):
    router, waits = passed_over(nodes, pool, tenant="acme", stream=True)
    seeds = itertools.count(1)
    while not waits.done():
        pool.submit(ask, router, ids(next(seeds), 3000), "acme", stream=True, max_tokens=20)
        time.sleep(0.1)
    assert waits.result().status == 429 and waits.result().ended < 10.5


@pytest.mark.parametrize("stream", [True, False])
def test_an_unstreamed_answer_that_has_passed_a_waiting_request_is_kept(nodes, pool, stream):
    router, _ = passed_over(nodes, pool, tenant="patient", stream=stream)
    assert has_answered(ask(router, ids(1, 300), "acme", max_tokens=600), 600)


def without_signs(nodes, seats, *flags):
    """An engine with no gauges and no events, in which a probe needs a seat too."""
    free = threading.Semaphore(seats)

    def seated(handler, body):
        with free:
            return handler.answer(body)

    hooks = {"on_request": seated, "on_probe": seated}
    return bridged(nodes, 1, *flags, owner="other", has_events=False, token_time=0.1, **hooks)


@pytest.mark.parametrize("logprobs", [None, 1])
def test_an_unstreamed_answer_in_the_only_seat_of_an_engine_without_signs_is_kept(nodes, logprobs):
    router, _ = without_signs(nodes, 1)
    assert has_answered(ask(router, ids(1, 300), max_tokens=120, logprobs=logprobs), 120)


@pytest.mark.lasting
def test_unstreamed_answers_that_fill_an_engine_without_signs_are_no_hang(nodes, pool):
    router, _ = without_signs(nodes, 2)
    answers = [
        pool.submit(ask, router, ids(it, 300), max_tokens=950, logprobs=1, timeout=150)
        for it in (1, 2)
    ]
    assert all(has_answered(it.result(), 950) for it in answers)


def test_a_request_that_five_engines_turn_down_is_answered_by_the_sixth(nodes):
    router, engines = bridged(nodes, 6)
    for engine in engines[:5]:
        engine.on_request = lambda handler, _: handler.reply({"error": {"message": "full"}}, 503)
    assert all(has_answered(ask(router, ids(it, 300), stream=True), 4) for it in range(20))


def test_requests_behind_a_slow_one_are_answered_though_they_follow_it(nodes, pool):
    router, engines = bridged(nodes, 4, on_request=compile_kernel)
    opening, answers = ids(0, 6000), []
    ask(router, opening)
    eventually(lambda: credit(router, opening), "credit")
    pool.submit(ask, router, opening + ids(1, 20), stream=True, logprobs=5)
    for seed in range(2, 22):
        time.sleep(0.3)
        answers.append(pool.submit(ask, router, opening + ids(seed, 20), stream=True))
    assert all(has_answered(it.result(), 4) for it in answers)
    assert sum(any("logprobs" in body for body in it.seen) for it in engines) == 2


def test_requests_that_cannot_hit_are_not_sent_to_the_holder_of_their_opening(nodes, pool):
    """vLLM computes the whole prompt of a request with `prompt_logprobs`."""
    router, engines = bridged(nodes, 4, on_request=lambda handler, body: handler.answer(body, 0.5))
    opening = ids(0, 50_000)

    def score(seed):
        return ask(router, opening + ids(seed, 20), prompt_logprobs=1, max_tokens=2)

    assert score(1).is_whole
    eventually(lambda: credit(router, opening), "credit")
    assert all(it.is_whole for it in pool.map(score, range(2, 10)))
    assert max(len(engine.seen) for engine in engines) <= 4


def awkward(handler, body, delays):
    """Each kind of request that makes a healthy engine slower than it could be predicted to be."""
    kind, engine = body["user"], handler.engine
    if kind == "kernel" and not any(it["user"] == kind for it in engine.seen[:-1]):
        stall(handler.rank, delays[kind])
    if kind == "grammar":
        time.sleep(delays[kind])
    if kind == "silent call" and body["stream"]:
        handler.open_stream()
        handler.say("w0 ")
        time.sleep(11)
        handler.say("".join(words(body["max_tokens"])[1:]), "length")
        return handler.close_stream()
    return handler.answer(body, delays[kind] if kind == "adapter" else 0)


def lost_of_a_mix(nodes, pool, seed, **delays):
    """The requests that round robin answers and a router does not, under the same stalls."""
    draw = random.Random(seed)
    router, routed = bridged(nodes, 3, on_request=lambda *call: awkward(*call, delays))
    direct = [nodes.engine(on_probe=lambda *call: as_clients(*call)) for _ in routed]

    def as_clients(handler, body):
        handler.engine.seen.append(body)
        return awkward(handler, body, delays)

    def stall_in_turn(engines, stalls):
        for pause, number, seconds in stalls:
            time.sleep(pause)
            stall(engines[number].ranks[0], seconds)

    lengths = draw.sample([2, 4, 6, 12], 4)
    stalls = [(draw.uniform(1, 3), draw.randrange(3), seconds) for seconds in lengths]
    for engines in (routed, direct):
        in_background(stall_in_turn, engines, stalls)
    kinds = {"plain": 30, "grammar": 3, "silent call": 2, "adapter": 1, "kernel": 1}
    pairs = []
    for number in range(90):
        time.sleep(draw.expovariate(3))
        prompt = ids(draw.randrange(4), 2000) + ids(100 + number, draw.choice([20, 500, 9000]))
        body = {"max_tokens": draw.choice([2, 30, 300]), "stream": draw.random() < 0.7}
        body["user"] = draw.choices(list(kinds), list(kinds.values()))[0]
        engine = SimpleNamespace(url=f"http://{direct[number % 3].address}")
        pairs.append((body, *(pool.submit(ask, it, prompt, **body) for it in (engine, router))))
    owed = [
        (body, through.result())
        for body, straight, through in pairs
        if has_answered(straight.result(), body["max_tokens"]) and straight.result().began < 10
    ]
    assert len(owed) > 60
    return [(body, it.body[-200:]) for body, it in owed if not has_answered(it, body["max_tokens"])]


@pytest.mark.lasting
@pytest.mark.parametrize("seed", [1, 2])
def test_whatever_an_engine_answers_directly_is_answered_through_a_router(nodes, pool, seed):
    """Each awkward request is short enough to be begun again after a stall, wherever it lands.

    tests/bridges/test_open_stalls.py has the same mix with longer delays.
    """
    assert not lost_of_a_mix(nodes, pool, seed, grammar=1.5, kernel=2.5, adapter=1)


def cached_tokens(answer):
    message = answer.events[-2][2] if answer.events else json.loads(answer.body)
    return message["usage"]["prompt_tokens_details"]["cached_tokens"]


@pytest.mark.parametrize("is_streamed", [True, False], ids=["streamed", "whole"])
@pytest.mark.parametrize("setback", ["handed back", "lost with its link"])
def test_a_request_that_returns_to_an_engine_saves_only_what_was_cached_before(
    nodes, setback, is_streamed
):
    def failed_dials():
        return nodes["bridge-0"].log().count("cannot link")

    def compute_in_vain(handler, body):
        engine.on_request = lambda *_: None
        handler.rank.prefill(body["prompt"], body.get("cache_salt"))
        if setback == "lost with its link":
            # A job outlives a mere reset, so its router seems dead, and it ends a second later.
            # Its next dial is held until then: a bridge that backs off would be given up for dead.
            failures, link.target = failed_dials(), nodes.address()
            own.close(), link.reset()
            eventually(lambda: failed_dials() > failures, "a failed dial")
            with link.cut():
                link.target = router.listen
                assert not handler.connection.recv(1)
            eventually(lambda: len(engine.seen) == 3, "the next try")
        return handler.reply({}, 429)

    own = nodes.proxy(nodes.address())
    router = nodes.router("--advertise", own.address, listen=own.target)
    engine, opening, link = nodes.engine(), ids(1, 1024), nodes.proxy(router.listen)
    nodes.bridge(engine, "--routers", link.address)
    nodes.ready()
    ask(router, opening)
    eventually(lambda: credit(router, opening), "credit")
    engine.on_request, prompt = compute_in_vain, opening + ids(2, 801)
    form = {"stream": True, "stream_options": {"include_usage": True}} if is_streamed else {}
    answer = ask(router, prompt, **form)
    assert has_answered(answer, 4) and len(engine.seen) == 3, answer
    assert cached_tokens(answer) == 1024
    assert answer.headers["x-quillpath-tokens"] == "fast=1024,peer=0,store=0,computed=801"
    charged = nodes.logged(router)[-1]["prompt_tokens"]
    assert (charged["fast"], charged["computed"]) == (1024, 801)
    assert cached_tokens(ask(router, prompt, **form)) == 1824


def test_a_prompt_is_answered_although_its_adapter_is_far_slower_than_the_model(nodes):
    """Short prompts show the adapter's rate first. The last takes 12 s in one step."""

    def slowly(handler, body):
        return body["model"] == "tuned" and handler.answer(body, len(body["prompt"]) / 500)

    router, _ = bridged(nodes, 1, adapters=["tuned"], on_request=slowly)
    for seed in range(2):
        assert has_answered(ask(router, ids(seed, 1100), model="tuned", stream=True), 4)
        for turn in range(10):
            assert has_answered(ask(router, ids(f"{seed} {turn}", 8000), stream=True), 4)
    answer = ask(router, ids(2, 6000), model="tuned", stream=True)
    assert has_answered(answer, 4), answer.body


@known_bug("woken_bridge_waits_afresh")
def test_a_bridges_pause_earns_no_time_for_a_stream_whose_engine_has_frozen(nodes, pool):
    router, [engine] = bridged(nodes, 1)
    fields = {"stream": True, "max_tokens": 999, "on_event": lambda _: engine.thawed.clear()}
    answer = pool.submit(ask, router, [1, 2], **fields)
    eventually(lambda: not engine.thawed.is_set(), "a token")
    time.sleep(3.5)
    with nodes["bridge-0"].paused():
        time.sleep(1.5)
    *_, (last_token, _, _), (ended, _, error) = answer.result().events
    assert "error" in error
    promise(ended - last_token < 10, ended - last_token)
