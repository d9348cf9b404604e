"""Telling reasoning from an answer's text."""

import itertools
import json
from functools import partial

import pytest
from fleet import ask, known_bug, promise
from spelling import SECRET, encode, parse
from test_moved_streams import CHAT, LONG, USAGE, direct, fleet, told
from test_translation import CALL, MODEL, QUESTION, RESULT, answering, messages_of, rendering


def reasoning_engine(nodes, owner, has_parser, opens, *flags):
    """Its template is like Qwen's. Gives a way to see the prompt that follows some messages."""

    def shown(chat):
        last = max(at for at, it in enumerate(chat["messages"]) if it["role"] == "user")

        def text(at, role, content, reasoning_content=None, tool_calls=(), **_):
            is_whole = role != "assistant" or reasoning_content or at > last
            return [content if is_whole else content.split("</think>")[-1], tool_calls]

        return [text(at, **it) for at, it in enumerate(chat["messages"])]

    hooks = rendering(owner, shown)

    def on_probe(handler, body):
        if handler.path == "/tokenize":
            if owner == "vllm":
                # Unlike its chat completions, this knows only the newer name.
                for message in body["messages"]:
                    message["reasoning_content"] = message.get("reasoning")
            is_open = opens and body.get("chat_template_kwargs", {}).get("enable_thinking", True)
            prompt = json.dumps(shown(body)) + "<think>" * is_open
            return handler.reply({"tokens": list(prompt.encode())})
        if (budget := body.get("thinking_token_budget")) is not None:
            problem = "out of vocabulary" if has_parser and budget == 1 else "thinking_token_budget"
            return handler.reply({"error": {"message": problem}}, 400)
        return hooks["on_probe"](handler, body)

    router, engine = nodes.router(), nodes.engine(**hooks | {"on_probe": on_probe})
    settings = engine.server_info() | {"reasoning_parser": "qwen3" if has_parser else None}
    engine.server_info = lambda: settings
    nodes.bridge(engine, *flags)
    nodes.ready()
    send = partial(ask, router, path="/v1/messages", max_tokens=9)

    def after(said, beside=QUESTION, **more):
        return send(messages=[QUESTION, {"role": "assistant", "content": said}, beside], **more)

    after.engine = engine
    return after


MENTIONS = ["One:\n</think>\nTwo.", "One `</think>`, </think> Two.", "One <think>a</think> Two."]
UNCLEAR = ["Strip r'<think>.*?</think>'.", "Strip `</think>`.", "</think>\n<think>"]


def kept(answer):
    assert answer.status == 200, answer.body
    return [it for it in ("One", "Two") if it in answer.body]


@pytest.mark.parametrize("owner", ["vllm", "sglang"])
def test_all_text_is_text_on_an_engine_that_parses_reasoning(nodes, owner):
    after = reasoning_engine(nodes, owner, True, True)
    for said in [*MENTIONS, "<think>One</think></think>Two."]:
        assert kept(after(said)) == ["One", "Two"]


@pytest.mark.parametrize("owner", ["vllm", "sglang"])
@pytest.mark.parametrize("opens", [False, True])
def test_on_another_the_first_closing_tag_ends_reasoning_that_was_opened(nodes, owner, opens):
    after = reasoning_engine(nodes, owner, False, opens)
    opening = "<think>\n"
    assert kept(after(f"{opening}One `</think>`Two.")) == ["Two"]
    for said in MENTIONS:
        off = {"thinking": {"type": "disabled"}} if opens else {}
        assert kept(after(said, **off)) == ["One", "Two"]
    for said in MENTIONS:
        answer = after(f"{opening}Musing.\n</think>\n\n{said}")
        assert kept(answer) == ["One", "Two"] and "Musing" not in answer.body
    # An engine's parser, too, gives what follows the first tag as the answer.
    for thought in UNCLEAR:
        answer = after(f"{opening}Musing. {thought}\nOne.\n</think>\n\nTwo.")
        assert kept(answer) == ["One", "Two"] and "Musing" not in answer.body

    said = [{"type": "text", "text": f"{opening}One.</think>"}, CALL]
    beside = {"role": "user", "content": [RESULT, {"type": "text", "text": "Two."}]}
    assert kept(after(said, beside)) == ["One", "Two"]


def text_of(answer):
    if answer.events:
        return "".join(it.get("delta", {}).get("text", "") for _, _, it in answer.events)
    return json.loads(answer.body)["content"][0]["text"]


@pytest.mark.parametrize("flags", [[], ["--engine-reasoning=opened"]])
def test_an_engine_that_does_not_say_has_opened_no_thought_unless_its_bridge_is_told(nodes, flags):
    answer = reasoning_engine(nodes, "another", False, True, *flags)(MENTIONS[0])
    assert kept(answer) == ["One", "Two"] and text_of(answer).startswith("<think>") == bool(flags)


