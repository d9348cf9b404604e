"""A bridge that finds its engines by a pod selector."""

import hashlib
import time

import pytest
from api_servers import api_server
from cluster import eventually
from engine import Engine
from fleet import ask, credit, own_host
from test_groups import await_meeting

PORT, EVENTS, REPLAY = 12_000, 12_008, 12_016
WITH_EVENTS = [
    f"--engine-events=tcp://{{host}}:{EVENTS}",
    f"--engine-replay=tcp://{{host}}:{REPLAY}",
]
ANN, BOB = (hashlib.sha256(it).hexdigest()[:16] for it in (b"sk-ann-1", b"sk-bob-1"))


@pytest.fixture
def api(nodes):
    return api_server(nodes)


def engine_at(nodes, host=None, **settings):
    host = host or own_host()
    engine = Engine(*(f"{host}:{port}" for port in (PORT, EVENTS, REPLAY)), **settings)
    engine.host = host
    nodes.callback(engine.stop)
    return engine.start()


def bridge_of(nodes, api, *flags, user="bridge"):
    usual = ["--engine-selector=app=vllm", f"--engine-port={PORT}"]
    return nodes.node("bridge", [*usual, f"--kubeconfig={api.kubeconfig(user)}"], flags)


def workers(router, state="live"):
    return {it["name"] for it in router.call("/status").json()["nodes"] if it["state"] == state}


def await_pods(nodes, *pods, state="live"):
    """Waits until just these are in that state, and returns their workers. A router calls a worker
    live in the second before its model is defined, so a bridge must say that it serves, too."""
    router = nodes["router-0"]

    def serving():
        bridges = (it.answers("/live") for it in nodes.of("bridge") if it.is_running)
        posts = (post for it in bridges for post in it.call("/engines").json())
        return {it["name"] for it in posts if it["state"] == "serving"}

    def match():
        names = workers(router, state)
        found = sorted(it.split("-", 2)[2].rsplit("-", 1)[0] for it in names)
        return found == sorted(pods) and (state != "live" or names <= serving()) and [names]

    router.answers("/ready")
    return eventually(match, f"{pods} to be {state}")[0]


def test_only_ready_pods_with_the_labels_get_work(nodes, api, pool):
    router, engines = nodes.router(), [engine_at(nodes) for _ in range(3)]
    api.add("first", engines[0].host)
    api.add("second", engines[1].host, is_ready=False)
    api.add("foreign", engines[2].host, app="other")
    bridge_of(nodes, api, *WITH_EVENTS)
    [first] = await_pods(nodes, "first")
    prompt = [7] * 640
    assert ask(router, prompt).worker == first
    eventually(lambda: credit(router, prompt), "its credit")

    stream = pool.submit(ask, router, [1], max_tokens=150, stream=True)
    eventually(lambda: len(engines[0].seen) == 2, "the stream")
    api.set_status("first", engines[0].host, False)
    await_pods(nodes, "first", state="draining")
    api.set_status("second", engines[1].host, True)
    [second] = await_pods(nodes, "second")
    assert {ask(router, [7] * 320).worker for _ in range(8)} == {second}
    assert stream.result().is_whole

    api.set_status("first", engines[0].host, True)
    await_pods(nodes, "first", "second")
    assert first in {it["node"] for it in router.holders("default", prompt)}
    assert len(engines[0].seen) == 2 and not engines[2].seen


@pytest.mark.parametrize("how", ["terminate", "remove"])
def test_a_deleted_pod_finishes_its_answers_and_leaves(nodes, api, pool, how):
    router, old, new = nodes.router(), engine_at(nodes), engine_at(nodes)
    api.add("old", old.host)
    bridge_of(nodes, api)
    [name] = await_pods(nodes, "old")
    stream = pool.submit(ask, router, [1], max_tokens=150, stream=True)
    eventually(lambda: old.seen, "the stream")
    getattr(api, how)("old")
    api.add("new", new.host)
    await_pods(nodes, "new")
    assert [ask(router, [1]).status for _ in range(8)] == [200] * 8
    assert stream.result().is_whole and len(old.seen) == 1
    gone = lambda: [(it["name"], it["state"]) for it in router.call("/status").json()["gone"]]  # noqa: E731
    eventually(lambda: gone() == [(name, "left")], "its worker to leave")


def test_a_new_pod_at_an_old_address_gets_no_credit_and_no_old_jobs(nodes, api, pool):
    """The engine stays up, so only the pod's UID shows the change."""
    router, engine, prompt = nodes.router(), engine_at(nodes), [7] * 640
    api.add("vllm-0", engine.host)
    bridge_of(nodes, api)
    [old] = await_pods(nodes, "vllm-0")
    assert ask(router, prompt).status == 200
    eventually(lambda: credit(router, prompt), "its credit")
    stream = pool.submit(ask, router, [1], max_tokens=2500, stream=True)
    eventually(lambda: len(engine.seen) == 2, "the stream")
    api.remove("vllm-0"), api.add("vllm-0", engine.host)
    eventually(lambda: workers(router) - {old}, "the new pod")
    assert not stream.result().is_whole
    assert not router.holders("default", prompt)
    assert ask(router, prompt).worker not in (old, None)


