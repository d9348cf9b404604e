"""Every process of several cells stands still, as when their host is suspended."""

import contextlib
import time

from fleet import ask
from test_stalls import ids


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
