"""How a bridge finds a vLLM's seats, and keeps one for quiet tenants."""

import threading
import time
from types import SimpleNamespace

import pytest
from cluster import eventually
from fleet import ask, in_background, known_bug, metric, promise
from stepping import Stepping
from test_groups import await_division, await_gossip, pair_before
from test_stalls import bridged, ids


class Telling(Stepping):
    """A vLLM with `--enable-scale-out`, which would refuse to be counted."""

    def on_probe(self, handler, body):
        if "sampling_params" in body:
            said = f"must be at most the server's max_num_seqs ({self.seats}), got 16384."
            return handler.reply({"error": {"message": f"sampling_params.n {said}"}}, 400)
        return handler.reply({}, 400) if "n" in body else super().on_probe(handler, body)


@pytest.mark.parametrize(("kind", "seats"), [(Stepping, 3), (Stepping, 200), (Telling, 2000)])
def test_a_bridge_finds_the_seats_of_each_run_of_a_vllm(nodes, kind, seats):
    _, [engine] = bridged(nodes, 1, kind=kind, seats=seats)
    assert metric(nodes["bridge-0"], "bridge_engine_seats") == seats
    eventually(lambda: not engine.batch, "the count to be cancelled", 5)
    engine.stop()
    eventually(lambda: not metric(nodes["bridge-0"], "bridge_engine_up"), "the bridge to notice")
    engine.seats = 5
    engine.start()
    eventually(lambda: metric(nodes["bridge-0"], "bridge_engine_seats") == 5, "another count")


def seats_of(nodes):
    return metric(nodes["bridge-0"], "bridge_engine_seats")


def stream_directly(engine, count):
    """Begins other clients' streams, which last until the event that this returns is set."""
    direct, over = SimpleNamespace(url=f"http://{engine.address}"), threading.Event()
    held = {"stream": True, "max_tokens": 5000, "on_event": lambda _: over.is_set()}
    for _ in range(count):
        in_background(lambda: ask(direct, [1], **held))
    return over


class Interrupted(Stepping):
    """Something happens as its seats are next counted."""

    on_count = None

    def on_probe(self, handler, body):
        if "n" in body and (happen := self.on_count):
            self.on_count = None
            happen(handler)
        return super().on_probe(handler, body)


def test_seats_are_counted_though_the_first_step_lacks_the_answers(nodes):
    def end_an_earlier_step(handler):
        handler.open_stream()
        handler.open_stream = lambda: None
        time.sleep(0.2)
        handler.rank.generated += 1
        time.sleep(0.2)

    bridged(nodes, 1, kind=Interrupted, on_count=end_an_earlier_step)
    assert seats_of(nodes) == 8


def test_a_count_that_other_clients_spoil_is_made_again(nodes):
    def come(handler):
        leaving.append(stream_directly(handler.engine, 3))
        eventually(lambda: len(handler.engine.batch) >= 3, "them to run")

    leaving = []
    bridged(nodes, 1, kind=Interrupted, on_count=come)
    leaving[0].set()
    eventually(lambda: seats_of(nodes) == 8, "another count", 20)


def test_a_count_gives_way_to_a_request(nodes):
    router, [engine] = bridged(nodes, 1, kind=Interrupted)
    over = threading.Event()
    engine.on_count = lambda _: over.wait(30)
    with nodes["bridge-0"].paused():
        time.sleep(2.2)
    eventually(lambda: not engine.on_count, "the count that follows a silence")
    answer = ask(router, ids(1, 300), stream=True)
    over.set()
    assert answer.is_whole and seats_of(nodes) == 8, answer.body


def test_a_bridge_that_takes_a_busy_vllm_over_has_its_seats_without_a_count(nodes):
    engine, counts = nodes.engine(kind=Interrupted), []
    router, first, second = pair_before(nodes, engine)
    await_gossip(first, engine)
    stream_directly(engine, 2)
    eventually(lambda: sum(it.job.count == 5000 for it in engine.batch) == 2, "them to run")
    engine.on_count = counts.append
    first.kill()
    await_division(router, [second], [engine])
    eventually(lambda: metric(second, "bridge_engine_seats") == 8, "the seats to show")
    assert not counts


def test_a_seat_is_kept_in_a_vllm_that_has_been_busy_since_before_its_bridge(nodes):
    nodes.list_tenants("quiet", "busy")
    router, engine = nodes.router(), nodes.engine(kind=Stepping)
    stream_directly(engine, 2)
    eventually(lambda: engine.counts == (2, 0), "them to run")
    nodes.bridge(engine)
    nodes.ready()
    assert ask(router, ids(0, 300), "quiet", stream=True).is_whole
    for seed in range(1, 11):
        in_background(
            lambda it=seed: ask(router, ids(it, 300), "busy", stream=True, max_tokens=2000)
        )
    eventually(lambda: len(engine.seen) >= 5, "the seats to fill")
    time.sleep(2)
    promise(ask(router, ids(11, 300), "quiet", stream=True).is_whole)


def shared_engine(nodes, count):
    """A vLLM with so many seats, which has served the quiet tenant."""
    nodes.list_tenants("quiet", "busy")
    router, [engine] = bridged(nodes, 1, kind=Stepping, seats=count)
    assert ask(router, ids(0, 300), "quiet", stream=True).is_whole
    return router, engine


@pytest.mark.parametrize(
    "is_streamed",
    [True, False],
    ids=["streamed", "unstreamed"],
)
def test_a_quiet_tenant_gets_a_seat_when_long_answers_first_fill_a_vllm(nodes, is_streamed):
    router, engine = shared_engine(nodes, 8)
    for seed in range(1, 11):
        in_background(
            lambda it=seed: ask(router, ids(it, 300), "busy", stream=is_streamed, max_tokens=999)
        )
    eventually(lambda: len(engine.seen) > 7, "the seats to fill")
    time.sleep(2)
    promise(ask(router, ids(11, 300), "quiet", stream=True).is_whole)