def test_a_new_pod_is_tried_for_itself(nodes, api):
    router, host = nodes.router(), own_host()
    bridge_of(nodes, api, f"--engine-owner={ANN}")
    # Routers expect the first pod back, so a tenant that only it could serve is told to try again.
    for pod, honours, expected in [("a", True, 200), ("b", False, 503), ("c", True, 200)]:
        engine = engine_at(nodes, host, honours_salts=honours)
        api.add(pod, host)
        await_pods(nodes, pod)
        answers = [ask(router, [1], it, user=it) for it in ("ann", "bob")]
        assert [it.status for it in answers] == [200, expected], answers[1].body
        assert [it["user"] for it in engine.seen] == ["ann", "bob"][: 1 + honours]
        api.remove(pod), engine.stop()


def test_a_pod_keeps_its_owner_and_its_record_does_not_go_to_the_next_at_its_address(nodes, api):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    api.add("vllm-0", engine.host)
    anns = bridge_of(nodes, api, "--group=a", f"--engine-owner={ANN}")
    await_pods(nodes, "vllm-0")
    assert ask(router, [1], "ann", user="ann").status == 200
    bobs = bridge_of(nodes, api, "--group=b", f"--tenant={BOB}").answers("/ready")
    eventually(lambda: bobs.call("/engines").json()[0]["state"] == "barred", "its trial")
    old = eventually(lambda: len(it := workers(router)) == 2 and it, "both workers")
    refused = ask(router, [1], "bob", user="bob")
    assert refused.status == 403 and "node forget" in refused.body
    assert ask(router, [1], "ann", user="ann").status == 200
    assert {it["user"] for it in engine.seen} == {"ann"}
    anns.stop(), api.remove("vllm-0"), api.add("vllm-0", engine.host)
    eventually(lambda: workers(router) - old, "the new pod")
    assert ask(router, [1], "bob").status == 200


def test_a_pods_one_tenant_is_served_by_its_next_bridge_while_the_api_server_is_down(nodes, api):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    bridges = [bridge_of(nodes, api, "--group=gpus", f"--engine-owner={ANN}") for _ in range(2)]
    await_meeting(bridges), api.add("one", engine.host), await_pods(nodes, "one")
    assert ask(router, [1], "ann").status == 200
    api.stop(), next(it for it in bridges if it.call("/engines").json()).kill()
    await_pods(nodes, "one")
    assert ask(router, [1], "bob").status != 200
    assert ask(router, [1], "ann").status == 200


def test_an_api_server_that_is_down_changes_nothing(nodes, api):
    router, engines = nodes.router(), [engine_at(nodes) for _ in range(3)]
    api.add("kept", engines[0].host), api.add("lost", engines[1].host)
    bridge = bridge_of(nodes, api)
    before, prompt = await_pods(nodes, "kept", "lost"), [7] * 640
    api.remove("lost")
    [kept] = await_pods(nodes, "kept")
    api.add("lost", engines[1].host, is_ready=False)
    assert kept in before and ask(router, prompt).status == 200
    api.stop()
    eventually(lambda: "cannot follow the pods" in bridge.log(), "the outage")
    until = time.monotonic() + 3
    while time.monotonic() < until:
        assert ask(router, [1]).worker == kept
    api.start()
    api.add("new", engines[2].host)
    assert kept in await_pods(nodes, "kept", "new")
    assert {it["node"] for it in router.holders("default", prompt)} == {kept}


def test_a_bridge_waits_for_an_api_server_and_names_what_it_lacks(nodes, api):
    _, engine = nodes.router(), engine_at(nodes)
    api.add("vllm-0", engine.host), api.stop()
    bridge = bridge_of(nodes, api).answers("/live")
    eventually(lambda: "cannot follow the pods" in bridge.log(), "the outage")
    api.start()
    await_pods(nodes, "vllm-0")
    stranger = bridge_of(nodes, api, user="stranger")
    eventually(lambda: "may list and watch pods" in stranger.log(), "the advice")
    typo = bridge_of(nodes, api, "--engine-selector=app=vlm")
    eventually(lambda: "none of the pods with app=vlm" in typo.log(), "the warning")


@pytest.mark.parametrize(
    ("flags", "words"),
    [
        (["--engine-selector=app in ("], "--engine-selector: "),
        (["--engine-selector= "], "would match every pod"),
        (["--engine-namespace="], "small letters"),
        (["--kubeconfig=no-such-file"], "cannot use --kubeconfig no-such-file"),
        (["--engine-events=tcp://a:2", "--engine-replay=tcp://a:3"], "{host}"),
    ],
)
def test_wrong_flags_are_refused_at_once(nodes, api, flags, words):
    nodes.router()
    bridge = bridge_of(nodes, api, *flags)
    assert bridge.process.wait(20) and words in bridge.log()
