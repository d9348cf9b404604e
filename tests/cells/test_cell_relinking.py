"""What becomes of forwarded requests when a connection between two cells closes."""

import http.client
import json
import re
import socket
import threading
import time

import pytest
from clients import KEYS
from cluster import eventually
from fleet import ask, known_bug, metric, promise
from test_stalls import has_answered
from test_usage import usage
from world import sees


def engine_in(world, cell, names="ab", **options):
    """The only engine. The other cells have stand-ins."""
    world.start(names, worker=None)
    engine = world.cells[cell].engine(**options)
    for name, fleet in world.cells.items():
        fleet.bridge(engine) if name == cell else fleet.worker()
    world.ready()
    return engine


def begin(world, pool, tokens, **more):
    seen = []
    fields = {"model": "coder", "max_tokens": tokens, "stream": True, "on_event": seen.append}
    stream = pool.submit(ask, world["a"], [1], "acme", **fields, **more)
    eventually(lambda: seen, "the stream's start")
    return stream, seen


def assert_whole(stream, tokens):
    assert stream.result().is_whole, stream.result().events[-1]
    assert stream.result().text.split() == [f"w{it}" for it in range(tokens)]


@pytest.mark.parametrize("hop", ["ab", "ac", "cb"])
def test_an_engines_stream_outlasts_links_that_close(world, pool, hop):
    engine_in(world, "b", "abc", token_time=0.001)
    if hop != "ab":
        world.enter_context(world.cut("ab"))
        sees(world["a"], b="indirect")
    stream, seen = begin(world, pool, 3000)
    for events in (1, 1000, 2000):
        eventually(lambda it=events: len(seen) >= it or stream.done(), "more of the stream")
        world.proxies[tuple(hop)][0].reset()
    assert_whole(stream, 3000)


def finished_in_a_cut(world, pool, then):
    """A stream of 40 tokens, whose second half is held up at a proxy. That is given to `then`."""

    def answer(handler, _):
        handler.open_stream()
        for number, word in enumerate(handler.engine.words(40)):
            handler.say(word, "length" if number == 39 else None)
            if number == 20:
                is_cut.wait()
        handler.close_stream({"prompt_tokens": 1, "completion_tokens": 40})
        return True

    is_cut = threading.Event()
    engine_in(world, "b", on_request=answer)
    world.callback(is_cut.set)
    stream, _ = begin(world, pool, 40)
    with world.cut("ab"):
        is_cut.set()
        eventually(lambda: world.logged()["b"], "b to finish")
        then(world.proxies["a", "b"][0])
    return stream


def test_the_end_of_an_engines_stream_is_not_lost_with_its_link(world, pool):
    assert_whole(finished_in_a_cut(world, pool, lambda it: it.reset()), 40)


@pytest.mark.lasting
def test_an_engines_stream_that_is_cut_for_good_is_billed_for_what_arrived(world, pool):
    body = finished_in_a_cut(world, pool, lambda it: it.close()).result().body
    assert "event: error" in body
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    assert [int(row[it]) for it in (1, 2, -1)] == [1, 0, len(re.findall(r"\bw\d+", body))]


def test_an_answer_that_is_lost_between_cells_is_billed_as_one_refusal(world, pool):
    is_cut = threading.Event()
    engine = engine_in(world, "b", on_request=lambda *_: not is_cut.wait())
    world.callback(is_cut.set)
    answer = pool.submit(ask, world["a"], [1], "acme", model="coder")
    eventually(lambda: engine.seen, "the request")
    with world.cut("ab"):
        is_cut.set()
        eventually(lambda: world.logged()["b"], "b to finish")
        world.proxies["a", "b"][0].close()
    assert answer.result().status == 503
    eventually(lambda: world.logged()["a"], "a's line")
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    assert [*row[1:4], row[-1]] == ["1", "0", "1", "0"]


@pytest.mark.lasting
def test_a_home_logs_a_failure_for_a_stream_whose_link_stays_closed(world, pool):
    engine_in(world, "b", token_time=0.05)
    stream, _ = begin(world, pool, 3000)
    world.proxies["a", "b"][0].close()
    assert "event: error" in stream.result().body
    eventually(lambda: world.logged()["b"], "b's line")
    [line] = world.logged()["b"]
    assert (line["outcome"], line["cause"]) == ("failed", "cell_link_lost")


@pytest.mark.lasting
@known_bug("lost_home_restarts_streams_wait")
def test_a_frozen_engines_stream_ends_in_time_though_its_home_is_lost_too(world, pool):
    engine = engine_in(world, "b", token_time=0.05)
    world.cells["b"].worker()
    world.ready()
    stream, _ = begin(world, pool, 3000)
    frozen = time.monotonic()
    engine.thawed.clear()
    time.sleep(5)
    # The link's own silence does count, so it must have had little.
    sees(world["a"], b="live")
    world["b"].kill()
    # A home that outlives the stream's wait ends it in time, which would show no fix.
    is_lost_first = time.monotonic() - frozen < 8 and not stream.done()
    assert "event: error" in stream.result().body
    silence = time.monotonic() - frozen
    promise(is_lost_first and silence <= 10, (is_lost_first, silence))