class Uncountable(Stepping):
    """A vLLM that limits its queue, and so refuses to be counted."""

    def on_probe(self, handler, body):
        return handler.reply({}, 400) if "n" in body else super().on_probe(handler, body)


@pytest.mark.parametrize(
    "flags", [["--engine-seats=8"], pytest.param([], marks=known_bug("uncounted_seats_all_fill"))]
)
def test_a_quiet_tenant_gets_a_seat_beside_endless_answers_in_an_uncounted_engine(nodes, flags):
    nodes.list_tenants("quiet", "busy")
    router, engine = nodes.router(), nodes.engine(Uncountable, seats=8)
    nodes.bridge(engine, *flags)
    nodes.tried()
    assert ask(router, ids(0, 100), "quiet", stream=True).is_whole
    begun = set()
    for seed in range(1, 11):
        body = {"stream": True, "max_tokens": 2000, "on_event": lambda _, it=seed: begun.add(it)}
        in_background(lambda it=seed, body=body: ask(router, ids(it, 100), "busy", **body))
    eventually(lambda: len(begun) >= 7, "the seats to fill")
    time.sleep(2)
    answer = ask(router, ids(11, 100), "quiet", stream=True)
    assert answer.is_whole or answer.status == 429, answer
    promise(answer.is_whole, (answer.status, answer.ended))


def test_streams_in_an_engine_with_room_are_whole_and_run_once(nodes):
    (router, engine), answers = shared_engine(nodes, 64), []

    def read(seed):
        answers.append(ask(router, ids(seed, 300), "busy", stream=True, max_tokens=200))

    for thread in [in_background(read, seed) for seed in range(1, 13)]:
        thread.join()
    assert [it.is_whole for it in answers] == [True] * 12
    assert len(engine.seen) == 13


CALL = {
    "messages": [{"role": "user", "content": "a"}],
    "tools": [{"type": "function", "function": {"name": "f", "parameters": {}}}],
}


@pytest.mark.parametrize(
    ("seats", "count", "fields", "tenant"),
    [
        (8, 3, {"n": 4}, "quiet"),
        (8, 5, {"n": 2}, "quiet"),
        (8, 10, CALL, "quiet"),
        (64, 70, {}, "new"),
    ],
    ids=["four answers", "two answers", "silent after the role", "newcomer"],
)
def test_a_seat_is_kept_whatever_streams_first_fill_a_vllm(nodes, seats, count, fields, tenant):
    nodes.list_tenants("quiet", "busy", "new")
    router, engine = nodes.router(), nodes.engine(Stepping, seats=seats)
    nodes.bridge(engine)
    nodes.ready()
    assert ask(router, ids(0, 100), "quiet", stream=True).is_whole
    for seed in range(1, count + 1):
        prompt = None if "messages" in fields else ids(seed, 100)
        in_background(
            lambda it=prompt: ask(router, it, "busy", stream=True, max_tokens=2000, **fields)
        )
    eventually(lambda: len(engine.batch) >= seats / 2, "the seats to fill")
    time.sleep(6)
    answer = ask(router, ids(99, 100), tenant, stream=True)
    promise(answer.is_whole, (answer.status, answer.ended))


def test_a_first_token_that_comes_just_in_time_is_not_held_back_in_an_engine_with_room(nodes):
    router, engine = shared_engine(nodes, 64)
    begun = set()
    for seed in range(1, 8):
        body = {"stream": True, "max_tokens": 999, "on_event": lambda _, it=seed: begun.add(it)}
        in_background(lambda it=seed, body=body: ask(router, ids(it, 300), "busy", **body))
    eventually(lambda: len(begun) == 7, "seven streams to begin")
    engine.on_request, engine.on_probe = lambda *_: time.sleep(7.7), lambda *_: time.sleep(3)
    answer = ask(router, ids(8, 300), "busy", stream=True, max_tokens=200)
    promise(answer.is_whole, (answer.status, answer.ended))


@pytest.mark.parametrize("is_shared", [False, True], ids=["one tenant", "shared"])
def test_a_stream_that_comes_from_a_stalled_engine_is_not_held_until_it_is_refused(
    nodes, is_shared
):
    """It loses 3 s in one engine, and has its first token from the other after 5 s more."""
    nodes.list_tenants("quiet", "busy")
    router, [engine] = bridged(nodes, 1)
    assert ask(router, ids(0, 300), "quiet" if is_shared else "busy", stream=True).is_whole
    begun = set()
    for seed in range(1, 8):
        body = {"stream": True, "max_tokens": 1500, "on_event": lambda _, it=seed: begun.add(it)}
        in_background(lambda it=seed, body=body: ask(router, ids(it, 300), "busy", **body))
    eventually(lambda: len(begun) == 7, "seven streams to begin")
    hung = nodes.engine(on_request=lambda handler, _: handler.rank.awake.clear())
    nodes.bridge(hung)
    nodes.ready()

    def begin_late(*_):
        engine.on_probe = lambda *_: time.sleep(3)
        time.sleep(sent + 8 - time.monotonic())

    engine.on_request, sent = begin_late, time.monotonic()
    answer = ask(router, ids(8, 300), "busy", stream=True, max_tokens=200)
    assert hung.seen and len(engine.seen) == 9
    promise(answer.is_whole and answer.began < 10, (answer.status, answer.ended))
