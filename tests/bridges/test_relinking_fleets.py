"""Answers outlive their links in every shape of fleet, and while nodes stop."""

import contextlib
import itertools
import random
import signal
import socket
import subprocess
import threading
import time
from collections import Counter

import pytest
from cluster import eventually
from fleet import Proxy, metric, promise, shut
from test_relinking import (
    PROMPT_TOKENS,
    begin,
    behind_proxy,
    is_right,
    own_answer,
    running,
    send,
    snap,
)

SHAPES = list(itertools.product([1, 30, 150], [True, False]))


def tls_flags(nodes):
    cert, key = nodes.folder / "cert.pem", nodes.folder / "key.pem"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node"
    extensions = ["subjectAltName=DNS:quillpath", "basicConstraints=CA:FALSE"]
    more = ["-out", cert, "-keyout", key, *(f"-addext={it}" for it in extensions)]
    subprocess.run([*command.split(), *more], check=True, capture_output=True)
    return ["--cluster-tls-cert", cert, "--cluster-tls-key", key, "--cluster-tls-ca", cert]


def departures(router):
    return router.log().count(" has left")


def await_links(router, departed, workers):
    eventually(lambda: departures(router) >= departed, "the old links' ends")
    eventually(lambda: metric(router, "streams_credited") == workers, "new links", 3)


def record(pool, routers, trouble):
    """What each request got, by its number, while `trouble` ran."""
    numbers, answers, done = itertools.count(), {}, threading.Event()

    def client():
        while not done.is_set():
            number = next(numbers)
            tokens, is_streamed = SHAPES[number % len(SHAPES)]
            answers[number] = send(random.choice(routers), number, tokens, stream=is_streamed)

    clients = [pool.submit(client) for _ in range(12)]
    try:
        trouble()
    finally:
        done.set()
    for it in clients:
        it.result()
    assert len(answers) >= 2 * len(SHAPES)
    return answers


def check(nodes, engines, answers):
    """Each was answered in full, computed once and charged once, and has left its seat."""
    tokens = {number: SHAPES[number % len(SHAPES)][0] for number in answers}
    wrong = [it for number, it in answers.items() if not is_right(it, number, tokens[number])]
    assert not [(it.status, it.ended, it.body[-200:]) for it in wrong]
    asked = Counter(int(body["user"].split()[0]) for engine in engines for body in engine.seen)
    assert asked == dict.fromkeys(answers, 1)

    def lines():
        return [line for router in nodes.of("router") for line in nodes.logged(router)]

    eventually(lambda: len(lines()) >= len(answers), "their lines")
    charged = [(it["prompt_tokens"]["computed"], it["output_tokens"]) for it in lines()]
    assert sorted(charged) == sorted((PROMPT_TOKENS, it) for it in tokens.values())
    eventually(lambda: not any(rank.running for it in engines for rank in it.ranks), "idleness")


@pytest.mark.parametrize("shape", ["alone", "tls", "routers", "ranks", "engines"])
@pytest.mark.parametrize("waits_for_links", [True, pytest.param(False, marks=pytest.mark.alone)])
def test_every_answer_is_whole_while_links_break(nodes, pool, shape, waits_for_links):
    flags = tls_flags(nodes) if shape == "tls" else []
    routers = [nodes.router(*flags) for _ in range(2 if shape == "routers" else 1)]
    links = [nodes.proxy(it.listen) for it in routers]
    flags += ["--routers", ",".join(it.address for it in links)]
    settings = {"on_request": own_answer, "token_time": 0.005}
    engines = [nodes.engine(rank_count=4 if shape == "ranks" else 1, **settings)]
    if shape == "engines":
        engines += [nodes.engine(**settings) for _ in "abc"]
        urls = ",".join(f"http://{it.address}" for it in engines)
        nodes.node("bridge", [f"--engines={urls}"], flags).answers("/ready")
        routers[0].answers("/ready")
    else:
        nodes.bridge(engines[0], *flags)
        nodes.ready()

    def trouble():
        """Every third break is followed by one that meets the new dials."""
        chance, workers = random.Random(1), 4 if shape in ("ranks", "engines") else 1
        for turn in range(15):
            time.sleep(chance.uniform(0.02, 0.4))
            router, link = chance.choice(list(zip(routers, links, strict=True)))
            before = departures(router)
            snap(link, chance.choice([0, 0.02, 0.1]))
            if turn % 3 == 0:
                time.sleep(0.04)
                snap(link, 0.02)
            await_links(router, before + workers, workers)

    def ceaseless_trouble():
        chance = random.Random(1)
        for _ in range(15):
            time.sleep(chance.uniform(0.02, 0.4))
            snap(chance.choice(links), chance.choice([0, 0.02, 0.1]))

    check(nodes, engines, record(pool, routers, trouble if waits_for_links else ceaseless_trouble))


