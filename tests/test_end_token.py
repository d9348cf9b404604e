"""A whole call is whole on a full engine too."""

import time

from fleet import known_bug, promise
from test_cut_calls import CALL, chat, reason, vllm


@known_bug("full_engine_never_teaches_end_token")
def test_a_whole_call_at_its_limit_is_finished_on_an_engine_that_is_always_full(nodes):
    router, engine = nodes.router(), vllm(nodes, CALL)
    nodes.ready()
    answer = engine.on_probe

    def wait_for_a_seat(handler, body):
        time.sleep(3 * ("allowed_token_ids" in body))
        return answer(handler, body)

    engine.on_probe = wait_for_a_seat
    assert reason(chat(router, max_tokens=999)) == "tool_calls"
    time.sleep(4)  # The late reply has come by then.
    promise(reason(chat(router, max_tokens=len(CALL) + 1)) == "tool_calls")
