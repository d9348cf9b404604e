"""Bridges that divide a list of engines, and take over from each other.

bench/run bridges times a takeover.
"""

import contextlib
import hashlib
import itertools
import json
import signal
import threading

import pytest
from cluster import eventually
from fleet import ask, in_background, metric
from stepping import Stepping
from tenancy import forget


class Short(list):
    """Replay has only the last batch."""

    def __getitem__(self, at):
        return super().__getitem__(slice(-1, None) if isinstance(at, slice) else at)


def name(tenant):
    return hashlib.sha256(f"sk-{tenant}-1".encode()).hexdigest()[:16]


def member(nodes, engines, *flags):
    usual = ["--group=gpus", "--engines=" + ",".join(f"http://{it.address}" for it in engines)]
    if engines[0].has_events:
        usual += ["--engine-events=" + ",".join(f"tcp://{it.events}" for it in engines)]
        usual += ["--engine-replay=" + ",".join(f"tcp://{it.replay}" for it in engines)]
    return nodes.node("bridge", usual, flags).answers("/live")


def workers(router):
    return {it["name"] for it in router.call("/status").json()["nodes"] if it["state"] == "live"}


def await_division(router, bridges, engines, states=("serving",)):
    """Waits until each engine is served by just one of these, and returns their shares."""

    def shares():
        found = [it.call("/engines").json() for it in bridges]
        posts = [it for share in found for it in share]
        is_whole = sorted(it["url"] for it in posts) == sorted(
            f"http://{e.address}" for e in engines
        )
        is_serving = all(it["state"] in states for it in posts)
        is_known = workers(router) == {it["name"] for it in posts}
        return is_whole and is_serving and is_known and [{it["url"] for it in s} for s in found]

    router.answers("/ready")
    return eventually(shares, "the engines to be divided", 60)


def await_meeting(bridges):
    for one, other in itertools.permutations(bridges, 2):
        eventually(lambda a=one, b=other: f"{b.name} is in the group" in a.log(), "them to meet")


def group_before(nodes, engines, count, *flags):
    """A router, so many bridges, and their shares. Engines answer only once all have met, or the
    first bridge's having them all could pass for the division."""
    for engine in engines:
        engine.thawed.clear()
    router, bridges = nodes.router(), [member(nodes, engines, *flags) for _ in range(count)]
    await_meeting(bridges)
    for engine in engines:
        engine.thawed.set()
    return router, bridges, await_division(router, bridges, engines)


def pair_before(nodes, engine, *flags):
    """A router, the bridge that serves the engine, and one that stands by."""
    router, bridges, shares = group_before(nodes, [engine], 2, *flags)
    return router, *(bridges if shares[0] else reversed(bridges))


def cached(answer):
    assert answer.status == 200, answer.body
    return json.loads(answer.body)["usage"]["prompt_tokens_details"]["cached_tokens"]


def await_gossip(bridge, engine):
    """Waits for four health checks, and so for six of the group's rounds."""
    checks, usual = [], engine.on_get
    engine.on_get = lambda it: checks.extend([1] * (it.path == "/health"))
    eventually(lambda: len(checks) > 4, f"{bridge.name} to have told the others")
    engine.on_get = usual


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_bridges_engines_are_taken_over_with_their_caches(nodes, pool, fault):
    # With so many, chance gives one bridge them all once in 177,000 runs.
    engines = [nodes.engine() for _ in range(12)]
    router, bridges, shares = group_before(nodes, engines, 3)
    prompts = [[first] * 3200 for first in range(1, 41)]
    list(pool.map(lambda it: cached(ask(router, it)), prompts))
    most = shares.index(max(shares, key=len))
    assert len(shares.pop(most)) < len(engines)
    lost = bridges.pop(most)
    lost.process.send_signal(fault)
    later = await_division(router, bridges, engines)
    assert all(before <= after for before, after in zip(shares, later, strict=True))
    eventually(lambda: all(router.holders("default", it) for it in prompts), "their credit")
    assert min(cached(ask(router, it)) for it in prompts) == 3184
    lost.process.send_signal(signal.SIGCONT) if fault == signal.SIGSTOP else lost.start()
    lost.answers("/live")
    eventually(lambda: lost.call("/engines").json(), "its share")
    await_division(router, [*bridges, lost], engines)


def test_bridges_are_replaced_in_turn_with_no_gap_and_no_broken_stream(nodes, pool):
    router, engine = nodes.router(), nodes.engine()
    old, done = member(nodes, [engine]), []
    await_division(router, [old], [engine])

    def chatter():
        answers = []
        while not done:
            answers.append(ask(router, [1] * 64, max_tokens=25, stream=True))
        return answers

    clients = [pool.submit(chatter) for _ in range(4)]
    try:
        for _ in range(3):
            new = member(nodes, [engine])
            await_meeting([old, new])
            assert old.stop() == 0
            old = new
            await_division(router, [new], [engine])
    finally:
        done.append(True)
    answers = [it for client in clients for it in client.result()]
    assert answers and all(it.status == 200 and it.is_whole for it in answers)
    assert {it["state"] for it in router.call("/status").json()["gone"]} == {"left"}


