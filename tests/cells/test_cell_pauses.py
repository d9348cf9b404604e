"""Every process of several cells stands still, as when their host is suspended."""

import contextlib
import time

from cluster import eventually
from fleet import ask, promise
from test_stalls import ids
from world import cell_of


def test_another_cells_model_is_served_after_its_bridge_has_stood_still_too(world, pool):
    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.worker()
    bridge = b.bridge(b.engine(token_time=0), "--model=other")
    world.ready()

    def send(seed):
        time.sleep(seed / 20)
        return ask(world["a"], ids(seed, 50), "acme", model="other", max_tokens=2)

    assert send(0).status == 200
    with contextlib.ExitStack() as pauses:
        for node in (bridge, *world.routers()):
            pauses.enter_context(node.paused())
        time.sleep(3)
        answers = [pool.submit(send, it) for it in range(20)]
    assert [it.result().body for it in answers if it.result().status != 200] == []


def test_another_cells_model_is_served_though_its_woken_bridges_trial_is_slow(world):
    def send():
        return ask(world["a"], [1], "acme", model="other", max_tokens=2)

    def answer_slowly(*_):
        time.sleep(max(0, woke + 6 - time.monotonic()))

    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.worker()
    bridge = b.bridge(engine := b.engine(token_time=0), "--model=other")
    world.ready()
    b.tried()
    assert send().status == 200
    with contextlib.ExitStack() as pauses:
        for node in (bridge, *world.routers()):
            pauses.enter_context(node.paused())
        time.sleep(3)
        woke, engine.on_probe = time.monotonic(), answer_slowly
    answer = send()
    assert answer.status in (200, 503), answer
    eventually(lambda: send().status == 200, "the trial's end")
    promise(answer.status == 200, answer)


def test_a_request_that_moves_to_a_cell_has_not_waited_through_that_cells_pause(world, pool):
    world.start("ab", worker=None)
    a, b = world.cells.values()
    hung = a.engine(on_request=lambda *_: time.sleep(10))
    bridge, _ = a.bridge(hung), b.bridge(b.engine(token_time=0))
    world.ready()
    with world["b"].paused():
        time.sleep(5.5)
        answer = pool.submit(ask, world["a"], [1], "acme", max_tokens=2, stream=True)
        eventually(lambda: hung.seen, "the request to reach the engine")
    time.sleep(4.5)
    bridge.kill()
    assert answer.result().is_whole and cell_of(answer.result()) == "b", answer.result()
