"""An SGLang with `--allow-auto-truncate` answers the start of a prompt that it has no room for."""

import json

import pytest
from engine import MODEL
from fleet import ask
from test_stalls import bridged

WINDOW = 2048
LONGEST = WINDOW - 6
PATHS = ["/v1/completions", "/v1/chat/completions", "/v1/messages", "/v1/responses"]


def sglang(longest=LONGEST, has_page=True, counts_in_events=True, uncounted=0):
    """Each character is a token, and every answer is "w0 w1 "."""

    def on_get(handler):
        info = {"allow_auto_truncate": True, "max_req_input_len": longest}
        if handler.path == "/server_info":
            return handler.reply(handler.engine.server_info() | info, 200 if has_page else 404)

    def usage(*prompts):
        return {"prompt_tokens": sum(min(len(it), longest) - uncounted for it in prompts)}

    def on_request(handler, body):
        prompts = body.get("prompt") or body["messages"][-1]["content"]
        prompts = prompts if isinstance(prompts, list) else [prompts]
        total = usage(*prompts) | {"completion_tokens": 2 * len(prompts)}
        if not body.get("stream"):
            said = {"text": "w0 w1 ", "message": {"content": "w0 w1 "}, "finish_reason": "length"}
            choices = [said | {"index": index} for index in range(len(prompts))]
            return handler.reply({"choices": choices, "usage": total})
        is_counted = counts_in_events and body["stream_options"].get("continuous_usage_stats")
        handler.open_stream()
        if "messages" in body:
            handler.say("")
        for index, prompt in enumerate(prompts):
            for text, finish in (("w0 ", None), ("w1 ", "length")):
                said = {"delta": {"content": text}} if "messages" in body else {"text": text}
                choice = said | {"index": index, "finish_reason": finish}
                handler.data({"choices": [choice], "usage": usage(prompt) if is_counted else None})
        return handler.close_stream(total)

    return {"owner": "sglang", "window": WINDOW, "on_get": on_get, "on_request": on_request}


def send(router, path, length, **more):
    text = "a" * length
    body = {
        "/v1/completions": {"prompt": text},
        "/v1/responses": {"input": text},
    }.get(path, {"messages": [{"role": "user", "content": text}], "max_tokens": 2})
    return ask(router, path=path, model=MODEL, **body, **more)


def is_refused(answer):
    return answer.status == 400 and "context length" in answer.body


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("longest", "settings"), [(1500, {}), (1500, {"uncounted": 3}), (LONGEST, {"has_page": False})]
)
def test_a_prompt_that_the_engine_cuts_is_refused(nodes, stream, longest, settings):
    router, _ = bridged(nodes, 1, "--engine-owner=default", **sglang(longest, **settings))
    for path in PATHS:
        answer = send(router, path, longest + 1, stream=stream)
        assert is_refused(answer), (path, answer.body)
        answer = send(router, path, longest - 10, stream=stream)
        assert answer.status == 200 and "w1 " in answer.body, (path, answer.body)
    assert "prompt is too long" in send(router, "/v1/messages", 5000, stream=stream).body


def test_a_stream_has_only_the_counts_that_its_client_asked_for(nodes):
    router, _ = bridged(nodes, 1, **sglang())
    for options, counted in (
        ({}, 0),
        ({"continuous_usage_stats": True}, 0),
        ({"include_usage": True}, 1),
        ({"include_usage": True, "continuous_usage_stats": True}, 3),
    ):
        answer = send(router, PATHS[0], 10, stream=True, stream_options=options)
        assert answer.is_whole and answer.text == "w0 w1 "
        assert sum(bool(data.get("usage")) for _, _, data in answer.events[:-1]) == counted


def test_a_stream_that_is_counted_only_at_its_end_ends_in_an_error(nodes):
    router, _ = bridged(nodes, 1, **sglang(counts_in_events=False))
    answer = send(router, PATHS[0], 5000, stream=True)
    assert not answer.is_whole and "context length" in answer.events[-1][2]["error"]["message"]
    assert send(router, PATHS[0], 10, stream=True).is_whole


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("token", ["a", [12345]], ids=["text", "ids"])
def test_a_batch_is_judged_by_each_prompt(nodes, stream, token):
    router, _ = bridged(nodes, 1, **sglang())
    answer = ask(router, [token * 2000] * 3, model=MODEL, stream=stream)
    assert answer.is_whole, answer.body
    answer = ask(router, [token * 10, token * 3000], model=MODEL, stream=stream)
    error = answer.events[-1][2] if answer.events else json.loads(answer.body)
    assert not answer.is_whole and "context length" in error["error"]["message"]
