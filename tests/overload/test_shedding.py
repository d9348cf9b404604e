"""Whom an overload sheds."""

import itertools
import threading
import time
from collections import Counter

from clients import prompt_of
from cluster import eventually
from fleet import ask, in_background, metric, promise


def test_a_backlog_of_batch_work_does_not_get_an_interactive_burst_shed(nodes, pool):
    """A batch tenant offers more than the fleet computes, and another sends 4 s of work at once."""
    nodes.list_tenants("coder", nightly='priority = "batch"')
    router = nodes.router()
    for _ in range(2):
        nodes.worker()
    nodes.ready()
    is_over, seeds = threading.Event(), itertools.count()

    def flood():
        while not is_over.wait(0.04):
            in_background(lambda: ask(router, prompt_of(next(seeds), 3_000), "nightly"))

    burst = [prompt_of(f"file {number}", 3_000) for number in range(40)]
    try:
        in_background(flood)
        eventually(lambda: metric(router, "refusals_total"), "batch work to be shed")
        time.sleep(2.7)
        answers = list(pool.map(lambda it: ask(router, it, "coder", max_tokens=1), burst))
    finally:
        is_over.set()
    refused = Counter(round(it.ended, 1) for it in answers if it.status != 200)
    promise(not refused, refused)
