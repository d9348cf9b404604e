"""An overload of a batching engine."""

import time

from clients import complete, prompt_of
from fleet import promise
from test_batching import fleet  # noqa: F401


def test_later_turns_are_not_shed_while_openings_get_the_seats(fleet, pool):  # noqa: F811
    """The openings ask for four times the compute, and the later turns for under half of it."""
    _, url = fleet.engine("a", "--max-num-seqs=4", "--tokens-per-s=1000", "--attention-ns=0")
    events = f"ipc://{fleet.folder}/a"
    flags = [f"--engine={url}", f"--engine-events={events}-e", f"--engine-replay={events}-r"]
    fleet.bridges["a"] = fleet.node("bridge", "a", fleet.routers, *flags)
    fleet.await_ready()
    end = time.monotonic() + 12

    def converse(seed):
        prompt, statuses = prompt_of(seed, 830), []
        while len(statuses) < 7 and set(statuses) <= {200} and time.monotonic() < end:
            statuses.append(complete(fleet.router, prompt, max_tokens=4).status)
            prompt = prompt + prompt_of(f"{seed} {len(statuses)}", 100)
        return statuses[1:]

    conversations = []
    while time.monotonic() < end:
        conversations.append(pool.submit(converse, len(conversations)))
        time.sleep(0.2)
    later = [status for it in conversations for status in it.result()]
    assert later
    promise(set(later) == {200}, later)
