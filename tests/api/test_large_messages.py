"""No request or answer closes a link by its size."""

import json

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


def screenshots(count):
    """A turn of Codex, which sends every image that it has viewed again. Each is of 1 MiB."""
    image = {"type": "input_image", "image_url": "data:image/png;base64," + "AAAA" * (2**20 // 3)}
    items = [{"role": "user", "content": "Check each page."}]
    for number in range(count):
        call = {"call_id": f"c{number}", "name": "view_image", "arguments": "{}"}
        items.append({"type": "function_call", **call})
        items.append({"type": "function_call_output", "call_id": f"c{number}", "output": [image]})
    return {"path": "/v1/responses", "input": items, "max_output_tokens": 1, "stream": True}


@pytest.mark.parametrize("count", [12, pytest.param(190, marks=pytest.mark.alone)])
def test_a_windows_worth_of_screenshots_reaches_the_engine(nodes, count):
    router, engine = nodes.router("--request-mib", 4096), nodes.engine()
    nodes.bridge(engine)
    nodes.ready()
    answer = ask(router, **screenshots(count))
    assert answer.status == 200, answer.body
    assert json.dumps(engine.seen[-1]).count("data:image/png") == count and not departures(router)


@pytest.mark.parametrize(("count", "limit"), [(60, "memory"), (193, "256 MiB")])
def test_screenshots_past_a_limit_get_a_refusal_that_names_it(nodes, count, limit):
    router, _ = nodes.router("--request-mib", 512), nodes.bridge(nodes.engine())
    nodes.ready()
    answer = ask(router, **screenshots(count))
    assert answer.status == 413 and limit in answer.body, answer.body
