"""An agent's turn is answered and passed on as if its router had never seen the turns before it."""

import json

import pytest
from cluster import eventually
from fleet import ask, metric
from test_translation import CALL, QUESTION, READ, RESULT


def turns():
    messages = [QUESTION]
    for number in range(50):
        call = CALL | {"id": f"c{number}", "input": {"path": f"{number}.rs"}}
        result = RESULT | {"tool_use_id": call["id"], "content": f"fn f{number}();\n" * 60}
        reminder = [{"type": "text", "text": "Use tabs."}] * (number == 30)
        messages.append({"role": "assistant", "content": [call]})
        # Claude Code marks only its newest message, and changes a line of the system's.
        marked = {"role": "user", "content": [result | {"cache_control": {}}, *reminder]}
        system = f"x-anthropic-billing-header: {number}\nBe brief."
        yield {"messages": [*messages, marked], "system": system, "tools": [READ]}
        messages.append({"role": "user", "content": [result, *reminder]})


@pytest.mark.parametrize("has_engine", [False, True])
def test_a_router_that_remembers_turns_agrees_with_one_that_does_not(nodes, has_engine):
    routers = [nodes.router(), nodes.router("--memo-mib", 0)]
    engine = nodes.engine()
    _ = nodes.bridge(engine) if has_engine else nodes.worker()
    nodes.ready()
    for turn in turns():
        answers = [ask(it, path="/v1/messages", max_tokens=1, **turn) for it in routers]
        first, second = (json.loads(it.body)["content"] for it in answers)
        assert first == second and engine.seen[-2:-1] == engine.seen[-1:]
    eventually(lambda: metric(routers[0], "memo_bytes") > len(json.dumps(turn)) / 2, "the history")
    turn["messages"][-2]["novel"] = 1
    refusal = ask(routers[0], path="/v1/messages", max_tokens=1, **turn)
    assert refusal.status == 400 and "messages[99].novel" in refusal.body


def test_a_tenant_with_no_request_left_is_refused_before_its_body_is_read(nodes):
    nodes.list_tenants(acme="requests_per_minute = 1")
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    bodies = [{"stream": "not a flag"}, {}, {"stream": "not a flag"}]
    answers = [ask(router, "a " * 9000, "acme", **it) for it in bodies]
    assert [it.status for it in answers] == [400, 200, 429]
    assert "connection" not in answers[2].headers and int(answers[2].headers["retry-after"]) > 30
