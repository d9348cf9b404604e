"""The promises hold while cells die or are cut off."""

import contextlib
import itertools
import json
import signal
import time

from clients import expected, prompt_of, sources
from cluster import eventually
from fleet import ask, metric
from world import answered, cell_of, prompt_at, sees

TOKENS = 100
PACED = ["--decode-tokens-per-s", 50]
BODIES = {
    "/v1/completions": {"prompt": "Hello", "max_tokens": TOKENS},
    "/v1/chat/completions": {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": TOKENS},
    "/v1/messages": {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": TOKENS},
    "/v1/responses": {"input": "Hi", "max_output_tokens": TOKENS},
}


def session_at(router, cell, send=answered):
    named = ({"session-id": str(it)} for it in range(100))
    return next(it for it in named if cell_of(send(router, [1], "acme", headers=it)) == cell)


def told(answer):
    """A stream's events, without what differs between any two responses."""

    def lasting(members):
        return {k: v for k, v in members.items() if k not in ("id", "created", "created_at")}

    text = json.dumps([event[1:] for event in answer.events])
    return json.loads(text, object_hook=lambda it: {} if "input_tokens" in it else lasting(it))


def begin_streams(pool, router, headers):
    """One in each API, each of which has had its first event."""
    begun = set()
    options = {"headers": headers, "stream": True, "on_event": lambda it: begun.add(id(it))}
    streams = [
        pool.submit(ask, router, tenant="acme", path=path, **options, **body)
        for path, body in BODIES.items()
    ]
    eventually(lambda: len(begun) == len(streams), "the streams to begin")
    return streams


def test_streams_in_every_api_outlast_their_cells_loss_of_workers_and_the_next_ones_death(
    world, pool
):
    world.start("abc", worker=None)
    for name, pace in {"a": 2, "b": 2, "c": 1000}.items():
        world.cells[name].worker("--decode-tokens-per-s", pace)
    world.ready()
    router = world["a"]
    world["c"].call("/cell/drain", {"seconds": 0})
    sees(router, c="drained")
    streams = begin_streams(pool, router, headers := session_at(router, "a"))
    world.cells["a"]["worker-0"].kill()
    eventually(lambda: metric(router, "cell_moved_streams") == len(streams), "them to move")
    world.kill("b")
    for moved, unbroken in zip(streams, begin_streams(pool, router, headers), strict=True):
        assert (cell_of(moved.result()), cell_of(unbroken.result())) == ("a", "c")
        assert told(moved.result()) == told(unbroken.result())
        assert len(moved.result().events) > TOKENS
    assert len({data["id"] for *_, data in streams[1].result().events[:-1]}) == 1


def test_streams_that_have_gone_straight_to_their_clients_move_from_their_last_batch(world, pool):
    world.start("ab", worker=PACED)
    world.ready()
    router = world["a"]
    streams = begin_streams(pool, router, headers := session_at(router, "a"))
    time.sleep(0.7)
    world.cells["a"]["worker-0"].kill()
    moved = [it.result() for it in streams]
    assert metric(router, "cell_moved_streams") > 0 and metric(router, "direct_writes") > 0
    unbroken = [it.result() for it in begin_streams(pool, router, headers)]
    assert list(map(told, moved)) == list(map(told, unbroken))


def test_a_stream_outlasts_a_cut_in_one_direction_and_then_in_both(world, pool):
    world.start("abc", worker=PACED)
    router, prompt, ours = world["a"], prompt_at(world["a"], "b"), prompt_at(world["a"], "a")
    whole = {"max_tokens": TOKENS, "stream": True}
    start = ask(router, prompt, "acme", on_event=lambda it: len(it.events) == 5, **whole)
    resumed = {"last-event-id": start.events[-1][1]}
    rests = [
        pool.submit(ask, it, prompt, "acme", headers=resumed, **whole) for it in world.routers()
    ]

    with contextlib.ExitStack() as cuts:

        def cut(answer):
            if len(answer.events) == 1:
                cuts.enter_context(world.cut("ab"))

        answer = ask(router, prompt, "acme", on_event=cut, **whole)
        assert answer.is_whole and answer.text == expected(prompt, TOKENS)
        assert max(b[0] - a[0] for a, b in itertools.pairwise(answer.events)) < 10
        assert {start.text + it.result().text for it in rests} == {answer.text}
        # A third cell passes requests on, so no conversation turns cold.
        sees(router, b="indirect")
        assert cell_of(answered(router, prompt)) == "b"
        assert cell_of(answered(world["b"], ours)) == "a"
        cuts.enter_context(world.isolated("b"))
        sides = [pool.submit(answered, *it) for it in [(router, prompt), (world["b"], ours)]]
        assert [cell_of(it.result()) == "b" for it in sides] == [False, True]
        assert all(it.result().ended < 10 for it in sides)
    eventually(lambda: cell_of(answered(world["b"], ours)) == "a", "the links to heal")


def test_a_stream_that_changes_cells_keeps_its_count_of_cached_tokens(world):
    world.start("ab", worker=PACED)
    prompt = prompt_at(world["a"], "b")

    def kill(answer):
        if len(answer.events) == 1:
            world.kill("b")

    counted = {"stream": True, "stream_options": {"include_usage": True}}
    answer = ask(world["a"], prompt, "acme", max_tokens=TOKENS, on_event=kill, **counted)
    assert answer.headers["x-quillpath-tokens"].endswith("computed=8")
    assert answer.events[-2][2]["usage"]["prompt_tokens_details"]["cached_tokens"] == 192


def test_an_engines_stream_outlasts_a_short_cut_and_ends_in_an_error_with_its_cell(world):
    world.start("ab", worker=None)
    for fleet in world.cells.values():
        fleet.bridge(fleet.engine(token_time=0.02))
    world.ready()
    router = world["a"]
    headers = session_at(router, "b", lambda *given, **more: ask(*given, max_tokens=1, **more))

    def stream(tokens, fault):
        options = {"max_tokens": tokens, "stream": True, "headers": headers}
        return ask(
            router, [1], "acme", on_event=lambda it: len(it.events) == 1 and fault(), **options
        )

    def cut():
        with world.cut("ab"):
            sees(router, b="lost")

    assert stream(50, cut).text.split() == [f"w{it}" for it in range(50)]
    sees(router, b="live")
    broken = stream(2000, lambda: world.kill("b"))
    assert "event: error" in broken.body and "out of reach" in str(broken.events[-1])


def test_every_cell_confirms_a_purge_and_one_that_missed_it_catches_up_before_it_serves(world):
    world.start("ab", regions={"a": "east", "b": "west"})
    prompt = prompt_of(1, 640)

    def purge():
        answered(world["b"], prompt)
        assert sources(answered(world["b"], prompt))["fast"] > 600
        return lambda: world["a"].call("/purge", {"tenant": "acme"}).json()

    receipt = purge()()
    assert (receipt["confirmed"], receipt["pending"]) == (2, [])
    assert sources(answered(world["b"], prompt))["fast"] == 0

    order = purge()
    world["b"].stop(signal.SIGKILL)
    receipt = order()
    assert receipt["confirmed"] == 1 and "of cell b" in receipt["pending"][0]
    # Its worker is ready well before the other cell can be heard.
    world.proxies["b", "a"][0].delay = world.proxies["a", "b"][0].delay = 0.2
    world["b"].start()
    first = eventually(
        lambda: (it := ask(world["b"], prompt, "acme")).status == 200 and cell_of(it) == "b" and it,
        "an answer",
    )
    assert sources(first)["fast"] == 0


def test_limits_hold_for_the_whole_fleet_and_one_cell_can_use_them_all(world, pool):
    limits = {name: "requests_per_minute = 30" for name in ("burst", "local")}
    limits |= {"single": "open_requests = 1", "ample": "requests_per_minute = 1000"}
    world.start("abc", regions={it: it for it in "abc"}, limits=limits, delay=0.02, worker=PACED)
    routers = world.routers()

    def status(router, tenant):
        return ask(router, [1], tenant, max_tokens=1).status

    burst = list(pool.map(status, routers * 40, itertools.repeat("burst")))
    assert burst.count(200) <= 30
    time.sleep(0.5)
    assert (burst + [status(it, "burst") for it in routers * 10]).count(200) == 30
    assert [status(routers[0], "local") for _ in range(31)] == [200] * 30 + [429]
    assert status(routers[1], "local") == 429

    assert {status(it, "single") for it in routers * 2} == {200}
    beside = []
    note = {"on_event": lambda _: not beside.extend(status(it, "single") for it in routers)}
    ask(routers[0], [1], "single", max_tokens=5000, stream=True, **note)
    assert beside == [429] * 3

    # With room to spare, a request waits for no other cell. Had it, that would now be lost.
    with world.isolated("a"):
        assert status(routers[0], "ample") == 200
        assert "lost" not in str(routers[0].call("/status").json()["cells"])


def test_a_request_keeps_its_cell_when_one_of_that_cells_routers_freezes(world, pool):
    world.start("ab", routers=2)
    prompts = [prompt_of(seed, 80) for seed in range(20)]

    def home(prompt):
        return cell_of(answered(world["a"], prompt))

    def homes_once_both_answer():
        homes, cell = list(map(home, prompts)), world.cells["b"]
        return all(map(cell.logged, cell.of("router"))) and homes

    # A cell is live as soon as one of its routers is.
    before = eventually(homes_once_both_answer, "both routers to get requests")
    with world["b"].paused():
        assert list(pool.map(home, prompts)) == before
