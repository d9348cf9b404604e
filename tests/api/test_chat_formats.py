"""A chat completion with both tools and a format gives calls, or else text of that format."""

import json
from functools import partial

import openai
import pydantic
import pytest
from engine import MODEL
from fleet import ask
from test_sessions import IMAGE, calling
from test_translation import QUESTION, answering

TOOLS = [{"type": "function", "function": {"name": "read"}}]
BOTH = {"messages": [QUESTION], "tools": TOOLS, "response_format": {"type": "json_object"}}
streams = pytest.mark.parametrize("stream", [False, True])


class Read(pydantic.BaseModel):
    path: str


class Report(pydantic.BaseModel):
    passes: bool


def parse(router, stream, messages):
    chats = openai.OpenAI(base_url=router.url + "/v1", api_key="k", max_retries=0).chat.completions
    tools = [openai.pydantic_function_tool(Read)]
    fields = {"model": MODEL, "messages": messages, "tools": tools, "response_format": Report}
    if not stream:
        return chats.parse(**fields)
    with chats.stream(**fields, stream_options={"include_usage": True}) as events:
        return events.get_final_completion()


def agent(handler, body):
    """It reads two files and then reports, unless a format binds it from its first token."""
    if "response_format" in body:
        said = {"content": '{"passes": false}'}
    elif body["messages"][-1]["role"] == "tool":
        said = calling("final_answer", '{"passes": true}')
    else:
        calls = [calling("Read", f'{{"path": "{it}"}}', it)["tool_calls"][0] for it in "ab"]
        said = {"reasoning": "Hm.", "tool_calls": calls}
    usage = {"prompt_tokens": 20, "completion_tokens": 7}
    usage["completion_tokens_details"] = {"reasoning_tokens": 2}
    last = {"index": 0, "finish_reason": "tool_calls" if "tool_calls" in said else "stop"}
    if not body.get("stream"):
        return handler.reply({"choices": [{"message": said, **last}], "usage": usage})
    handler.open_stream()
    deltas, calls = [said], said.pop("tool_calls", [])
    for index, call in enumerate(calls):
        pieces = [{"function": {"arguments": it}} for it in call["function"].pop("arguments")]
        deltas += [{"tool_calls": [it | {"index": index}]} for it in [call, *pieces]]
    for delta in deltas:
        handler.data({"choices": [{"index": 0, "delta": delta}]})
    handler.data({"choices": [{"delta": {}, **last}]})
    return handler.close_stream(usage)


@streams
@pytest.mark.parametrize("owner", ["vllm", "sglang", "llamacpp"])
def test_the_sdk_gets_calls_and_then_its_format(nodes, owner, stream):
    router = answering(nodes, owner=owner)
    router.engine.on_request = agent
    (first,) = parse(router, stream, [QUESTION]).choices
    said = first.message
    assert (first.finish_reason, said.role, said.content) == ("tool_calls", "assistant", None)
    assert said.reasoning == said.reasoning_content == "Hm."
    calls = [(it.id, it.function.parsed_arguments) for it in said.tool_calls]
    assert calls == [(it, Read(path=it)) for it in "ab"]

    results = [{"role": "tool", "tool_call_id": it, "content": "Yes."} for it in "ab"]
    history = [QUESTION, said.model_dump(exclude_none=True), *results]
    answer = parse(router, stream, history)
    (last,), usage = answer.choices, answer.usage
    assert (last.finish_reason, last.message.parsed) == ("stop", Report(passes=True))
    assert not last.message.tool_calls and router.engine.seen[-1]["messages"][1:] == history
    counts = usage.prompt_tokens, usage.completion_tokens
    assert (*counts, usage.completion_tokens_details.reasoning_tokens) == (20, 7, 2)


def test_all_else_reaches_the_engine_as_it_was_sent(nodes):
    router = answering(nodes, calling("final_answer", '{"answer": {"a": 1}}'), finish="tool_calls")
    more = {"parallel_tool_calls": False, "not_yet_invented": [1], "n": 1, "logprobs": False}
    image = {"type": "image_url", "image_url": {"url": IMAGE["source"]["url"]}}
    for role, content in [("system", "Be brief."), ("developer", "Be brief."), ("system", [image])]:
        messages = [{"role": role, "name": "a", "content": content}, QUESTION | {"more": 1}]
        answer = ask(router, **BOTH | more | {"messages": messages})
        assert json.loads(answer.body)["choices"][0]["message"]["content"] == '{"a": 1}'
        seen = router.engine.seen[-1]
        assert more.items() <= seen.items() and "response_format" not in seen
        assert (seen["tools"][:-1], seen["tool_choice"]) == (TOOLS, "required")
        first = seen["messages"][0]
        assert "final_answer" in str(first["content"][len(content) :])
        assert [first | {"content": first["content"][: len(content)]}, *seen["messages"][1:]] == (
            messages
        )


