"""How `up` ends its nodes, and what its exit status says."""

import os
import signal
import subprocess
import threading
from types import SimpleNamespace

from clients import prompt_of
from cluster import binary, eventually, nodes_of, request, up
from fleet import ask, metric
from test_up_engines import urls

LIGHT = ["--profile", "light", "--speed", 20, "--store-blocks"]


class Host:
    """An `up` on a loopback address of the fleet's, whose router has a known URL."""

    def __init__(self, nodes, name, *flags, joins=None):
        nodes.list_tenants("acme")
        self.nodes, self.dir, self.log = nodes, nodes.folder / name, nodes.folder / f"{name}.log"
        # An `up` claims its ports at every address, so each process of tests has its own.
        port = 9400 + 3 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0")[2:])
        self.url, self.listen = f"http://{nodes.host}:{port}", f"{nodes.host}:{port + 2}"
        usual = ["--dir", self.dir, "--advertise", nodes.host, "--name-prefix", name]
        usual += ["--admin-token-file", nodes.folder / "token", "--port", 0 if joins else port]
        (nodes.folder / "token").write_text("an-admin-token-for-tests")
        if joins:
            usual += ["--routers", 0, "--join", joins.listen]
            usual += ["--cluster-secret-file", joins.dir / "cluster.secret"]
        else:
            usual += ["--tenants", nodes.tenants]
        self.argv = [binary(), "up", *map(str, [*usual, *flags])]
        self.start()

    def start(self, *more):
        with self.log.open("w") as log:
            self.process = subprocess.Popen([*self.argv, *map(str, more)], stdout=log, stderr=log)
        self.nodes.callback(self.process.wait), self.nodes.callback(self.process.kill)
        return self

    def ready(self):
        self.listed = nodes_of(self.dir, self.process)
        return self

    def stop(self):
        self.process.terminate()
        return self.process.wait(90)

    def serves(self):
        question = {"model": "coder", "max_tokens": 1}
        eventually(lambda: ask(self, [1], "acme", **question).status == 200, "an answer", 60)
        return self


def begin_stream(pool, host, tokens):
    begun = threading.Event()
    options = {"model": "coder", "stream": True, "on_event": lambda _: begun.set()}
    stream = pool.submit(ask, host, prompt_of(2, 40), "acme", max_tokens=tokens, **options)
    assert begun.wait(30)
    return stream


def test_a_bridge_gets_its_own_time_to_drain(nodes, pool):
    """The answer lasts 30 s, which is longer than a stand-in gets."""
    first = Host(nodes, "a", "--workers", 0, "--stores", 0).ready()
    other = Host(nodes, "b", "--engines", urls(nodes.engine(token_time=0.25)), joins=first).ready()
    stream = begin_stream(pool, first.serves(), 120)
    status = other.stop()
    assert stream.result().is_whole and status == 0


def test_a_second_signal_kills_the_nodes_and_is_a_failure(nodes, pool):
    host = Host(nodes, "a", "--engines", urls(nodes.engine(token_time=0.25))).ready()
    begin_stream(pool, host.serves(), 1000)
    host.process.send_signal(signal.SIGINT)
    eventually(lambda: "a second signal kills" in host.log.read_text(), "the drain")
    assert host.stop() == 1


def fill(host):
    for seed in range(20):
        assert ask(host, prompt_of(seed, 8192), "acme", max_tokens=1).status == 200


def test_a_store_that_cannot_hand_its_blocks_over_is_quoted_and_is_a_failure(nodes):
    first = Host(nodes, "a", "--workers", 1, *LIGHT, 2000).ready()
    other = Host(nodes, "b", "--workers", 0, *LIGHT, 50_000, joins=first).ready()
    fill(first)
    (store,), token = other.listed, {"authorization": "Bearer an-admin-token-for-tests"}
    seen = SimpleNamespace(call=lambda path: request(store.admin + path, None, token))
    eventually(lambda: metric(seen, "store_blocks ") > 2500, "more than the other can take")
    assert other.stop() == 1 and "only in this store's folder" in other.log.read_text()


def test_a_whole_cluster_with_several_stores_stops_well():
    with up(
        "--workers", 1, "--stores", 2, *LIGHT, 50_000, tenants={"acme": "sk-acme-1"}
    ) as cluster:
        fill(cluster.routers[0])
        eventually(lambda: all(metric(it, "store_blocks ") for it in cluster.stores), "the saves")
    assert cluster.launcher.returncode == 0


def without_its_engine(nodes, *flags):
    """The router's host starts again, and serves with another host's engine."""
    own = nodes.engine()
    first = Host(nodes, "a", "--engines", urls(own)).ready()
    Host(nodes, "b", "--engines", urls(nodes.engine(token_time=0.1)), joins=first).ready()
    first.stop(), own.stop()
    return first.start(*flags).serves(), own


def test_a_router_goes_on_with_another_hosts_engine_while_its_own_is_down(nodes):
    host, own = without_its_engine(nodes, "--ready-timeout", 10)
    host.ready().serves()
    eventually(lambda: "Ctrl-C" in host.log.read_text(), "the summary")
    assert f"{urls(own)} does not answer" in host.log.read_text().partition("are ready")[2]


def test_a_signal_during_the_start_lets_accepted_answers_finish(nodes, pool):
    host, _ = without_its_engine(nodes)
    stream = begin_stream(pool, host, 30)
    assert host.stop() == 0 and stream.result().is_whole