@pytest.mark.parametrize("stream", [False, True])
def test_no_switch_of_thinking_cuts_an_earlier_answer_or_shows_its_reasoning(nodes, stream):
    after = reasoning_engine(nodes, "vllm", False, True)
    show_prompt = after.engine.on_request

    def answer(handler, body):
        thinks = body.get("chat_template_kwargs", {}).get("enable_thinking", True)
        handler.engine.words = lambda _: ["Musing.\n</think>" * thinks, MENTIONS[0]]
        return handler.answer(body | {"max_tokens": 2})

    switches = [{}, *({"thinking": {"type": it}} for it in ("disabled", "adaptive"))]
    for first, second in itertools.product(switches, switches):
        after.engine.on_request = answer
        said = text_of(after("Hello.", stream=stream, **first))
        after.engine.on_request = show_prompt
        prompt = after(said, **second)
        assert kept(prompt) == ["One", "Two"] and "Musing" not in prompt.body, (first, second)


def test_an_answer_that_cannot_begin_with_reasoning_gets_no_tag(nodes):
    after = reasoning_engine(nodes, "vllm", False, True)
    bound = after("Hello.", output_config={"format": {"schema": {"type": "array"}}})
    continued = after("Hello.", {"role": "assistant", "content": "It is"})
    assert text_of(bound)[0] == text_of(continued)[0] == "["


@known_bug("continued_stream_comes_at_once")
def test_a_continuation_that_a_parser_takes_for_reasoning_is_streamed(nodes):
    router = answering(nodes, *[{"reasoning": " so"}] * 300)
    messages = [QUESTION, {"role": "assistant", "content": "It is"}]
    with messages_of(router).stream(model=MODEL, max_tokens=999, messages=messages) as stream:
        pieces = list(stream.text_stream)
    assert "".join(pieces) == " so" * 300
    promise(len(pieces) > 1, "the text came in one piece")


@known_bug("inline_reasoning_leaks_into_answer")
def test_reasoning_that_quotes_its_closing_tag_stays_out_of_the_answer(nodes):
    after = reasoning_engine(nodes, "vllm", False, False)
    shown = kept(after("<think>\nStrip `</think>`. One.\n</think>\n\nTwo."))
    assert "Two" in shown
    promise("One" not in shown)


def test_a_moved_answer_counts_reasoning_behind_much_white_space_as_an_unbroken_one_does(nodes):
    rig = fleet(nodes, "\n" * 8 + "<think>so it is, or not</think>yes")
    whole = told(direct(rig, **CHAT | USAGE))
    rig.cuts.append(15)
    assert told(ask(rig.router, **CHAT | USAGE)) == whole
    assert not rig.cuts


def test_a_moved_answer_counts_reasoning_that_has_a_special_token_as_an_unbroken_one_does(nodes):
    rig = fleet(nodes, "<think>so <pad>it is, or not</think>yes")
    whole = told(direct(rig, **CHAT | USAGE))
    rig.cuts.append(15)
    moved = told(ask(rig.router, **CHAT | USAGE))
    assert moved | {"usage": whole["usage"]} == whole
    promise(moved == whole, (moved["usage"], whole["usage"]))


@pytest.mark.parametrize("counts_by", ["text", "tags"])
@pytest.mark.parametrize("thought", ["<pad>so a<b> é [i]<pad>", "<pad><pad>if a<b"])
def test_special_tokens_in_reasoning_count_alike_wherever_it_moves(nodes, counts_by, thought):
    script = f"<think>{thought}</think>yes, it is"
    rig = fleet(nodes, script, counts_by=counts_by)
    whole = told(direct(rig, **CHAT | USAGE))
    for cut in range(4, len(encode(script)) - 1, 3):
        rig.cuts.append(cut)
        assert told(ask(rig.router, **CHAT | USAGE)) == whole, cut
        assert not rig.cuts


@known_bug("sampled_stream_dies_after_spelt_tag")
def test_a_sampled_stream_moves_past_reasoning_whose_end_a_new_parser_misses(nodes):
    def write(prompt, _):
        """No two answers have the same reasoning."""
        return encode(f"{next(draws)}</think>{LONG}<end>")[len(prompt) - len(encode(SECRET)) :]

    draws = itertools.count(1000)
    rig = fleet(nodes, "", write=write, parse=lambda text, _, is_last: parse(text, True, is_last))
    rig.cuts.append(20)
    answer = ask(rig.router, **CHAT)
    assert answer.text and LONG.startswith(answer.text)
    promise(answer.is_whole)
