"""A converted request goes only to a kind of engine that it was written for."""

import json
import threading
import time

import anthropic
import pytest
from engine import MODEL, words
from fleet import ask, promise
from tenancy import id_of

QUESTION = {"role": "user", "content": "Go."}
TOOLS = [{"name": name, "input_schema": {"type": "object"}} for name in ("read", "write")]
FORCED = {"tools": TOOLS, "tool_choice": {"type": "tool", "name": "write"}}


def like(owner, says=" France"):
    """llama.cpp takes the choice of one tool for `auto`, and repeats a prefill."""

    def on_request(handler, body):
        choice, last = body.get("tool_choice"), body["messages"][-1]
        repeats = owner == "llamacpp" and last["role"] == "assistant"
        message = {"content": last["content"] * repeats + says}
        if choice == "required" or (isinstance(choice, dict) and owner != "llamacpp"):
            function = {"name": body["tools"][-1]["function"]["name"], "arguments": "{}"}
            message = {"tool_calls": [{"id": "call_1", "function": function}]}
        usage = {"prompt_tokens": 20, "completion_tokens": 3}
        choices = [{"message": message, "finish_reason": "stop"}]
        return handler.reply({"choices": choices, "usage": usage})

    return {"owner": owner, "on_request": on_request}


def message(router, *more, **fields):
    body = {"model": MODEL, "max_tokens": 99, "messages": [QUESTION, *more], **fields}
    return ask(router, path="/v1/messages", **body)


def content(answer):
    assert answer.status == 200, answer.body
    return json.loads(answer.body)["content"][0]


def outnumbered(nodes, ours, others, **script):
    """The only engine that serves the keyless tenant, beside two that are kept for another."""
    router, engine = nodes.router(), nodes.engine(**like(ours, **script))
    nodes.bridge(engine)
    for _ in range(2):
        nodes.bridge(nodes.engine(**like(others)), "--tenant", "other")
    nodes.tried()
    return router, engine


def test_llama_cpp_among_vllms_calls_the_chosen_tool(nodes):
    router, _ = outnumbered(nodes, "llamacpp", "vllm")
    answer = message(router, **FORCED)
    promise(answer.status == 400 or content(answer)["type"] == "tool_use", answer.body)


def test_llama_cpp_among_vllms_does_not_give_a_prefill_back(nodes):
    router, _ = outnumbered(nodes, "llamacpp", "vllm")
    answer = message(router, {"role": "assistant", "content": "The capital of"})
    promise(content(answer)["text"] == " France", answer.body)


def test_vllm_among_llama_cpps_keeps_the_start_of_its_answer(nodes):
    router, _ = outnumbered(nodes, "vllm", "llamacpp", says="[1, 2], [3, 4]]")
    answer = message(router, {"role": "assistant", "content": "["})
    promise(content(answer)["text"] == "[1, 2], [3, 4]]", answer.body)


def test_sglang_among_vllms_gets_no_setting_that_it_would_ignore(nodes):
    router, engine = outnumbered(nodes, "sglang", "vllm")
    answer = message(router, structured_outputs={"choice": ["yes", "no"]})
    promise(answer.status == 400, (answer.status, engine.seen))


@pytest.mark.parametrize("owner", ["sglang", "llamacpp"])
def test_a_budget_of_no_thinking_is_refused_where_it_would_be_ignored(nodes, owner):
    router, engine = nodes.router(), nodes.engine(**like(owner))
    nodes.bridge(engine)
    nodes.ready()
    answer = message(router, thinking_token_budget=0)
    promise(answer.status == 400, (answer.status, engine.seen))


def test_engines_of_two_kinds_share_the_requests_that_read_alike_to_both(nodes):
    router = nodes.router()
    engines = [nodes.engine(**like(it)) for it in ("vllm", "llamacpp")]
    vllm, _ = map(nodes.bridge, engines)
    nodes.ready()

    def answers(*more, **fields):
        return [message(router, *more, system=f"{it} " * 50, **fields) for it in range(30)]

    assert {content(it)["type"] for it in answers(**FORCED)} == {"tool_use"}
    prefilled = answers({"role": "assistant", "content": "The capital of"})
    assert {content(it)["text"] for it in prefilled} == {" France"}
    assert {(it.status, it.worker) for it in answers(min_tokens=2)} == {(200, vllm.name)}
    for engine in engines:
        engine.on_request = lambda handler, _: handler.reply({}, 500)
        engine.seen.clear()
    assert message(router).status == 500 and all(it.seen for it in engines)


