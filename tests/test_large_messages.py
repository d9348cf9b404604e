"""No request or answer closes a link by its size."""

import pytest
from fleet import ask
from test_relinking_fleets import departures
from test_tasks import BODIES, Serving, serve

ENDPOINTS = BODIES | {
    "/v1/completions": {"prompt": "a"},
    "/v1/chat/completions": {"messages": [{"role": "user", "content": "a"}]},
}


def test_every_endpoint_refuses_a_huge_salt(nodes):
    router = serve(nodes, nodes.engine(Serving))
    for path, body in ENDPOINTS.items():
        answer = ask(router, path=path, cache_salt="s" * 16_000_000, **body)
        assert answer.status == 400 and "1024 bytes" in answer.body, (path, answer.body[:200])
    assert not departures(router)


@pytest.mark.parametrize("asked", [80, 1], ids=["as asked", "more than asked"])
def test_a_streamed_batch_that_is_larger_than_a_frame_arrives_whole(nodes, asked):
    def score(handler, _):
        handler.open_stream()
        for index in range(80):
            handler.say("x" * 500_000, "length", index)
        return handler.close_stream()

    router = serve(nodes, nodes.engine(on_request=score))
    answer = ask(router, [[1, 2]] * asked, stream=True, max_tokens=1)
    assert answer.is_whole and len(answer.text) == 80 * 500_000 and not departures(router)
