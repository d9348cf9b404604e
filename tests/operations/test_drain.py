"""`quillpath drain`, which takes one worker or engine out and puts it back."""

import itertools
import json
import signal
import subprocess
import threading
from contextlib import contextmanager

import pytest
from cluster import binary, eventually
from engine import words
from fleet import ask, repeating
from test_groups import pair_before

NUMBERS = itertools.count(1)


def run(*argv):
    return subprocess.run([binary(), *map(str, argv)], capture_output=True, text=True, timeout=90)


def drain(router, name, *flags):
    ended = run("drain", name, "--admin", router.admin, *flags)
    assert ended.returncode == 0, ended.stderr


def states(router):
    return {it["name"]: it["state"] for it in router.call("/status").json()["nodes"]}


def await_state(router, name, state):
    router.answers("/ready")
    eventually(lambda: states(router).get(name) == state, f"{name} to be {state}")


def servers(router, count=24):
    answers = [ask(router, [next(NUMBERS)] * 64, max_tokens=1) for _ in range(count)]
    assert all(it.is_whole for it in answers), answers
    return {it.worker for it in answers}


def test_a_worker_is_drained_and_put_back_under_load_and_no_answer_suffers(nodes):
    routers = [nodes.router()]
    routers.append(nodes.router("--join", routers[0].listen))
    workers = [nodes.worker("--decode-tokens-per-s=100") for _ in range(2)]
    nodes.ready()
    answers, first = [], ask(routers[0], [7] * 3200, max_tokens=40)
    (other,) = {it.name for it in workers} - {first.worker}

    def sender(router):
        return lambda: answers.append(ask(router, [7] * 3200, max_tokens=40, stream=True))

    with repeating(*map(sender, routers * 3)):
        eventually(lambda: len(answers) > 6, "some answers")
        drain(routers[0], first.worker)
        assert [servers(it) for it in routers] == [{other}] * 2
        assert "draining" in run("status", "--admin", routers[0].admin).stdout
        drain(routers[1], first.worker, "--undo")
        drain(routers[1], other)
        assert servers(routers[0]) == {first.worker}
    assert {(it.is_whole, it.text) for it in answers} == {(True, first.text)}


def test_it_waits_for_an_engines_answer_that_another_router_has(nodes, pool):
    def on_request(handler, body):
        if body.get("user"):
            has_begun.set()
            may_end.wait(60)

    has_begun, may_end = threading.Event(), threading.Event()
    nodes.callback(may_end.set)
    asked = nodes.router()
    other = nodes.router("--join", asked.listen)
    bridge = nodes.bridge(nodes.engine(on_request=on_request))
    nodes.tried()
    answer = pool.submit(ask, other, [1], max_tokens=4, user="held", return_more=True)
    assert has_begun.wait(30)
    ended = run("drain", bridge.name, "--admin", asked.admin, "--wait-s=2")
    assert ended.returncode == 1 and "The order stands" in ended.stderr, ended.stderr
    may_end.set()
    drain(asked, bridge.name)
    assert answer.result().text == "".join(words(4))
    assert bridge.answers("/ready").call("/engines").json()[0]["state"] == "drained"


@pytest.mark.parametrize("role", ["worker", "bridge"])
def test_a_drain_outlasts_restarts_of_everything_until_it_is_undone(nodes, role):
    router = nodes.router()
    start = nodes.worker if role == "worker" else lambda: nodes.bridge(nodes.engine())
    drained, other = start(), start()
    nodes.tried()
    drain(router, drained.name)
    for node in nodes.nodes:
        node.kill()
    for node in nodes.nodes:
        node.start()
    await_state(router, drained.name, "draining")
    await_state(router, other.name, "live")
    assert servers(router) == {other.name}

    drained.stop()
    await_state(router, drained.name, None)
    drain(router, drained.name, "--undo")
    drained.start()
    await_state(router, drained.name, "live")


def test_an_engine_stays_drained_when_another_bridge_of_its_group_takes_it(nodes):
    engine = nodes.engine(rank_count=2)
    router, serving, spare = pair_before(nodes, nodes.engine())
    (post,) = serving.call("/engines").json()
    drain(router, post["url"] + "/v1")
    serving.stop(signal.SIGKILL)
    heir = post["name"].replace(serving.name, spare.name)
    await_state(router, heir, "draining")
    drain(router, heir, "--undo")
    assert servers(router, 1) == {heir}

    ranked = nodes.bridge(engine).name
    for rank in (0, 1):
        await_state(router, f"{ranked}.{rank}", "live")
    drain(router, ranked)
    assert servers(router) == {heir}


def test_it_waits_for_the_bridge_that_is_handing_the_engine_over(nodes, pool):
    def on_request(handler, body):
        if body.get("user"):
            has_begun.set()
            may_end.wait(60)

    has_begun, may_end = threading.Event(), threading.Event()
    nodes.callback(may_end.set)
    router, serving, spare = pair_before(nodes, nodes.engine(on_request=on_request))
    (post,) = serving.call("/engines").json()
    answer = pool.submit(ask, router, [1], max_tokens=4, user="held", return_more=True)
    assert has_begun.wait(30)
    serving.process.terminate()
    heir = post["name"].replace(serving.name, spare.name)
    await_state(router, heir, "live")
    for name in (heir, post["url"]):
        ended = run("drain", name, "--admin", router.admin, "--wait-s=1")
        assert ended.returncode == 1 and "The order stands" in ended.stderr, ended
    may_end.set()
    drain(router, post["url"])
    assert answer.result().text == "".join(words(4))


def test_it_fails_for_a_name_of_no_worker_and_for_a_worker_that_does_not_answer(nodes):
    router, worker, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    for name in ("worker", "worker-7", store.name):
        ended = run("drain", name, "--admin", router.admin)
        assert ended.returncode == 1 and "no worker or engine" in ended.stderr, ended.stderr
    with worker.paused():
        ended = run("drain", worker.name, "--admin", router.admin, "--wait-s=1")
        assert ended.returncode == 1 and "The order stands" in ended.stderr, ended.stderr
    await_state(router, worker.name, "draining")


@contextmanager
def up_in(folder, *flags):
    argv = [binary(), "up", "--dir", folder, "--port=0", *flags]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert "nodes are ready" in process.stdout.readline()
            yield json.loads((folder / "cluster.json").read_text())["nodes"]
        finally:
            process.terminate()


@pytest.mark.parametrize("kind", ["engine", "cells"])
def test_up_starts_again_with_a_cells_only_worker_drained(nodes, tmp_path, kind):
    folder, name = tmp_path / "cluster", "b-worker-0"
    flags = ["--cells=a,b", "--workers=1", "--stores=0", "--profile=light"]
    if kind == "engine":
        name = f"http://{nodes.engine().address}"
        flags = [f"--engines={name}"]
    for order in ([], ["--undo"]):
        with up_in(folder, *flags) as listed:
            router = [it["admin"] for it in listed if it["role"] == "router"][-1]
            if order:
                eventually(
                    lambda it=router: "draining" in run("status", "--admin", it).stdout, "it"
                )
            ended = run("drain", name, "--dir", folder, *order)
            assert ended.returncode == 0, ended.stderr
