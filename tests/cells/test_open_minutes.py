"""Known bugs of estimates that expire while their requests are open."""

import time

import pytest
from clients import prompt_of
from fleet import ask, known_bug, promise
from test_open_journeys import Stream
from world import cell_of

pytestmark = pytest.mark.lasting

#: A charge counts for a minute, and a little for rounding.
EXPIRY = 64


@known_bug("moved_stream_escapes_output_limit")
def test_a_stream_that_has_changed_cells_still_counts_a_minute_later(world):
    """It sends 600 tokens a minute, and the rest of its 4,000 should stay reserved."""
    limits = {"acme": "output_tokens_per_minute = 5000"}
    world.start("ab", worker=["--decode-tokens-per-s=10"], limits=limits)
    stream = Stream(world["a"], [1], max_tokens=4000)
    world.cells[cell_of(stream.answer)]["worker-0"].kill()
    stream.goes_on(), time.sleep(EXPIRY)
    for _ in range(10):
        stream.goes_on()
        answer = ask(world["a"], [2], "acme", max_tokens=1)
        left = answer.headers.get("x-ratelimit-remaining-output-tokens")
        promise(left and int(left) < 4500, answer)


@known_bug("queued_prompts_pass_computed_limit")
def test_a_prompt_that_has_queued_for_a_minute_counts_from_when_it_is_computed(pool, nodes):
    """Each prompt takes over half of the worker's memory, and of the limit."""

    def send(seed):
        return ask(router, prompt_of(seed, 25_600), "acme", max_tokens=1, timeout=120)

    patient = 'computed_tokens_per_minute = 30000\npriority = "batch"\nmax_wait_s = 600'
    nodes.list_tenants("globex", acme=patient)
    router = nodes.router()
    nodes.worker("--blocks-per-worker=3000", "--speed=10", "--decode-tokens-per-s=1")
    nodes.ready()
    holder = Stream(router, prompt_of("held", 25_600), "globex")
    queued = pool.submit(send, 1)
    time.sleep(EXPIRY + 6)
    promise(not queued.done(), "the prompt did not have to wait")
    holder.leave()
    promise(queued.result().status == 200, queued.result())
    promise((second := send(2)).status == 429, second)
