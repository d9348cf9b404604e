"""A count that a client is given, or a tenant is charged, is the model's own."""

import json
import re
import threading
from functools import partial

import pytest
from cluster import eventually
from engine import MODEL
from fleet import ask, credit
from tenancy import purge
from test_accounts import with_engine
from test_stalls import bridged

TEXT = "Rename every function in this file. " * 40
CHAT = {"model": MODEL, "messages": [{"role": "user", "content": TEXT}]}
HEX = "3fa9c1e7b2d4086f"


def render(body):
    """The model has a token for each byte, which the router's vocabulary does not."""
    if "messages" not in body:
        return body["prompt"]
    tools = "".join(it["function"]["name"] for it in body.get("tools", []))
    return f"<{tools}>" + "".join(f"[{it['content']}]" for it in body["messages"])


def tokens(body):
    text = render(body)
    return list(text.encode()) if isinstance(text, str) else text


def tokenise(handler, body):
    is_llama = handler.engine.owner == "llamacpp"
    if handler.path == "/apply-template":
        return handler.reply({"prompt": render(body)})
    if handler.path == "/tokenize":
        text = body.get("content", "") if is_llama else render(body)
        return handler.reply({"tokens": list(text.encode())})
    return handler.path == "/detokenize" and handler.reply({}, 404)


def counting(nodes, on_probe=tokenise, **settings):
    settings |= {"on_probe": on_probe, "tokens": tokens, "limit": 10**6}
    return with_engine(nodes, "--tenant", "acme", **settings)


def count(router, path="/v1/messages/count_tokens", **body):
    answer = ask(router, tenant="acme", path=path, **body)
    assert answer.status == 200, answer.body
    return json.loads(answer.body)


@pytest.mark.parametrize("owner", ["vllm", "sglang", "llamacpp"])
def test_the_engine_counts_for_a_router_without_the_tokeniser(nodes, owner):
    router, engine = counting(nodes, owner=owner)
    tools = [{"name": "read", "input_schema": {"type": "object"}}]
    assert count(router, **CHAT) == {"input_tokens": len(TEXT) + 4}
    assert count(router, **CHAT, tools=tools) == {"input_tokens": len(TEXT) + 8}
    counted = count(router, "/v1/responses/input_tokens", input=CHAT["messages"])
    assert counted == {"object": "response.input_tokens", "input_tokens": len(TEXT) + 4}
    for body in (CHAT, {"prompt": "Hé"}, {"prompt": "a"}):
        listed = {"count": len(tokens(body)), "max_model_len": engine.window}
        assert count(router, "/tokenize", **body) == listed | {"tokens": tokens(body)}
    assert not engine.seen


@pytest.mark.parametrize("path", ["/v1/messages/count_tokens", "/tokenize"])
def test_a_count_is_a_request_in_limits_and_the_log(nodes, path):
    nodes.list_tenants(acme="requests_per_minute = 2")
    router, _ = nodes.router(), nodes.bridge(nodes.engine(on_probe=tokenise))
    nodes.ready()
    answers = [ask(router, tenant="acme", path=path, **CHAT) for _ in range(3)]
    assert [it.status for it in answers] == [200, 200, 429]
    last_line(nodes, router, 3)
    lines = [
        (it["endpoint"], it["outcome"], it["prompt_tokens"]["computed"])
        for it in nodes.logged(router)
    ]
    assert lines == [(path, it, 0) for it in ("answered", "answered", "busy")]


def test_a_count_leaves_nothing_in_an_engine_that_cannot_forget(nodes):
    router, _ = nodes.router(), nodes.bridge(nodes.engine(on_probe=tokenise, owner="llamacpp"))
    nodes.ready()
    assert count(router, **CHAT) and count(router, "/tokenize", prompt="a")
    assert ask(router, tenant="acme", path="/detokenize", tokens=[1]).status == 200
    assert purge(router, "sk-acme-1").returncode == 0
    assert ask(router, [1], "acme").status == 200
    assert purge(router, "sk-acme-1").returncode == 1


