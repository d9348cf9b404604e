"""What an engine says reaches a client of another format as it was meant."""

import json
import re
import shutil
from functools import partial

import anthropic
import pytest
from cluster import ROOT
from engine import MODEL
from fleet import ask, promise
from test_stalls import bridged

QUESTION = {"role": "user", "content": "Go."}
UNTRUSTED = {"QUILLPATH_TRUST_TEMPLATE": "false"}
VOCABULARY = ROOT / "crates/prompt/vocabulary/tokenizer.json"


def answering(nodes, *deltas, finish="stop", tokens=3, owner="vllm", **ending):
    """A router whose engine gives every request these deltas, or the first as its whole message."""

    def on_request(handler, body):
        usage = {"prompt_tokens": 20, "completion_tokens": tokens}
        last = {"index": 0, "finish_reason": finish, **ending}
        if not body.get("stream"):
            return handler.reply({"choices": [{"message": deltas[0], **last}], "usage": usage})
        handler.open_stream()
        for delta in deltas:
            handler.data({"choices": [{"index": 0, "delta": delta, "finish_reason": None}]})
        handler.data({"choices": [{"delta": {}, **last}]})
        return handler.close_stream(usage)

    router = nodes.router()
    router.engine = nodes.engine(on_request=on_request, owner=owner)
    nodes.bridge(router.engine)
    nodes.ready()
    return router


def messages_of(router):
    return anthropic.Anthropic(base_url=router.url, api_key="key", max_retries=0).messages


def streamed(router, **fields):
    with messages_of(router).stream(model=MODEL, max_tokens=9, messages=[QUESTION], **fields) as it:
        return it.get_final_message()


def calling(arguments, index=0):
    function = {"name": "delete", "arguments": arguments}
    return {"tool_calls": [{"index": index, "id": "call_1", "function": function}]}


@pytest.mark.parametrize("index", [0, -1])
def test_white_space_around_arguments_makes_no_other_call(nodes, index):
    pieces = [" ", '{"path":', '"a.txt"}', "\n"]
    router = answering(nodes, *(calling(it, index) for it in pieces), finish="tool_calls")
    assert [it.input for it in streamed(router).content] == [{"path": "a.txt"}]


@pytest.mark.parametrize(
    ("tokens", "expected"),
    [(9, ("max_tokens", "incomplete", "")), (8, ("tool_use", "completed", "{}"))],
)
def test_a_call_that_runs_out_after_its_name_is_not_finished(nodes, tokens, expected):
    router = answering(nodes, calling(""), finish="tool_calls", tokens=tokens)
    answer = ask(router, path="/v1/responses", input="Go.", max_output_tokens=9, stream=True)
    (call,) = answer.events[-1][2]["response"]["output"]
    assert (streamed(router).stop_reason, call["status"], call["arguments"]) == expected


def test_an_empty_field_for_reasoning_hides_none(nodes):
    router = answering(nodes, {"reasoning": "", "reasoning_content": "Hm."})
    assert [it.thinking for it in streamed(router).content] == ["Hm."]


def test_only_the_clients_own_stop_strings_are_reported(nodes):
    router = answering(nodes, {"content": "a"}, matched_stop="END")
    assert streamed(router).stop_reason == "end_turn"
    assert streamed(router, stop_sequences=["END"]).stop_sequence == "END"


def test_an_answer_whose_model_broke_down_is_an_error(nodes):
    router = answering(nodes, {"content": "Now delete every"}, matched_stop="NaN happened")
    assert ask(router, path="/v1/responses", input="Go.").status >= 500
    assert "event: error" in ask(router, messages=[QUESTION], stream=True).body


def test_llama_cpp_does_not_give_a_prefill_back(nodes):
    router = answering(nodes, {"content": "The capital of France"}, owner="llamacpp")
    messages = [QUESTION, {"role": "assistant", "content": "The capital of"}]
    answer = ask(router, path="/v1/messages", max_tokens=9, messages=messages)
    assert json.loads(answer.body)["content"][0]["text"] == " France"


def test_no_tokens_are_given_or_counted_that_only_the_engine_knows(nodes):
    router = answering(nodes)
    assert ask(router, "Hello", path="/tokenize").status == 400
    image = {"type": "image", "source": {"type": "url", "url": "data:image/png;base64,AA"}}
    counted = [
        ask(router, path="/v1/messages/count_tokens", messages=[{"role": "user", "content": it}])
        for it in ("Hello", [image])
    ]
    assert [it.status for it in counted] == [400, 400]
    assert "--model-tokenizer" in counted[0].body and "image" in counted[1].body