def test_a_request_is_not_blamed_for_routers_that_only_lost_their_links(world, pool):
    def hold(handler, _):
        if len(held) < 2:
            held.append(cells[handler.engine])
            return is_over.wait()

    held, is_over = [], threading.Event()
    world.start("abcd", worker=None)
    world.cells["a"].worker()
    cells = {world.cells[it].engine(on_request=hold): it for it in "bcd"}
    for engine, name in cells.items():
        world.cells[name].bridge(engine)
    world.callback(is_over.set)
    world.ready()
    answer = pool.submit(ask, world["a"], [1], "acme", model="coder")
    for turn in range(2):
        eventually(lambda it=turn: len(held) > it, "an engine to get it")
        for source in set("abcd") - {held[turn]}:
            world.proxies[source, held[turn]][0].reset()
    assert has_answered(answer.result(), 4), answer.result().body


@pytest.mark.lasting
def test_a_request_is_refused_in_time_if_its_home_falls_silent_near_its_deadline(world, pool):
    engine = engine_in(world, "b", on_request=lambda it, _: it.rank.awake.clear())
    world.callback(engine.ranks[0].awake.set)
    answer = pool.submit(ask, world["a"], [1], "acme", model="coder", stream=True)
    time.sleep(8.5)
    with world.cut("ab"):
        assert answer.result().status in (429, 503)
    assert answer.result().ended <= 10


def test_a_link_that_closes_does_not_count_as_a_failed_engine(world, pool):
    def hold(handler, body):
        if body["prompt"] == [1] and len(held) < 2:
            held.append(bridges[handler.engine])
            return is_over.wait()

    held, is_over = [], threading.Event()
    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.worker()
    bridges = {it: b.bridge(it) for it in [b.engine(on_request=hold) for _ in range(3)]}
    world.callback(is_over.set)
    world.ready()
    answer = pool.submit(ask, world["a"], [1], "acme", model="coder", max_tokens=4)
    eventually(lambda: held, "the first try")
    # This answer follows the home's word that an engine has the request.
    assert ask(world["a"], [2], "acme", model="coder", max_tokens=4).status == 200
    world.proxies["a", "b"][0].reset()
    eventually(lambda: len(held) == 2 or answer.done(), "the second try")
    held[-1].kill()
    assert has_answered(answer.result(), 4), answer.result().body


def test_requests_outlive_two_of_their_homes_three_routers(world, pool):
    is_over = threading.Event()
    world.start("ab", worker=None, routers=3)
    a, b = world.cells.values()
    a.worker()
    b.bridge(engine := b.engine(on_request=lambda *_: not is_over.wait()))
    world.callback(is_over.set)
    world.ready()
    answers = [pool.submit(ask, world["a"], [it], "acme", model="coder") for it in range(12)]
    tries = len(answers)
    for router in b.of("router")[:2]:
        eventually(lambda it=tries: len(engine.seen) >= it, "the engine to get them")
        tries = len(engine.seen) + bool(metric(router, "requests_in_flight"))
        router.kill()
    is_over.set()
    for it in answers:
        assert has_answered(it.result(), 4), it.result().body


@known_bug("two_lost_routers_refuse_beside_idle_cell")
def test_a_request_that_loses_two_routers_by_chance_is_answered_by_a_third(world, pool):
    def hold(handler, _):
        if len(held) < 2:
            held.append(cells[handler.engine])
            return is_over.wait()

    held, is_over = [], threading.Event()
    world.start("abcd", worker=None)
    world.cells["a"].worker()
    cells = {world.cells[it].engine(on_request=hold): it for it in "bcd"}
    for engine, name in cells.items():
        world.cells[name].bridge(engine)
    world.callback(is_over.set)
    world.ready()
    answer = pool.submit(ask, world["a"], [1], "acme", model="coder", max_tokens=4)
    for turn in range(2):
        eventually(lambda it=turn: len(held) > it, "an engine to get it")
        world[held[turn]].kill()
    assert answer.result().status in (200, 503), answer.result().body
    promise(has_answered(answer.result(), 4), answer.result().body)


def test_an_engines_stream_outlasts_a_link_that_closes_while_its_client_is_behind(world):
    def answer(handler, _):
        handler.open_stream()
        for number in range(800):
            handler.say("x" * 1000, "length" if number == 799 else None)
        handler.close_stream({"prompt_tokens": 1, "completion_tokens": 800})
        return True

    engine_in(world, "b", on_request=answer)
    link = http.client.HTTPConnection(world["a"].url.removeprefix("http://"))
    link.sock = world.enter_context(socket.socket())
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
    link.sock.connect((link.host, link.port))
    body = json.dumps({"model": "coder", "prompt": [1], "stream": True, "max_tokens": 800})
    link.request("POST", "/v1/completions", body, {"authorization": f"Bearer {KEYS['acme']}"})
    reply, text = link.getresponse(), b""
    # At 8 kB a second, what the first router has takes longer to read than a stream is kept.
    for step in range(150):
        text += reply.read(800)
        time.sleep(0.1)
        if step == 30:
            world.proxies["a", "b"][0].reset()
    text += reply.read()
    assert reply.status == 200
    assert text.endswith(b"data: [DONE]\n\n"), text[-200:]
    assert text.count(b"x" * 1000) == 800