def test_routers_that_restart_move_no_engine(nodes):
    engines = [nodes.engine() for _ in range(6)]
    router, bridges, shares = group_before(nodes, engines, 2)
    router.restart(how=signal.SIGKILL)
    assert await_division(router, bridges, engines) == shares
    assert not any("has gone from the group" in it.log() for it in bridges)


def hit_after_takeover_without_replay(nodes):
    """Returns a router, and prompts from before the takeover that have hit since."""
    engine = nodes.engine()
    router, owner, heir = pair_before(nodes, engine)
    prompts = [[first] * 640 for first in range(1, 4)]
    assert [cached(ask(router, it)) for it in prompts] == [0] * 3
    await_gossip(owner, engine)
    owner.kill()
    with engine.ranks[0].publishing:
        engine.ranks[0].batches = Short(engine.ranks[0].batches)
    await_division(router, [heir], [engine])
    assert metric(heir, f'bridge_event_losses_total{{engine="http://{engine.address}"}}')
    assert [cached(ask(router, it)) for it in prompts] == [624] * 3
    return router, prompts


def test_salts_are_kept_when_replay_no_longer_reaches_back(nodes):
    hit_after_takeover_without_replay(nodes)


def test_prompts_that_hit_after_such_a_takeover_are_credited(nodes):
    router, prompts = hit_after_takeover_without_replay(nodes)
    eventually(lambda: all(router.holders("default", it) for it in prompts), "their credit")


def test_an_owner_keeps_an_engine_through_a_takeover(nodes):
    engine = nodes.engine(honours_salts=False)
    router, owner, heir = pair_before(nodes, engine, "--engine-owner", name("ann"))
    assert ask(router, [1], "ann", user="ann").status == 200
    owner.kill(), router.restart(how=signal.SIGKILL)
    await_division(router, [heir], [engine])
    answers = [ask(router, [1], it, user=it) for it in ("bob", "ann")]
    assert [it.status for it in answers] == [403, 200], answers[0].body
    assert {it["user"] for it in engine.seen} == {"ann"}


def test_routers_do_not_wait_for_what_an_engine_offered_under_its_lost_bridge(nodes):
    engine = nodes.engine(adapters=["old"])
    router, owner, heir = pair_before(nodes, engine)
    eventually(lambda: ask(router, [1], model="old").status == 200, "the adapter")
    await_gossip(owner, engine)
    owner.kill()
    engine.adapters = []
    await_division(router, [heir], [engine])
    eventually(lambda: ask(router, [1], model="old").status == 404, "it to be given up", 10)


@pytest.mark.parametrize("first", ["--engine-owner", "--tenant"])
def test_a_takeover_never_hands_an_engine_to_another_tenant(nodes, first):
    router, engine = nodes.router(), nodes.engine(honours_salts=False)
    old = member(nodes, [engine], first, name("ann"))
    await_division(router, [old], [engine])
    assert ask(router, [1], "ann", user="ann").status == 200
    old.kill()
    new = member(nodes, [engine], f"--tenant={name('bob')}")
    await_division(router, [new], [engine], ["barred"])
    refused = ask(router, [1], "bob", user="bob")
    assert refused.status == 403 and "node forget" in refused.body
    assert {it["user"] for it in engine.seen} == {"ann"}
    engine.stop(), engine.start()
    assert forget(router, refused.body.partition("node forget ")[2].partition("`")[0]) == 0
    await_division(router, [new], [engine])
    assert ask(router, [1], "bob").status == 200


def test_an_engine_that_was_shared_serves_nobody_if_its_next_bridge_finds_a_leak(nodes):
    engine = nodes.engine()
    router, owner, heir = pair_before(nodes, engine, "--engine-owner", name("ann"))
    assert [ask(router, [1], it).status for it in ("ann", "bob")] == [200, 200]
    await_gossip(owner, engine)
    owner.kill()
    engine.honours_salts = False
    # The first requests come during the trial.
    for states in ("joined", "barred"), ("barred",):
        await_division(router, [heir], [engine], states)
        assert 200 not in [ask(router, [1], it).status for it in ("ann", "bob", "cy")]
    assert len(engine.seen) == 2


