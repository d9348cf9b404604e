"""Embeddings, reranking, `/detokenize` and `/infill`."""

import json

import pytest
from clients import bearer
from cluster import eventually
from engine import Engine
from fleet import ask, metric
from test_isolation import owner

BODIES = {
    "/v1/embeddings": {"input": ["a", "b"]},
    "/v1/rerank": {"query": "a", "documents": ["b"]},
    "/detokenize": {"tokens": [1, 2]},
    "/infill": {"input_prefix": "a", "input_suffix": "b", "n_predict": 9},
}
REPLIES = {
    "/v1/embeddings": {"data": [{"embedding": [0.1]}], "usage": {"prompt_tokens": 700}},
    "/v1/rerank": {"results": [{"index": 0}], "usage": {"total_tokens": 30}},
    "/detokenize": {"prompt": "ab"},
    "/infill": {"content": "c", "stop": True, "tokens_evaluated": 20, "tokens_predicted": 7},
}


class Serving(Engine):
    """It serves only its `paths`."""

    paths = ("/v1/completions", "/v1/chat/completions", *REPLIES)
    #: What vLLM says of its prefix cache.
    caches = True

    def on_request(self, handler, body):
        if handler.path not in self.paths:
            return handler.reply({}, 501 if self.owner == "llamacpp" else 404)
        if handler.path == "/v1/embeddings" and not handler.is_clients:
            cached = handler.rank.prefill(body["input"], body.get("cache_salt"))
            usage = {"prompt_tokens": len(body["input"])}
            usage["prompt_tokens_details"] = {"cached_tokens": cached} if self.caches else None
            return handler.reply(REPLIES[handler.path] | {"usage": usage})
        return handler.path in REPLIES and handler.reply(REPLIES[handler.path])

    on_probe = on_request

    def metrics(self):
        info = f'vllm:cache_config_info{{enable_prefix_caching="{self.caches}"}} 1\n'
        return super().metrics() + info.encode()


def serve(nodes, *engines, flags=()):
    router = nodes.router()
    for engine in engines:
        nodes.bridge(engine, *flags)
    nodes.ready()
    return router


def send(router, path, tenant="acme", **more):
    return ask(router, tenant=tenant, path=path, **BODIES.get(path, BODIES["/v1/rerank"]) | more)


def test_each_reaches_the_engine_with_its_tenants_salt_and_is_logged(nodes):
    nodes.list_tenants("acme", "globex")
    engine = nodes.engine(Serving)
    router = serve(nodes, engine)
    for path, reply in REPLIES.items():
        assert (
            send(router, path, None).status == 401 and send(router, path, model="x").status == 404
        )
        answer = send(router, path, priority=-1, cache_salt="same")
        assert (answer.status, json.loads(answer.body), answer.worker) == (200, reply, "bridge-0")
        send(router, path, "globex", cache_salt="same")
        ours, theirs = engine.seen[-2:]
        assert ours.pop("cache_salt") not in (theirs["cache_salt"], "same")
        assert ours == BODIES[path] | {"model": "coder"}
    lines = [it for it in nodes.logged(router) if it["tenant"] == "globex"]
    logged = [
        (it["endpoint"], it["prompt_tokens"]["computed"], it["output_tokens"]) for it in lines
    ]
    assert logged == list(zip(REPLIES, [700, 30, 0, 20], [0, 0, 0, 7], strict=True))
    assert [send(router, path).status for path in ["/rerank", "/v2/rerank"]] == [200, 200]
    assert send(router, "/v1/embeddings", lora=[{"id": 0}]).status == 400
    assert send(router, "/v1/embeddings", model=7).status == 400


def test_they_count_against_a_tenants_limits(nodes):
    nodes.list_tenants(few="requests_per_minute = 2", small="computed_tokens_per_minute = 1000")
    router = serve(nodes, nodes.engine(Serving))
    assert [send(router, it, "few").status for it in list(BODIES)[1:]] == [200, 200, 429]
    assert [send(router, "/v1/embeddings", "small").status for _ in range(3)] == [200, 200, 429]


