"""Judging a new version of the weights: who answered, how well, and changing its share."""

import itertools
import shutil

import pytest
from clients import prompt_of, quillpath
from cluster import eventually
from fleet import ask, live_at, metric, repeating, status_of

HEADER = "x-quillpath-version"


def canary(nodes, **settings):
    """Starts v1, and a v2 that takes no sessions. Returns the engine and the bridge of v2."""
    nodes.bridge(nodes.engine(), "--weights-version", "v1")
    engine = nodes.engine(**settings)
    bridge = nodes.bridge(engine, "--weights-version", "v2", "--session-percent", 0)
    nodes.tried()
    return engine, bridge


def share(router, *shares):
    return quillpath("share", *shares, "--admin", router.admin)


def sessions_of_v2(router):
    answers = {it: ask(router, [1000 + it] * 40, max_tokens=1) for it in range(40)}
    assert {it.status for it in answers.values()} == {200}
    return {number for number, it in answers.items() if it.headers[HEADER] == "v2"}


def versions(router):
    models = router.call("/status").json()["cluster"]["models"]
    return {it["name"]: it for model in models for it in model["versions"]}


def test_a_share_changes_on_every_router_and_outlasts_a_restart_of_all(nodes):
    first, second = nodes.router(), nodes.router()
    canary(nodes)
    assert sessions_of_v2(first) == set()
    assert "v1: the rest\n  v2: 30%" in share(first, "v2=30").stdout
    some = sessions_of_v2(first)
    assert share(second, "v2=70%").returncode == 0
    more = sessions_of_v2(second)
    eventually(lambda: versions(first)["v2"]["percent"] == 70, "the other router to hear")
    assert set() < some < more == sessions_of_v2(first) and len(more) < 40

    [node.kill() for node in nodes.nodes]
    [node.start() for node in nodes.nodes]
    nodes.ready()
    assert sessions_of_v2(first) == sessions_of_v2(second) == more

    for slip, cause in [("v3=5", '["v1", "v2"]'), ("v1=40", "110%"), ("v2=101", "up to 100")]:
        refused = share(first, slip)
        assert refused.returncode != 0 and cause in refused.stderr
    assert "v2: 70%" in share(first).stdout
    assert "v2: 0%" in share(first, "v2=unset").stdout
    assert sessions_of_v2(first) == set()


def test_a_version_that_hangs_can_be_rolled_back(nodes):
    router = nodes.router()
    engine, bridge = canary(nodes)
    assert share(router, "v2=100").returncode == 0
    assert len(sessions_of_v2(router)) == 40
    engine.ranks[0].awake.clear()
    eventually(lambda: status_of(f"{bridge.admin}/ready") == 503, "the hang to be noticed")
    assert share(router, "v2=0").returncode == 0
    assert sessions_of_v2(router) == set()


