"""Which version of the weights answers a session."""

import time
from concurrent.futures import wait

import pytest
from cluster import eventually
from fleet import ask, promise, status_of


def version(nodes, name, percent=None):
    share = [] if percent is None else ["--session-percent", percent]
    bridge = nodes.bridge(nodes.engine(), "--weights-version", name, *share)
    nodes.ready()
    return bridge


def sessions_of(router, bridge):
    answers = {it: ask(router, [1000 + it] * 40, max_tokens=1) for it in range(100)}
    return {number for number, it in answers.items() if it.worker == bridge.name}


def test_a_version_that_was_stopped_takes_nothing_from_the_next(nodes):
    router = nodes.router()
    version(nodes, "v1")
    ended = version(nodes, "v2", 60)
    ended.stop()
    staying = version(nodes, "v3", 50)
    time.sleep(1)
    before = sessions_of(router, staying)
    ended.argv[-4:] = ["--weights-version", "v1"]
    ended.start()
    nodes.ready()
    time.sleep(1)
    moved = before - sessions_of(router, staying)
    promise(not moved, f"{len(moved)} of {len(before)}")


@pytest.mark.parametrize("seconds", [0.7, 3.5])
def test_a_dead_versions_sessions_are_served_by_a_router_that_stalls_now_and_then(nodes, seconds):
    router = nodes.router()
    version(nodes, "old")
    version(nodes, "new", 100).kill()
    eventually(lambda: ask(router, [1] * 40).status == 200, "the session to be lent")
    with router.paused():
        time.sleep(seconds)
    time.sleep(1)
    answer = ask(router, [1] * 40)
    promise(answer.status == 200, answer)


def test_so_they_are_if_it_stalls_just_as_that_version_dies(nodes, pool):
    router = nodes.router()
    old = version(nodes, "old")
    version(nodes, "new", 100).kill()
    answer = pool.submit(ask, router, [1] * 40)
    while not answer.done():
        with router.paused():
            time.sleep(0.6)
        wait([answer], 1.5)
    assert answer.result().worker == old.name, answer.result()


def test_a_reset_link_does_not_give_a_versions_sessions_other_weights(nodes, pool):
    inner = nodes.address()
    proxy = nodes.proxy(inner)
    router = nodes.router("--advertise", proxy.address, listen=inner)
    nodes.bridge(nodes.engine(), "--weights-version", "old", "--routers", inner)
    flags = ["--weights-version", "new", "--session-percent", 100, "--routers", proxy.address]
    new = nodes.bridge(nodes.engine(), *flags)
    nodes.ready()
    eventually(lambda: ask(router, [1] * 40).worker == new.name, "the new version")
    time.sleep(1)
    asked = pool.submit(ask, router, [1] * 40, max_tokens=50)
    time.sleep(0.3)
    proxy.reset()
    answers = [ask(router, [1] * 40, max_tokens=1) for _ in range(20)] + [asked.result()]
    workers = [it.worker for it in answers if it.status == 200]
    promise(set(workers) == {new.name}, workers)


def test_a_step_that_outlasts_a_requests_wait_does_not_give_it_other_weights(nodes):
    router, slow = nodes.router(), nodes.engine()
    version(nodes, "old")
    new = nodes.bridge(slow, "--weights-version", "new", "--session-percent", 100)
    nodes.ready()
    assert ask(router, [1] * 40).worker == new.name
    slow.ranks[0].awake.clear()
    eventually(lambda: status_of(f"{new.admin}/ready") == 503, "the step to be noticed")
    during = ask(router, [1] * 40)
    slow.ranks[0].awake.set()
    nodes.ready()
    assert during.status in (200, 429, 503) and ask(router, [1] * 40).worker == new.name
    promise(during.status != 200, during.worker)


def test_a_request_that_comes_as_its_version_falls_silent_waits_for_it(nodes, pool):
    router, _ = nodes.router(), version(nodes, "old")
    new = version(nodes, "new", 100)
    assert ask(router, [1] * 40).worker == new.name
    with new.paused():
        asked = [time.sleep(0.05) or pool.submit(ask, router, [1] * 40) for _ in range(70)]
    assert {(it.result().status, it.result().worker) for it in asked} == {(200, new.name)}
