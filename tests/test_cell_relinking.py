"""What becomes of forwarded requests when a connection between two cells closes."""

import threading
import time

import pytest
from cluster import eventually
from fleet import ask, known_bug, promise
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


def begin(world, pool, tokens):
    seen = []
    fields = {"model": "coder", "max_tokens": tokens, "stream": True, "on_event": seen.append}
    stream = pool.submit(ask, world["a"], [1], "acme", **fields)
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


@pytest.mark.long
@known_bug("moved_request_is_billed_twice")
def test_an_engines_stream_that_is_cut_for_good_is_billed_for_what_arrived(world, pool):
    assert "event: error" in finished_in_a_cut(world, pool, lambda it: it.close()).result().body
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    promise(int(row[-1]) <= 21, row)


@pytest.mark.long
def test_a_home_logs_a_failure_for_a_stream_whose_link_stays_closed(world, pool):
    engine_in(world, "b", token_time=0.05)
    stream, _ = begin(world, pool, 3000)
    world.proxies["a", "b"][0].close()
    assert "event: error" in stream.result().body
    eventually(lambda: world.logged()["b"], "b's line")
    [line] = world.logged()["b"]
    assert (line["outcome"], line["cause"]) == ("failed", "cell_link_lost")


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


@pytest.mark.long
@known_bug("cut_cell_refuses")
def test_a_request_is_refused_in_time_if_its_home_falls_silent_near_its_deadline(world, pool):
    engine = engine_in(world, "b", on_request=lambda it, _: it.rank.awake.clear())
    world.callback(engine.ranks[0].awake.set)
    answer = pool.submit(ask, world["a"], [1], "acme", model="coder", stream=True)
    time.sleep(8.5)
    with world.cut("ab"):
        assert answer.result().status in (429, 503)
    promise(answer.result().ended <= 10, answer.result().ended)
