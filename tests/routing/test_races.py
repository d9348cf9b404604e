"""A job that runs on a stand-in which is short of CPU, and on a faster one too."""

import pytest
from clients import expected, prompt_of
from cluster import eventually
from fleet import ask, metric
from test_moves import starve


@pytest.mark.parametrize(("tokens", "max_tokens"), [(45_000, 1), (4096, 150)])
def test_a_race_gives_one_right_answer_and_is_charged_once(nodes, pool, tokens, max_tokens):
    """The first begins within the prompt, and the second within the stream."""
    nodes.list_tenants("acme")
    router, slow = nodes.router(), nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    prompt, events = prompt_of(1, tokens), []
    fields = {"max_tokens": max_tokens, "stream": True, "on_event": events.append}
    answer = pool.submit(ask, router, prompt, "acme", **fields)
    computed = 'worker_tokens_total{source="computed"}'
    eventually(lambda: events or metric(slow, computed) > 4096, "the job to be under way")
    starving = pool.submit(starve, slow, answer, 0.45, 0.05)
    fast = nodes.worker("--decode-tokens-per-s", 50)
    starving.result()
    assert answer.result().text == expected(prompt, max_tokens) and metric(fast, computed)
    [line] = eventually(lambda: nodes.logged(router), "the request's line")
    assert (line["prompt_tokens"]["computed"], line["output_tokens"]) == (tokens, max_tokens)
