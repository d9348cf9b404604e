"""Each rule for requests, at each endpoint that gives an engine work."""

import json

import pytest
from cluster import eventually, request
from fleet import ask
from test_tasks import Serving, serve

#: Each endpoint's least body for a text.
ENDPOINTS = {
    "/v1/completions": lambda it: {"prompt": it, "max_tokens": 2},
    "/v1/chat/completions": lambda it: chat(it),
    "/v1/messages": lambda it: chat(it),
    "/v1/responses": lambda it: {"input": it, "max_output_tokens": 16},
    "/v1/embeddings": lambda it: {"input": ["a", it]},
    "/v1/rerank": lambda it: {"query": "a", "documents": ["a", it]},
    "/infill": lambda it: {"input_prefix": it, "input_suffix": "a", "n_predict": 2},
}


def chat(text):
    return {"messages": [{"role": "user", "content": text}], "max_tokens": 2}


def send(router, path, text="a", tenant="acme", **more):
    return ask(router, tenant=tenant, path=path, **ENDPOINTS[path](text) | more)


def statuses(router, *arguments, **more):
    return {path: send(router, path, *arguments, **more).status for path in ENDPOINTS}


def everywhere(status):
    return dict.fromkeys(ENDPOINTS, status)


def test_half_an_emoji_and_a_byte_order_mark_are_mended(nodes):
    router = serve(nodes, engine := nodes.engine(Serving))
    for path, body in ENDPOINTS.items():
        sent = "\ufeff" + json.dumps(body("a\ud83d") | {"model": "coder"})
        assert request(router.url + path, sent.encode()).status == 200, path
        assert "a\ufffd" in json.dumps(engine.seen[-1], ensure_ascii=False), path


def test_no_request_goes_to_an_engine_with_less_than_the_names_window(nodes):
    router = serve(nodes, nodes.engine(Serving, window=16_384))
    nodes.bridge(small := nodes.engine(Serving, window=512))
    nodes.tried()
    for turn in range(8):
        assert statuses(router, f"{turn} ant" * 1000) == everywhere(200)
    assert not small.seen


def test_the_engine_gets_its_tenants_salt_and_no_priority(nodes):
    nodes.list_tenants("acme", "globex")
    router = serve(nodes, engine := nodes.engine(Serving))
    for path in ENDPOINTS:
        for tenant in ("acme", "globex"):
            assert send(router, path, "a", tenant, cache_salt="same", priority=-1).status == 200
        assert len({"same", *(it["cache_salt"] for it in engine.seen[-2:])}) == 3, path
        assert "priority" not in engine.seen[-1], path


@pytest.mark.parametrize(
    ("fields", "status"),
    [({"tenant": None}, 401), ({"model": "other"}, 404), ({"cache_salt": "a" * 100_000}, 400)],
    ids=["no key", "no such model", "long salt"],
)
def test_a_bad_request_reaches_no_engine(nodes, fields, status):
    nodes.list_tenants("acme")
    router = serve(nodes, engine := nodes.engine(Serving))
    assert statuses(router, **fields) == everywhere(status) and not engine.seen


def test_a_request_is_charged_by_the_engines_count(nodes):
    nodes.list_tenants(acme=f"requests_per_minute = {len(ENDPOINTS)}")
    router = serve(nodes, nodes.engine(Serving))
    assert statuses(router) == everywhere(200)
    eventually(lambda: len(nodes.logged(router)) == len(ENDPOINTS), "their lines")
    charged = {it["endpoint"]: sum(it["prompt_tokens"].values()) for it in nodes.logged(router)}
    assert charged == everywhere(20) | {"/v1/embeddings": 700, "/v1/rerank": 30}
    assert statuses(router) == everywhere(429)