def test_a_new_request_waits_for_the_only_bridge_while_a_proxy_closes_its_dials(nodes, pool):
    router = nodes.router()
    link, _ = behind_proxy(nodes, router)
    nodes.ready()
    link.target = nodes.address()
    link.reset()
    eventually(lambda: departures(router), "the link's end")
    answer = pool.submit(send, router, 1, 4)
    # A request waits 1 s if no worker is expected.
    time.sleep(1.3)
    link.target = router.listen
    assert is_right(answer.result(), 1, 4), answer.result().body


def test_a_stopping_router_takes_a_new_link_for_its_last_answers(nodes, pool):
    router = nodes.router()
    link, _ = behind_proxy(nodes, router)
    nodes.ready()
    answer = begin(pool, router, 1, 150)
    router.process.send_signal(signal.SIGTERM)
    time.sleep(1)
    snap(link)
    assert is_right(answer.result(), 1, 150) and router.process.wait(10) == 0


@pytest.mark.parametrize("seconds", [0.5, 5])
def test_a_stream_outlasts_a_restart_of_the_only_way_to_its_router(nodes, pool, seconds):
    link = nodes.proxy(nodes.address())
    router = nodes.router("--advertise", link.address, listen=link.target)
    engine = nodes.engine(on_request=own_answer)
    nodes.bridge(engine, "--routers", link.address)
    nodes.ready()
    stream = begin(pool, router, 1, 100)
    link.close()
    time.sleep(seconds)
    nodes.callback(Proxy(link.address, link.target).close)
    assert is_right(stream.result(), 1, 100), stream.result().body[-200:]


def test_a_proxy_that_stays_down_holds_no_stream_or_seat_past_the_deadline(nodes, pool):
    router = nodes.router()
    link, engine = behind_proxy(nodes, router)
    nodes.ready()
    stream = begin(pool, router, 1, 100_000)
    link.close()
    assert "event: error" in stream.result(timeout=10.5).body
    eventually(lambda: not running(engine), "a free seat", 3)


def test_a_stream_outlasts_a_reset_while_its_bridge_is_held_up(nodes, pool):
    router = nodes.router()
    link, _ = behind_proxy(nodes, router)
    nodes.ready()
    answer = begin(pool, router, 1, 100)
    with nodes["bridge-0"].paused():
        link.reset()
        time.sleep(0.7)
    promise(is_right(answer.result(), 1, 100), answer.result().body[-200:])


@pytest.mark.parametrize("is_tunnel", [False, True])
def test_a_stream_outlasts_a_proxy_that_closes_new_connections_for_a_while(nodes, pool, is_tunnel):
    """At the near end of a tunnel, nothing listens at the router's own address."""
    router = nodes.router(*["--advertise", nodes.address()] * is_tunnel)
    link, _ = behind_proxy(nodes, router)
    nodes.ready()
    answer = begin(pool, router, 1, 200)
    link.target = nodes.address()
    link.reset()
    time.sleep(4)
    link.target = router.listen
    promise(is_right(answer.result(), 1, 200), answer.result().body[-200:])


class SlowProxy(Proxy):
    """Carries about 6 MB a second, and holds little."""

    def carry(self, source, sink):
        source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
                time.sleep(len(data) / 6e6)
        shut(sink)


@pytest.mark.parametrize("is_broken", [False, True])
def test_large_responses_that_wait_for_a_slow_link_are_computed_once(nodes, pool, is_broken):
    router, engine = nodes.router(), nodes.engine(on_request=own_answer, token_time=0.1)
    link = SlowProxy(nodes.address(), router.listen)
    nodes.callback(link.close)
    nodes.bridge(engine, "--routers", link.address)
    nodes.ready()
    answers = [pool.submit(send, router, it, 12, 500_000) for it in range(4)]
    eventually(lambda: running(engine) == 4, "the requests")
    other = nodes.engine(on_request=own_answer)
    nodes.bridge(other)
    eventually(lambda: not running(engine), "their ends")
    time.sleep(0.5)
    if is_broken:
        link.reset()
    assert all(it.result().is_whole for it in answers)
    assert (len(engine.seen), len(other.seen)) == (4, 0)
