"""Requests wait in their bridge until the engine has a seat, and are kept once they have one."""

import contextlib
import threading
import time
from types import SimpleNamespace

import pytest
from cluster import eventually
from engine import WHOLE
from fleet import Fleet, ask, credit, in_background, metric, promise
from stepping import Stepping
from test_stalls import bridged, has_answered, ids, stall


def one_seat():
    """The settings of an engine that serves one request at a time, at ten tokens a second."""
    seat = threading.Lock()

    def seated(handler, body):
        handler.rank.waiting.add(threading.get_ident())
        with seat:
            return handler.answer(body)

    return {"on_request": seated, "on_probe": seated, "token_time": 0.1}


def await_readings(engine, count):
    """Waits until the bridge has asked for the gauges so many more times."""
    paths = []
    engine.on_get = lambda handler: paths.append(handler.path)
    eventually(lambda: paths.count("/metrics") >= count, "the gauges to be read")


def begin_stream(router, tenant=None, **body):
    """Starts an answer that outlasts the test."""
    begun = threading.Event()
    body |= {"stream": True, "max_tokens": 3000, "on_event": lambda _: begun.set()}
    in_background(lambda: ask(router, ids(0, 300), tenant, **body))
    assert begun.wait(10)


def test_an_unstreamed_answer_to_a_cached_prompt_in_an_engines_only_seat_is_kept(nodes):
    router, _ = bridged(nodes, 1, owner="other", **one_seat())
    prompt = ids(1, 300)
    assert has_answered(ask(router, prompt), 4)
    eventually(lambda: credit(router, prompt), "credit")
    answer = ask(router, prompt, max_tokens=140)
    promise(has_answered(answer, 140), answer.body)


def test_an_unstreamed_answer_is_kept_while_another_client_of_its_engine_waits(nodes, pool):
    router, [engine] = bridged(nodes, 1, **one_seat())
    answer = pool.submit(ask, router, ids(1, 300), max_tokens=140)
    eventually(lambda: engine.seen and engine.ranks[0].running, "the answer to begin")
    await_readings(engine, 2)
    pool.submit(ask, SimpleNamespace(url=f"http://{engine.address}"), ids(2, 300))
    promise(has_answered(answer.result(), 140), answer.result().body)


def test_a_request_that_has_left_a_hung_engine_may_take_one_slow_step_at_the_next(nodes, pool):
    def take_a_slow_step(handler, body):
        if "user" in body:
            # The earlier request begins nowhere, so the hung engine keeps it.
            time.sleep(15)
        return "logprobs" in body and handler.answer(body, 6)

    router, engines = bridged(nodes, 3, on_request=take_a_slow_step)
    opening = ids(0, 20_000)
    holder = engines[int(ask(router, opening).worker[-1])]
    eventually(lambda: credit(router, opening), "credit")
    holder.on_request = lambda handler, _: handler.rank.awake.clear()
    pool.submit(ask, router, opening + ids(1, 20), stream=True, user="earlier")
    eventually(lambda: len(holder.seen) == 2, "an earlier request to reach it")
    await_readings(holder, 2)
    answer = ask(router, opening + ids(2, 20), stream=True, logprobs=5)
    assert len(holder.seen) == 3
    promise(has_answered(answer, 4), answer.body)


@pytest.mark.parametrize("settings", [{"owner": "other"}, {"owner": "sglang", "seats": 2}])
def test_a_hung_engine_with_events_holds_no_two_requests_past_ten_seconds(nodes, pool, settings):
    def hang(handler, _):
        handler.rank.running.add(threading.get_ident())
        handler.rank.awake.clear()
        handler.rank.awake.wait()

    router, [engine] = bridged(nodes, 1, **settings)
    assert has_answered(ask(router, ids(0, 300)), 4)
    eventually(lambda: credit(router, ids(0, 300)), "credit")
    engine.on_request = hang
    answers = [pool.submit(ask, router, ids(it, 300), timeout=13) for it in (1, 2)]
    promise(all(it.result().status == 429 for it in answers))


