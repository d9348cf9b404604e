"""What a bridge asks of its engine, and what it passes back."""

import random

from cluster import eventually
from fleet import ask, metric, status_of
from tenancy import open_salt


def serve(nodes, engine, *flags):
    router, bridge = nodes.router(), nodes.bridge(engine, *flags)
    nodes.ready()
    return router, bridge


def test_two_requests_with_one_id_have_their_own_in_the_engine(nodes):
    ids = []
    engine = nodes.engine(on_request=lambda handler, _: ids.append(handler.headers["x-request-id"]))
    router, _ = serve(nodes, engine)
    answers = [ask(router, [1], it, headers={"x-request-id": "1"}) for it in ("acme", "globex")]
    assert [it.headers["x-request-id"] for it in answers] == ["1", "1"]
    assert len(set(ids)) == 2 and all(it.startswith("1-") for it in ids)


def test_a_stream_keeps_the_fields_that_its_engine_moves_to_the_usage_event(nodes):
    trailing = {"system_fingerprint": "vllm-1", "timings": {"predicted_n": 2}}

    def answer(handler, _):
        handler.open_stream()
        handler.say("a")
        handler.say("b", "stop")
        handler.data({"choices": [], "usage": {"prompt_tokens": 1}, **trailing})
        return handler.close_stream()

    router, _ = serve(nodes, nodes.engine(on_request=answer))
    first, last, done = (data for _, _, data in ask(router, [1], stream=True).events)
    assert last == {"choices": [{"index": 0, "text": "b", "finish_reason": "stop"}], **trailing}
    assert (list(first), done) == (["choices"], "[DONE]")


def test_a_llama_cpp_that_may_idle_is_asked_nothing_that_wakes_it(nodes):
    paths = []
    engine = nodes.engine(owner="llamacpp", on_get=lambda handler: paths.append(handler.path))
    router, _ = serve(nodes, engine, "--let-engine-idle")
    paths.clear()
    eventually(lambda: paths.count("/health") >= 4, "some health checks")
    assert set(paths) <= {"/health", "/v1/models", "/props"}
    assert ask(router, [1]).status == 200


def test_a_bridge_does_not_join_with_an_engine_that_serves_nothing(nodes):
    router, _ = serve(nodes, nodes.engine())
    embedder = nodes.engine(model="embed", on_probe=lambda handler, _: handler.reply({}, 404))
    bridge = nodes.bridge(embedder)
    eventually(
        lambda: "serves no completions" in bridge.log() or "cannot try" in bridge.log(),
        "its reason",
    )
    assert bridge.says("serves no completions") and status_of(f"{bridge.admin}/ready") == 503
    assert bridge.name not in router.call("/status").text


def test_pages_of_one_token_cost_a_bridge_little_memory(nodes):
    engine, prompts, tokens = nodes.engine(owner="sglang"), 30, 32_000
    router, bridge = serve(nodes, engine, "--let-engine-idle")
    salt = open_salt(router, engine)

    def peak_bytes():
        with open(f"/proc/{bridge.pid}/status") as lines:
            return next(int(it.split()[1]) << 10 for it in lines if it.startswith("VmHWM"))

    before = peak_bytes()
    for number in range(prompts):
        event = {"type": "BlockStored", "block_size": 1, "medium": "GPU", "cache_salt": salt}
        event["block_hashes"] = list(range(number * tokens, (number + 1) * tokens))
        engine.ranks[0].publish(event | {"token_ids": random.choices(range(9000), k=tokens)})
        blocks = (number + 1) * tokens / 16
        eventually(lambda it=blocks: metric(bridge, "bridge_credited_blocks") == it, "its credit")
    assert (peak_bytes() - before) / (prompts * tokens) < 250
