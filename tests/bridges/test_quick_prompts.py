"""A prompt that is computed far sooner than predicted, where nothing shows that."""

import threading

import pytest
from cluster import eventually
from engine import WHOLE
from fleet import ask, in_background, promise
from test_stalls import bridged, has_answered, ids


@pytest.mark.parametrize("owner", ["vllm", "other"], ids=["gauges", "no gauges"])
@pytest.mark.parametrize("fields", [{}, WHOLE], ids=["folded", "whole"])
def test_an_unstreamed_answer_is_kept_though_its_first_token_was_predicted_late(
    nodes, owner, fields
):
    def free_the_seat():
        engine.pace = 1_000_000
        leaves.set()

    settings = {"owner": owner, "has_events": False, "pace": 5000}
    router, [engine] = bridged(nodes, 1, "--engine-seats=1", **settings)
    leaves = threading.Event()
    body = {"stream": True, "max_tokens": 3000, "on_event": lambda _: leaves.is_set()}
    in_background(lambda: ask(router, ids(0, 30), **body))
    eventually(lambda: engine.seen, "the seat to be taken")
    threading.Timer(7, free_the_seat).start()
    answer = ask(router, ids(1, 15_000), max_tokens=200, **fields)
    assert has_answered(answer, 200) and len(engine.seen) == 2, (answer.status, answer.ended)


@pytest.mark.parametrize(
    ("owner", "tokens", "logprobs", "is_text"),
    [
        ("vllm", 300, None, False),
        ("vllm", 3000, None, False),
        ("vllm", 300, None, True),
        ("vllm", 3000, None, True),
        ("other", 300, None, True),
        ("other", 300, 1, True),
    ],
)
@pytest.mark.parametrize("fields", [{}, WHOLE], ids=["folded", "whole"])
def test_a_request_is_not_refused_for_a_long_prompt_that_has_ended_unseen(
    nodes, owner, tokens, logprobs, is_text, fields
):
    """Text that the engine cannot count has no slices, which would show the new pace."""
    router, [engine] = bridged(nodes, 1, owner=owner, has_events=False, pace=5000)
    engine.pace = 1_000_000
    prompt = " one" * 120_000 if is_text else ids(0, 120_000)
    in_background(lambda: ask(router, prompt, max_tokens=1000, logprobs=logprobs, **fields))
    eventually(lambda: engine.seen, "the long prompt to be sent")
    answer = ask(router, ids(1, tokens))
    promise(answer.status != 429, answer.body)
    assert has_answered(answer, 4), answer.body