def compute_in_steps(handler, body):
    """A prompt that takes 15 s, far more than predicted, and whose blocks show as it goes."""
    if body.get("user") == "slow":
        rank, prompt = handler.rank, body["prompt"]
        with rank.computing:
            rank.running.add(threading.get_ident())
            for step in range(30):
                time.sleep(0.5)
                rank.publish(rank.stored(prompt[: 64 * (step + 1)], body["cache_salt"], 4 * step))


def behind_a_slow_prompt(nodes, pool, tenant):
    """The answers to a slow stream of this tenant, and to an unstreamed request behind it."""
    nodes.list_tenants("acme", patient="max_wait_s = 60")
    router, [engine] = bridged(nodes, 1, on_request=compute_in_steps)
    begin_stream(router, "acme")
    published = len(engine.ranks[0].batches)
    slow = pool.submit(ask, router, ids(1, 1930), tenant, stream=True, user="slow")
    eventually(lambda: len(engine.ranks[0].batches) > published + 1, "the prompt's first blocks")
    behind = ask(router, ids(2, 300), "acme", stream=False)
    return slow.result(), behind


def test_a_prompt_that_is_seen_to_be_computed_is_kept_though_a_request_waits_behind(nodes, pool):
    slow, _ = behind_a_slow_prompt(nodes, pool, "acme")
    promise(has_answered(slow, 4), slow.body)


def test_an_unstreamed_request_behind_a_slow_prompt_waits_ten_seconds(nodes, pool):
    _, behind = behind_a_slow_prompt(nodes, pool, "patient")
    promise(behind.status and behind.ended < 11, behind.ended)


def test_an_unstreamed_request_that_is_seated_too_late_for_its_prompt_waits_ten_seconds(nodes):
    router, engine, _ = stepping(nodes, 1, pace=5000)
    leaves = threading.Event()
    body = {"stream": True, "max_tokens": 3000, "on_event": lambda _: leaves.is_set()}
    in_background(lambda: ask(router, ids(0, 30), **body))
    eventually(lambda: engine.clients and engine.batch, "the seat to be taken")
    threading.Timer(8.5, leaves.set).start()
    answer = ask(router, ids(1, 8000), max_tokens=1)
    assert answer.status == 429 and answer.ended < 10


def test_an_unstreamed_answer_outlives_a_slow_step_beside_a_choice_that_has_ended(nodes, pool):
    def end_second_choice(handler, body):
        if body.get("n") == 2:
            handler.rank.prefill(body["prompt"], body.get("cache_salt"))
            handler.open_stream()
            handler.say("w0 ", "stop", index=1)
            while True:
                handler.say("w0 ")
                handler.rank.step()

    router, [engine] = bridged(nodes, 1, on_request=end_second_choice)
    begin_stream(router, n=2)
    answer = pool.submit(ask, router, ids(1, 300), max_tokens=300)
    eventually(lambda: len(engine.seen) == 2, "the answer to begin")
    await_readings(engine, 5)
    stall(engine.ranks[0], 13)
    promise(has_answered(answer.result(), 300), answer.result().body)


def test_an_unstreamed_request_that_is_slow_to_join_the_queue_waits_ten_seconds(nodes):
    router, [engine] = bridged(nodes, 1, kind=SlowToJoin, seats=1)
    begin_stream(router)
    answer = ask(router, ids(1, 300), user="has a picture", timeout=20)
    assert answer.status == 429 and answer.ended < 10 and len(engine.seen) == 1


def engines_stalled_by_one_request(nodes):
    """How many it reaches, of five that each have a stream waiting for its grammar."""

    def wait_or_stall(handler, body):
        if "logprobs" in body:
            stall(handler.rank, 20)
        else:
            handler.rank.waiting.add(threading.get_ident())
            time.sleep(30)

    def send_stream(seed):
        in_background(lambda: ask(router, ids(seed, 300), "patient", stream=True))
        eventually(lambda: sum(len(it.seen) for it in engines) > seed, "the stream to wait")

    nodes.list_tenants("acme", patient="max_wait_s = 60")
    router, engines = bridged(nodes, 5, on_request=wait_or_stall)
    for seed in range(30):
        if not all(it.seen for it in engines):
            send_stream(seed)
    await_readings(engines[0], 2)
    ask(router, ids(99, 300), "acme", stream=True, logprobs=5)
    return sum(any("logprobs" in body for body in it.seen) for it in engines)


