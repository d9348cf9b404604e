"""After a silence an engine may be another, and a pass lasts only while it is earned again."""

import pytest
from cluster import eventually
from fleet import ask
from test_isolation import fall_silent, serve, statuses, tokens

LLAMA = {"owner": "llamacpp", "honours_salts": False, "has_events": False}


def speculates(handler):
    return handler.path == "/slots" and handler.reply([{"speculative": True}])


SUCCESSORS = pytest.mark.parametrize(
    "successor",
    [{"on_get": speculates}, {"owner": "vllm", "is_backed": True}],
    ids=["a llama.cpp that speculates", "a vLLM that ignores salts"],
)


def serving_both(nodes, *flags, **settings):
    engine = nodes.engine(**LLAMA | settings)
    router, bridge = serve(nodes, engine, *flags)
    eventually(lambda: statuses(router) == [200, 200], "both tenants to be served")
    return router, bridge, engine


@pytest.mark.parametrize("owner", ["sglang", "llamacpp"])
def test_another_model_answers_nothing_after_a_silence(nodes, pool, owner):
    router, bridge, engine = serving_both(nodes, owner=owner, honours_salts=True)
    fall_silent(engine, bridge)
    engine.seen.clear()
    answers = [pool.submit(ask, router, tokens(40), "globex") for _ in range(3)]
    with pytest.raises(TimeoutError):
        answers[0].result(0.5)
    engine.model = "another"
    engine.thawed.set()
    assert {it.result().status for it in answers} <= {429, 503} and not engine.seen


@SUCCESSORS
def test_the_successor_of_a_llama_cpp_is_tried_before_it_gets_a_prompt(nodes, successor):
    router, bridge, engine = serving_both(nodes, "--let-engine-idle", is_dated=False)
    fall_silent(engine, bridge)
    vars(engine).update(successor, seen=[])
    engine.thawed.set()
    eventually(lambda: statuses(router) == [403, 403] or engine.seen, "a verdict")
    assert not engine.seen


@SUCCESSORS
def test_a_llama_cpp_that_a_proxy_swaps_gets_no_second_tenants_prompt(nodes, successor):
    router, _, engine = serving_both(nodes, "--let-engine-idle")
    vars(engine).update(successor, seen=[], began=2)
    assert ask(router, tokens(40), "acme").status != 200 and not engine.seen


def test_a_llama_cpp_that_shows_no_change_is_still_tried_again(nodes):
    router, _, engine = serving_both(nodes, is_dated=False)
    engine.on_get = speculates
    eventually(lambda: statuses(router) == [403, 403], "the next trial", 60)


def test_the_same_llama_cpp_refuses_nobody_after_a_silence(nodes, pool):
    router, bridge, engine = serving_both(nodes)
    fall_silent(engine, bridge)
    answers = [pool.submit(ask, router, tokens(40), it) for it in ("acme", "globex") * 2]
    engine.thawed.set()
    assert [it.result().status for it in answers] == [200] * 4