def test_a_chat_that_needs_no_final_answer_is_relayed(nodes):
    router = answering(nodes, {"content": "a", "engines_own": 1})
    named = {"type": "function", "function": {"name": "read"}}
    for change in [
        *({"tool_choice": it} for it in ("none", "required", named)),
        *({"tools": it} for it in (None, [])),
        *({"response_format": it} for it in (None, {"type": "text"}, {"type": "structural_tag"})),
    ]:
        asked = BOTH | change | {"logprobs": True}
        assert "engines_own" in ask(router, **asked).body, change
        assert asked.items() <= router.engine.seen[-1].items()


def test_what_cannot_be_carried_over_is_refused_by_name(nodes):
    router = answering(nodes, {"content": "a"})
    for name, change in [
        *((it, {it: True}) for it in ("logprobs", "echo", "return_token_ids")),
        ("`n`", {"n": 2}),
        ("prompt_logprobs", {"prompt_logprobs": 0}),
        ("structured_outputs", {"structured_outputs": {"regex": "a"}}),
        ("continuous_usage_stats", {"stream_options": {"continuous_usage_stats": True}}),
        ("function", {"tools": [{"type": "custom", "custom": {"name": "a"}}]}),
    ]:
        answer = ask(router, **BOTH | change)
        words = [name, "`tools`", "`response_format`", "`tool_choice`"]
        assert answer.status == 400 and all(it in answer.body for it in words), answer.body
    assert not router.engine.seen


@streams
@pytest.mark.parametrize(
    ("said", "finish", "error"),
    [
        (calling("final_answer", '{"passes": t'), "length", openai.LengthFinishReasonError),
        (calling("Read", '{"path": "'), "tool_calls", openai.LengthFinishReasonError),
        ({"content": "They pass."}, "stop", openai.APIError),
    ],
)
def test_a_cut_or_unbound_answer_does_not_look_complete(nodes, stream, said, finish, error):
    with pytest.raises(error):
        parse(answering(nodes, said, finish=finish), stream, [QUESTION])


SCHEMA = Report.model_json_schema()


@streams
def test_an_engines_own_field_for_a_format_keeps_the_tools_too(nodes, stream):
    def call_last_tool(handler, body):
        assert not rule.keys() & body.keys() and body["tool_choice"] == "required"
        said.update(calling(body["tools"][-1]["function"]["name"], arguments))
        return usual(handler, body)

    said, report = {}, '{"passes": true}'
    router = answering(nodes, said, finish="tool_calls")
    usual, router.engine.on_request = router.engine.on_request, call_last_tool
    for rule, arguments, text in [
        *(
            ({"structured_outputs": {"json": it}}, report, report)
            for it in (SCHEMA, json.dumps(SCHEMA))
        ),
        *(({it: SCHEMA}, report, report) for it in ("guided_json", "json_schema")),
        ({"structured_outputs": {"json_object": True, "regex": None}}, '{"answer": {}}', "{}"),
        ({"structured_outputs": {"choice": ['a"b', "c"]}}, r'{"answer": "a\"b"}', 'a"b'),
        ({"guided_choice": ["b", "c"]}, '{"answer": "c"}', "c"),
    ]:
        answer = ask(router, messages=[QUESTION], tools=TOOLS, stream=stream, **rule)
        assert answer.text == text and router.engine.seen[-1]["tools"][:-1] == TOOLS, arguments


def test_a_grammar_that_would_remove_the_tools_is_refused(nodes):
    router = answering(nodes, {"content": "a"})
    send = partial(ask, router, messages=[QUESTION], tools=TOOLS)
    rules = [{it: "a"} for it in ("regex", "ebnf", "grammar", "guided_regex", "guided_grammar")]
    nested = [{"regex": "a"}, {"grammar": "a"}, {"json": SCHEMA, "whitespace_pattern": " "}]
    for rule in rules + [{"structured_outputs": it} for it in nested]:
        answer = send(**rule)
        assert answer.status == 400 and all(it in answer.body for it in [*rule, "`tool_choice`"])
        assert send(**rule, tool_choice="none").text == "a"
    for harmless in [{"grammar": ""}, {"structured_outputs": {"structural_tag": "{}"}}]:
        assert send(**harmless).text == "a" and harmless.items() <= router.engine.seen[-1].items()


def test_a_stand_in_answers_as_if_it_had_no_format(nodes):
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    changes = [{}, {"response_format": None}]
    answers = [json.loads(ask(router, **BOTH | it, logprobs=True).body) for it in changes]
    assert answers[0]["choices"] == answers[1]["choices"]
