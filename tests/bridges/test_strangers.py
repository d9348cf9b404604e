"""After a silence an engine may be another, and a pass lasts only while it is earned again."""

import threading
import time

import pytest
from cluster import eventually
from engine import Engine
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


def test_an_owned_llama_cpp_serves_after_a_silence_with_no_trials_prompt(nodes):
    lengths = []
    engine = nodes.engine(**LLAMA, on_probe=lambda _, it: lengths.append(len(it.get("prompt", ""))))
    router, bridge = serve(nodes, engine, "--let-engine-idle", owned_by="acme")
    eventually(lambda: statuses(router) == [200, 403], "the owner to be served")
    fall_silent(engine, bridge)
    lengths.clear()
    engine.thawed.set()
    eventually(lambda: statuses(router) == [200, 403], "the owner to be served again")
    assert max(lengths, default=0) < 100


class Embedder(Engine):
    """It has no cache. While a client's request is open, new prompts wait and repeats do not."""

    last, is_busy, repeats, released = None, False, 0, None

    def on_request(self, handler, body):
        if handler.path != "/v1/embeddings":
            return handler.reply({}, 500 if "completions" in handler.path else 501)
        if handler.is_clients:
            self.is_busy = True
            self.released.wait(90)
        elif self.is_busy and len(body["input"]) > 1:
            is_repeat, self.last = body["input"] == self.last, body["input"]
            self.repeats += is_repeat
            time.sleep(0 if is_repeat else 0.6)
        usage = {"prompt_tokens": len(body["input"]), "total_tokens": len(body["input"])}
        return handler.reply({"data": [{"embedding": [0.1]}], "usage": usage})

    on_probe = on_request


def test_a_trial_that_waits_behind_clients_turns_nobody_away(nodes, pool):
    engine = nodes.engine(Embedder, **LLAMA, seats=4, released=threading.Event())
    router, _ = serve(nodes, engine)

    def embed(tenant):
        return ask(router, tenant=tenant, path="/v1/embeddings", model="coder", input="a").status

    def is_served():
        engine.released.set()
        return embed("globex") == 200

    eventually(is_served, "a pass", 60)
    engine.is_busy = False
    engine.released.clear()
    held = pool.submit(embed, "acme")
    try:
        # Three repeats are enough for a verdict, and the fourth shows that they are judged.
        eventually(lambda: engine.repeats > 3, "a routine trial", 60)
    finally:
        engine.released.set()
    assert [held.result(), embed("globex"), embed("acme")] == [200] * 3


class HiddenCache(Engine):
    """Its embeddings hit and do not say so. While a client's completion is open, they all wait."""

    last, is_busy, repeats = None, False, 0

    def on_request(self, handler, body):
        if "rerank" in handler.path:
            return handler.reply({}, 501)
        if handler.path != "/v1/embeddings":
            self.is_busy |= handler.is_clients
            return None
        is_repeat, self.last = body["input"] == self.last, body["input"]
        self.repeats += is_repeat and self.is_busy
        time.sleep(0 if is_repeat and not self.is_busy else 0.6)
        usage = {"prompt_tokens": len(body["input"]), "total_tokens": len(body["input"])}
        return handler.reply({"data": [{"embedding": [0.1]}], "usage": usage})

    on_probe = on_request


def test_a_trial_whose_repeats_wait_behind_clients_gives_no_pass(nodes, pool):
    engine = nodes.engine(HiddenCache, **LLAMA, seats=4, token_time=0.05)
    router, _ = serve(nodes, engine)
    nodes.tried()

    def embed():
        return ask(router, tenant="acme", path="/v1/embeddings", model="coder", input="a").status

    assert embed() == 403
    over = threading.Event()
    long = {"max_tokens": 4000, "stream": True, "on_event": lambda _: over.is_set()}
    stream = pool.submit(ask, router, tokens(20), "acme", **long)
    try:
        eventually(lambda: engine.repeats > 4, "a routine trial", 60)
        assert embed() == 403 and not stream.done()
    finally:
        over.set()