def test_a_request_that_asks_a_second_engine_is_charged_for_one_prompt(nodes):
    def hang_once(handler, _):
        if sum(len(it.seen) for it in engines) == 1:
            handler.rank.awake.clear()

    router, engines = bridged(nodes, 3, on_request=hang_once)
    assert ask(router, list(range(300)), stream=True).is_whole
    assert sum(len(it.seen) for it in engines) == 2
    assert last_line(nodes, router)["prompt_tokens"]["computed"] == 300


@pytest.mark.parametrize("status, words", [(404, "--model-tokenizer"), (400, "no such role")])
def test_a_count_that_the_engine_cannot_give_is_refused(nodes, status, words):
    def refuse(handler, _):
        error = {"error": {"message": "no such role"}}
        return handler.path == "/tokenize" and handler.reply(error, status)

    router, _ = counting(nodes, refuse)
    for path in ("/tokenize", "/v1/messages/count_tokens"):
        answer = ask(router, tenant="acme", path=path, **CHAT)
        assert answer.status == 400 and words in answer.body


def test_a_count_does_not_wait_for_the_engines_scheduler(nodes):
    router, engine = counting(nodes)
    with engine.ranks[0].computing:
        assert count(router, **CHAT) == {"input_tokens": len(TEXT) + 4}


def test_a_flood_of_counts_takes_turns_and_hanging_up_gains_none(nodes, pool):
    begun, may_end = [], threading.Event()

    def slowly(handler, body):
        if handler.path == "/tokenize" and body.get("prompt") in ("acme", "globex"):
            begun.append(body["prompt"])
            may_end.wait(30)
        return tokenise(handler, body)

    nodes.list_tenants("acme", "globex")
    router, _ = nodes.router(), nodes.bridge(nodes.engine(on_probe=slowly))
    nodes.ready()

    def send(tenant, timeout=60):
        return ask(router, tenant, tenant, path="/tokenize", timeout=timeout).status

    flood = [pool.submit(send, "acme", 1)]
    eventually(lambda: begun, "the first count")
    flood += [pool.submit(send, "acme") for _ in range(8)]
    quiet = pool.submit(send, "globex")
    assert flood[0].result() is None and ask(router, [1], "globex").status == 200
    at_once = len(begun)
    may_end.set()
    assert {it.result() for it in [quiet, *flood[1:]]} == {200}
    assert at_once == 1 and begun[1] == "globex"


def streaming(sizes, has_counts=True, over=None):
    """A stream whose events have so many tokens each, and which then breaks or goes silent."""

    def stream(handler, body):
        handler.open_stream()
        handler.close_connection = True
        is_asked = has_counts and body["stream_options"].get("continuous_usage_stats")
        for index in range(body.get("n", 1)):
            for at, size in enumerate(sizes):
                usage = {"prompt_tokens": len(tokens(body))}
                usage["completion_tokens"] = sum(sizes[: at + 1])
                choice = {"index": index, "delta": {"content": HEX * size}}
                handler.data({"choices": [choice], **({"usage": usage} if is_asked else {})})
        return over.wait(30) if over else True

    return stream


def last_line(nodes, router, count=1):
    return eventually(lambda: nodes.logged(router)[count - 1 :], "the line")[-1]


@pytest.mark.parametrize("path", ["/v1/chat/completions", "/v1/messages"])
@pytest.mark.parametrize("sizes", [[1] * 30, [1, 1, 20, 1, 0, 7, 1]], ids=["single", "packed"])
def test_a_broken_stream_is_charged_as_its_engine_counted_it(nodes, path, sizes):
    router, _ = counting(nodes, lambda *_: None, on_request=streaming(sizes))
    answer = ask(router, tenant="acme", path=path, stream=True, max_tokens=999, **CHAT)
    assert answer.body.count(HEX) == sum(sizes) and "completion_tokens" not in answer.body
    line = last_line(nodes, router)
    assert (line["outcome"], line["output_tokens"]) == ("failed", sum(sizes))
    assert line["prompt_tokens"]["computed"] == len(TEXT) + 4


