"""An agent's session goes on: the model keeps its reasoning, its tools and their results."""

import json

import pytest
from engine import MODEL
from fleet import ask
from test_translation import CALL, QUESTION, READ, RESULT, answering, behind_template, messages_of

IMAGE = {"type": "image", "source": {"type": "url", "url": "data:image/png;base64,AA"}}
SCHEMA = {"type": "object", "properties": {"pass": {"type": "boolean"}}}
FUNCTION = {"type": "function", "name": "read"}


def calling(name, arguments, id="functions.read:3"):
    return {"tool_calls": [{"id": id, "function": {"name": name, "arguments": arguments}}]}


def output(router, stream=False, **fields):
    answer = ask(router, path="/v1/responses", stream=stream, **{"input": "Go."} | fields)
    assert answer.status == 200, answer.body
    return (answer.events[-1][2]["response"] if stream else json.loads(answer.body))["output"]


def content(router, stream=False, **fields):
    fields = {"model": MODEL, "max_tokens": 99, "messages": [QUESTION]} | fields
    if not stream:
        return messages_of(router).create(**fields)
    with messages_of(router).stream(**fields) as events:
        return events.get_final_message()


def test_nothing_beside_a_result_takes_the_turns_reasoning(nodes):
    def shown(chat):
        """As Qwen's templates do."""
        last = max(at for at, it in enumerate(chat["messages"]) if it["role"] == "user")
        earlier = [it | {"reasoning_content": None} for it in chat["messages"][:last]]
        return [chat.get("tools"), earlier, chat["messages"][last:]]

    _, send = behind_template(nodes, shown)
    thought = {"type": "thinking", "thinking": "A plan.", "signature": "a"}
    step = [QUESTION, {"role": "assistant", "content": [thought, CALL]}]
    note = {"type": "text", "text": "Use tabs."}
    for rest in (
        [{"role": "user", "content": [RESULT, note]}],
        [{"role": "user", "content": [RESULT]}, {"role": "system", "content": [note]}],
        [{"role": "user", "content": [RESULT]}, {"role": "user", "content": [note, IMAGE]}],
        [{"role": "user", "content": [RESULT | {"content": [note, IMAGE]}]}],
    ):
        prompt = send(messages=step + rest, tools=[READ]).body
        assert (prompt.count("A plan."), prompt.count("Use tabs.")) == (1, 1), prompt


@pytest.mark.parametrize("stream", [False, True])
def test_reasoning_has_the_fields_by_which_clients_send_it_back(nodes, stream):
    router = answering(nodes, {"reasoning": "Hm, é.", "content": "Yes."})
    assert content(router, stream).content[0].signature

    packed = output(router, stream)[0]["encrypted_content"]
    for given, expected in [(packed, "Hm, é."), ("gAAAAABanother", None)]:
        item = {"type": "reasoning", "summary": [], "encrypted_content": given}
        output(router, input=[QUESTION, item, {"role": "assistant", "content": "Yes."}, QUESTION])
        assert router.engine.seen[-1]["messages"][1].get("reasoning_content") == expected


@pytest.mark.parametrize("stream", [False, True])
def test_an_id_that_an_engine_repeats_is_repeated_only_to_that_engine(nodes, stream):
    router = answering(nodes, calling("read", "{}"), finish="tool_calls")
    history = [QUESTION]
    for number in range(3):
        (call,) = content(router, stream, messages=history, tools=[READ]).content
        result = RESULT | {"tool_use_id": call.id, "content": str(number)}
        history += [{"role": "assistant", "content": [call]}, {"role": "user", "content": [result]}]
    ids = {it["content"][0].id for it in history[1::2]} | {output(router, stream)[0]["call_id"]}
    assert len(ids) == 4

    content(router, messages=history, tools=[READ])
    seen = router.engine.seen[-1]["messages"]
    assert {it["tool_calls"][0]["id"] for it in seen[1::2]} == {"functions.read:3"}
    results = [(it["tool_call_id"], it["content"]) for it in seen[2::2]]
    assert results == [("functions.read:3", it) for it in "012"]


def formatted(schema):
    format = {"type": "json_schema", "schema": schema}
    return (
        {"tools": [READ], "output_config": {"format": format}},
        {"tools": [FUNCTION], "text": {"format": format | {"name": "report"}}},
    )


