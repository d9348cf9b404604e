"""A request that no cell takes gets the reason of the cell that suited it best."""

import pytest
from fleet import ask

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