@pytest.mark.parametrize("path", ["/v1/chat/completions", "/v1/messages"])
def test_a_tester_gets_the_version_asked_for_and_no_other(nodes, path):
    router = nodes.router()
    _, bridge = canary(nodes)

    def chat(version, **more):
        body = {"model": "coder", "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 2}
        return ask(router, path=path, headers={HEADER: version}, **body, **more)

    answers = [chat("v2"), chat("v2", stream=True), chat("v1"), chat("")]
    expected = [("v2", bridge.name)] * 2 + [("v1", "bridge-0")] * 2
    assert [(it.headers[HEADER], it.worker) for it in answers] == expected
    assert [(it["version"], it["worker"]) for it in nodes.logged(router)] == expected
    unknown = chat("v3")
    assert unknown.status == 400 and "v1, v2" in unknown.body
    bridge.stop()
    assert chat("v2", timeout=1).status in (None, 503)


def test_each_version_has_figures_of_its_own(nodes):
    def fails(handler, body):
        return body["max_tokens"] == 3 and handler.reply({"error": {"message": "broken"}}, 500)

    asked, other = nodes.router(), nodes.router()
    canary(nodes, token_time=0.1, on_request=fails)
    for version, tokens in [("v1", 6), ("v1", 6), ("v2", 6), ("v2", 3)]:
        ask(asked, [7] * 170, headers={HEADER: version}, max_tokens=tokens, stream=True)

    def counted(name, version, more=""):
        return metric(asked, f'version_{name}{{model="coder",version="{version}"{more}')

    eventually(lambda: versions(other)["v2"]["requests"]["failed"], "the other router to hear")
    assert [counted("requests_total", it, ',outcome="failed"') for it in ("v1", "v2")] == [0, 1]
    assert [counted("prompt_tokens_total", it, ',source="fast"') for it in ("v1", "v2")] == [160, 0]
    assert counted("time_to_first_token_seconds_count", "v1") == 2
    assert counted("time_between_tokens_seconds_count", "v2") == 1
    gap = counted("time_between_tokens_seconds_sum", "v2")
    assert 0.02 < gap == pytest.approx(versions(other)["v2"]["between_tokens_seconds"], 0.001)


def test_shares_hold_in_every_cell_even_one_that_comes_late_or_is_cut_off(world):
    def follows(cell, percent):
        eventually(lambda: versions(world[cell])["v2"]["percent"] == percent, f"{cell} to hear")

    world.start("ab", worker=None)
    canary(world.cells["a"])
    assert share(world["a"], "v2=100").returncode == 0
    assert world["b"].call("/status").json()["cluster"]["models"] == []
    canary(world.cells["b"])
    world.ready()
    follows("b", 100)
    answers = [ask(world["a"], [it] * 40, "acme", max_tokens=1) for it in range(20)]
    assert {it.headers[HEADER] for it in answers} == {"v2"}
    with world.isolated("b"):
        share(world["b"], "v2=0")
    follows("a", 0)


def test_engines_that_take_no_sessions_are_no_capacity(nodes):
    router, seeds = nodes.router(), itertools.count()
    nodes.bridge(nodes.engine(pace=16_000), "--weights-version=v1")
    for _ in range(3):
        nodes.bridge(nodes.engine(pace=16_000), "--weights-version=v2", "--session-percent=0")
    nodes.ready()
    with repeating(lambda: ask(router, prompt_of(next(seeds), 8000), max_tokens=1, stream=True)):
        eventually(lambda: metric(router, "saturation") > 0.7, "saturation to show")


def test_a_share_that_is_unset_ends_even_while_its_version_has_no_bridge(nodes):
    router = nodes.router()
    engine, bridge = canary(nodes)
    assert "v2: 70%" in share(router, "v2=70").stdout
    bridge.kill()
    eventually(lambda: bridge.name not in live_at(router), "the bridge to be missed")
    assert "v2: 0%" in share(router, "v2=unset").stdout
    nodes.bridge(engine, "--weights-version=v2", "--session-percent=20")
    eventually(lambda: "v2: 20%" in share(router).stdout, "the flag to count")


def test_status_shows_a_version_that_keeps_its_clients_waiting(nodes):
    router = nodes.router()
    canary(nodes, on_request=lambda handler, body: handler.answer(body, 6))
    for version in ("v1", "v2"):
        ask(router, [1], headers={HEADER: version})
    ask(router, [1], headers={HEADER: "v2"}, stream=True, timeout=3)
    eventually(lambda: versions(router)["v2"]["abandoned"] == 1, "the client that left to show")
    assert versions(router)["v1"]["abandoned"] == 0
    waits = [versions(router)[it]["unstreamed_seconds"]["p99"] for it in ("v1", "v2")]
    assert waits[0] < 5 < waits[1]


def test_a_canary_keeps_its_sessions_when_the_routers_lose_their_folders(nodes):
    def sessions_of_v3():
        answers = [ask(router, [1], headers={"session-id": f"s{it}"}) for it in range(40)]
        return [it.headers.get(HEADER) == "v3" for it in answers]

    router, _ = nodes.router(), nodes.store()
    nodes.bridge(nodes.engine(), "--weights-version=v3", "--session-percent=0")
    canary(nodes)
    for order in ("v2=20", "v3=20", "v2=0"):
        assert share(router, order).returncode == 0
    assert any(before := sessions_of_v3())
    for node in nodes.nodes:
        node.stop()
    shutil.rmtree(nodes.folder / router.name)
    for node in nodes.nodes:
        node.start()
    nodes.ready()
    eventually(lambda: sessions_of_v3() == before, "the same sessions")


@pytest.mark.parametrize("shares", [[], ["v2=10", "v2=0"], ["v2=100", "v2=0"]], ids=str)
def test_a_version_at_0_percent_answers_only_those_who_name_it_while_the_other_is_away(
    nodes, shares
):
    router = nodes.router()
    canary(nodes)
    for it in shares:
        assert share(router, it).returncode == 0
    stable = nodes.of("bridge")[0]
    stable.stop()
    eventually(lambda: stable.name not in live_at(router), "the bridge to be missed")
    assert {ask(router, [1000 + it], max_tokens=1).status for it in range(3)} == {503}
    assert ask(router, [1], max_tokens=1, headers={HEADER: "v2"}).headers[HEADER] == "v2"
    stable.start()
    eventually(lambda: ask(router, [1], max_tokens=1).status == 200, "v1 to return")
    assert not sessions_of_v2(router)
