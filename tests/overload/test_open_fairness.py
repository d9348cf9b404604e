"""Known bugs in who goes first in a full fleet."""

import contextlib

from clients import prompt_of
from cluster import eventually
from fleet import ask, known_bug, metric, promise


@known_bug("move_is_a_guess")
def test_a_prompt_outlasts_workers_that_each_freeze_once_they_have_begun_it(nodes, pool):
    """The sixth is sound and idle throughout."""

    def busy():
        return [it for it in sound if metric(it, "worker_blocks") > 100]

    router, sound = nodes.router(), [nodes.worker() for _ in range(6)]
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 44_000), max_tokens=1, stream=True)
    with contextlib.ExitStack() as pauses:
        for _ in range(5):
            eventually(lambda: answer.done() or busy(), "its first blocks")
            for worker in busy()[:1]:
                sound.remove(worker)
                pauses.enter_context(worker.paused())
        assert answer.result().status in (200, 429), answer.result()
    promise(answer.result().is_whole, answer.result().body)