def test_a_request_that_stalls_engines_reaches_two_though_streams_wait_in_them(tmp_path):
    """An engine that has just answered a probe blames it rightly, so there are three rounds."""
    for name in "abc":
        (folder := tmp_path / name).mkdir()
        with Fleet(folder) as nodes:
            reached = engines_stalled_by_one_request(nodes)
        promise(reached <= 2, reached)


def test_a_request_that_each_of_four_engines_turns_down_once_is_answered(nodes):
    def turn_down_once(handler, _):
        return len(handler.engine.seen) == 1 and handler.reply({"error": {"message": "full"}}, 503)

    router, _ = bridged(nodes, 4, on_request=turn_down_once)
    answer = ask(router, ids(1, 300), stream=True)
    promise(has_answered(answer, 4), answer.body)


def test_whole_work_that_is_sent_to_a_free_seat_is_kept_though_it_is_passed(nodes, pool):
    def compile_grammar(handler, body):
        if "user" in body:
            handler.rank.waiting.add(threading.get_ident())
            time.sleep(11)

    router, [engine] = bridged(nodes, 1, "--engine-seats=2", on_request=compile_grammar)
    passed = pool.submit(ask, router, ids(0, 300), user="has a grammar", **WHOLE)
    eventually(lambda: engine.seen, "the first to reach the engine")
    assert has_answered(ask(router, ids(1, 300), max_tokens=600), 600)
    assert has_answered(passed.result(), 4) and len(engine.seen) == 2


def test_an_unstreamed_answer_is_kept_while_a_later_stream_is_preempted(nodes, pool):
    """vLLM's order: first come, first served, and the newest running request is put back."""
    seats, ended = threading.Event(), threading.Event()

    def wait_for(handler, event):
        handler.rank.running.discard(threading.get_ident())
        handler.rank.waiting.add(threading.get_ident())
        event.wait(40)
        handler.rank.waiting.discard(threading.get_ident())

    def on_request(handler, body):
        user = body.get("user")
        if user == "first":
            handler.rank.prefill(body["prompt"], body.get("cache_salt"))
            handler.open_stream()
            while not seats.is_set():
                handler.say("w0 ")
                handler.rank.step()
            handler.say("w0 ", "length")
            return handler.close_stream()
        if user == "whole":
            wait_for(handler, seats)
            handler.answer(body)
            ended.set()
        elif user == "stream":
            wait_for(handler, seats)
            handler.rank.prefill(body["prompt"], body.get("cache_salt"))
            handler.open_stream()
            for _ in range(100):
                handler.say("w0 ")
                handler.rank.step()
            wait_for(handler, ended)
            while not ended.is_set():
                handler.say("w0 ")
                handler.rank.step()
            handler.say("w0 ", "length")
            handler.close_stream()
        else:
            wait_for(handler, ended)
            handler.answer(body)
        return True

    # Only memory is short. With its seats unknown, the answer would be handed back as it waited.
    router, [engine] = bridged(nodes, 1, "--engine-seats=8", on_request=on_request)
    pool.submit(ask, router, ids(0, 300), stream=True, user="first")
    eventually(lambda: engine.ranks[0].running and engine.seen, "the engine to be full")
    engine.on_probe = lambda handler, _: wait_for(handler, ended)
    time.sleep(0.5)
    sent = {}
    for count, user in enumerate(["whole", "stream", "last"], 2):
        body = {"user": user, "stream": user != "whole", "max_tokens": 1000}
        sent[user] = pool.submit(ask, router, ids(count, 300), **body)
        eventually(lambda it=count: len(engine.seen) == it, f"{user} to reach the engine")
    time.sleep(1)
    seats.set()
    answer = sent["whole"].result()
    ended.set()
    promise(has_answered(answer, 1000) and len(engine.seen) == 4, (answer.status, len(engine.seen)))


def one_seat_in_order(over):
    """The settings of an engine that serves one request at a time, in order, until it is `over`."""
    line = []

    def seated(handler, body):
        line.append(handler)
        handler.rank.waiting.add(threading.get_ident())
        try:
            while line[0] is not handler and not over.wait(0.02):
                pass
            return over.is_set() or handler.answer(body)
        finally:
            line.remove(handler)

    return {"on_request": seated, "on_probe": seated}


