"""Open bugs in what becomes of a single request or command."""

import threading

from clients import quillpath
from cluster import eventually
from fleet import ask, known_bug, promise
from test_moved_streams import CHAT, LONG, fleet
from test_stalls import bridged, has_answered, ids
from test_translation import answering, calling, endings


def held_stream(nodes, pool, **fields):
    """A rig, and a stream whose first engine stops once the client has had some of it."""

    def on_token(handler, _, tokens):
        if tokens == 20 and not rig.cut:
            rig.cut.append(handler.engine)
            is_over.wait()

    is_over, has_begun = threading.Event(), threading.Event()
    rig = fleet(nodes, LONG, token_time=0.005, on_token=on_token)
    nodes.callback(is_over.set)
    stream = pool.submit(ask, rig.router, on_event=lambda _: has_begun.set(), **CHAT | fields)
    eventually(lambda: rig.cut and has_begun.is_set(), "the stream's start")
    return rig, stream


@known_bug("bound_streams_cannot_move")
def test_a_sampled_stream_with_a_grammar_outlives_its_bridge(nodes, pool):
    rig, stream = held_stream(nodes, pool, response_format={"type": "json_object"})
    rig.bridges[rig.engines.index(rig.cut[0])].kill()
    assert stream.result().is_whole or "event: error" in stream.result().body
    promise(stream.result().is_whole)


@known_bug("whole_call_before_stop_looks_cut")
def test_a_whole_call_before_a_stop_string_is_finished_on_an_engine_without_ids(nodes):
    call = calling('{"path": "a"}')
    router = answering(nodes, call, finish="tool_calls", owner="sglang", matched_stop="END")
    assert endings(router, ["OTHER"]) == ("tool_use", "completed")
    promise(endings(router, ["END"]) == ("tool_use", "completed"))


@known_bug("engine_stream_dies_with_router")
def test_an_engines_stream_can_be_resumed_once_its_router_has_died(nodes, pool):
    rig, stream = held_stream(nodes, pool)
    rig.router.kill()
    last = stream.result().events[-1][1]
    promise(last, "its events have no ids")
    rig.router.start(), nodes.ready()
    rest = ask(rig.router, headers={"last-event-id": last}, **CHAT)
    promise(stream.result().text + rest.text == LONG)


@known_bug("two_cut_links_refuse_beside_idle_engine")
def test_a_request_that_loses_two_bridges_by_chance_is_answered_by_a_third(nodes, pool):
    def hold(handler, _):
        if len(held) < 2:
            held.append(handler.engine)
            return is_over.wait()

    held, is_over = [], threading.Event()
    router, engines = bridged(nodes, 3, on_request=hold)
    nodes.callback(is_over.set)
    answer = pool.submit(ask, router, ids(1, 300))
    for turn in range(2):
        eventually(lambda it=turn: len(held) > it, "an engine to get it")
        nodes.of("bridge")[engines.index(held[turn])].kill()
    assert answer.result().status in (200, 502)
    promise(has_answered(answer.result(), 4), answer.result().body)


def test_a_purge_of_a_misspelt_key_fails_without_a_tenants_file(nodes):
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert ask(router, [1] * 40, "acme").status == 200
    assert quillpath("purge", "sk-acme-1", "--admin", router.admin).returncode == 0
    slip = quillpath("purge", "sk-amce-1", "--admin", router.admin)
    assert slip.returncode == 1


@known_bug("sliced_prompt_has_no_keep_alives")
def test_a_stream_gets_keep_alives_while_its_prompt_is_sliced(nodes):
    def compute(handler, body):
        handler.open_stream()
        for end in range(0, len(body["prompt"]), 4000):
            handler.write(": keep-alive\n\n")
            handler.rank.prefill(body["prompt"][: end + 4000], body.get("cache_salt"))
        handler.say("w0 ", "length")
        return handler.close_stream()

    router, [engine] = bridged(nodes, 1, pace=4000)
    assert ask(router, ids(1, 300)).status == 200
    engine.on_request = compute
    answer = ask(router, ids(2, 100_000), stream=True)
    assert has_answered(answer, 1), answer.body
    promise(answer.began < 15, answer.began)