def test_a_request_finds_the_one_engine_that_serves_it_or_is_told_that_none_does(nodes, pool):
    plain = [nodes.engine(Serving, paths=["/v1/completions"]) for _ in range(3)]
    router = serve(nodes, *plain, nodes.engine(Serving, paths=["/v1/completions", "/infill"]))
    answers = pool.map(lambda it: send(router, "/infill", input_prefix=str(it)), range(20))
    assert {(it.status, it.worker) for it in answers} == {(200, "bridge-3")}
    for _ in range(2):
        refused = send(router, "/v1/embeddings")
        assert refused.status == 400 and "no engine of `coder` serves /v1/emb" in refused.body
    assert ask(router, [1]).status == 200


def test_one_clients_odd_request_takes_no_task_from_others(nodes):
    def refuse_odd(handler, body):
        return (
            handler.reply({}, 501) if "odd" in body else Serving.on_request(engine, handler, body)
        )

    engine = nodes.engine(Serving, on_request=refuse_odd)
    router = serve(nodes, engine)
    assert send(router, "/v1/embeddings", odd=True).status == 501
    assert send(router, "/v1/embeddings").status == 200


@pytest.mark.parametrize(
    ("path", "settings", "verdict"),
    [
        ("/v1/embeddings", {"caches": False}, "honoured"),
        ("/v1/embeddings", {}, "honoured"),
        ("/v1/embeddings", {"honours_salts": False}, "ignored"),
        ("/v1/embeddings", {"caches": False, "is_backed": True}, "backed"),
        ("/v1/rerank", {"caches": False}, "honoured"),
        ("/v1/rerank", {}, "unproven"),
    ],
)
def test_an_engine_that_only_scores_joins_and_is_shared_only_if_that_is_safe(
    nodes, path, settings, verdict
):
    nodes.list_tenants("acme", "globex")
    engine = nodes.engine(Serving, paths=[path], has_events=False, **settings)
    router = serve(nodes, engine, flags=owner(nodes, "acme"))
    assert metric(nodes["bridge-0"], f'bridge_salt_check{{result="{verdict}"}}') == 1
    statuses = [send(router, path, tenant).status for tenant in ["acme", "globex"]]
    assert statuses == [200, 200 if verdict == "honoured" else 403]
    if verdict == "honoured":
        refused = ask(router, [1], "acme")
        assert refused.status == 400 and "serves completions or chats" in refused.body


def test_sglang_ranks_with_a_language_model_only_for_its_one_tenant(nodes):
    nodes.list_tenants("acme")
    engine = nodes.engine(Serving, owner="sglang")
    router = serve(nodes, engine)
    assert send(router, "/v1/rerank").status == 403 and not engine.seen
    nodes["bridge-0"].restart("--tenant", "acme")
    eventually(lambda: send(router, "/v1/rerank").status == 200, "its own tenant's ranking")


@pytest.mark.parametrize("is_whole", [True, False])
def test_an_infill_streams_and_a_broken_one_ends_with_an_error(nodes, is_whole):
    def stream(handler, body):
        assert {"content", "stop", "tokens_predicted"} <= set(body["response_fields"])
        handler.open_stream()
        for word in "ab":
            handler.data({"content": word, "stop": False})
        is_whole and handler.data(REPLIES["/infill"])
        handler.write("")
        return True

    router = serve(nodes, nodes.engine(Serving, owner="llamacpp", on_request=stream))
    answer = send(router, "/infill", None, stream=True, response_fields=["content"])
    said = [data.get("content", "error") for _, _, data in answer.events]
    assert said == ["a", "b", "c" if is_whole else "error"]
    eventually(lambda: nodes.logged(router), "its line")
    assert nodes.logged(router)[0]["output_tokens"] == (7 if is_whole else 2)


def test_an_editors_infills_stay_with_the_engine_that_has_its_context(nodes):
    engines = (nodes.engine(Serving, owner="llamacpp") for _ in range(3))
    router = serve(nodes, *engines, flags=["--engine-owner=default"])
    for editor in range(4):
        extra = [{"filename": "a", "text": f"{editor} " * 20_000}]
        turns = (send(router, "/infill", None, input_extra=extra, input_prefix=it) for it in "abcd")
        assert len({it.worker for it in turns}) == 1


def test_stand_ins_serve_none_of_them(router):
    for path, body in BODIES.items():
        answer = ask(router, path=path, headers=bearer(), **body)
        assert answer.status == 400 and path in answer.body
