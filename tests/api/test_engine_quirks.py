"""Budgets, stop sequences and calls' ids, where an engine would make something else of them."""

import json

import pytest
from fleet import ask, metric
from test_stalls import bridged

QUESTION = [{"role": "user", "content": "Go."}]
MESSAGE = {"path": "/v1/messages", "model": "coder", "messages": QUESTION, "max_tokens": 20}
REFUSED = 'bridge_requests_total{outcome="refused"'


def of_release(version):
    return lambda it: version and it.path == "/version" and it.reply({"version": version})


@pytest.mark.parametrize(
    ("version", "status"), [("0.32.0+cpu", 400), ("0.33.0", 400), (None, 400), ("0.34.0", 200)]
)
def test_no_budget_reaches_a_vllm_that_may_apply_it_to_others(nodes, version, status):
    router, [engine] = bridged(nodes, 1, on_get=of_release(version))
    thinking = {"type": "enabled", "budget_tokens": 5}
    for fields in MESSAGE | {"thinking": thinking}, {"prompt": [1], "thinking_token_budget": 5}:
        answer = ask(router, **fields)
        assert answer.status == status and (status == 200 or "0.34" in answer.body), answer.body
    assert [it["thinking_token_budget"] for it in engine.seen] == [5, 5] * (status == 200)
    assert ask(router, [1], thinking_token_budget=None).is_whole


def test_sglang_seeks_a_messages_stop_sequences_only_after_its_thinking(nodes):
    router, [engine] = bridged(nodes, 1, owner="sglang")
    for kind in "adaptive", "disabled":
        assert ask(router, stop_sequences=["END"], thinking={"type": kind}, **MESSAGE).is_whole
    assert ask(router, messages=QUESTION, stop=["END"]).is_whole
    assert [it.get("ignore_stop_in_reasoning") for it in engine.seen] == [True, None, None]


def test_kimis_id_for_a_long_name_fits_openais_limit_and_comes_back(nodes):
    name = "mcp__tracker__search_issues_by_label_name"
    own = [f"functions.{name}:{it}" for it in range(2)]

    def on_request(handler, _):
        calls = [{"id": it, "function": {"name": name, "arguments": "{}"}} for it in own]
        choice = {"message": {"tool_calls": calls}, "finish_reason": "tool_calls"}
        usage = {"prompt_tokens": 4, "completion_tokens": 5}
        return handler.reply({"choices": [choice], "usage": usage})

    router, [engine] = bridged(nodes, 1, owner="sglang", on_request=on_request)
    tools = [{"type": "function", "name": name, "parameters": {"type": "object"}}]
    calls = json.loads(ask(router, path="/v1/responses", input=QUESTION, tools=tools).body)[
        "output"
    ]
    assert all(len(it["call_id"]) <= 64 for it in calls)
    result = {"type": "function_call_output", "output": "none"}
    history = [*QUESTION, *calls, *(result | {"call_id": it["call_id"]} for it in calls)]
    assert ask(router, path="/v1/responses", input=history, tools=tools).is_whole
    _, asking, *results = engine.seen[-1]["messages"]
    assert [it["id"] for it in asking["tool_calls"]] == own
    assert [it["tool_call_id"] for it in results] == own


def test_an_engine_that_cannot_take_a_budget_is_asked_only_once(nodes):
    router, _ = bridged(nodes, 1, on_get=of_release("0.33.0"))
    assert ask(router, [1], max_tokens=1).is_whole
    [bridge] = nodes.of("bridge")
    before = metric(bridge, REFUSED)
    assert ask(router, [1], thinking_token_budget=5).status == 400
    assert metric(bridge, REFUSED) == before + 1


def test_a_budget_finds_the_one_engine_that_can_take_it(nodes):
    router = nodes.router()
    for version in "0.33.0", "0.33.0", "0.33.0", "0.34.0":
        nodes.bridge(nodes.engine(on_get=of_release(version)), "--engine-seats=8")
    nodes.tried()
    for token in range(5, 25):
        answer = ask(router, [token] * 40, thinking_token_budget=5, max_tokens=1)
        assert answer.status == 200, answer.body
