"""Known bugs that keep a bridge from engines that are sound."""

import resource
import time

from cluster import request
from fleet import ask, known_bug, promise, promise_soon
from test_groups import await_meeting, member, workers
from test_stalls import bridged, has_answered, ids


@known_bug("slow_adapter_is_refused")
def test_a_prompt_is_answered_although_its_adapter_is_far_slower_than_the_model(nodes):
    """Short prompts show the adapter's rate first. The last takes 12 s in one step."""

    def slowly(handler, body):
        return body["model"] == "tuned" and handler.answer(body, len(body["prompt"]) / 500)

    router, _ = bridged(nodes, 1, adapters=["tuned"], on_request=slowly)
    for seed in range(2):
        assert has_answered(ask(router, ids(seed, 1100), model="tuned", stream=True), 4)
        for turn in range(10):
            assert has_answered(ask(router, ids(f"{seed} {turn}", 8000), stream=True), 4)
    answer = ask(router, ids(2, 6000), model="tuned", stream=True)
    promise(has_answered(answer, 4), answer.body)


@known_bug("unreachable_engine_has_no_bridge")
def test_an_engine_that_one_bridge_does_not_list_is_served_by_another(nodes):
    router, engines = nodes.router(), [nodes.engine(has_events=False) for _ in range(8)]
    for engine in engines[1:]:
        engine.thawed.clear()
    first = member(nodes, engines[:1]).answers("/ready")
    await_meeting([first, member(nodes, engines)])
    for engine in engines:
        engine.thawed.set()
    promise_soon(lambda: len(workers(router)) == 8, "every engine to be served", 10)


@known_bug("bridge_out_of_files_drops_engines")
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
        promise(has_answered(answer.result(), 400), answer.result().body[-200:])


@known_bug("engine_key_is_read_once")
def test_a_bridge_follows_a_change_of_its_engines_key(nodes):
    def check_key(handler, *_):
        is_wrong = handler.headers["authorization"] != f"Bearer {file.read_text()}"
        return handler.path.startswith("/v1") and is_wrong and handler.reply({}, 401)

    (file := nodes.folder / "engine.key").write_text("first")
    hooks = dict.fromkeys(["on_get", "on_probe", "on_request"], check_key)
    router, _ = bridged(nodes, 1, "--engine-key-file", file, **hooks)
    assert ask(router, [1]).status == 200
    file.write_text("second")
    promise_soon(lambda: ask(router, [1]).status == 200, "an answer", 10)


@known_bug("huge_number_waits_for_deadline")
def test_a_count_with_a_number_out_of_range_is_no_overload(nodes):
    router, _ = bridged(nodes, 1)
    body = b'{"messages": [{"role": "user", "content": "Hi"}], "temperature": 1e999}'
    answer = request(f"{router.url}/tokenize", body)
    promise(answer.status in (200, 400), answer.text)