@pytest.mark.parametrize("owner", ["vllm", "sglang", "llamacpp"])
def test_a_format_keeps_the_model_from_no_tool(nodes, owner):
    router = answering(nodes, calling("read", "{}"), finish="tool_calls", owner=owner)
    message, response = formatted(SCHEMA)
    answer = ask(router, path="/v1/messages", max_tokens=9, messages=[QUESTION], **message)
    assert json.loads(answer.body)["stop_reason"] == "tool_use"
    assert output(router, **response)[0]["name"] == "read"
    for seen in router.engine.seen:
        assert "response_format" not in seen and seen["tool_choice"] == "required"
        assert "final_answer" in seen["messages"][0]["content"]
        own, added = (it["function"] for it in seen["tools"])
        assert (own["name"], added["parameters"], added["strict"]) == ("read", SCHEMA, True)

    for choice, is_bound in [("required", False), ("none", True)]:
        output(router, **response, tool_choice=choice)
        seen = router.engine.seen[-1]
        assert ("response_format" in seen, len(seen["tools"])) == (is_bound, 1)
    for strict in (False, True):
        output(router, text={"format": response["text"]["format"] | {"strict": strict}})
        assert router.engine.seen[-1]["response_format"]["json_schema"]["strict"] is strict


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    ("schema", "arguments", "text"),
    [(SCHEMA, '{"pass": true}', '{"pass": true}'), ({"type": "array"}, '{"answer": [1]}', "[1]")],
)
def test_beside_tools_the_only_text_is_of_the_format(nodes, stream, schema, arguments, text):
    said = {"content": "So."} | calling("final_answer", arguments)
    router = answering(nodes, said, finish="tool_calls")
    message, response = formatted(schema)
    answer = content(router, stream, **message)
    blocks = [(it.type, getattr(it, it.type)) for it in answer.content]
    assert (blocks, answer.stop_reason) == ([("thinking", "So."), ("text", text)], "end_turn")
    _, item = output(router, stream, **response)
    assert (item["type"], item["content"][0]["text"]) == ("message", text)


def test_a_member_that_refers_to_its_type_also_names_it(nodes):
    """vLLM's parsers of tags make a string of an argument with no `type`."""
    router = answering(nodes, calling("read", "{}"), finish="tool_calls")
    test, level, either = ({"$ref": f"#/$defs/{it}"} for it in ("Test", "Level", "Either"))
    definitions = {"Either": {"anyOf": [test, level]}, "Test": SCHEMA, "Level": {"enum": [1, 2]}}

    def schema(test, level, either, fixed):
        optional, levels = {"anyOf": [test, {"type": "null"}]}, {"type": "array", "items": level}
        members = {"a": test, "b": optional, "c": levels, "d": either, "e": fixed, "f": {}}
        return {"type": "object", "properties": members, "$defs": definitions}

    implied = [test, level, either, {"const": 3}]
    types = ["object", "integer", ["integer", "object"], "integer"]
    output(router, **formatted(schema(*implied))[1])
    named = (it | {"type": name} for it, name in zip(implied, types, strict=True))
    assert router.engine.seen[-1]["tools"][1]["function"]["parameters"] == schema(*named)


def test_a_clients_own_final_answer_stays_a_tool(nodes):
    router = answering(nodes, calling("final_answer", '{"a": 1}'), finish="tool_calls")
    asked = formatted(SCHEMA)[1] | {"tools": [FUNCTION | {"name": "final_answer"}]}
    for stream in (False, True):
        assert [it["name"] for it in output(router, stream, **asked)] == ["final_answer"]
    assert len({it["function"]["name"] for it in router.engine.seen[-1]["tools"]}) == 2


@pytest.mark.parametrize("said", [{"content": "They pass."}, calling("final_answer", "{a}")])
def test_an_answer_that_escapes_its_format_is_an_error(nodes, said):
    router = answering(nodes, said)
    asked = {"path": "/v1/responses", "input": "Go.", **formatted(SCHEMA)[1]}
    assert ask(router, **asked).status == 502
    assert ask(router, **asked, stream=True).events[-1][2]["type"] == "error"


@pytest.mark.parametrize("arguments", ['{"pass": "true"}', '{"pass": true, "level": "\\nlow"}'])
def test_an_answer_that_its_engines_parser_has_spoilt_is_an_error(nodes, arguments):
    schema = {"type": "object", "properties": SCHEMA["properties"] | {"level": {"enum": ["low"]}}}
    router = answering(nodes, calling("final_answer", arguments), finish="tool_calls")
    asked = {"path": "/v1/responses", "input": "Go.", **formatted(schema)[1]}
    assert ask(router, **asked).status == 502
    assert ask(router, **asked, stream=True).events[-1][2]["type"] == "error"


@pytest.mark.parametrize("path", ["#/$defs/Item", "#/properties/first"])
def test_a_format_and_a_tool_that_refer_alike_keep_their_own_types(nodes, path):
    def schema(item):
        members = {"first": item, "second": {"$ref": path}}
        return {"type": "object", "properties": members, "$defs": {"Item": item}}

    router = answering(nodes, calling("read", "{}"), finish="tool_calls")
    tool = FUNCTION | {"parameters": schema({"type": "string"})}
    output(router, **formatted(schema(SCHEMA))[1] | {"tools": [tool]})
    own, added = (it["function"]["parameters"] for it in router.engine.seen[-1]["tools"])
    second = added["properties"]["second"]
    assert own == tool["parameters"] and second["$ref"] != path and second["type"] == "object"
    assert added["$defs"] == {second["$ref"].removeprefix("#/$defs/"): SCHEMA}


def test_a_call_that_was_cut_after_some_text_is_not_called_complete(nodes):
    whole, cut = calling("read", '{"a": 1}', "1"), calling("read", "{}", "2")
    router = answering(nodes, whole, {"content": "Next."}, cut, finish="length")
    items = [(it["type"], it["status"]) for it in output(router, True, tools=[FUNCTION])]
    assert items[1:] == [("message", "completed"), ("function_call", "incomplete")]