@pytest.mark.parametrize("owner", ["vllm", "other"], ids=["other clients", "no gauges"])
def test_an_unstreamed_request_for_a_full_engine_waits_ten_seconds_in_its_bridge(nodes, owner):
    """An engine without gauges cannot report a queue, so its bridge has to be told its seats."""
    settings = one_seat_in_order(over := threading.Event())
    flags = ["--engine-seats=1"] * (owner == "other")
    router, [engine] = bridged(nodes, 1, *flags, owner=owner, **settings)
    direct = SimpleNamespace(url=f"http://{engine.address}")
    begin_stream(direct if owner == "vllm" else router)
    in_background(ask, direct, ids(2, 300))
    await_readings(engine, 5)
    seen = len(engine.seen)
    answer = ask(router, ids(1, 300), timeout=13, **WHOLE)
    over.set()
    assert answer.status == 429 and answer.ended < 10 and len(engine.seen) == seen


@pytest.mark.parametrize("fields", [{}, WHOLE], ids=["folded", "whole"])
def test_other_clients_of_an_engine_take_its_seats_too(nodes, fields):
    router, [engine] = bridged(nodes, 1, kind=Stepping, seats=2)
    for _ in range(2):
        begin_stream(SimpleNamespace(url=f"http://{engine.address}"))
    await_readings(engine, 4)
    answer = ask(router, ids(1, 300), timeout=13, **fields)
    assert answer.status == 429 and answer.ended < 10
    assert all(it.get("stream") for it in engine.seen), "only a stream may wait in an engine"


def test_requests_that_wait_for_their_grammars_beside_an_answer_hold_up_no_others(nodes, pool):
    def compile_grammar(handler, body):
        if "response_format" in body:
            handler.rank.waiting.add(threading.get_ident())
            compiled.wait(30)

    compiled = threading.Event()
    router, [engine] = bridged(nodes, 1, on_request=compile_grammar)
    begin_stream(router)
    slow = {"stream": True, "response_format": {"type": "json_object"}}
    answers = [pool.submit(ask, router, ids(it, 300), **slow) for it in range(1, 9)]
    eventually(lambda: len(engine.seen) == 9, "the requests to reach the engine")
    await_readings(engine, 5)
    other = ask(router, ids(9, 100), stream=True)
    compiled.set()
    promise(has_answered(other, 4) and all(has_answered(it.result(), 4) for it in answers))


def test_an_unstreamed_request_behind_a_stream_of_two_answers_waits_ten_seconds(nodes, pool):
    def take_two_seats_or_wait(handler, body):
        if body.get("n") != 2:
            handler.rank.waiting.add(threading.get_ident())
            return over.wait(30)
        eventually(lambda: handler.rank.waiting, "the other request to wait")
        handler.rank.running |= {"first", "second"}
        handler.open_stream()
        while not over.is_set():
            for index in range(2):
                handler.say("w0 ", index=index)
            handler.rank.step()
        return True

    over = threading.Event()
    router, [engine] = bridged(nodes, 1, on_request=take_two_seats_or_wait)
    in_background(lambda: ask(router, ids(0, 100), stream=True, n=2, max_tokens=3000))
    eventually(lambda: engine.seen, "the stream to reach the engine")
    engine.on_probe = take_two_seats_or_wait
    answer = ask(router, ids(1, 100), timeout=13)
    over.set()
    promise(answer.status == 429 and answer.ended < 11, answer.ended)


def stepping(nodes, seats, **settings):
    router, engine = nodes.router(), nodes.engine(Stepping, seats=seats, **settings)
    bridge = nodes.bridge(engine, f"--engine-seats={seats}")
    nodes.ready()
    return router, engine, bridge


