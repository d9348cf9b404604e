"""Known bugs that keep a bridge from engines that are sound."""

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
