"""A stream in a fleet of cells is billed for what arrived, whatever its home has logged."""

import threading
import time

import pytest
from cluster import eventually
from fleet import ask, promise
from test_accounts import VOCABULARY
from test_cell_relinking import begin, engine_in, finished_in_a_cut
from test_usage import line, usage


def test_a_stream_that_ends_with_its_homes_router_is_billed_for_what_arrived(world, pool):
    engine_in(world, "b", token_time=0.05)
    answer, seen = begin(world, pool, 3000)
    eventually(lambda: len(seen) > 20, "the first tokens")
    world["b"].kill()
    arrived = len(answer.result().text.split())
    eventually(lambda: world.logged()["a"], "the first router's line")
    rows, _ = usage("--by=model", *world.folder.glob("*/*.requests"))
    assert rows == [["coder", "1", "0", "0", "0", "0", str(arrived)]]


def test_the_line_of_a_cut_has_its_sessions_hash_and_not_its_name(world, pool):
    engine_in(world, "b", token_time=0.05)
    named = {"headers": {"session-id": "ann@example.com"}}
    begin(world, pool, 2, **named)[0].result()
    [whole] = eventually(lambda: world.logged()["b"], "the home's line")
    begin(world, pool, 3000, **named)
    world["b"].kill()
    [cut] = eventually(lambda: world.logged()["a"], "the first router's line")
    assert cut["cell_try"]["is_cut"] and cut["session"] == whole["session"]
    assert len(bytes.fromhex(cut["session"])) == 8


def test_a_stream_that_a_purge_ends_is_billed_for_what_arrived(world, pool):
    stream = finished_in_a_cut(world, pool, lambda _: world["a"].call("/purge", {"tenant": "acme"}))
    arrived = len(stream.result().text.split())
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    assert (row[1], row[-1]) == ("1", str(arrived))


def test_a_purge_bills_a_paused_client_of_its_routers_own_cell_for_what_arrived(world, pool):
    def answer(handler, _):
        handler.open_stream()
        for word in handler.engine.words(3000):
            handler.say(word, padding=" " * 50_000)
            said.append(time.monotonic())
        return True

    def pause(_):
        has_begun.set(), is_purged.wait()

    said, has_begun, is_purged = [], threading.Event(), threading.Event()
    engine_in(world, "a", on_request=answer)
    world.callback(is_purged.set)
    fields = {"model": "coder", "max_tokens": 3000, "stream": True, "on_event": pause}
    stream = pool.submit(ask, world["a"], [1], "acme", **fields)
    assert has_begun.wait(30)
    eventually(lambda: said and time.monotonic() - said[-1] > 0.5, "the buffers to fill")
    world["a"].call("/purge", {"tenant": "acme"})
    is_purged.set()
    arrived = len(stream.result().text.split())
    eventually(lambda: any("is_cut" not in it["cell_try"] for it in world.logged()["a"]), "its try")
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    assert (row[1], row[-1]) == ("1", str(arrived))


def test_a_cut_stream_is_billed_for_every_token_of_its_events(world, pool):
    def answer(handler, _):
        handler.open_stream()
        for _ in range(10):
            handler.say("one two three four ")
        return is_over.wait()

    is_over = threading.Event()
    engine_in(world, "b", on_request=answer)
    world.callback(is_over.set)
    world["b"].restart("--tokenizer", VOCABULARY)
    world.ready()
    stream, seen = begin(world, pool, 3000)
    eventually(lambda: len(seen) >= 10, "its events")
    world["b"].kill()
    assert len(stream.result().text.split()) == 40
    eventually(lambda: world.logged()["a"], "the first router's line")
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    assert row[1] == "1" and int(row[-1]) >= 10
    promise(int(row[-1]) >= 40, row)


@pytest.mark.parametrize(
    "text", ["a kitten, 12345 of them\n", "数据库连接失败。"], ids=["words", "han"]
)
def test_a_cuts_bill_is_the_count_of_its_text_wherever_events_part_it(world, pool, text):
    def answer(handler, _):
        handler.open_stream()
        for at in range(0, len(text), 19):
            handler.say(text[at : at + 19])
        if len(handler.engine.seen) > 1:
            return is_over.wait()
        handler.say("", "stop")
        return handler.close_stream()

    is_over, text = threading.Event(), text * (900 // len(text.encode()))
    engine_in(world, "b", on_request=answer)
    world.callback(is_over.set)
    world["b"].restart("--tokenizer", VOCABULARY)
    world.ready()
    assert begin(world, pool, 3000)[0].result().text == text
    [whole] = eventually(lambda: world.logged()["b"], "the home's line")
    stream, seen = begin(world, pool, 3000)
    eventually(lambda: len(seen) >= len(text) / 19, "its events")
    world["b"].kill()
    assert stream.result().text == text
    [cut] = eventually(lambda: world.logged()["a"], "the first router's line")
    assert cut["cell_try"]["from_token"] == whole["output_tokens"] > 2 * len(seen)


def test_a_cut_adds_no_request_or_row_to_its_homes_line(tmp_path):
    place = {"request": [0, 1], "number": 0, "from_token": 0}
    nothing = dict.fromkeys(["fast", "peer", "store", "computed"], 0)
    cut = {"model": "latest", "prompt_tokens": nothing, "output_tokens": 0}
    cut["cell_try"] = place | {"number": 1, "from_token": 9, "is_cut": True}
    lines = [line(user="ann", cell_try=place), line(outcome="failed", **cut)]
    for order in (lines, lines[::-1]):
        (log := tmp_path / "log").write_bytes(b"".join(order))
        assert usage("--by=user,model", log)[0] == [["ann", "coder", "1", "0", "0", "7", "8", "9"]]