def test_an_unstreamed_request_behind_a_slow_step_in_the_last_seat_waits_ten_seconds(nodes):
    router, engine, _ = stepping(nodes, 8, pace=2000)
    for seed in range(7):
        in_background(lambda it=seed: ask(router, ids(it, 100), max_tokens=1500))
    eventually(lambda: engine.clients == 7 and engine.counts == (7, 0), "seven seats to fill")
    await_readings(engine, 3)
    in_background(lambda: ask(router, ids(7, 1900), max_tokens=1500))
    eventually(lambda: engine.clients == 8, "the last seat to be taken")
    answer = ask(router, ids(8, 100), max_tokens=2)
    promise(answer.status == 429 and answer.ended < 10, (answer.status, answer.ended))


def test_an_unstreamed_answer_that_waited_long_outlives_a_brief_pause_of_its_bridge(nodes, pool):
    router, engine, bridge = stepping(nodes, 1)
    leaves = threading.Event()
    body = {"stream": True, "max_tokens": 3000, "on_event": lambda _: leaves.is_set()}
    in_background(lambda: ask(router, ids(0, 30), **body))
    eventually(lambda: engine.clients and engine.batch, "the seat to be taken")
    answer = pool.submit(ask, router, ids(1, 30), max_tokens=400)
    time.sleep(8)
    leaves.set()
    time.sleep(4)
    with bridge.paused():
        time.sleep(1.2)
    promise(has_answered(answer.result(), 400), answer.result().ended)


def running_after_a_long_wait(nodes, pool):
    """Twelve unstreamed answers of 14 s, which have waited 7.7 s for seats and run for 3 s."""
    router, engine, bridge = stepping(nodes, 12)
    leaves = threading.Event()
    body = {"stream": True, "max_tokens": 3000, "on_event": lambda _: leaves.is_set()}
    for seed in range(12):
        in_background(lambda it=seed: ask(router, ids(it, 30), **body))
    # On a busy machine, a probe of the bridge's may wait behind them.
    eventually(lambda: engine.clients == engine.counts[0] == 12, "the seats to fill")
    answers = [pool.submit(ask, router, ids(it, 30), max_tokens=700) for it in range(12, 24)]
    time.sleep(7.7)
    leaves.set()
    time.sleep(3)
    assert not any(it.done() for it in answers)
    return router, engine, bridge, answers


@pytest.mark.parametrize("later", [0, 0.7], ids=["with the router", "after the router"])
def test_answers_that_waited_long_outlive_a_pause_from_which_their_bridge_wakes(nodes, pool, later):
    router, engine, bridge, answers = running_after_a_long_wait(nodes, pool)
    with bridge.paused():
        with router.paused():
            time.sleep(3)
        time.sleep(later)
    statuses = [it.result().status for it in answers]
    promise(all(has_answered(it.result(), 700) for it in answers), statuses)
    assert engine.clients == 24


def test_a_bridges_pause_earns_no_time_for_answers_whose_engine_has_frozen(nodes, pool):
    router, engine, bridge, answers = running_after_a_long_wait(nodes, pool)
    with frozen(engine):
        with bridge.paused(), router.paused():
            time.sleep(3)
        eventually(lambda: all(it.done() for it in answers), "the refusals", 4)
    assert {it.result().status for it in answers} <= {429, 503}


@contextlib.contextmanager
def frozen(engine):
    engine.thawed.clear()
    engine.ranks[0].awake.clear()
    yield
    engine.ranks[0].awake.set()
    engine.thawed.set()


def test_unstreamed_answers_outlive_a_long_pause_from_which_their_engine_wakes_last(nodes, pool):
    router, [engine] = bridged(nodes, 1, token_time=0.1)
    answers = [pool.submit(ask, router, ids(it, 300), max_tokens=90) for it in range(3)]
    eventually(lambda: engine.ranks[0].generated > 180, "most of the answers")
    with frozen(engine):
        with nodes["bridge-0"].paused(), router.paused():
            time.sleep(9)
        time.sleep(3)
    assert all(has_answered(it.result(), 90) for it in answers) and len(engine.seen) == 3


def test_answers_that_waited_long_outlive_a_pause_from_which_their_engine_wakes_last(nodes, pool):
    router, engine, bridge, answers = running_after_a_long_wait(nodes, pool)
    with frozen(engine):
        with bridge.paused(), router.paused():
            time.sleep(3)
        time.sleep(1.2)
    assert [it.result().status for it in answers] == [200] * 12 and engine.clients == 24


