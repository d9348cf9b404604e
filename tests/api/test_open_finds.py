"""Calls that end early, thoughts that no prompt opened, and chats that an engine refuses."""

import json
import shutil

import pytest
from engine import Engine
from fleet import ask, known_bug, promise
from test_cut_calls import FINISHED, RAN_OUT
from test_translation import QUESTION, UNTRUSTED, VOCABULARY, answering, calling, endings

SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}}
STEP = [
    {"type": "function_call", "call_id": "call00000", "name": "add", "arguments": "{}"},
    {"type": "function_call_output", "call_id": "call00000", "output": "4"},
]
#: As for DeepSeek R1's distills, it opens no thought after a tool's result.
AFTER_QUESTIONS = (
    "{{ tools | tojson }}{% for it in messages %}{{ it | tojson }}{% endfor %}"
    "{% if messages[-1].role != 'tool' %}<think>\n{% endif %}"
)


class Rendering(Engine):
    """It has a token for each byte, and no parser for reasoning. It thinks if a prompt `opens`."""

    has_events, token_time = False, 0

    def opens(self, chat):
        return False

    def objection(self, chat):
        return None

    def refuse(self, handler, message):
        error = {"message": message, "type": "BadRequestError", "code": 400}
        return handler.reply(error if self.owner == "sglang" else {"error": error}, 400)

    def on_get(self, handler):
        return handler.path == "/detokenize" and handler.reply({}, 405)

    def tokenise(self, handler, body):
        if message := self.objection(body):
            return self.refuse(handler, message)
        if "messages" not in body:
            # Its tokens for a text would contradict any tokeniser that a router is given.
            return handler.reply({}, 404)
        text = json.dumps([body.get("tools"), body["messages"]]) + "<think>\n" * self.opens(body)
        return handler.reply({"tokens": list(text.encode())})

    def on_probe(self, handler, body):
        if handler.path == "/tokenize":
            return self.tokenise(handler, body)
        if handler.path == "/detokenize":
            text = bytes(it % 128 for it in body["tokens"]).decode()
            return handler.reply({"text" if self.owner == "sglang" else "prompt": text})
        if "thinking_token_budget" in body:
            return self.refuse(handler, "thinking_token_budget needs a reasoning_config")

    def on_request(self, handler, body):
        said = ["Hm.</think>" * self.opens(body), "It is 4."]
        self.words = lambda _: said
        return handler.answer(body)


def serving(nodes, kind, *router_flags, **settings):
    router = nodes.router(*router_flags)
    router.engine = nodes.engine(kind, **settings)
    nodes.bridge(router.engine, env=UNTRUSTED)
    nodes.tried()
    return router


def text_of(router, **body):
    answer = ask(router, path="/v1/responses", model="coder", **body)
    assert answer.status == 200, answer.body
    return json.loads(answer.body)["output"][0]["content"][0]["text"]


@pytest.mark.parametrize(
    ("schema", "sent", "expected"),
    [
        (SCHEMA, "", (*RAN_OUT, "")),
        (SCHEMA, "{}", (*FINISHED, "{}")),
        ({"type": "object", "properties": {}}, "", (*FINISHED, "{}")),
    ],
)
def test_a_call_that_ends_within_its_first_argument_is_not_finished(nodes, schema, sent, expected):
    """SGLang's `qwen3_coder` parser sends a name, and then nothing until an argument is closed."""
    router = answering(nodes, calling(sent), finish="tool_calls", owner="sglang", matched_stop=2)
    tools = [{"name": "delete", "input_schema": schema}]
    asked = {"messages": [QUESTION], "tools": tools, "max_tokens": 99}
    message = ask(router, path="/v1/messages", stream=True, **asked).events[-2][2]["delta"]
    tools = [{"type": "function", "name": "delete", "parameters": schema}]
    response = ask(router, path="/v1/responses", input="Go.", tools=tools, stream=True)
    (call,) = response.events[-1][2]["response"]["output"]
    assert (message["stop_reason"], call["status"], call["arguments"]) == expected


