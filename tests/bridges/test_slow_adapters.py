"""Known bugs of adapters on engines."""

from fleet import ask, known_bug, promise
from test_stalls import bridged, has_answered, ids


@known_bug("slow_adapters_first_prompt_is_refused")
def test_an_adapters_first_prompt_is_answered_although_it_is_slow(nodes):
    def slowly(handler, body):
        return body["model"] == "tuned" and handler.answer(body, len(body["prompt"]) / 500)

    router, _ = bridged(nodes, 1, adapters=["tuned"], on_request=slowly)
    for turn in range(20):
        assert has_answered(ask(router, ids(turn, 8000), stream=True), 4)
    answer = ask(router, ids(99, 6000), model="tuned", stream=True)
    promise(answer.status != 429)
    assert has_answered(answer, 4), answer.body