def test_a_forced_call_is_made_or_refused(nodes):
    def on_get(handler):
        able = {"supports_tools": False, "supports_tool_calls": False}
        if handler.path == "/props":
            return handler.reply({"total_slots": 4, "chat_template_caps": able})

    def on_request(handler, body):
        message = {"content": "Paris."}
        return handler.reply({"choices": [{"message": message, "finish_reason": "stop"}]})

    router = nodes.router()
    nodes.bridge(nodes.engine(owner="llamacpp", on_get=on_get, on_request=on_request))
    nodes.ready()
    answer = ask(
        router,
        path="/v1/messages",
        max_tokens=99,
        messages=[{"role": "user", "content": "What is the capital of France?"}],
        tools=[{"name": "write", "input_schema": {"type": "object"}}],
        tool_choice={"type": "tool", "name": "write"},
    )
    has_called = answer.status == 200 and json.loads(answer.body)["stop_reason"] == "tool_use"
    promise(has_called or answer.status >= 400, answer.body)


def llama(nodes, has_calls):
    def on_get(handler):
        if handler.path == "/props":
            caps = {"supports_tools": has_calls, "supports_tool_calls": has_calls}
            return handler.reply({"total_slots": 4, "chat_template_caps": caps})

    return nodes.bridge(nodes.engine(on_get=on_get, **like("llamacpp")))


def test_a_call_is_forced_by_the_engine_that_can_whatever_becomes_of_another(nodes):
    router, unable, able = nodes.router(), llama(nodes, False), llama(nodes, True)
    nodes.ready()
    assert {message(router, **FORCED).worker for _ in range(10)} == {able.name}
    unable.stop()
    assert content(message(router, **FORCED))["type"] == "tool_use"


@pytest.mark.parametrize("fault", ["dies", "freezes"])
@pytest.mark.parametrize("first", ["vllm", "llamacpp"])
def test_a_request_without_a_token_goes_to_an_engine_of_the_other_kind(nodes, fault, first):
    def fail(handler, _):
        handler.engine.stop() if fault == "dies" else handler.engine.thawed.clear()
        handler.engine.thawed.wait()
        return True

    router, struck = nodes.router(), nodes.engine(**like(first))
    other = nodes.engine(**like("vllm" if first == "llamacpp" else "llamacpp"))
    nodes.bridge(struck, "--engine-owner=default"), nodes.bridge(other)
    nodes.ready()
    tools = [{"type": "function", "name": it["name"], "parameters": {}} for it in TOOLS]
    choice = {"type": "function", "name": "read"}
    # The engine that has served a prompt is tried first. Both have joined by then, since a prompt's
    # keys follow the commonest kind of engine.
    struck.on_request = lambda handler, body: handler.answer(body | {"max_tokens": 1})
    for number in range(40):
        asked = {"input": f"{number}. " + "Go on. " * 20_000, "tools": tools, "tool_choice": choice}
        assert ask(router, path="/v1/responses", **asked).status == 200
        if struck.seen:
            break
    # Credit is promised only after a second.
    time.sleep(1)
    struck.on_request, struck.seen, other.seen = fail, [], []
    answer = ask(router, path="/v1/responses", **asked)
    assert struck.seen and answer.status == 200, answer.body
    assert json.loads(answer.body)["output"][0]["type"] == "function_call"
    assert struck.seen[0]["tool_choice"] != other.seen[0]["tool_choice"]


def counting(nodes, pieces):
    """A llama.cpp that says only `stop`, whether it has met a stop string or the answer's end."""

    def on_request(handler, body):
        text = "".join(pieces)
        for stop in body.get("stop", []):
            text = text.split(stop)[0]
        usage = {"prompt_tokens": 41, "completion_tokens": len(pieces)}
        if not body.get("stream"):
            choices = [{"message": {"content": text}, "finish_reason": "stop"}]
            return handler.reply({"choices": choices, "usage": usage})
        handler.open_stream()
        for count, piece in enumerate([text] if "stop" in body else pieces, 1):
            timings = {"cache_n": 30, "prompt_n": 11, "predicted_n": count}
            more = {"timings": timings} if body.get("timings_per_token") else {}
            handler.data({"choices": [{"delta": {"content": piece}}], **more})
        handler.say("", "stop")
        return handler.close_stream(usage)

    nodes.list_tenants("acme")
    router = nodes.router()
    own = ["--tenant", "acme", "--tenant-id", id_of(nodes, "acme")]
    nodes.bridge(nodes.engine(owner="llamacpp", on_request=on_request), *own)
    nodes.ready()
    return router