def test_so_is_a_cancelled_one_of_several_answers(nodes):
    over = threading.Event()
    router, _ = counting(nodes, on_request=streaming([1, 50], over=over))
    fields = {"stream": True, "n": 2, "max_tokens": 999}
    ask(router, TEXT, "acme", on_event=lambda it: len(it.events) == 4, **fields)
    line = last_line(nodes, router)
    over.set()
    assert (line["output_tokens"], line["prompt_tokens"]["computed"]) == (102, len(TEXT))


def test_a_client_that_asks_for_running_counts_gets_them(nodes):
    router, _ = counting(nodes, on_request=streaming([1, 5]))
    options = {"include_usage": True, "continuous_usage_stats": True}
    answer = ask(router, TEXT, "acme", stream=True, stream_options=options)
    assert [it["usage"]["completion_tokens"] for _, _, it in answer.events[:2]] == [1, 6]


@pytest.mark.parametrize("can_count", [True, False])
def test_without_running_counts_the_engine_is_asked_or_the_tenant_favoured(nodes, can_count):
    hooks = {"on_request": streaming([1] * 30, has_counts=False), "owner": "llamacpp"}
    router, _ = counting(nodes, tokenise if can_count else lambda *_: None, **hooks)
    ask(router, TEXT, "acme", stream=True, max_tokens=999)
    line = last_line(nodes, router)
    computed = line["prompt_tokens"]["computed"]
    assert line["output_tokens"] == 30
    assert computed == len(TEXT) if can_count else 0 < computed <= len(TEXT) / 8


def test_a_request_that_is_cancelled_before_any_count_is_charged_the_models_tokens(nodes):
    over = threading.Event()
    router, engine = counting(nodes, on_request=lambda *_: over.wait(30))
    assert ask(router, TEXT, "acme", timeout=2).status is None and engine.seen
    line = last_line(nodes, router)
    over.set()
    assert (line["outcome"], line["prompt_tokens"]["computed"]) == ("cancelled", len(TEXT))


def test_predicted_hits_are_in_the_models_tokens_too(nodes):
    """The engine gives no hits, so only the router's credit says that the prompt was cached."""
    router, _ = counting(nodes, reports_hits=False, has_events=False)
    send = partial(ask, router, tenant="acme", path="/v1/messages", max_tokens=1, **CHAT)
    sent = []

    def hits():
        sent.append(json.loads(send().body)["usage"])
        return sent[-1]["cache_read_input_tokens"]

    cached = eventually(hits, "credit")
    assert 0.9 * len(TEXT) < cached == len(TEXT) + 4 - sent[-1]["input_tokens"]
    assert last_line(nodes, router, len(sent))["prompt_tokens"]["fast"] == cached


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize("path", ["/v1/chat/completions", "/v1/messages"])
@pytest.mark.parametrize("computes", [True, False], ids=["computed", "only held"])
def test_a_request_that_moves_within_one_cache_saves_nothing_by_that(nodes, path, stream, computes):
    """With "only held", an earlier request had cached the prompt, and that is a saving."""

    def turn_down_once(handler, body):
        is_first = sum(len(it.seen) for it in engines) == (1 if computes else 2)
        if is_first:
            handler.rank.prefill(tokens(body), body.get("cache_salt"))
            for it in engines:
                it.ranks[0].cache |= handler.rank.cache
        return is_first and handler.reply({}, 503)

    router = nodes.router()
    engines = [nodes.engine(on_request=turn_down_once, tokens=tokens) for _ in range(2)]
    for engine in engines:
        nodes.bridge(engine)
    nodes.ready()
    options = {"stream_options": {"include_usage": True}} if stream and "chat" in path else {}
    send = partial(ask, router, path=path, stream=stream, max_tokens=2, **CHAT, **options)
    if not computes:
        assert send().status == 200
        eventually(lambda: credit(router, None, **CHAT), "credit")
    answer = send()
    assert answer.status == 200 and all(it.seen for it in engines)
    cached = int(re.findall(r'"(?:cached|cache_read_input)_tokens": ?(\d+)', answer.body)[-1])
    logged = last_line(nodes, router, 2 - computes)["prompt_tokens"]
    if computes:
        assert (cached, logged["fast"], logged["computed"]) == (0, 0, len(TEXT) + 4)
    else:
        assert cached == logged["fast"] > 0.9 * len(TEXT)
