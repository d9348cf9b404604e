"""Known bugs of streams whose engine still works: it is drained, edited, or briefly out of reach.

A stream here is slow and long while its test needs it open, and is then hurried to its end.
"""

import contextlib
import itertools
import json
import time
from concurrent.futures import wait

from clients import quillpath
from cluster import eventually
from fleet import ask, credit, in_background, known_bug, promise, promise_soon
from pairs import Exchange, SpellingPair
from spelling import SpellingEngine, encode
from test_moved_streams import CHAT, USAGE, fleet

TEXT = " ".join(map(str, range(1000, 1200)))


def begin(pool, router, events=1, **body):
    """Gives a stream's future once it has had so many events, and its answer so far."""
    seen = []
    future = pool.submit(ask, router, on_event=seen.append, **body)
    eventually(lambda: len(seen) >= events or future.done(), "the stream's opening")
    promise(not future.done(), "the stream has ended")
    return future, seen[0]


def set_pace(engines, token_time):
    for engine in engines:
        engine.token_time = token_time


def drain(router, name, *flags):
    return quillpath("drain", name, "--admin", router.admin, *flags).returncode == 0


def listing_bridge(nodes, engines, *flags):
    """Starts a bridge whose --config lists these, and gives it with the way to edit that list."""

    def write(*urls):
        (draft := config.with_suffix(".draft")).write_text(f"engines = {json.dumps(urls)}\n")
        draft.replace(config)

    config = nodes.folder / "bridge.toml"
    write(*(f"http://{it.address}" for it in engines))
    bridge = nodes.node("bridge", ["--config", config], flags).answers("/ready")
    eventually(lambda: bridge.call("/engines").text.count('"serving"') == len(engines), "service")
    return bridge, write


def serves(router):
    return ask(router, "a", model="coder", max_tokens=1).is_whole


@known_bug("role_edit_cuts_answers")
def test_an_open_answer_outlasts_an_edit_of_its_engines_role(nodes, pool):
    router, settings = nodes.router(), {"scripts": [TEXT], "exchange": Exchange()}
    engines = [nodes.engine(SpellingPair, **settings) for _ in range(2)]
    _, write = listing_bridge(nodes, engines, "--weights-version=1", "--trust-engine-cache")
    eventually(lambda: ask(router, max_tokens=1, **CHAT).is_whole, "an answer")
    set_pace(engines, 0.1)
    # No other engine can go on with a sampled answer that has a format.
    stream, _ = begin(pool, router, 5, response_format={"type": "json_object"}, **CHAT)
    write(f"prefill+http://{engines[0].address}", f"decode+http://{engines[1].address}")
    wait([stream], timeout=15)
    set_pace(engines, 0)
    answer = stream.result()
    promise(answer.is_whole and answer.text == TEXT, answer.body[-400:])


@known_bug("returned_engine_stays_out")
def test_an_engine_that_is_listed_again_serves_beside_its_earlier_answer(nodes, pool):
    router, engine = nodes.router(), nodes.engine(token_time=0.1)
    bridge, write = listing_bridge(nodes, [engine])
    eventually(lambda: serves(router), "an answer")
    begin(pool, router, prompt="long", model="coder", stream=True, max_tokens=1200)
    try:
        write(absent := f"http://{nodes.address()}")
        eventually(lambda: absent in bridge.call("/engines").text, "the edit to be read")
        eventually(lambda: not serves(router), "the engine to leave")
        write(f"http://{engine.address}")
        promise_soon(lambda: serves(router), "an answer", 8)
    finally:
        engine.token_time = 0


class Reciting(SpellingEngine):
    """Writes `TEXT` after a prompt of `length` tokens, and notes what each request computes."""

    length, computed = 0, None

    def write(self, prompt, body):
        return encode(TEXT + "<end>")[len(prompt) - self.length :][: body.get("max_tokens")]

    def on_request(self, handler, body):
        tokens, data = self.tokens(body), handler.data
        hashes = handler.rank.hashes(tokens[:-1], body["cache_salt"])
        hit = 16 * sum(it in handler.rank.cache for it in hashes)
        self.computed.append(len(tokens) - hit)
        hits = {"prompt_tokens_details": {"cached_tokens": hit}}
        handler.data = lambda it: data(it | {"usage": it["usage"] | hits} if "usage" in it else it)
        return super().on_request(handler, body)


