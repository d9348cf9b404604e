"""Where an engine's stream differs from its response, a client gets what it would directly."""

import json

import pytest
from fleet import ask
from test_tasks import serve

QUESTION = {"role": "user", "content": "Go."}
USAGE = {"prompt_tokens": 20, "completion_tokens": 9}


def saying(nodes, whole, deltas, finish="stop", **settings):
    """A router whose engine has this message in its response, and these deltas in a stream."""

    def on_request(handler, body):
        last = {"index": 0, "finish_reason": finish}
        if not body.get("stream"):
            return handler.reply({"choices": [{"message": whole, **last}], "usage": USAGE})
        handler.open_stream()
        for delta in deltas:
            ids = {"token_ids": [7]} if body.get("return_token_ids") else {}
            handler.data({"choices": [{"index": 0, "delta": delta, "finish_reason": None, **ids}]})
        handler.data({"choices": [{"delta": {}, **last}]})
        return handler.close_stream(USAGE)

    return serve(nodes, nodes.engine(on_request=on_request, **settings))


@pytest.mark.parametrize("rest", ["[1, 2], [3, 4]]", "1, 2]"], ids=["alike", "control"])
def test_a_continuation_that_begins_like_its_prefill_is_whole(nodes, rest):
    """llama.cpp repeats the opening in a whole response, and not in a stream."""
    router = saying(nodes, {"content": "[" + rest}, [{"content": rest}], owner="llamacpp")
    messages = [QUESTION, {"role": "assistant", "content": "["}]
    answer = ask(router, path="/v1/messages", max_tokens=99, messages=messages)
    assert json.loads(answer.body)["content"][0]["text"] == rest


def test_a_prefilled_chat_on_llama_cpp_says_what_the_engines_own_response_does(nodes):
    router = saying(nodes, {"content": "One, two"}, [{"content": " two"}], owner="llamacpp")
    answer = ask(router, messages=[QUESTION, {"role": "assistant", "content": "One,"}])
    assert json.loads(answer.body)["choices"][0]["message"]["content"] == "One, two"


def calls(*pairs):
    functions = [{"name": name, "arguments": arguments} for name, arguments in pairs]
    return [{"index": at, "id": f"c{at}", "function": it} for at, it in enumerate(functions)]


NOW, WEATHER = ("now", "{}"), ("weather", '{"city": "Lyon"}')
RAW = 'I will look.\n{"name": "weather", "parameters": {"city": "Lyon"}}'
#: What vLLM 0.32's parsers make of the same tokens: a whole response's calls, and a stream.
PARSED = {
    "control": ([NOW, WEATHER], [{"tool_calls": calls(NOW, WEATHER)}]),
    "llama3_json after text": ([WEATHER], [{"content": RAW}]),
    "xlam after no arguments": ([NOW, WEATHER], [{"tool_calls": calls(NOW, ("weather", "{}"))}]),
    "deepseek_v31 at three tokens a step": ([WEATHER, NOW], [{"tool_calls": calls(WEATHER)}]),
}


@pytest.mark.parametrize(("made", "deltas"), PARSED.values(), ids=PARSED)
def test_a_whole_response_has_the_calls_that_a_parsers_stream_loses(nodes, made, deltas):
    router = saying(nodes, {"tool_calls": calls(*made)}, deltas)
    tools = [{"type": "function", "function": {"name": name}} for name, _ in (NOW, WEATHER)]
    message = json.loads(ask(router, messages=[QUESTION], tools=tools).body)["choices"][0][
        "message"
    ]
    functions = [it["function"] for it in message.get("tool_calls", [])]
    assert [(it["name"], it["arguments"]) for it in functions] == made


@pytest.mark.parametrize("stop", ["end", "<|im_end|>", "never"])
def test_a_stop_string_does_not_meet_the_end_token(nodes, stop):
    """vLLM searches the end token's text too, if it is asked to leave that in."""

    def on_request(handler, body):
        end = "<|im_end|>" * bool(body.get("include_stop_str_in_output"))
        met = stop if stop in end else None
        handler.open_stream()
        handler.say("Hello.", token_ids=[7])
        last = end[: end.index(met) + len(met)] if met else end
        handler.say(last, "stop", stop_reason=met, token_ids=[2])
        return handler.close_stream(USAGE)

    def on_probe(handler, body):
        if "allowed_token_ids" in body:
            return handler.reply({"choices": [{"token_ids": [2], "finish_reason": "stop"}]})
        return handler.path == "/detokenize" and handler.reply({"prompt": "<|im_end|>"})

    router = serve(nodes, nodes.engine(on_request=on_request, on_probe=on_probe))
    answer = ask(router, messages=[QUESTION], stop=[stop], stream=True)
    events = [json.loads(it[6:]) for it in answer.body.splitlines() if it.startswith("data: {")]
    choices = [it for event in events for it in event["choices"]]
    text = "".join(it["delta"].get("content") or "" for it in choices)
    assert (text, choices[-1].get("stop_reason")) == ("Hello.", None)
