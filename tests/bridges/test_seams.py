"""A moved stream is joined only where the new engine shows that the seam is right."""

import pytest
from fleet import ask
from spelling import SECRET, encode, parse
from test_engine_quirks import of_release
from test_moved_streams import CHAT, USAGE, fleet, told, told_soundly

THOUGHT, PHRASE = encode("<think>1 2 3"), encode(" time is up</think>")


def forgetful(text, _, is_last):
    """Like Granite's, it does not see that the prompt has opened the reasoning."""
    return parse(text, False, is_last)


def with_header(text, is_thinking, is_last):
    """Like Gemma's, it swallows a word after the tag."""
    header = "<think>thought\n"
    text = "" if header.startswith(text) else text.replace(header, "<think>")
    return parse(text, is_thinking, is_last)


def within_budget(prompt, body):
    """Like vLLM, it begins its closing phrase again unless the prompt has all of that."""
    done, whole = len(prompt) - len(encode(SECRET)), THOUGHT + PHRASE + encode("so<end>")
    if len(THOUGHT) <= done < len(THOUGHT + PHRASE):
        return whole[len(THOUGHT) :][: body.get("max_tokens")]
    return body.get("allowed_token_ids") or whole[done:]


CASES = {
    "brackets in reasoning": ("<think>x < 3, [a] or {b}</think>so", {}, {"parse": forgetful}),
    "a header": (
        "<think>thought\nthe user asks</think>so",
        {"stop": ["zzzzzzz"]},
        {"parse": with_header},
    ),
    "a budget": (
        "<think></think>",
        {"thinking_token_budget": 5},
        {"write": within_budget, "on_get": of_release("0.34.0")},
    ),
}


@pytest.mark.parametrize(("script", "fields", "settings"), CASES.values(), ids=CASES)
def test_no_cut_changes_an_answer_whatever_the_engine_keeps(nodes, script, fields, settings):
    rig = fleet(nodes, script, **settings)
    whole = told_soundly(rig, **CHAT | USAGE | fields)
    for tokens in range(1, len(rig.engines[0].write(encode(SECRET), {}))):
        rig.cuts.append(tokens)
        assert told(ask(rig.router, **CHAT | USAGE | fields)) == whole and not rig.cuts, tokens
