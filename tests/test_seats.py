"""How a bridge keeps a seat for quiet tenants in an engine that does not tell how many it has."""

import threading
import time

import pytest
from cluster import eventually
from fleet import ask, in_background, known_bug, promise
from test_stalls import bridged, ids


def shared_engine(nodes, count):
    """A vLLM with so many seats, which has served the quiet tenant. Probes need a seat too."""
    seats = threading.Semaphore(count)

    def take_a_seat(handler, body):
        handler.rank.waiting.add(threading.get_ident())
        with seats:
            return handler.answer(body)

    nodes.list_tenants("quiet", "busy")
    router, [engine] = bridged(nodes, 1, on_request=take_a_seat, on_probe=take_a_seat)
    assert ask(router, ids(0, 300), "quiet", stream=True).is_whole
    return router, engine


@pytest.mark.parametrize(
    "is_streamed",
    [True, pytest.param(False, marks=known_bug("long_answers_refuse_quiet"))],
    ids=["streamed", "unstreamed"],
)
def test_a_quiet_tenant_gets_a_seat_when_long_answers_first_fill_a_vllm(nodes, is_streamed):
    router, engine = shared_engine(nodes, 8)
    for seed in range(1, 11):
        in_background(
            lambda it=seed: ask(router, ids(it, 300), "busy", stream=is_streamed, max_tokens=999)
        )
    eventually(lambda: len(engine.seen) > 7, "the seats to fill")
    time.sleep(2)
    promise(ask(router, ids(11, 300), "quiet", stream=True).is_whole)


def test_streams_that_are_held_back_in_an_engine_with_room_are_whole_and_run_once(nodes):
    (router, engine), answers = shared_engine(nodes, 64), []

    def read(seed):
        answers.append(ask(router, ids(seed, 300), "busy", stream=True, max_tokens=200))

    for thread in [in_background(read, seed) for seed in range(1, 13)]:
        thread.join()
    assert [it.is_whole for it in answers] == [True] * 12
    assert len(engine.seen) == 13
