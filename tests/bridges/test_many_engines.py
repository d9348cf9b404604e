"""One bridge before several engines."""

import signal
import socket
import subprocess

import pytest
from cluster import binary, eventually, request
from fleet import ask, in_background, metric, pair


def url(engine):
    return f"http://{engine.address}"


def bridge_of(nodes, *engines, flags=()):
    urls = ",".join(it if isinstance(it, str) else url(it) for it in engines)
    return nodes.node("bridge", [f"--engines={urls}"], flags).answers("/live")


def worker(engine):
    return "bridge-0-" + engine.address.replace(":", "-")


def standings(bridge):
    return {it["url"]: it for it in bridge.call("/engines").json()}


def await_serving(router, bridge, *engines):
    def serve():
        live = {
            it["name"] for it in router.call("/status").json()["nodes"] if it["state"] == "live"
        }
        states = {name: it["state"] for name, it in standings(bridge).items()}
        return all(states.get(url(it)) == "serving" and worker(it) in live for it in engines)

    router.answers("/ready")
    eventually(serve, "the engines to serve", 60)


def test_each_engine_is_a_worker_with_its_own_events_and_metrics(nodes, pool):
    router, engines = nodes.router(), [nodes.engine() for _ in range(3)]
    events = ",".join(f"tcp://{it.events}" for it in engines)
    replays = ",".join(f"tcp://{it.replay}" for it in engines)
    flags = [f"--engine-events={events}", f"--engine-replay={replays}"]
    bridge = bridge_of(nodes, *engines, flags=flags)
    await_serving(router, bridge, *engines)
    prompts = [[first] * 3200 for first in range(1, 25)]
    homes = [it.worker for it in pool.map(lambda prompt: ask(router, prompt), prompts)]
    assert set(homes) == {worker(it) for it in engines}
    for prompt, home in zip(prompts, homes, strict=True):
        for node in (bridge, router):
            held = lambda it=node, p=prompt: {h["node"] for h in it.holders("default", p)}  # noqa: E731
            eventually(lambda it=held, home=home: it() == {home}, "its credit")
    for engine in engines:
        series = f'bridge_requests_total{{outcome="relayed",engine="{url(engine)}"}}'
        assert metric(bridge, series) == homes.count(worker(engine))
        assert metric(bridge, f'bridge_live_batches_total{{engine="{url(engine)}"}}') > 0
    helps = [it for it in bridge.call("/metrics").text.splitlines() if it.startswith("# HELP")]
    assert len(helps) == len(set(helps))


def test_bad_engines_are_named_and_hold_up_no_other(nodes):
    router, sound, frozen = nodes.router(), nodes.engine(), nodes.engine()
    frozen.thawed.clear()
    website = nodes.engine(on_get=lambda it: it.reply(b"<html>Welcome</html>"))
    other_api = nodes.engine(on_get=lambda it: it.reply({}, 404))
    locked = nodes.engine(on_get=lambda it: it.reply({}, 401))
    nobody = f"http://{nodes.address()}"
    bridge = bridge_of(nodes, frozen, website, other_api, locked, nobody, sound)
    await_serving(router, bridge, sound)
    assert ask(router, [1]).worker == worker(sound)
    assert request(f"{bridge.admin}/ready").status == 200
    found = standings(bridge)
    for address, state, words in [
        (url(website), "unfit", "is no engine"),
        (url(other_api), "unfit", "/v1/models answered 404"),
        (url(locked), "unfit", "--engine-key-file"),
        (nobody, "awaited", "refused"),
    ]:
        assert found[address]["state"] == state and words in found[address]["problem"]
        assert bridge.says(address, words)
    frozen.thawed.set()
    await_serving(router, bridge, frozen)


def test_an_engine_that_cannot_have_its_events_port_ends_no_other(nodes):
    router, engines = nodes.router(), [nodes.engine(), nodes.engine()]
    taken, free = nodes.address(), nodes.address()
    nodes.enter_context(socket.create_server(pair(taken)))
    flags = [f"--engine-events=tcp://{taken},tcp://{free}", "--bind-events"]
    flags += ["--engine-replay=" + ",".join(f"tcp://{it.replay}" for it in engines)]
    bridge = bridge_of(nodes, *engines, flags=flags)
    await_serving(router, bridge, engines[1])
    assert bridge.says(f"cannot serve {url(engines[0])}: cannot bind")