@pytest.mark.parametrize("is_streamed", [False, True])
def test_llama_cpps_answer_names_the_stop_sequence_that_ended_it(nodes, is_streamed):
    router = counting(nodes, ["é <", "/x é", "</", "a>", " more <", "/"])
    client = anthropic.Anthropic(base_url=router.url, api_key="sk-acme-1", max_retries=0).messages
    for stops, text, met, tokens in [
        (["</b>", "</a>"], "é </x é", "</a>", 4),
        (["é"], "", "é", 1),
        (["</b>"], "é </x é</a> more </", None, 6),
    ]:
        body = {"model": MODEL, "max_tokens": 99, "messages": [QUESTION], "stop_sequences": stops}
        if is_streamed:
            with client.stream(**body) as stream:
                answer = stream.get_final_message()
        else:
            answer = client.create(**body)
        reason = "stop_sequence" if met else "end_turn"
        assert (answer.stop_reason, answer.stop_sequence) == (reason, met)
        assert "".join(it.text for it in answer.content) == text
        line = nodes.logged(router)[-1]
        assert answer.usage.output_tokens == line["output_tokens"] == tokens
        assert sum(line["prompt_tokens"].values()) == 41 and line["outcome"] == "answered"


@pytest.mark.parametrize("fault", ["dies", "errs"])
def test_an_unstreamed_request_with_stop_strings_outlives_its_llama_cpp(nodes, fault):
    struck, hung_up = [], threading.Event()

    def on_request(handler, _):
        struck.append(handler.engine)
        handler.open_stream()
        if len(struck) == 1:
            handler.say("lost ")
            time.sleep(0.3)
            handler.engine.stop() if fault == "dies" else handler.data({"error": {"code": 500}})
            return True
        try:
            for word in words(3000):
                handler.say(word)
                time.sleep(0.01)
        except OSError:
            hung_up.set()
        return True

    router = nodes.router()
    for _ in range(2):
        nodes.bridge(nodes.engine(owner="llamacpp", on_request=on_request))
    nodes.ready()
    assert content(message(router, stop_sequences=["2 w3"]))["text"] == "w0 w1 w"
    assert hung_up.wait(10)


@pytest.mark.parametrize("stream", [False, True])
def test_an_answer_that_is_cut_at_a_stop_string_ends_once_its_slot_is_free(nodes, stream):
    """llama.cpp gives up a slot only at its next token. Here that is at the third look."""
    looks = []

    def on_get(handler):
        if handler.path == "/slots" and handler.engine.seen:
            looks.append(len(looks) < 2)
            return handler.reply([{"is_processing": looks[-1]}])

    def on_request(handler, _):
        handler.open_stream()
        handler.say("a END")
        handler.rfile.read(1)
        return True

    router = nodes.router()
    nodes.bridge(nodes.engine(owner="llamacpp", on_get=on_get, on_request=on_request))
    nodes.ready()
    assert "END" in message(router, stop_sequences=["END"], stream=stream).body
    assert False in looks


def test_only_the_text_of_a_gathered_answer_counts_against_its_limit(nodes):
    """These events are padded, so that few of them come to over 16 MiB."""
    pieces, padding = words(1000), {" " * 10_000: None}

    def on_request(handler, _):
        def send(delta):
            handler.data({"choices": [{"index": 0, "delta": delta, **padding}]})

        handler.open_stream()
        for piece in pieces:
            send({"content": piece})
        for index in (0, 1):
            send({"tool_calls": [{"index": index, "function": {"name": "write"}}]})
            for piece in ['{"a": "', *pieces, '"}']:
                send({"tool_calls": [{"index": index, "function": {"arguments": piece}}]})
        handler.say("", "tool_calls")
        return handler.close_stream()

    router = nodes.router()
    nodes.bridge(nodes.engine(owner="llamacpp", on_request=on_request))
    nodes.ready()
    answer = message(router, stop_sequences=["END"], max_tokens=9000)
    assert content(answer)["text"] == "".join(pieces)
    calls = json.loads(answer.body)["content"][1:]
    assert [it["input"] for it in calls] == [{"a": "".join(pieces)}] * 2
