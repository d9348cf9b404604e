"""What a request may cost when it goes from cell to cell: two engines, and one charge."""

import threading

import pytest
from cluster import eventually
from fleet import ask
from spelling import SECRET, SpellingEngine, encode
from test_cell_streams import BODIES
from test_moved_streams import CHAT, LONG, is_cut, told
from world import sees


def start(world, counts):
    """Clients use the drained cell a. Requests begin in b, and `counts` has each cell's engines."""
    names = ["a", *counts]
    world.start(names, worker=None, regions={it: "east" if it in "ab" else "west" for it in names})
    engines = []
    for name, fleet in world.cells.items():
        for _ in range(counts.get(name, 1)):
            engines.append(engine := fleet.engine(SpellingEngine, scripts=[LONG]))
            flags = ["--weights-version=odd"] * (name == "a")
            engine.cell, engine.bridge = name, fleet.bridge(engine, *flags)
    world.ready()
    world["a"].call("/cell/drain", {"seconds": 0})
    sees(world["a"], a="drained")
    return engines[1:]


def hold(world, engine, at):
    world.callback((gate := threading.Event()).set)
    engine.on_token = lambda _handler, _body, tokens: tokens == at and gate.wait()


def begin(world, pool, **body):
    """The stream's result to come, and a way to wait for so many of its events."""
    seen = []
    stream = pool.submit(ask, world["a"], tenant="acme", on_event=seen.append, **body)
    return stream, lambda count: eventually(lambda: len(seen) >= count, f"{count} events")


@pytest.mark.parametrize(
    ("counts", "stream"),
    [
        ({"b": 2, "c": 1}, True),
        ({"b": 2, "c": 1}, False),
        ({"b": 1, "c": 2, "d": 2}, True),
        ({"b": 1, "c": 2, "d": 2}, False),
    ],
    ids=str,
)
def test_a_request_that_kills_hosts_reaches_two_in_all_cells(world, pool, counts, stream):
    def kill(engine):
        killed.append(engine.cell)
        engine.bridge.kill()
        return True

    engines, killed = start(world, counts), []
    if stream:
        for engine in engines:
            hold(world, engine, 20)
        asking, await_events = begin(world, pool, **CHAT)
        await_events(21)
    for engine in engines:
        engine.on_request = lambda handler, _: kill(handler.engine)
    if stream:
        kill(next(it for it in engines if it.seen))
        eventually(lambda: len(killed) > 1, "the second host")
        if killed[1] != "b":
            # Or the stream would wait ten seconds for its first bridge.
            world.kill("b")
        assert is_cut(asking.result())
    else:
        assert ask(world["a"], tenant="acme", **CHAT | {"stream": False}).status == 502
    assert len(killed) == 2, killed


def test_a_stream_outlives_two_cells_that_die_at_once(world, pool):
    first, *others = start(world, dict.fromkeys("bcd", 1))
    for engine in (first, *others):
        hold(world, engine, 20 if engine is first else 40)
    stream, await_events = begin(world, pool, **CHAT)
    await_events(21)
    world.kill("b")
    await_events(41)
    world.kill(next(it.cell for it in others if it.seen))
    assert told(stream.result())["text"] == LONG


@pytest.mark.parametrize("path", ["/v1/chat/completions", "/v1/messages"])
def test_each_cell_charges_only_its_own_part_of_a_stream(world, pool, path):
    first, _ = start(world, dict.fromkeys("bc", 1))
    hold(world, first, 150)
    stream, await_events = begin(world, pool, path=path, **BODIES[path])
    await_events(150 + (2 if "messages" in path else 1))
    first.bridge.kill()
    stream.result()
    eventually(lambda: any(it["output_tokens"] for it in world.logged()["b"]), "the first line")
    logged = world.logged()
    (last,) = logged["c"]
    assert sum(it["output_tokens"] for it in [*logged["b"], last]) == len(encode(LONG)) + 1
    assert sum(last["prompt_tokens"].values()) == len(encode(SECRET))