def test_a_closing_tag_of_thought_in_an_argument_hides_no_cut(nodes):
    value = "Reply as <think>...</think><answer>..."
    cut = f"<tool_call><function=delete><parameter=path>{value}"
    whole = f"{cut}</parameter></function></tool_call>"

    def on_request(handler, body):
        choice = {"message": calling(json.dumps(engine.found)), "finish_reason": "tool_calls"}
        choice["response_token_ids"] = list(engine.text.encode())
        return handler.reply({"choices": [choice | {"matched_stop": None}]})

    router = serving(nodes, Rendering, owner="sglang", on_request=on_request)
    engine = router.engine
    for engine.text, engine.found, ending in [
        (cut + "END", {"path": value}, RAN_OUT),
        (cut + ";", {"path": value}, RAN_OUT),
        # Some parsers leave out the argument that was cut.
        (cut + "END", {}, RAN_OUT),
        (whole + "END", {"path": value}, FINISHED),
        (whole + ";", {"path": value}, FINISHED),
    ]:
        assert endings(router, ["END"], stop_token_ids=[ord(";")]) == ending, engine.text


def test_an_effort_opens_the_thought_that_its_answer_is_said_to_begin_with(nodes):
    """DeepSeek V3.1's template reads `thinking`, which vLLM does not make of an effort."""

    def opens(chat):
        return chat.get("chat_template_kwargs", {}).get("thinking", False)

    router = serving(nodes, Rendering, opens=opens)
    assert text_of(router, input="Go.") == "It is 4."
    thought = text_of(router, input="Go.", reasoning={"effort": "medium"})
    assert thought == "<think>\nHm.</think>It is 4."


def answer_after_a_result(nodes, *flags):
    def opens(chat):
        return chat["messages"][-1]["role"] != "tool"

    router = serving(nodes, Rendering, *flags, opens=opens)
    tools = [{"type": "function", "name": "add"}]
    assert text_of(router, input=[QUESTION], tools=tools) == "<think>\nHm.</think>It is 4."
    return text_of(router, input=[QUESTION, *STEP], tools=tools)


def test_an_answer_gets_no_tag_that_its_rendered_prompt_lacks(nodes, tmp_path):
    shutil.copy(VOCABULARY, tmp_path)
    (tmp_path / "chat_template.jinja").write_text(AFTER_QUESTIONS)
    assert answer_after_a_result(nodes, f"--model-tokenizer=coder={tmp_path}") == "It is 4."


def test_an_answer_keeps_the_tag_that_its_engines_own_default_opens(nodes, tmp_path):
    shutil.copy(VOCABULARY, tmp_path)
    template = AFTER_QUESTIONS.replace("messages[-1].role != 'tool'", "thinking")
    (tmp_path / "chat_template.jinja").write_text(template)

    def opens(chat):
        return chat.get("chat_template_kwargs", {}).get("thinking", True)

    router = serving(nodes, Rendering, f"--model-tokenizer=coder={tmp_path}", opens=opens)
    assert text_of(router, input="Go.") == "<think>\nHm.</think>It is 4."
    assert text_of(router, input="Go.", reasoning={"effort": "none"}) == "It is 4."


@known_bug("plain_answer_gains_think_tag")
def test_nor_does_it_if_routers_have_no_tokeniser(nodes):
    text = answer_after_a_result(nodes)
    promise(text == "It is 4.", text)


def test_sglang_continues_an_answer_beside_a_system_prompt(nodes):
    def objection(chat):
        is_odd = chat.get("continue_final_message") and chat.get("add_generation_prompt") is False
        return is_odd and "continue_final_message needs add_generation_prompt"

    router = serving(nodes, Rendering, owner="sglang", objection=objection)
    messages = [QUESTION, {"role": "assistant", "content": "{"}]
    answer = ask(router, path="/v1/messages", max_tokens=9, system="Use JSON.", messages=messages)
    assert answer.status == 200, answer.body


@pytest.mark.parametrize("owner", ["vllm", "sglang"])
def test_a_templates_refusal_reaches_the_client(nodes, owner):
    def objection(chat):
        return chat.get("reasoning_effort") == "high" and "Unexpected reasoning effort high."

    router = serving(nodes, Rendering, owner=owner, objection=objection)
    asked = {"input": "Go.", "instructions": "Be brief.", "reasoning": {"effort": "high"}}
    answer = ask(router, path="/v1/responses", **asked)
    assert answer.status == 400 and "Unexpected reasoning effort" in answer.body, answer.body


@known_bug("completion_ignores_newer_limit")
def test_the_newer_limit_of_a_completion_wins(nodes):
    """vLLM and SGLang have that field only in a chat. The scripted engine prefers the older too."""
    router = serving(nodes, Engine, token_time=0)
    answer = ask(router, "Hello", max_completion_tokens=2, max_tokens=9)
    assert answer.status == 200, answer.body
    promise(json.loads(answer.body)["usage"]["completion_tokens"] == 2, answer.body)