class SlowToJoin(Stepping):
    def on_request(self, handler, body):
        if "user" in body:
            time.sleep(0.6)
        return super().on_request(handler, body)


class Uncountable(SlowToJoin):
    """It shows its seats only when clients' requests fill them."""

    def on_probe(self, handler, body):
        return handler.reply({}, 400) if "n" in body else super().on_probe(handler, body)


@pytest.mark.parametrize("has_events", [True, False], ids=["events", "no events"])
@pytest.mark.parametrize("kind", [SlowToJoin, Uncountable])
def test_an_answer_that_could_pass_a_request_on_its_way_to_the_last_seat_is_kept(
    nodes, pool, kind, has_events
):
    """The earlier one's picture is fetched meanwhile."""
    router, [engine] = bridged(nodes, 1, kind=kind, seats=1, pace=100_000, has_events=has_events)
    first = pool.submit(ask, router, ids(1, 300), user="has a picture", **WHOLE)
    eventually(lambda: engine.seen, "the first to reach the engine")
    answer = ask(router, ids(2, 300), max_tokens=600)
    assert has_answered(answer, 600) and has_answered(first.result(), 4), answer.body


def test_an_unstreamed_answer_is_kept_through_a_preemption_where_seats_are_unknown(nodes, pool):
    """The answer has been seen to run, and outlasts its deadline while later requests wait."""
    router, [engine] = bridged(nodes, 1, kind=Uncountable, seats=2)
    whole = pool.submit(ask, router, ids(1, 300), max_tokens=650)
    eventually(lambda: any(it.job.count == 650 for it in engine.batch), "the answer to begin")
    await_readings(engine, 5)
    begin_stream(router)
    pool.submit(ask, router, ids(2, 300), stream=True)
    engine.seats = 1
    eventually(lambda: any(it.made for it in engine.line), "the stream to be put back")
    answer = whole.result()
    tries = sum(it.get("max_tokens") == 650 for it in engine.seen)
    promise(has_answered(answer, 650) and tries == 1, (tries, answer.body[:200]))


@pytest.mark.parametrize("kind", [Stepping, Uncountable])
def test_of_a_burst_of_long_unstreamed_answers_those_without_seats_wait_ten_seconds(
    nodes, pool, kind
):
    router, _ = bridged(nodes, 1, kind=kind, seats=4, has_events=False)
    answers = list(pool.map(lambda it: ask(router, ids(it, 30), max_tokens=650), range(10)))
    assert sum(has_answered(it, 650) for it in answers) == 4
    assert sum(it.status == 429 and it.ended < 11 for it in answers) == 6


def test_the_blocks_of_an_answer_do_not_hide_that_its_twin_waits(nodes, pool):
    router, _ = bridged(nodes, 1, kind=Stepping, seats=1, pace=2000)
    answers = [pool.submit(ask, router, ids(1, 300), max_tokens=650) for _ in range(2)]
    assert sorted(it.result().status for it in answers) == [200, 429]


def test_unstreamed_requests_in_a_full_engine_wait_ten_seconds_beside_a_retrial(nodes, pool):
    """The pause has the engine's salts tried again, and that trial waits for a seat too."""
    router, _, bridge = stepping(nodes, 4)
    for _ in range(4):
        begin_stream(router)
    answers = [pool.submit(ask, router, ids(it, 30), timeout=16) for it in (1, 2)]
    eventually(lambda: metric(bridge, "bridge_requests_open") == 6, "them to wait")
    with bridge.paused(), router.paused():
        time.sleep(2.2)
    eventually(lambda: "tried again" in bridge.log(), "the retrial")
    assert all(it.result().status in (429, 503) and it.result().ended < 13 for it in answers)


def test_the_blocks_of_a_cancelled_request_do_not_hide_that_its_retry_waits(nodes):
    router, [engine] = bridged(nodes, 1, kind=Stepping, seats=1)
    ask(router, ids(1, 300), max_tokens=999, timeout=0.5)
    eventually(lambda: metric(nodes["bridge-0"], "bridge_requests_open") == 0, "the cancel")
    begin_stream(router)
    retry = ask(router, ids(1, 300), timeout=13)
    assert retry.status == 429 and retry.ended < 10 and len(engine.seen) == 2