def test_a_leak_is_not_forgotten_by_the_next_bridge(nodes):
    engine = nodes.engine(honours_salts=False)
    router, owner, heir = pair_before(nodes, engine, "--engine-owner", name("ann"))
    assert ask(router, [1], "ann", user="ann").status == 200
    await_gossip(owner, engine)
    owner.kill()
    engine.honours_salts = True
    await_division(router, [heir], [engine])
    assert [ask(router, [1], it, user=it).status for it in ("bob", "ann")] == [403, 200]


def test_an_engine_that_served_one_tenant_goes_to_no_other_if_its_next_bridge_finds_a_leak(nodes):
    router, engine = nodes.router(), nodes.engine()
    old = member(nodes, [engine], f"--tenant={name('ann')}")
    await_division(router, [old], [engine])
    assert ask(router, [1], "ann", user="ann").status == 200
    engine.is_backed = True
    new = member(nodes, [engine], f"--tenant={name('bob')}")
    await_meeting([old, new]), await_gossip(old, engine)
    old.stop()
    await_division(router, [new], [engine], ["barred"])
    assert ask(router, [1], "bob", user="bob").status == 403
    assert {it["user"] for it in engine.seen} == {"ann"}


def test_new_weights_get_new_salts_though_an_earlier_bridge_drew_the_last(nodes):
    router, engine = nodes.router(), nodes.engine()
    for _ in range(3):
        engine.ranks[0].publish()
    engine.ranks[0].batches = Short(engine.ranks[0].batches)
    old = None
    for version in ("v1", "v1", "v2"):
        new = member(nodes, [engine], f"--weights-version={version}")
        if old:
            await_meeting([old, new]), await_gossip(old, engine)
            old.stop()
        await_division(router, [old := new], [engine])
        eventually(lambda: ask(router, [1]).status == 200, "an answer")
    first, same, other = (it["cache_salt"] for it in engine.seen)
    assert first == same != other


def test_an_engine_that_one_bridge_does_not_list_is_served_by_another(nodes):
    router, engines = nodes.router(), [nodes.engine(has_events=False) for _ in range(8)]
    for engine in engines[1:]:
        engine.thawed.clear()
    first = member(nodes, engines[:1]).answers("/ready")
    await_meeting([first, member(nodes, engines)])
    for engine in engines:
        engine.thawed.set()
    eventually(lambda: len(workers(router)) == 8, "every engine to be served")


def test_an_engine_that_stops_answering_its_own_bridge_is_served_by_another_meanwhile(nodes):
    def turn_away(handler, *_):
        return handler.headers["authorization"] in barred and handler.reply({}, 503)

    barred, hooks = [], dict.fromkeys(["on_get", "on_probe", "on_request"], turn_away)
    router, engines = nodes.router(), [nodes.engine(**hooks)]
    files = [nodes.folder / f"bridge-{it}.key" for it in range(2)]
    for file in files:
        file.write_text(file.stem)
    engines[0].thawed.clear()
    bridges = [member(nodes, engines, "--engine-key-file", it) for it in files]
    await_meeting(bridges)
    engines[0].thawed.set()
    await_division(router, bridges, engines)
    [own] = [it for it in bridges if it.call("/engines").json()]
    [other] = [it for it in bridges if it is not own]
    barred.append(f"Bearer {own.name}")
    eventually(lambda: (ask(router, [1]).worker or "").startswith(other.name), "a rescue")
    barred.clear()
    eventually(lambda: not other.call("/engines").json(), "it to be given back")
    assert ask(router, [1]).worker.startswith(own.name)


def test_a_bridge_that_takes_over_keeps_the_reserved_seat_for_quiet_tenants(nodes):
    def is_served(tenant):
        return ask(router, [1, 2], tenant, max_tokens=2, stream=True).status == 200

    def flood(has_lasted):
        """This seed keeps a stream with the bridge that drains."""

        def note(answer):
            len(answer.events) > 10 and has_lasted.set()
            return over.is_set()

        body = {"max_tokens": 5000, "stream": True, "seed": -1, "temperature": 1, "on_event": note}
        while not over.wait(0.1):
            ask(router, [3, 4], "heavy", **body)

    nodes.list_tenants("heavy", "quiet")
    engine, over = nodes.engine(Stepping, seats=8, token_time=0.04), threading.Event()
    router, bridges, _ = group_before(nodes, [engine], 2)
    [own] = [it for it in bridges if it.call("/engines").json()]
    assert is_served("heavy") and is_served("quiet")
    with contextlib.ExitStack() as stack:
        stack.callback(over.set)
        for number in range(10):
            in_background(flood, has_lasted := threading.Event())
            assert number >= 7 or has_lasted.wait(30)
        assert all(is_served("quiet") for _ in range(20))
        own.process.terminate()
        eventually(lambda: any(own.name not in it for it in workers(router)), "a takeover")
        assert all(is_served("quiet") for _ in range(40))
