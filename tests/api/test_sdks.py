"""The official Anthropic and OpenAI SDKs, on stand-ins and through a bridge."""

import json

import anthropic
import openai
import pytest
from clients import KEYS, bearer, expected, tokenize
from cluster import eventually, request
from scripted import Front, behind_bridge

SYSTEM = "You are a careful assistant. " * 60
QUESTION = {"role": "user", "content": "What is the weather in Tromsø?"}
SCHEMA = {"type": "object", "properties": {"city": {"type": "string"}}}
FUNCTION = {"name": "weather", "description": "Looks it up", "parameters": SCHEMA}
TOOL = {"name": "weather", "description": "Looks it up", "input_schema": SCHEMA}
ARGUMENTS = {"city": "Tromsø"}
both_ways = pytest.mark.parametrize("streamed", [False, True])


def options(key=KEYS["acme"]):
    # Strict validation checks every response and event against the SDK's own types.
    return {"api_key": key, "max_retries": 0, "_strict_response_validation": True}


def message(router, streamed, messages, **fields):
    client = anthropic.Anthropic(base_url=router.url, **options())
    fields = {"system": SYSTEM, "tools": [TOOL], "max_tokens": 8, "messages": messages} | fields
    if not streamed:
        return client.messages.create(**fields)
    with client.messages.stream(**fields) as stream:
        return stream.get_final_message()


def response(router, streamed, items, **fields):
    client = openai.OpenAI(base_url=f"{router.url}/v1", **options())
    tools = [{"type": "function", **FUNCTION}]
    fields |= {"instructions": SYSTEM, "tools": tools, "max_output_tokens": 8, "input": items}
    if not streamed:
        return client.responses.create(**fields)
    with client.responses.stream(**fields) as stream:
        return list(stream)[-1].response


@both_ways
def test_stand_ins_answer_either_format_as_the_same_chat(router, streamed):
    chat = [{"role": "system", "content": SYSTEM}, QUESTION]
    tokens = tokenize(router, messages=chat, tools=[{"type": "function", "function": FUNCTION}])

    first = message(router, streamed, [QUESTION], model="stand-in")
    assert (first.content[0].text, first.stop_reason) == (expected(tokens, 8), "max_tokens")
    assert first.usage.input_tokens + first.usage.cache_read_input_tokens == len(tokens)

    def second():
        return response(router, streamed, [QUESTION], model="stand-in")

    assert (second().output_text, second().status) == (expected(tokens, 8), "incomplete")
    eventually(lambda: second().usage.input_tokens_details.cached_tokens > len(tokens) - 17, "hit")


def test_notice_of_a_turn_brings_its_prompt_into_a_workers_memory(router):
    turn = [{"role": "user", "content": "This turn is coming. " * 50}]
    body = {"system": SYSTEM, "tools": [TOOL], "max_tokens": 8, "messages": turn}
    notice = request(f"{router.url}/v1/messages/prefetch", body, bearer()).json()
    chat = [{"role": "system", "content": SYSTEM}, *turn]
    tokens = tokenize(router, messages=chat, tools=[{"type": "function", "function": FUNCTION}])
    assert notice["prompt_tokens"] == len(tokens)
    whole = {"tier": "fast", "to_block": len(tokens) // 16}.items()
    eventually(lambda: any(whole <= it.items() for it in router.holders("acme", tokens)), "credit")
    assert message(router, False, turn, model="stand-in").content[0].text == expected(tokens, 8)


def test_anthropics_sdk_counts_tokens_lists_models_and_reads_errors(router):
    client = anthropic.Anthropic(base_url=router.url, **options())
    counted = client.messages.count_tokens(model="stand-in", messages=[QUESTION])
    assert counted.input_tokens == len(tokenize(router, messages=[QUESTION]))
    with pytest.raises(anthropic.BadRequestError, match="messages") as caught:
        message(router, False, [], model="stand-in")
    assert caught.value.body["error"]["type"] == "invalid_request_error"
    assert caught.value.request_id
    with pytest.raises(anthropic.AuthenticationError):
        anthropic.Anthropic(base_url=router.url, **options("sk-nobody")).models.list()
    lenient = anthropic.Anthropic(base_url=router.url, api_key=KEYS["acme"])
    assert [model.id for model in lenient.models.list()] == ["stand-in"]


class CallsTools(Front):
    """Makes the model call a tool and then repeat the result."""

    client_streams = False

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if "tools" not in body:
            return self.pass_on(body)
        whole = body | {"stream": False, "stream_options": None}
        usage = request(self.server.engine + self.path, whole).json()["usage"]
        last, arguments = body["messages"][-1], json.dumps(ARGUMENTS)
        if last["role"] == "tool":
            finish, whole = "stop", {"content": f"It is {last['content']}."}
            deltas = [{"content": letter} for letter in whole["content"]]
        else:
            call = {"id": "call-1", "function": {"name": "weather", "arguments": arguments}}
            finish, whole = "tool_calls", {"reasoning": "Ask.", "tool_calls": [call]}
            if not self.client_streams:
                # Unstreamed, a call that takes all of its tokens may have been cut.
                usage = usage | {"completion_tokens": 7}
            calls = [call | {"function": {"name": "weather"}}]
            calls += [{"function": {"arguments": letter}} for letter in arguments]
            deltas = [{"reasoning": "Ask."}, *({"tool_calls": [it | {"index": 0}]} for it in calls)]
        if not body.get("stream"):
            choice = {"message": whole, "finish_reason": finish}
            return self.reply(json.dumps({"choices": [choice], "usage": usage}))
        chunks = [{"choices": [{"delta": delta}]} for delta in deltas]
        chunks += [{"choices": [{"delta": {}, "finish_reason": finish}]}]
        chunks += [{"choices": [], "usage": usage}]
        events = "".join(f"data: {data}\n\n" for data in [*map(json.dumps, chunks), "[DONE]"])
        self.reply(events, "text/event-stream")


@pytest.fixture(scope="module")
def bridged(tmp_path_factory):
    with behind_bridge(CallsTools, tmp_path_factory.mktemp("engine")) as router:
        yield router


@both_ways
def test_a_message_calls_a_tool_through_a_bridge(bridged, streamed, monkeypatch):
    monkeypatch.setattr(CallsTools, "client_streams", streamed)
    first = message(bridged, streamed, [QUESTION], model="coder")
    thought, call = first.content
    assert (thought.thinking, call.name, call.input) == ("Ask.", "weather", ARGUMENTS)
    assert first.stop_reason == "tool_use"
    result = {"type": "tool_result", "tool_use_id": call.id, "content": "dark"}
    history = [QUESTION, {"role": "assistant", "content": first.content}]
    history.append({"role": "user", "content": [result]})
    second = message(bridged, streamed, history, model="coder")
    assert (second.content[0].text, second.stop_reason) == ("It is dark.", "end_turn")
    assert second.usage.cache_read_input_tokens > second.usage.input_tokens


@both_ways
def test_a_response_calls_a_tool_through_a_bridge(bridged, streamed):
    first = response(bridged, streamed, [QUESTION], model="coder")
    thought, call = first.output
    assert (thought.content[0].text, call.name) == ("Ask.", "weather")
    assert json.loads(call.arguments) == ARGUMENTS
    result = {"type": "function_call_output", "call_id": call.call_id, "output": "dark"}
    second = response(bridged, streamed, [QUESTION, *first.output, result], model="coder")
    assert (second.output_text, second.status) == ("It is dark.", "completed")
    assert second.usage.input_tokens_details.cached_tokens > second.usage.input_tokens / 2