def test_requests_go_on_while_an_engine_dies_and_returns_with_another_model(nodes, pool):
    router, engines = nodes.router(), [nodes.engine(), nodes.engine()]
    bridge = bridge_of(nodes, *engines)
    await_serving(router, bridge, *engines)
    asked = [pool.submit(ask, router, [it] * 64, model="coder", max_tokens=40) for it in range(40)]
    eventually(lambda: engines[0].seen, "work at the first engine")
    engines[0].stop()
    assert [it.result().status for it in asked] == [200] * len(asked)
    engines[0].model = "writer"
    engines[0].start()
    eventually(lambda: ask(router, [1], model="writer").status == 200, "the new model", 30)
    assert {ask(router, [it], model="coder").worker for it in range(1, 9)} == {worker(engines[1])}
    names = [it["name"] for it in router.call("/status").json()["nodes"]]
    assert sorted(names) == sorted(map(worker, engines))


def test_a_bridge_that_is_stopped_finishes_the_answers_of_all_its_engines(nodes, pool):
    router, engines = nodes.router(), [nodes.engine(model=name) for name in "ab"]
    bridge = bridge_of(nodes, *engines)
    await_serving(router, bridge, *engines)
    asked = [pool.submit(ask, router, [1], model=it, max_tokens=60, stream=True) for it in "ab"]
    eventually(lambda: all(it.seen for it in engines), "both requests")
    assert bridge.stop(signal.SIGTERM) == 0
    assert all(it.result().is_whole for it in asked)


def test_engines_follow_the_addresses_of_a_name(nodes, tmp_path):
    """The bridge gets a hosts file of its own, which the test edits."""
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode:
        pytest.skip("this needs a mount namespace")
    router, first, hosts = nodes.router(), nodes.engine(), tmp_path / "hosts"
    host, port = pair(first.address)
    other = host.rsplit(".", 1)[0] + ".255"
    second = type(first)(f"{other}:{port}", nodes.address(), nodes.address()).start()
    nodes.callback(second.stop)
    hosts.write_text(f"{host} engines.test\n")
    (tmp_path / "nsswitch").write_text("hosts: files\n")
    program = tmp_path / "with-hosts"
    mounts = (
        f"mount --bind {hosts} /etc/hosts && mount --bind {tmp_path}/nsswitch /etc/nsswitch.conf"
    )
    program.write_text(
        f'#!/bin/sh\nexec unshare -rm sh -c \'{mounts} && exec "$@"\' - {binary()} "$@"\n'
    )
    program.chmod(0o755)
    flags = [f"--engines=dns+http://engines.test:{port}"]
    bridge = nodes.node("bridge", flags, (), program=program).answers("/live")
    await_serving(router, bridge, first)

    answers = []
    stream = in_background(lambda: answers.append(ask(router, [1], max_tokens=250, stream=True)))
    eventually(lambda: first.seen, "the request")
    hosts.write_text(f"{other} engines.test\n")
    stream.join()
    assert answers[0].is_whole
    await_serving(router, bridge, second)
    eventually(lambda: list(standings(bridge)) == [url(second)], "the first to go")
    gone = lambda: [(it["name"], it["state"]) for it in router.call("/status").json()["gone"]]  # noqa: E731
    eventually(lambda: gone() == [(worker(first), "left")], "its worker to leave")

    hosts.write_text("")
    eventually(lambda: "cannot resolve" in bridge.log(), "a failed look-up")
    assert ask(router, [1]).worker == worker(second)
    hosts.write_text(f"{host} engines.test\n{other} engines.test\n")
    await_serving(router, bridge, first, second)


@pytest.mark.parametrize(
    ("flags", "words"),
    [
        ("--engines=http://a:1,gpu:8000", "'gpu:8000'"),
        ("--engines=http://a:1,https://b", "'https://b'"),
        ("--engines=http://a:1,http://a:1/v1", "http://a:1 twice"),
        ("--engines=http://a:1 --engine=http://b:1", "cannot be used with"),
        (
            "--engines=http://a:1,http://b:1 --engine-events=tcp://a:2 --engine-replay=tcp://a:3",
            "share",
        ),
        (
            "--engines=dns+http://a:1 --engine-events=tcp://a:2 --engine-replay=tcp://a:3",
            "{host}",
        ),
    ],
)
def test_a_wrong_list_is_refused_at_once(flags, words):
    argv = [binary(), "bridge", "--name=b", "--routers=127.0.0.1:1", *flags.split()]
    ended = subprocess.run(argv, capture_output=True, text=True, timeout=20)
    assert ended.returncode and words in ended.stderr
