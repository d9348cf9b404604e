"""A bridge's own troubles, which must not be taken for its engine's."""

import resource
import time

from cluster import eventually, request
from fleet import ask
from test_stalls import bridged, has_answered, ids


def test_a_bridge_that_can_open_no_file_does_not_take_its_engine_for_dead(nodes, pool):
    router, _ = bridged(nodes, 1)
    bridge = nodes["bridge-0"]
    limits = resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    answers = []
    # Each lasts for 8 s, so the bridge's idle connections are soon used up.
    for seed in range(12):
        answers.append(pool.submit(ask, router, ids(seed, 300), stream=True, max_tokens=400))
        time.sleep(0.5)
    resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE, limits)
    for answer in answers:
        assert has_answered(answer.result(), 400), answer.result().body[-200:]


def test_a_bridge_follows_a_change_of_its_engines_key(nodes):
    def check_key(handler, *_):
        is_wrong = handler.headers["authorization"] != f"Bearer {file.read_text()}"
        return handler.path.startswith("/v1") and is_wrong and handler.reply({}, 401)

    (file := nodes.folder / "engine.key").write_text("first")
    hooks = dict.fromkeys(["on_get", "on_probe", "on_request"], check_key)
    router, _ = bridged(nodes, 1, "--engine-key-file", file, **hooks)
    assert ask(router, [1]).status == 200
    file.write_text("second")
    eventually(lambda: ask(router, [1]).status == 200, "an answer")


def test_a_count_with_a_number_out_of_range_is_no_overload(nodes):
    router, _ = bridged(nodes, 1)
    body = b'{"messages": [{"role": "user", "content": "Hi"}], "temperature": 1e999}'
    answer = request(f"{router.url}/tokenize", body)
    assert answer.status in (200, 400), answer.text


def test_a_bridge_that_can_open_no_file_keeps_its_unstreamed_answers(nodes, pool):
    router, [engine] = bridged(nodes, 1)
    bridge = nodes["bridge-0"]
    answer = pool.submit(ask, router, ids(0, 300), max_tokens=300, logprobs=1)
    eventually(lambda: engine.seen, "the answer to begin")
    limits = resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    for seed in range(1, 9):
        pool.submit(ask, router, ids(seed, 300), max_tokens=200, logprobs=1)
    assert has_answered(answer.result(), 300), answer.result().body
    resource.prlimit(bridge.pid, resource.RLIMIT_NOFILE, limits)
    assert [it["max_tokens"] for it in engine.seen].count(300) == 1