def reciting(nodes, count, length, **settings):
    router, computed = nodes.router(), []
    settings |= {"length": length, "computed": computed, "token_time": 0.1}
    engines = [nodes.engine(Reciting, **settings) for _ in range(count)]
    [nodes.bridge(it) for it in engines], nodes.tried()
    prompt = [ord("a") + at % 7 for at in range(length)]
    return router, engines, {"model": "coder", "prompt": prompt, "stream": True} | USAGE


def bill(nodes, router, earlier=0):
    [line] = eventually(lambda: nodes.logged(router)[earlier:], "its line")
    return line["prompt_tokens"]["computed"]


@known_bug("drain_bills_but_never_moves")
def test_a_drain_moves_a_stream_with_a_long_prompt_and_bills_two_engines_at_most(nodes, pool):
    router, engines, body = reciting(nodes, 4, length := 30_000, pace=15_000)
    stream, answer = begin(pool, router, max_tokens=2000, **body)
    has_moved = drain(router, answer.worker, "--wait-s=12")
    set_pace(engines, 0)
    promise(stream.result().text == TEXT, answer.body[-400:])
    billed = bill(nodes, router)
    promise(has_moved and billed < 2 * length + 1024, (has_moved, billed))


@known_bug("returning_stream_billed_twice")
def test_a_stream_that_returns_to_an_engine_is_billed_only_for_what_was_computed(nodes, pool):
    router, engines, body = reciting(nodes, 2, 4000, pace=1e7)
    ask(router, max_tokens=2, **body)
    eventually(lambda: nodes.logged(router) and credit(router, body["prompt"]), "credit")
    (computed := engines[0].computed).clear()
    stream, answer = begin(pool, router, max_tokens=2000, **body)
    [other] = {it.name for it in nodes.of("bridge")} - {answer.worker}
    try:
        for name in (answer.worker, other, answer.worker):
            promise(drain(router, name, "--wait-s=10") and drain(router, name, "--undo"), name)
            time.sleep(1)
    finally:
        set_pace(engines, 0)
    promise(stream.result().text == TEXT and len(computed) == 4, computed)
    billed = bill(nodes, router, earlier=1)
    promise(billed < sum(computed) + 1024 < 2 * 4000, (billed, computed))


def promise_flow(nodes, trouble, tokens, limit, engines=2):
    """`trouble` meets a greedy stream with no version, whose `tokens` are slow to repeat."""

    def on_token(_, __, count):
        if count == tokens:
            set_pace(rig.engines, 0.05)

    def on_event(answer):
        if len(answer.events) == tokens:
            troubles.append(in_background(trouble, rig, nodes[answer.worker]))
        return len(answer.events) > tokens and answer.events[-1][0] - answer.events[-2][0] > limit

    rig, troubles = fleet(nodes, TEXT, count=engines, version=None, on_token=on_token), []
    nodes.tried()
    answer = ask(rig.router, temperature=0, on_event=on_event, **CHAT)
    set_pace(rig.engines, 0)
    [it.join() for it in troubles]
    gap = max((b[0] - a[0] for a, b in itertools.pairwise(answer.events)), default=0)
    promise(gap <= limit, gap)
    promise(answer.is_whole and answer.text == TEXT, answer.body[-400:])


@known_bug("drain_silences_flowing_stream")
def test_a_drained_engines_stream_flows_until_another_has_caught_up(nodes):
    def take_out(rig, bridge):
        drain(rig.router, bridge.name)

    promise_flow(nodes, take_out, tokens=160, limit=5, engines=4)


@known_bug("moved_stream_silent_for_51s")
def test_a_stream_flows_again_when_its_bridge_returns_before_another_has_caught_up(nodes):
    def pause(rig, bridge):
        with bridge.paused(), contextlib.suppress(TimeoutError):
            eventually(lambda: all(it.seen for it in rig.engines), "a second engine", 7)
            time.sleep(1.5)

    promise_flow(nodes, pause, tokens=260, limit=10)