def test_rules_that_an_engine_cannot_keep_together_are_refused(nodes):
    router = answering(nodes, {"content": "a"})
    asked = {"path": "/v1/messages", "max_tokens": 9, "messages": [QUESTION]}
    answer = ask(router, **asked, tools=[READ], structured_outputs={"regex": "a+"})
    assert answer.status == 400 and "structured_outputs" in answer.body
    asked["messages"] = [QUESTION, {"role": "assistant", "content": "{"}]
    answer = ask(router, **asked, output_config=formatted(SCHEMA)[0]["output_config"])
    assert answer.status == 400 and "format" in answer.body


@pytest.mark.parametrize("part", ["reasoning", "schema"])
def test_a_count_is_of_the_prompt_that_an_answer_would_have(nodes, part):
    def shown(chat):
        """vLLM's `/tokenize` knows only the newer name. Only an answer has a limit."""
        name = "reasoning_content" if chat.get("max_tokens") == 9 else "reasoning"
        texts = [[it["content"], it.get(name), it.get("tool_calls")] for it in chat["messages"]]
        return [[it["function"].get("description") for it in chat.get("tools", [])], texts]

    _, send = behind_template(nodes, shown)
    thought = {"type": "thinking", "thinking": "A plan.", "signature": "a"}
    step = [
        {"role": "assistant", "content": [thought, CALL]},
        {"role": "user", "content": [RESULT]},
    ]
    word, asked = {
        "reasoning": ("A plan.", {"messages": [QUESTION, *step]}),
        "schema": ("boolean", {"messages": [QUESTION], "tools": [READ | {"input_schema": SCHEMA}]}),
    }[part]
    prompt = json.loads(send(**asked).body)["content"][0]["text"]
    count = ask(send.args[0], path="/v1/messages/count_tokens", **asked)
    assert word in prompt and json.loads(count.body) == {"input_tokens": len(prompt)}


TOO_LONG = "prompt is too long", "context_length_exceeded"
BAD_IMAGE = "Could not process image", "The image data you provided does not represent a valid"
REFUSALS = [
    (400, "At most 2 image(s) may be provided in one prompt.", BAD_IMAGE),
    (400, "Image count 3 exceeds limit 2 per request.", BAD_IMAGE),
    (400, "Failed to load image: cannot identify it", BAD_IMAGE),
    (400, "coder is not a multimodal model", BAD_IMAGE),
    (500, "image input is not supported - hint: provide the mmproj", BAD_IMAGE),
    (400, "It is longer than the maximum model length of 9. For image inputs, ...", TOO_LONG),
    (400, "Input length (10 tokens) exceeds the maximum allowed length (9 tokens).", TOO_LONG),
    (400, "request (10 tokens) exceeds the available context size (9 tokens)", TOO_LONG),
]


def test_a_refusal_has_the_words_on_which_agents_recover(nodes):
    router = answering(nodes)
    picture = {"type": "input_image", "image_url": IMAGE["source"]["url"]}

    def message(content):
        messages = [{"role": "user", "content": content}]
        return ask(router, path="/v1/messages", max_tokens=9, messages=messages)

    for status, words, cues in REFUSALS:
        error = {"error": {"message": words}}
        router.engine.on_request = lambda handler, _, it=(error, status): handler.reply(*it)
        response = ask(router, path="/v1/responses", input=[{"role": "user", "content": [picture]}])
        for answer, cue in zip((message([IMAGE]), response), cues, strict=True):
            assert answer.status == 400 and cue in answer.body and words in answer.body, answer.body
        assert BAD_IMAGE[0] not in message("No picture.").body


@pytest.mark.parametrize("is_from_tool", [False, True])
def test_codex_goes_on_after_an_image_was_refused_once(nodes, is_from_tool):
    router = answering(nodes, {"content": "Yes."})
    usual, error = router.engine.on_request, {"error": {"message": "Failed to load image"}}
    router.engine.on_request = lambda handler, body: (
        handler.reply(error, 400) if "BAD" in json.dumps(body) else usual(handler, body)
    )

    def send(items, client="codex_exec"):
        return ask(router, path="/v1/responses", input=items, headers={"originator": client}).status

    good, bad = ([{"type": "input_image", "image_url": f"data:,{it}"}] for it in ("GOOD", "BAD"))
    said, shown = {"role": "assistant", "content": "Yes."}, [{"role": "user", "content": bad}]
    if is_from_tool:
        shown = [{"type": "function_call", "call_id": "a", "name": "view", "arguments": "{}"}]
        shown.append({"type": "function_call_output", "call_id": "a", "output": bad})
    history = [{"role": "user", "content": good}, said, *shown]
    assert send(history) == 400
    for later in ([QUESTION], [QUESTION, said, QUESTION]):
        assert send(history + later) == 200
        seen = json.dumps(router.engine.seen[-1])
        assert "GOOD" in seen and "you cannot see it" in seen
    assert send([*history, QUESTION, said, *shown]) == send([*history, QUESTION], "other") == 400
