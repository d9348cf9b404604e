"""Cells add up a tenant's open requests from counts of different moments."""

import threading
import time

from cluster import eventually
from fleet import ask, known_bug, promise, promise_soon
from test_cell_accounts import APART
from test_cell_relinking import assert_whole, begin


def test_a_request_that_ends_while_another_cell_asks_for_its_count_makes_room(world, pool):
    def hold(*_):
        has_come.set()
        may_end.wait(30)

    has_come, may_end = threading.Event(), threading.Event()
    world.start("ab", worker=None, regions=APART, delay=0.2, limits={"acme": "open_requests = 1"})
    a, b = world.cells.values()
    a.bridge(a.engine(token_time=0))
    b.bridge(b.engine(token_time=0, on_request=hold))
    world.ready()
    first = pool.submit(ask, world["b"], [1], "acme", max_tokens=1)
    assert has_come.wait(20)
    assert ask(world["a"], [2], "acme", max_tokens=1).status == 429
    second = pool.submit(ask, world["a"], [2], "acme", max_tokens=1)
    # By then b has told its count, which is still on its way.
    time.sleep(0.3)
    may_end.set()
    assert (first.result().status, second.result().status) == (200, 200), second.result().body


@known_bug("cells_refuse_under_open_limit")
def test_a_client_that_moves_on_from_a_far_cell_to_a_near_one_counts_once(world, pool):
    """The tenant has two clients. One leaves c for b just after c has answered a's question."""

    def hold(_, body):
        if body["prompt"] == [1]:
            has_come.release()
            may_end.acquire(timeout=30)

    def send(cell, prompt):
        return ask(world[cell], prompt, "acme", max_tokens=1)

    has_come, may_end = threading.Semaphore(0), threading.Semaphore(0)
    regions = {name: name for name in "abc"}
    world.start("abc", worker=None, regions=regions, limits={"acme": "open_requests = 2"})
    for cell in world.cells.values():
        cell.bridge(cell.engine(token_time=0, on_request=hold))
    world.ready()
    for proxy in world.proxies["a", "c"] + world.proxies["c", "a"]:
        proxy.delay = 0.6
    for _ in range(10):
        mover = pool.submit(lambda: [send(cell, [1]) for cell in "cb"])
        assert has_come.acquire(timeout=20)
        other = pool.submit(send, "a", [2])
        time.sleep(0.7)
        may_end.release()
        answers = [other.result()]
        may_end.release()
        answers += mover.result()
        assert all(it.status == 200 or "open_requests = 2" in it.body for it in answers), answers
        promise(all(it.status == 200 for it in answers), answers)
        assert has_come.acquire(timeout=20)


def test_a_client_whose_router_is_killed_can_send_again_in_its_streams_cell(world, pool):
    def send(cell):
        return ask(world[cell], [2], "acme", model="coder", max_tokens=1)

    world.start("ab", worker=None, limits={"acme": "open_requests = 1"})
    a, b = world.cells.values()
    a.worker()
    b.bridge(b.engine(token_time=0.05))
    world.ready()
    # A test that stalls could miss the refusals of one round.
    for _ in range(5):
        eventually(lambda: send("a").status == 200, "a's link to b")
        begin(world, pool, 3000)
        assert "open_requests = 1" in send("b").body
        world["a"].kill()
        promise_soon(lambda: send("b").status == 200, "room for a request", 3)
        world["a"].start().answers("/live")


def test_a_stream_counts_again_once_its_router_is_back_in_reach(world, pool):
    def answer(handler, body):
        if body["prompt"] != [1]:
            return False
        handler.open_stream()
        handler.say("w0 ")
        may_end.wait(60)
        handler.say("w1 ", "length")
        handler.close_stream({"prompt_tokens": 1, "completion_tokens": 2})
        return True

    def send():
        return ask(world["b"], [2], "acme", model="coder", max_tokens=1)

    may_end = threading.Event()
    world.callback(may_end.set)
    world.start("ab", worker=None, limits={"acme": "open_requests = 1"})
    a, b = world.cells.values()
    a.worker()
    b.bridge(b.engine(token_time=0, on_request=answer))
    world.ready()
    stream, _ = begin(world, pool, 2)
    assert "open_requests = 1" in send().body
    with world.cut("ab"):
        world.proxies["a", "b"][0].reset()
        eventually(lambda: send().status == 200, "the stream's place")
    eventually(lambda: "open_requests = 1" in send().body, "the stream to count again")
    may_end.set()
    assert_whole(stream, 2)
    eventually(lambda: send().status == 200, "the stream's end")
