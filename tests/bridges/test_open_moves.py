"""Known bugs of streams that lose their engine, beside a sound one of the same version."""

import contextlib
import functools
import json
import random
import time

import pytest
from cluster import eventually
from fleet import ask, in_background, known_bug, promise
from spelling import SECRET, SpellingEngine, decode, encode
from test_moved_streams import CHAT, LONG, USAGE, fleet, told

TOOLS = [{"type": "function", "function": {"name": "find"}}]


def draws(text):
    """So many answers that a second engine does not draw the same ones by chance."""
    return [text.replace("#", str(it)) for it in range(1000, 1300)]


def pair(nodes, *scripts, **settings):
    rig = fleet(nodes, *scripts, **settings)
    for engine in rig.engines:
        engine.write = functools.partial(respell, engine)
    nodes.tried()
    return rig


def cut_at(rig, tokens, **body):
    rig.cuts[:] = [tokens]
    return ask(rig.router, **CHAT | body)


def promise_whole(answer, texts):
    promise(answer.is_whole and answer.text in texts, answer.body[-400:])


def respell(engine, prompt, body):
    """A grammar binds the text and not its tokens, so vLLM samples a forced text in pieces."""
    tag = body.get("structured_outputs", {}).get("structural_tag")
    forced = tag and json.loads(tag)["format"]["elements"][0].get("value")
    if not forced or "allowed_token_ids" in body:
        return SpellingEngine.write(engine, prompt, body | {"structured_outputs": {}})
    done = decode(prompt[len(encode(SECRET)) :]) + forced
    rest = random.choice([it for it in engine.scripts if it.startswith(done)])[len(done) :]
    # This rig's parser would hide a special token's name, which vLLM shows if it is spelt out.
    tokens = [*forced.replace("<pad>", "<|pad|>").encode(), *encode(rest + "<end>")]
    return tokens[: body.get("max_completion_tokens") or body.get("max_tokens")]


@known_bug("forced_answer_is_respelt")
@pytest.mark.parametrize("limit", [110, 1000], ids=["its text", "its count"])
def test_a_move_changes_nothing_of_a_sampled_answer_with_a_penalty(nodes, limit):
    scripts = draws("# " + "once upon long lost time " * 6)
    rig = pair(nodes, *scripts)
    for tokens in (40, 60, 85):
        answer = cut_at(rig, tokens, max_tokens=limit, presence_penalty=1.5, **USAGE)
        promise_whole(answer, scripts)
        [usage] = told(answer)["usage"]
        promise(usage["completion_tokens"] == len(encode(answer.text + "<end>")), usage)


@known_bug("repeated_code_ends_sampled_stream")
def test_a_sampled_chat_with_reasoning_moves_among_lines_that_begin_alike(nodes):
    text = "".join(f"        assert validate_email_address(users[{it}])\n" for it in "uvwxyz")
    scripts = draws(f"<think>plan # will do</think>{text}")
    rig = pair(nodes, *scripts)
    for line in (2, 3, 4):
        rest = "".join(text.splitlines(keepends=True)[line:])
        opening = scripts[0].removesuffix(rest) + rest[: rest.index("users") + len("users[")]
        promise_whole(cut_at(rig, len(encode(opening))), [text])


@known_bug("hidden_token_ends_sampled_stream")
def test_a_sampled_stream_moves_just_after_a_token_that_it_does_not_show(nodes):
    opening = "# how can I assist you today, my friend?<pad>"
    scripts = draws(opening + "\nuser\n# and then some more words")
    rig = pair(nodes, *scripts)
    for more in range(8, 18, 2):
        answer = cut_at(rig, len(encode(draws(opening)[0])) + more, ignore_eos=True)
        promise_whole(answer, [it.replace("<pad>", "") for it in scripts])


@known_bug("logprobs_stream_dies_at_split_character")
def test_a_sampled_chat_with_logprobs_moves_within_a_character(nodes):
    scripts = [f"東京タワー{chr(0x4E00 + 64 * at)}は高いです" for at in range(300)]
    rig = pair(nodes, *scripts)
    for more in (2, 3) * 8:
        promise_whole(cut_at(rig, len(encode("東京タワー")) + more, logprobs=True), scripts)


@known_bug("short_answer_fails_after_last_token")
def test_an_answer_that_has_not_begun_outlives_a_loss_after_its_last_token(nodes):
    rig = pair(nodes, text := "yes", token_time=0.01)
    for _ in range(5):
        # The bridge holds text back while a stop string might begin in it.
        answer = cut_at(rig, len(encode(text)) + 1, stop=["\nObservation:"], temperature=0)
        promise_whole(answer, [text])


@known_bug("stop_sequence_binds_stream")
def test_a_sampled_message_with_tools_and_a_stop_sequence_moves(nodes):
    scripts = draws("# is where this answer differs, and then it goes on for a good while")
    rig, tools = pair(nodes, *scripts), [{"name": "find", "input_schema": {"type": "object"}}]
    fields = {"path": "/v1/messages", "max_tokens": 200, "tools": tools}
    for _ in range(8):
        answer = cut_at(rig, 25, stop_sequences=["STOP"], **fields)
        events = [data for _, _, data in answer.events]
        promise(events and events[-1]["type"] == "message_stop", answer.body[-400:])
        promise("".join(it.get("delta", {}).get("text", "") for it in events) in scripts)


@known_bug("seeded_stream_with_stop_cannot_move")
def test_a_repeatable_chat_with_a_stop_string_moves_after_many_tokens(nodes):
    rig = pair(nodes, LONG)
    for fields in (
        {"seed": 7},
        {"temperature": 0, "response_format": {"type": "json_object"}},
        {"temperature": 0, "tools": TOOLS, "tool_choice": "required"},
    ):
        promise_whole(cut_at(rig, 100, stop=["STOP"], **fields), [LONG])


@known_bug("slow_start_spends_streams_move")
def test_a_stream_that_was_slow_to_begin_outlives_its_only_lost_engine(nodes):
    def on_token(handler, _, tokens):
        if handler.engine is asked[0] and tokens == 120:
            handler.engine.stop()

    def on_request(handler, body):
        asked.append(handler.engine)
        if len(asked) <= 2 and "kv_transfer_params" not in body:
            handler.rank.awake.clear()
        return SpellingEngine.on_request(handler.engine, handler, body)

    def wake_once_a_second_is_asked():
        with contextlib.suppress(TimeoutError):
            eventually(lambda: asked[1:], "a second engine", 8)
        time.sleep(0.5)
        asked[0].ranks[0].awake.set()

    asked = []
    rig = pair(nodes, LONG, count=3, token_time=0.03, on_token=on_token, on_request=on_request)
    in_background(wake_once_a_second_is_asked)
    promise_whole(ask(rig.router, **CHAT), [LONG])
