"""Known faults in telling reasoning from an answer's text."""

import pytest
from fleet import known_bug, promise
from test_translation import MODEL, QUESTION, answering, behind_template, messages_of

LEAKS = known_bug("inline_reasoning_leaks_into_answer")


@pytest.mark.parametrize(
    "thought",
    [
        "Strip `<think>a</think>`.",
        pytest.param("Strip r'<think>.*?</think>'.", marks=LEAKS),
        pytest.param("</think>\n<think>", marks=LEAKS),
    ],
)
def test_inline_reasoning_that_has_its_own_tags_stays_reasoning(nodes, thought):
    def shown(chat):
        return [it["content"].split("</think>")[-1] for it in chat["messages"]]

    _, send = behind_template(nodes, shown)
    earlier = {"role": "assistant", "content": f"<think>\n{thought}\nMusing.\n</think>\n\nDone."}
    answer = send(messages=[QUESTION, earlier, QUESTION])
    assert answer.status == 200 and "Done." in answer.body, answer.body
    promise("Musing" not in answer.body, answer.body)


@known_bug("continued_stream_comes_at_once")
def test_a_continuation_that_a_parser_takes_for_reasoning_is_streamed(nodes):
    router = answering(nodes, *[{"reasoning": " so"}] * 300)
    messages = [QUESTION, {"role": "assistant", "content": "It is"}]
    with messages_of(router).stream(model=MODEL, max_tokens=999, messages=messages) as stream:
        pieces = list(stream.text_stream)
    assert "".join(pieces) == " so" * 300
    promise(len(pieces) > 1, "the text came in one piece")
