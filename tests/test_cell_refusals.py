"""A request that no cell takes gets the reason of the cell that suited it best."""

import pytest
from fleet import ask, known_bug, promise

TOO_LONG = "over the maximum context length"


@pytest.mark.parametrize("flags", ["--weights-version=v1 --tenant=globex", "--weights-version=v2"])
def test_a_long_prompt_is_refused_for_its_length_whichever_cell_is_asked_last(world, flags):
    def refuse(handler, _):
        return handler.reply({"error": {"message": TOO_LONG}}, 400)

    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.bridge(a.engine(token_time=0, on_request=refuse), "--weights-version=v1")
    b.bridge(b.engine(token_time=0), *flags.split())
    world.ready()
    for number in range(40):
        chat = {"messages": [{"role": "user", "content": f"Hello {number}"}], "max_tokens": 2}
        path = "/v1/messages" if number % 4 < 2 else None
        headers = {"x-quillpath-version": "v1"}
        answer = ask(world["ab"[number % 2]], None, "acme", path=path, headers=headers, **chat)
        assert answer.status == 400 and TOO_LONG in answer.body, answer


@known_bug("refusal_names_smaller_window")
def test_a_prompt_that_fits_no_window_is_refused_with_the_largest(world):
    def refuse(handler, _):
        return handler.reply({"error": {"message": f"{TOO_LONG} of {handler.engine.window}"}}, 400)

    world.start("ab", worker=None)
    for cell, window in zip(world.cells.values(), (1024, 2048), strict=True):
        cell.bridge(cell.engine(token_time=0, window=window, on_request=refuse))
    world.ready()
    prompts = ([first] * 3000 for first in range(1, 41))
    answers = [ask(world["a"], it, "acme", max_tokens=2) for it in prompts]
    assert all(it.status == 400 and TOO_LONG in it.body for it in answers), answers
    promise(all("of 2048" in it.body for it in answers), {it.body for it in answers})
