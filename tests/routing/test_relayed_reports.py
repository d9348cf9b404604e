"""A large fleet's workers report to all routers through one of them."""

import os
import signal
import time

import pytest
from clients import KEYS, complete, expected, prompt_of, text_of
from cluster import eventually, up
from test_partitions import metric

WORKERS, BLOCKS = 8, 40
FLAGS = [f"--workers={WORKERS}", "--stores=1", "--profile=light", "--speed=10"]
LARGE = "--router-arg=--partition-from-workers=1"


def await_relays(routers):
    def is_settled():
        is_relayed = all(metric(it, "streams_relayed") == WORKERS for it in routers)
        return is_relayed and sum(metric(it, "streams_relaying") for it in routers) == WORKERS

    eventually(is_settled, "one relay for each worker")


def assert_new_prompts_are_credited(routers, seeds):
    for seed in seeds:
        prompt = prompt_of(seed, 16 * BLOCKS)
        response = complete(routers[seed % len(routers)], prompt)
        assert text_of(response) == expected(prompt)
        home = response.headers["x-quillpath-worker"]

        def is_credited(router, prompt=prompt, home=home):
            return (home, BLOCKS) in {
                (h["node"], h["to_block"]) for h in router.holders("acme", prompt)
            }

        eventually(lambda: all(map(is_credited, routers)), "credit", 5)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_the_other_routers_keep_their_credit_when_a_relay_is(fault):
    with up("--routers=4", *FLAGS, LARGE, tenants=KEYS) as cluster:
        await_relays(cluster.routers)
        assert_new_prompts_are_credited(cluster.routers, range(8))
        *others, relay = sorted(cluster.routers, key=lambda it: metric(it, "streams_relaying"))
        snapshots = [metric(it, "stream_snapshots_total") for it in others]

        os.kill(relay.pid, fault)
        try:
            until = time.monotonic() + 4
            while time.monotonic() < until:
                assert [metric(it, "streams_credited") for it in others] == [WORKERS + 1] * 3
                time.sleep(0.05)
            assert_new_prompts_are_credited(others, range(8, 16))
            eventually(
                lambda: all(metric(it, "streams_relayed") == WORKERS for it in others), "new relays"
            )
        finally:
            if fault == signal.SIGSTOP:
                os.kill(relay.pid, signal.SIGCONT)
        if fault == signal.SIGSTOP:
            await_relays(cluster.routers)
            assert_new_prompts_are_credited(cluster.routers, range(16, 24))
        assert [metric(it, "stream_snapshots_total") for it in others] == snapshots


def test_links_that_relays_keep_silent_outlast_every_timeout_and_a_frozen_worker_loses_its_credit():
    with up("--routers=4", *FLAGS, LARGE, tenants=KEYS) as cluster:
        routers = cluster.routers
        await_relays(routers)
        time.sleep(28)
        for router in routers:
            assert metric(router, "stream_snapshots_total") == WORKERS + 1
            assert metric(router, "streams_relayed") == WORKERS
            assert len(router.call("/status").json()["cluster"]["routers"]) == 4

        os.kill(cluster.workers[0].pid, signal.SIGSTOP)
        try:
            eventually(
                lambda: all(metric(it, "streams_credited") == WORKERS for it in routers),
                "no credit",
                5,
            )
        finally:
            os.kill(cluster.workers[0].pid, signal.SIGCONT)
        await_relays(routers)


def test_workers_that_a_proxy_cuts_off_lose_their_credit_though_relays_still_pass(nodes):
    listen, large = nodes.address(), "--partition-from-workers=1"
    proxy = nodes.proxy(listen)
    behind = nodes.router("--advertise", proxy.address, large, listen=listen)
    others = [nodes.router(large) for _ in range(3)]
    for _ in range(WORKERS):
        nodes.worker("--routers", ",".join([proxy.address, *(it.listen for it in others)]))
    nodes.ready()
    await_relays([behind, *others])
    until = time.monotonic() + 8
    while time.monotonic() < until:
        assert metric(behind, "streams_credited") == WORKERS
        time.sleep(0.05)

    with proxy.cut():
        time.sleep(5)
        assert metric(behind, "streams_credited") == 0
        assert [metric(it, "streams_credited") for it in others] == [WORKERS] * 3
    await_relays([behind, *others])


def test_routers_with_no_nodes_meet_only_when_their_ledgers_differ(nodes):
    first = nodes.router()
    proxy = nodes.proxy(first.listen)
    nodes.router("--join", proxy.address)
    nodes.ready()
    time.sleep(6)
    met = len(proxy.sockets)
    time.sleep(28)
    assert len(proxy.sockets) == met

    nodes.router("--join", first.listen)
    eventually(lambda: len(proxy.sockets) > met, "a trade of the newcomer's entry")
    eventually(lambda: len(first.call("/status").json()["cluster"]["routers"]) == 3, "all three")