def test_a_dated_stream_is_resumed_in_another_time_zone(nodes, tmp_path):
    shutil.copy(VOCABULARY, tmp_path)
    (tmp_path / "chat_template.jinja").write_text("{{ strftime_now('%F %T') }}{{ messages }}")
    west, east = (
        nodes.router("--tokenizer", tmp_path, env={"TZ": it}) for it in ("WWW12", "EEE-12")
    )
    nodes.worker()
    nodes.ready()
    chat = {"messages": [QUESTION], "max_tokens": 8, "stream": True}
    whole = ask(west, **chat)
    fourth = next(it for _, it, _ in whole.events if it and it.endswith(":4"))
    rest = ask(east, headers={"last-event-id": fourth}, **chat)
    assert (rest.status, rest.text) == (200, whole.text[len(whole.text) // 2 :])
    # The day is part of what was asked.
    day = int(fourth[32:36], 16)
    other = ask(east, headers={"last-event-id": f"{fourth[:32]}{day - 1:04x}:4"}, **chat)
    assert "another request" in json.loads(other.body)["error"]["message"]


def test_codexs_search_and_grammars_are_refused_with_the_setting_that_ends_them(nodes):
    router = answering(nodes, {"content": "Done."})
    search = {"type": "web_search", "external_web_access": False}
    grammar = {"type": "grammar", "syntax": "regex", "definition": "a+"}
    patch = {"type": "custom", "name": "apply_patch", "format": grammar}

    def turn(originator, *more, text="Go."):
        head = {"path": "/v1/responses", "headers": {"originator": originator}}
        tools = [{"type": "function", "name": "ls"}, *more]
        return ask(router, **head, model=MODEL, input=text, tools=tools, stream=True)

    for tool, setting in [(search, "set `web_search = "), (patch, "set `model`")]:
        answers = [turn(name, tool) for name in ("codex_exec", "Codex Desktop", "", "another")]
        for answer in [*answers, turn("codex_cli_rs", tool, text="Go on. " * 50_000)]:
            assert answer.status == 400 and setting in answer.body
    other = turn("codex_exec", patch | {"name": "other"})
    assert other.status == 400 and "Codex" not in other.body and not router.engine.seen
    assert turn("codex_exec", {"type": "custom", "name": "apply_patch"}).status == 200


def test_a_live_search_of_codexs_is_refused_with_or_without_a_sandbox(nodes):
    def turn(sandbox):
        described = json.dumps({"sandbox_mode": sandbox}, separators=(",", ":"))
        metadata = {"x-codex-turn-metadata": described}
        return ask(router, **body, client_metadata=metadata)

    router = answering(nodes, {"content": "So."})
    search = {"type": "web_search", "external_web_access": True}
    tools = [{"type": "function", "name": "run"}, search]
    body = {"path": "/v1/responses", "input": "Go.", "tools": tools}
    bare = ask(router, **body, headers={"originator": "codex_cli_rs"})
    for answer in (turn("read-only"), turn("danger-full-access"), bare):
        assert answer.status == 400 and "web_search = " in answer.body


def test_the_search_that_codex_offers_unasked_is_not_left_out_in_silence(nodes):
    router = answering(nodes, {"content": "So."})
    search = {"type": "web_search", "external_web_access": False}
    body = {"input": "Go.", "tools": [{"type": "function", "name": "run"}, search]}
    status = ask(router, path="/v1/responses", headers={"originator": "codex_exec"}, **body).status
    assert status in (200, 400)
    promise(status == 400)


@pytest.mark.parametrize("own", ["functions.Read:0", "call_1", "звонок 1", "a_qb0123456789ab"])
def test_an_engine_gets_its_own_id_back_from_a_client_that_cleans_ids(nodes, own):
    def cleaned(given):
        return re.sub(r"[^A-Za-z0-9_-]", "_", given)

    def ids_at_engine():
        _, asking, result = router.engine.seen[-1]["messages"]
        return asking["tool_calls"][0]["id"], result["tool_call_id"]

    call = {"index": 0, "id": own, "function": {"name": "Read", "arguments": "{}"}}
    router = answering(nodes, {"tool_calls": [call]}, finish="tool_calls")
    [block] = streamed(router).content
    use = {"type": "tool_use", "id": cleaned(block.id), "name": "Read", "input": {}}
    result = {"type": "tool_result", "tool_use_id": use["id"], "content": "text"}
    turns = [{"role": "assistant", "content": [use]}, {"role": "user", "content": [result]}]
    messages_of(router).create(model=MODEL, max_tokens=9, messages=[QUESTION, *turns])
    assert ids_at_engine() == (own, own)

    [item] = json.loads(ask(router, path="/v1/responses", input="Go.").body)["output"]
    item["call_id"] = cleaned(item["call_id"])
    output = {"type": "function_call_output", "call_id": item["call_id"], "output": "text"}
    assert ask(router, path="/v1/responses", input=[QUESTION, item, output]).status == 200
    assert ids_at_engine() == (own, own)


@pytest.mark.parametrize("arguments", ["{}", '{"path": "a.py"}'])
def test_a_call_that_runs_out_in_a_parameter_is_not_finished(nodes, arguments):
    """vLLM says `tool_calls` if it parsed any, and its parsers of tags drop a cut parameter."""
    call = {"id": "call_1", "function": {"name": "write", "arguments": arguments}}
    router = answering(nodes, {"tool_calls": [call]}, finish="tool_calls", tokens=60)
    for limit, endings in [(60, ("max_tokens", "incomplete")), (61, ("tool_use", "completed"))]:
        message = ask(router, path="/v1/messages", messages=[QUESTION], max_tokens=limit)
        response = ask(router, path="/v1/responses", input="Go.", max_output_tokens=limit)
        got = json.loads(message.body)["stop_reason"], json.loads(response.body)["status"]
        assert got == endings


def test_a_call_that_fills_the_window_is_not_finished(nodes):
    call = {"id": "call_1", "function": {"name": "write", "arguments": "{}"}}
    router = answering(nodes, {"tool_calls": [call]}, finish="tool_calls", tokens=131_072 - 20)
    assert json.loads(ask(router, path="/v1/responses", input="Go.").body)["status"] == "incomplete"


def rendering(owner, shown):
    """An engine's hooks, whose template prints what `shown` gives for a chat."""

    def render(body):
        return json.dumps(shown(body))

    def on_get(handler):
        if owner == "llamacpp":
            return handler.path == "/props" and handler.reply({"chat_template": "{{ ... }}"})
        return handler.path in ("/tokenize", "/detokenize") and handler.reply({}, 405)

    def on_probe(handler, body):
        replies = {
            "/apply-template": lambda: {"prompt": render(body)},
            "/tokenize": lambda: {"tokens": list(render(body).encode())},
            "/detokenize": lambda: {"prompt": bytes(body["tokens"]).decode()},
        }
        return handler.path in replies and handler.reply(replies[handler.path]())

    def on_request(handler, body):
        choice = {"index": 0, "message": {"content": render(body)}, "finish_reason": "stop"}
        usage = {"prompt_tokens": 20, "completion_tokens": 3}
        return handler.reply({"choices": [choice], "usage": usage})

    return {"owner": owner, "on_get": on_get, "on_probe": on_probe, "on_request": on_request}


def behind_template(nodes, shown, owner="vllm"):
    """Gives the engine, and a way to send it Messages through a router with no tokeniser."""
    router, engine = nodes.router(), nodes.engine(**rendering(owner, shown))
    nodes.bridge(engine, env=UNTRUSTED)
    nodes.ready()
    return engine, partial(ask, router, path="/v1/messages", model=MODEL, max_tokens=9)


def without_system(chat):
    return [chat.get("tools"), [it for it in chat["messages"] if it["role"] != "system"]]


READ = {"name": "read", "input_schema": {"type": "object"}}
CALL = {"type": "tool_use", "id": "call_1", "name": "read", "input": {"path": "a"}}
RESULT = {"type": "tool_result", "tool_use_id": "call_1", "content": "It is empty."}
TURN = [
    QUESTION,
    {"role": "assistant", "content": [{"type": "text", "text": "Reading."}, CALL]},
    {"role": "user", "content": [RESULT]},
]


@pytest.mark.parametrize("owner", ["vllm", "llamacpp"])
def test_a_text_that_the_engines_template_drops_is_noticed_without_a_tokenizer(nodes, owner):
    engine, send = behind_template(nodes, without_system, owner)
    answer = send(system="Speak French.", messages=[QUESTION])
    assert answer.status == 400 and "Speak French." in answer.body, answer.body
    assert not engine.seen

    answer = send(messages=TURN, tools=[READ])
    assert answer.status == 200 and "It is empty." in answer.body, answer.body
    # A chat in the engine's own format is the client's affair.
    assert send(path=None, messages=[{"role": "system", "content": "Hm."}, QUESTION]).status == 200


def test_tools_that_the_engines_template_drops_are_missed_if_they_may_be_called(nodes):
    _, send = behind_template(nodes, lambda chat: chat["messages"])
    answer = send(messages=[QUESTION], tools=[READ])
    assert answer.status == 400 and "the tools" in answer.body, answer.body
    assert send(messages=[QUESTION], tools=[READ], tool_choice={"type": "none"}).status == 200
    assert send(messages=[QUESTION], tools=[]).status == 200


@pytest.mark.parametrize("is_reasoning", [True, False])
def test_an_engines_template_may_drop_the_text_beside_a_call_only_as_reasoning(nodes, is_reasoning):
    def shown(chat):
        is_kept = is_reasoning and chat["messages"][-1]["role"] == "tool"
        messages = (
            it if is_kept and "reasoning_content" not in it else it.get("tool_calls", it)
            for it in chat["messages"]
        )
        return [chat.get("tools"), *messages]

    _, send = behind_template(nodes, shown)
    later = [*TURN, {"role": "assistant", "content": "Done."}, QUESTION]
    thought = {"type": "thinking", "thinking": "Hm.", "signature": "x"}
    reasoned = [QUESTION, TURN[1] | {"content": [thought, *TURN[1]["content"]]}, TURN[2]]
    answers = [send(messages=it, tools=[READ]) for it in (TURN, later, reasoned)]
    assert [it.status for it in answers] == [200 if is_reasoning else 400] * 3, answers


def test_an_engine_that_is_too_busy_to_render_a_chat_does_not_get_it_unchecked(nodes):
    engine, send = behind_template(nodes, without_system)
    render, statuses = engine.on_probe, [429, 503]

    def on_probe(handler, body):
        is_busy = handler.path == "/tokenize" and statuses
        return handler.reply({}, statuses.pop()) if is_busy else render(handler, body)

    engine.on_probe = on_probe
    answers = [send(system="Speak French.", messages=[QUESTION]) for _ in range(3)]
    assert not engine.seen and answers[-1].status == 400, answers


@pytest.mark.parametrize(
    ("owner", "hook", "path"),
    [
        ("vllm", "on_get", "/detokenize"),
        ("vllm", "on_probe", "/tokenize"),
        ("llamacpp", "on_probe", "/apply-template"),
    ],
)
def test_an_engine_that_fails_to_render_a_chat_does_not_blame_the_request(nodes, owner, hook, path):
    router, engine = nodes.router(), nodes.engine(**rendering(owner, without_system))
    sound = getattr(engine, hook)
    # Otherwise the bridge would learn at its start that the engine renders.
    setattr(engine, hook, lambda it, *body: it.path != path and sound(it, *body))
    nodes.bridge(engine, env=UNTRUSTED)
    nodes.ready()
    send = partial(ask, router, path="/v1/messages", model=MODEL, max_tokens=9)

    def failing(handler, *body):
        return handler.reply({}, 500) if handler.path == path else sound(handler, *body)

    setattr(engine, hook, failing)
    answer = send(messages=TURN, tools=[READ])
    assert answer.status >= 500 and "--trust" not in answer.body and not engine.seen, answer.body
    assert send(messages=[QUESTION]).status == 200
    setattr(engine, hook, sound)
    assert send(messages=TURN, tools=[READ]).status == 200


def test_a_dropped_text_is_noticed_on_an_engine_that_renders_no_chats(nodes):
    engine, send = behind_template(nodes, without_system)
    assert send(path=None, messages=[QUESTION]).status == 200
    engine.on_get = engine.on_probe = lambda *_: None
    answer = send(system="Speak French.", messages=[QUESTION])
    assert answer.status == 400 and "French" in answer.body, answer.body


@pytest.mark.parametrize("owner", ["vllm", "sglang", "llamacpp", None, "another"])
def test_an_engine_that_renders_no_chats_gets_only_what_every_template_prints(nodes, owner):
    router, engine = nodes.router(), nodes.engine(owner=owner)
    bridge = nodes.bridge(engine, env=UNTRUSTED)
    nodes.ready()
    send = partial(ask, router, path="/v1/messages", max_tokens=2)
    doubtful = [
        {"system": "Speak French.", "messages": [QUESTION]},
        {"tools": [READ], "messages": [QUESTION]},
        {"messages": TURN},
    ]
    for answer in (send(**it) for it in doubtful):
        assert answer.status == 400 and "--model-tokenizer" in answer.body, answer.body
    assert not engine.seen
    assert send(messages=[QUESTION, {"role": "assistant", "content": "a"}, QUESTION]).status == 200

    bridge.stop()
    nodes.bridge(engine, "--trust-template")
    nodes.ready()
    assert [send(**it).status for it in doubtful] == [200] * 3


def test_a_call_that_fills_the_names_window_on_a_larger_engine_is_not_finished(nodes):
    def run_out(handler, _):
        choice = {"message": calling('{"path": "a.py"}'), "finish_reason": "tool_calls"}
        usage = {"prompt_tokens": 20, "completion_tokens": 8192 - 20}
        return handler.reply({"choices": [choice], "usage": usage})

    router = nodes.router("--window=8192")
    nodes.bridge(nodes.engine(window=32_768, on_request=run_out))
    nodes.ready()
    answer = ask(router, path="/v1/responses", input="Go.")
    assert json.loads(answer.body)["status"] == "incomplete"


def endings(router, stop=(), **more):
    """How a request with a tool ends in both formats."""
    more |= {"model": MODEL}
    asked = {"messages": [QUESTION], "tools": [READ], "max_tokens": 99, "stop_sequences": stop}
    message = ask(router, path="/v1/messages", **asked, **more)
    tools = [{"type": "function", "name": "read"}]
    response = ask(router, path="/v1/responses", input="Go.", tools=tools, stop=stop, **more)
    if more.get("stream"):
        last = message.events[-2][2]["delta"], response.events[-1][2]["response"]
    else:
        last = json.loads(message.body), json.loads(response.body)
    return last[0]["stop_reason"], last[1]["status"]


@pytest.mark.parametrize("stream", [False, True])
def test_a_call_that_a_stop_string_may_have_cut_is_not_finished(nodes, stream):
    router = answering(nodes, calling('{"path": "a"}'), finish="tool_calls", stop_reason="END")
    assert endings(router, ["END"], stream=stream) == ("max_tokens", "incomplete")
    # It is then a stop string of the model's own.
    assert endings(router, ["OTHER"], stream=stream) == ("tool_use", "completed")


def test_a_call_that_is_whole_before_a_stop_string_is_finished(nodes):
    deltas = calling('{"path": "a"}'), {"content": "Done.\n"}
    router = answering(nodes, *deltas, finish="tool_calls", stop_reason="END")
    finished = ("tool_use", "completed")
    assert endings(router, ["OTHER"], stream=True) == finished
    ended = endings(router, ["END"], stream=True)
    assert ended == finished


@pytest.mark.parametrize("stream", [False, True])
def test_without_ids_a_call_before_a_stop_string_is_doubted_on_sglang_too(nodes, stream):
    call = calling('{"path": "a"}')
    router = answering(nodes, call, finish="tool_calls", owner="sglang", matched_stop="END")
    assert endings(router, ["OTHER"], stream=stream) == ("tool_use", "completed")
    assert endings(router, ["END"], stream=stream) == ("max_tokens", "incomplete")


@pytest.mark.parametrize("reason", ["length", "tool_calls"])
def test_a_streamed_call_ends_as_the_engine_says(nodes, reason):
    router = answering(nodes, calling('{"path": "a"}'), finish=reason)
    expected = {"length": ("max_tokens", "incomplete"), "tool_calls": ("tool_use", "completed")}
    assert endings(router, stream=True) == expected[reason]


def test_an_unstreamed_answer_loses_nothing_to_the_engines_parser_of_streams(nodes):
    """For several formats of calls vLLM has two parsers, and that of streams drops text."""
    text = "Calls go in a <tool_call> tag."

    def on_request(handler, body):
        if not body.get("stream"):
            choice = {"message": {"content": text}, "finish_reason": "stop"}
            return handler.reply({"choices": [choice]})
        handler.open_stream()
        delta = {"content": text.partition("<")[0]}
        handler.data({"choices": [{"index": 0, "delta": delta, "finish_reason": "stop"}]})
        return handler.close_stream()

    router, _ = bridged(nodes, 1, on_request=on_request)
    message = ask(router, path="/v1/messages", messages=[QUESTION], tools=[READ], max_tokens=99)
    tools = [{"type": "function", "name": "read"}]
    response = ask(router, path="/v1/responses", input="Go.", tools=tools)
    assert text in message.body and text in response.body, (message.body, response.body)


@pytest.mark.parametrize("always_cuts", [False, True])
def test_an_answer_that_quotes_the_end_of_thinking_is_kept_or_refused(nodes, always_cuts):
    def shown(chat):
        def text(content, reasoning_content=None, **_):
            is_cut = always_cuts or not reasoning_content
            return content.split("</think>")[-1] if is_cut else content

        return [text(**it) for it in chat["messages"]]

    _, send = behind_template(nodes, shown)
    said = {"role": "assistant", "content": "Wait. It splits on `</think>`, wrongly."}
    answer = send(messages=[QUESTION, said, QUESTION])
    assert answer.status == (400 if always_cuts else 200) and "Wait." in answer.body, answer.body


def test_an_answer_with_a_bare_end_of_thinking_is_kept(nodes):
    def shown(chat):
        def text(content, reasoning_content=None, **_):
            return content if reasoning_content else content.split("</think>")[-1]

        return [text(**it) for it in chat["messages"]]

    _, send = behind_template(nodes, shown)
    said = {"role": "assistant", "content": "The tag is:\n</think>\nSplit there."}
    answer = send(messages=[QUESTION, said, QUESTION])
    assert answer.status == 200 and "The tag is" in answer.body and "there." in answer.body


def test_a_call_that_ends_on_its_last_token_is_doubted_only_if_it_is_unstreamed(nodes):
    router = answering(nodes, calling('{"path": "a"}'), finish="tool_calls", tokens=99)
    assert [endings(router, stream=it)[0] for it in (True, False)] == ["tool_use", "max_tokens"]


def test_llama_cpp_does_not_give_a_prefills_reasoning_back(nodes):
    router = answering(nodes, {"content": "One, two", "reasoning_content": "Hm."}, owner="llamacpp")
    thought = {"type": "reasoning", "content": [{"type": "reasoning_text", "text": "Hm."}]}
    begun = {"role": "assistant", "status": "incomplete", "content": "One,"}
    answer = ask(router, path="/v1/responses", input=[QUESTION, thought, begun])
    assert " two" in answer.body and "Hm." not in answer.body, answer.body
    assert "Hm." in ask(router, path="/v1/responses", input=[QUESTION]).body


def test_llama_cpp_is_sent_nothing_that_it_would_misread(nodes, tmp_path):
    shutil.copy(VOCABULARY, tmp_path)
    template = "{# tool_reference #}{{ tools }}{{ messages }}"
    (tmp_path / "chat_template.jinja").write_text(template)
    router, engine = nodes.router("--tokenizer", tmp_path), nodes.engine(owner="llamacpp")
    nodes.bridge(engine)
    nodes.ready()
    send = partial(ask, router, path="/v1/messages", max_tokens=2, tools=[READ])
    found = RESULT | {"content": [{"type": "tool_reference", "tool_name": "read"}]}
    answer = send(messages=[*TURN[:2], {"role": "user", "content": [found]}], stop_sequences=[""])
    assert answer.status == 200, answer.body
    assert "stop" not in engine.seen[0] and "tool_reference" not in json.dumps(engine.seen[0])
    statuses = [send(messages=[QUESTION], skip_special_tokens=it).status for it in (True, False)]
    assert statuses == [200, 400]


def test_tools_that_a_template_drops_at_a_word_are_missed(nodes):
    def shown(chat):
        return ["/override" in json.dumps(chat["messages"]) or chat.get("tools"), chat["messages"]]

    _, send = behind_template(nodes, shown)
    assert "parameters" in send(messages=[QUESTION], tools=[READ]).body
    answer = send(system="/override", messages=[QUESTION], tools=[READ])
    assert answer.status in (200, 400), answer.body
    promise(answer.status == 400 or "parameters" in answer.body, answer.body)


def test_a_schema_that_the_engines_template_prints_in_part_is_missed(nodes):
    def shown(chat):
        functions = [it["function"] for it in chat["tools"]]
        parts = [
            (it["name"], it.get("description"), it["parameters"]["properties"]) for it in functions
        ]
        return [parts, chat["messages"]]

    _, send = behind_template(nodes, shown)
    schema = {"properties": {"mode": {"$ref": "#/$defs/M"}}, "$defs": {"M": {"enum": ["append"]}}}
    answer = send(messages=[QUESTION], tools=[READ | {"input_schema": schema}])
    assert answer.status == 400 or "mode" in answer.body, answer.body
    promise(answer.status == 400 or "append" in answer.body, answer.body)


@pytest.mark.parametrize("owner", ["vllm", "llamacpp"])
@pytest.mark.parametrize("prints_json", [False, True])
def test_a_bridge_repeats_schemas_unless_its_engine_prints_them_as_json(nodes, owner, prints_json):
    trials = []

    def shown(chat):
        functions = [it["function"] for it in chat.get("tools", [])]
        trials.extend(it for it in functions if it["name"] == "probed")
        names = [(it["name"], it.get("description")) for it in functions]
        return [functions if prints_json else names, chat["messages"]]

    schema = {"type": "object", "properties": {"a": {"pattern": "^c+$"}}}
    tools = [READ | {"description": "A."}, {"name": "grep", "input_schema": schema}]
    engine, send = behind_template(nodes, shown, owner)
    for _ in range(2):
        answer = send(messages=[QUESTION], tools=tools)
        assert answer.status == 200 and answer.body.count("^c+$") == 1, answer.body
    sent = [it["function"] for it in engine.seen[-1]["tools"]]
    assert [it["parameters"] for it in sent] == [it["input_schema"] for it in tools]
    assert sent[0]["description"] == "A." and len(trials) == 1


def test_tools_whose_descriptions_are_not_printed_are_missed(nodes):
    def shown(chat):
        return [[it["function"]["name"] for it in chat.get("tools", [])], chat["messages"]]

    _, send = behind_template(nodes, shown)
    answer = send(messages=[QUESTION], tools=[READ])
    assert answer.status == 400 and "the tools" in answer.body, answer.body


def test_a_keyword_that_a_template_prints_only_for_some_types_is_shown(nodes):
    """Gemma 4's prints the `enum` only of a string."""

    def shown(chat):
        functions = [it["function"] for it in chat["tools"]]
        arguments = [it for one in functions for it in one["parameters"]["properties"].values()]
        values = [it.get("enum") for it in arguments if it.get("type") == "string"]
        return [[(it["name"], it.get("description")) for it in functions], values, chat["messages"]]

    def is_shown(kind, value):
        schema = {"properties": {"port": {"type": kind, "enum": [value]}}}
        answer = send(messages=[QUESTION], tools=[READ | {"input_schema": schema}])
        assert answer.status == 200, answer.body
        return str(value) in answer.body

    _, send = behind_template(nodes, shown)
    assert is_shown("string", "https")
    assert is_shown("integer", 8443)


def test_thinking_can_be_turned_off_on_an_engine_that_takes_no_variables(nodes):
    refusal = "chat_template is not supported for Mistral tokenizers."

    def on_request(handler, body):
        if "chat_template_kwargs" in body:
            return handler.reply({"error": {"message": refusal}}, 400)
        return handler.reply({"choices": [{"message": {"content": "a"}, "finish_reason": "stop"}]})

    router, (engine,) = bridged(nodes, 1, on_request=on_request)
    send = partial(ask, router, path="/v1/messages", messages=[QUESTION], max_tokens=9)
    assert send().status == 200
    answer = send(thinking={"type": "disabled"})
    assert answer.status == 200 or refusal in answer.body, answer.body
    promise(answer.status == 200, answer.body)
    assert send(thinking={"type": "adaptive"}).status == 200
    assert [it.get("reasoning_effort") for it in engine.seen[-3::2]] == [None, "high"]
    assert send(chat_template_kwargs={"novel": 1}).status == 400


@pytest.mark.parametrize("opening", ["<think>\n", "<think></think>"])
def test_an_engine_is_not_told_that_a_model_which_always_thinks_does_not(nodes, opening):
    engine, send = behind_template(nodes, lambda chat: chat["messages"])
    render = engine.on_probe

    def on_probe(handler, body):
        if handler.path == "/detokenize":
            body["tokens"] += opening.encode()
        return render(handler, body)

    engine.on_probe = on_probe
    assert send(messages=[QUESTION], thinking={"type": "disabled"}).status == 200
    assert ("chat_template_kwargs" in engine.seen[0]) == opening.endswith("</think>")


@pytest.mark.parametrize(
    "pieces", [["[1,", "2]"], ["{'a': ", "1}"], ['{"a": 1 2}'], ['[{"a": 1}', "]"], ["null"]]
)
def test_streamed_arguments_that_are_no_object_are_wrapped(nodes, pieces):
    calls = [calling(it, index) for index in (0, 1) for it in pieces]
    router = answering(nodes, *calls, finish="tool_calls")
    assert [it.input for it in streamed(router).content] == [{"INVALID_JSON": "".join(pieces)}] * 2


@pytest.mark.parametrize("rest", ['" c"}', '"}, {"a": "c"}'])
def test_a_streamed_call_that_turns_out_to_be_no_json_is_not_finished(nodes, rest):
    router = answering(nodes, calling('{"a": "b'), calling(rest), finish="tool_calls")
    answer = ask(router, path="/v1/messages", messages=[QUESTION], max_tokens=9, stream=True)
    assert "content_block_stop" not in answer.body, answer.body
    assert "not valid JSON" in answer.events[-1][2]["error"]["message"]


def calls_as_told(nodes):
    """Asks for a response whose engine calls its last tool, with arguments made from its schema."""

    def on_request(handler, body):
        tool = body["tools"][-1]["function"]
        call = {"name": tool["name"], "arguments": told[-1](tool["parameters"])}
        message = {"tool_calls": [{"id": "call_1", "function": call}]}
        return handler.reply({"choices": [{"message": message, "finish_reason": "tool_calls"}]})

    def send(arguments, tool, **fields):
        told.append(arguments)
        return ask(router, path="/v1/responses", input="Go.", tools=[tool], **fields)

    (router, _), told = bridged(nodes, 1, on_request=on_request), []
    return send


def test_a_response_completes_no_call_with_an_input_that_the_model_did_not_give(nodes):
    send, custom = calls_as_told(nodes), {"type": "custom", "name": "shell"}
    for given in ['{"input": "ls -l"}', '"ls -l"', "ls -l"]:
        answer = send(lambda _, it=given: it, custom)
        assert json.loads(answer.body)["output"][0]["input"] == "ls -l"
    for given in ['{"input": "a\nb"}', '{"input": "grep \\d"}', '{"command": "ls"}']:
        assert send(lambda _, it=given: it, custom).status == 502
    given = '{"query": "a "b" c"}'
    answer = send(lambda _: given, {"type": "tool_search", "execution": "client"})
    assert json.loads(answer.body)["output"][0]["arguments"] == {"INVALID_JSON": given}


def test_a_custom_tools_wrapper_is_not_its_input_though_it_is_encoded_twice(nodes):
    send, custom = calls_as_told(nodes), {"type": "custom", "name": "shell"}
    for text in ["ls -l", '{"input": "ls -l"}']:
        wrapper = json.dumps({"input": text})
        for given in [wrapper, json.dumps(wrapper)]:
            answer = send(lambda _, it=given: it, custom)
            assert json.loads(answer.body)["output"][0]["input"] == text
    for given in ['{"input": "a\nb"}', '{"command": "ls"}']:
        assert send(lambda _, it=given: json.dumps(it), custom).status == 502


def test_a_format_beside_tools_keeps_the_types_that_it_inherits(nodes):
    def as_parsed_from_tags(schema):
        name, value = ("answer", {"n": 3}) if "answer" in schema["properties"] else ("n", 3)
        has_type = "type" in schema["properties"].get(name, {})
        return json.dumps({name: value if has_type else json.dumps(value)})

    send = calls_as_told(nodes)
    base = {"type": "object", "properties": {"n": {"type": "integer"}}}
    own = {"type": "object", "properties": {"x": {"type": "integer"}}}
    schemas = [own | {it: [base]} for it in ("allOf", "anyOf", "oneOf")]
    schemas.append(own | {"$ref": "#/$defs/base", "$defs": {"base": base}})
    anchored = {"$defs": {"count": {"$anchor": "count", "type": "integer"}}}
    schemas.append(base | {"properties": {"n": {"$ref": "#count"}}} | anchored)
    for schema in [base, *schemas]:
        text = {"format": {"type": "json_schema", "name": "result", "schema": schema}}
        answer = send(as_parsed_from_tags, {"type": "function", "name": "look"}, text=text)
        assert json.loads(json.loads(answer.body)["output"][0]["content"][0]["text"]) == {"n": 3}
        spoilt = json.dumps({"n": "x"} if schema is base else {"answer": {"n": "x"}})
        answer = send(lambda _, it=spoilt: it, {"type": "function", "name": "look"}, text=text)
        assert answer.status == 502


@pytest.mark.parametrize(
    ("opening", "kind"), [("It is", "text"), ("<think></think>It", "text"), ("<think>", "thinking")]
)
def test_what_continues_a_text_is_not_reasoning(nodes, opening, kind):
    router = answering(nodes, {"reasoning": " so.", "content": None})
    messages = [QUESTION, {"role": "assistant", "content": opening}]
    asked = {"model": MODEL, "max_tokens": 9, "messages": messages}
    with messages_of(router).stream(**asked) as stream:
        for answer in (stream.get_final_message(), messages_of(router).create(**asked)):
            assert [(it.type, getattr(it, it.type)) for it in answer.content] == [(kind, " so.")]


def test_reasoning_before_a_continued_text_stays_reasoning(nodes):
    router = answering(nodes, {"reasoning": "H"}, {"reasoning": "m."}, {"content": " so."})
    messages = [QUESTION, {"role": "assistant", "content": "It is"}]
    with messages_of(router).stream(model=MODEL, max_tokens=9, messages=messages) as stream:
        blocks = [(it.type, getattr(it, it.type)) for it in stream.get_final_message().content]
    assert blocks == [("thinking", "Hm."), ("text", " so.")]


@pytest.mark.parametrize("uses_library", [False, True])
def test_an_engine_that_would_begin_another_answer_is_not_asked_to_continue_one(
    nodes, uses_library
):
    """vLLM renders gpt-oss's chats with Harmony's library, which ends every message."""
    engine, send = behind_template(nodes, lambda chat: ["<|channel|>", chat["messages"]])
    render = engine.on_probe

    def on_probe(handler, body):
        if "min_tokens" not in body:
            return render(handler, body)
        is_harmony = uses_library and body["reasoning_effort"] == "none"
        refusal = "Harmony does not support it" if is_harmony else "min_tokens is too large"
        return handler.reply({"error": {"message": refusal}}, 400)

    engine.on_probe = on_probe
    messages = [QUESTION, {"role": "assistant", "content": "It is"}]
    for stream in (True, False)[not uses_library :]:
        answer = send(messages=messages, stream=stream)
        assert answer.status == (400 if uses_library else 200), answer.body
        assert ("cannot continue" in answer.body) == uses_library
    assert send(messages=[*messages, QUESTION]).status == 200


@pytest.mark.parametrize("has_switch", [False, True])
def test_no_effort_reaches_an_engine_whose_template_has_a_switch(nodes, has_switch):
    """vLLM renders a chat without its effort."""
    engine, send = behind_template(nodes, lambda chat: chat["messages"])
    render = engine.on_probe

    def on_probe(handler, body):
        if handler.path != "/tokenize":
            return render(handler, body)
        is_off = has_switch and body.get("chat_template_kwargs", {}).get("enable_thinking") is False
        prompt = json.dumps(body["messages"]) + "<think>" + "</think>" * is_off
        return handler.reply({"tokens": list(prompt.encode())})

    engine.on_probe = on_probe
    answer = send(path="/v1/responses", input="Go.", reasoning={"effort": "none"}, max_tokens=None)
    assert answer.status == 200, answer.body
    assert engine.seen[0].get("reasoning_effort") == ("none" if has_switch else None)


@pytest.mark.parametrize("rest", [', "name": "delete"', ', "id": "c"}', "}"])
def test_the_rest_of_a_calls_own_object_is_no_part_of_its_arguments(nodes, rest):
    arguments = {"a": {"b": '"} é\\'}}
    text = json.dumps(arguments, ensure_ascii=False) + rest
    pieces = ({"tool_calls": [{"index": 0, "function": {"arguments": it}}]} for it in text)
    router = answering(nodes, calling(""), *pieces, finish="tool_calls")
    assert [it.input for it in streamed(router).content] == [arguments]
    answer = ask(router, path="/v1/responses", input="Go.", stream=True)
    assert json.loads(answer.events[-1][2]["response"]["output"][0]["arguments"]) == arguments


def test_streamed_thinking_ends_with_its_signature(nodes):
    router = answering(nodes, {"reasoning": "Hm."}, {"content": "Yes."})
    with messages_of(router).stream(model=MODEL, max_tokens=9, messages=[QUESTION]) as stream:
        kinds = [it.type for it in stream if it.type in ("thinking", "signature", "text")]
    assert kinds == ["thinking", "signature", "text"]
