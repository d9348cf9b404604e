"""A bridge that finds its engines by a pod selector."""

import hashlib
import shutil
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
    bridge_of(nodes, api)
    # Routers expect the first pod back, so a tenant that only it could serve is told to try again.
    for pod, honours, expected in [("a", True, 200), ("b", False, 503), ("c", True, 200)]:
        engine = engine_at(nodes, host, honours_salts=honours)
        api.add(pod, host)
        await_pods(nodes, pod)
        answers = [ask(router, [1], it, user=it) for it in ("ann", "bob")]
        assert [it.status for it in answers] == [200, expected], answers[1].body
        assert [it["user"] for it in engine.seen] == ["ann", "bob"][: 1 + honours]
        api.remove(pod), engine.stop()


def test_the_record_of_a_tenant_goes_with_the_pod_and_not_its_address(nodes, api):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    api.add("vllm-0", engine.host)
    reserved = bridge_of(nodes, api, f"--tenant={ANN}")
    await_pods(nodes, "vllm-0")
    assert ask(router, [1], "ann").status == 200
    reserved.stop()
    bridge_of(nodes, api)
    [old] = await_pods(nodes, "vllm-0")
    assert ask(router, [1], "bob").status == 403
    api.remove("vllm-0"), api.add("vllm-0", engine.host)
    eventually(lambda: workers(router) - {old}, "the new pod")
    assert ask(router, [1], "bob").status == 503
    engine.stop(), eventually(lambda: not workers(router), "its old process to end"), engine.start()
    await_pods(nodes, "vllm-0")
    assert ask(router, [1], "bob").status == 200


def test_a_reserved_pod_is_not_given_away_under_its_address(nodes, api):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    api.add("vllm-0", engine.host)
    reserved = bridge_of(nodes, api, f"--tenant={ANN}")
    await_pods(nodes, "vllm-0")
    assert ask(router, [1], "ann").status == 200
    reserved.stop()
    bridge = nodes.bridge(engine)
    eventually(lambda: workers(router) == {bridge.name}, "the other bridge")
    assert ask(router, [1], "bob").status == 403


@pytest.mark.parametrize("first", [[], [f"--tenant={ANN}"]])
def test_a_pod_that_two_selectors_match_keeps_its_first_tenant(nodes, api, first):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    api.add("vllm-0", engine.host)
    anns = bridge_of(nodes, api, "--group=a", *first)
    await_pods(nodes, "vllm-0")
    assert ask(router, [1], "ann", user="ann").status == 200
    bridge_of(nodes, api, "--group=b", f"--tenant={BOB}")
    old = await_pods(nodes, "vllm-0", "vllm-0")
    refused = ask(router, [1], "bob", user="bob")
    assert refused.status == 403 and "Replace the pod" in refused.body
    assert ask(router, [1], "ann", user="ann").status == 200
    assert {it["user"] for it in engine.seen} == {"ann"}
    anns.stop(), api.remove("vllm-0"), api.add("vllm-0", engine.host)
    eventually(lambda: workers(router) - old, "the new pod")
    assert ask(router, [1], "bob").status == 200


def test_a_pod_has_one_tenant_before_its_bridges_have_heard_of_each_other(nodes, api):
    engine = engine_at(nodes, honours_salts=False)
    api.add("vllm-0", engine.host)
    for user, tenant in (("ann", ANN), ("bob", BOB)):
        router = nodes.router().answers("/ready")
        bridge_of(nodes, api, "--routers", router.listen, f"--tenant={tenant}").answers("/ready")
        ask(router, [1], user, user=user)
    assert {it["user"] for it in engine.seen} == {"ann"}


def test_of_two_tenants_that_come_at_once_through_other_routers_each_pod_gets_one(nodes, api, pool):
    engines, askers = [engine_at(nodes, honours_salts=False) for _ in range(4)], []
    for number, engine in enumerate(engines):
        api.add(f"vllm-{number}", engine.host)
    for user, flags in (("ann", []), ("bob", [f"--tenant={BOB}"])):
        router = nodes.router().answers("/ready")
        bridge_of(nodes, api, "--routers", router.listen, *flags).answers("/ready")
        eventually(lambda it=router: len(workers(it)) == 4, "every pod")
        askers.append((router, user))
    answers = pool.map(lambda it: ask(it[0], [1], it[1], user=it[1]).status, askers * 30)
    assert 200 in list(answers)
    assert all(len({it["user"] for it in engine.seen}) <= 1 for engine in engines)


@pytest.mark.parametrize("flags", [[], [f"--tenant={ANN}"]])
def test_a_pod_keeps_its_tenant_when_every_ledger_is_lost(nodes, api, flags):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    api.add("vllm-0", engine.host)
    bridge = bridge_of(nodes, api, *flags)
    await_pods(nodes, "vllm-0")
    assert ask(router, [1], "ann").status == 200
    bridge.kill(), router.kill(), shutil.rmtree(nodes.folder / router.name)
    router.start(), bridge_of(nodes, api)
    await_pods(nodes, "vllm-0")
    assert [ask(router, [1], it).status for it in ("bob", "ann")] == [403, 200]


def test_a_cache_behind_pods_keeps_its_tenant_when_the_pods_and_every_ledger_are_lost(nodes, api):
    router, engines = nodes.router(), [engine_at(nodes, is_backed=True) for _ in range(2)]
    api.add("vllm-0", engines[0].host)
    bridge = bridge_of(nodes, api)
    await_pods(nodes, "vllm-0")
    assert ask(router, [1], "ann").status == 200
    bridge.kill(), router.kill(), shutil.rmtree(nodes.folder / router.name)
    api.remove("vllm-0"), api.add("vllm-1", engines[1].host)
    router.start(), bridge_of(nodes, api)
    await_pods(nodes, "vllm-1")
    assert [ask(router, [1], it).status for it in ("bob", "ann")] == [403, 200]


def test_a_pod_whose_tenant_cannot_be_recorded_gets_no_prompt_and_others_need_no_lease(nodes, api):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    api.add("one", engine.host), api.add("all", engine_at(nodes, model="other").host)
    api.grant_leases(False), bridge_of(nodes, api)
    await_pods(nodes, "one", "all")
    refused = ask(router, [1], "ann", model="coder")
    assert refused.status == 503 and "get and create leases" in refused.body and not engine.seen
    assert ask(router, [1], "ann", model="other").status == 200
    api.grant_leases(True)
    eventually(lambda: ask(router, [1], "ann", model="coder").status == 200, "an answer")
    api.stop()
    assert ask(router, [1], "ann", model="coder").status == 200


def test_a_pods_one_tenant_is_served_by_its_next_bridge_while_the_api_server_is_down(nodes, api):
    router, engine = nodes.router(), engine_at(nodes, honours_salts=False)
    bridges = [bridge_of(nodes, api, "--group=gpus") for _ in range(2)]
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
