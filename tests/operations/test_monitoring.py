"""What `/ready` and `/status` say while nodes stop, pause or cannot keep up."""

import itertools
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clients import prompt_of, quillpath
from cluster import eventually, up
from engine import is_readable
from fleet import ask, live_at, status_of


def status(router):
    return router.call("/status").json()


def routers_at(router):
    return {it["name"]: it["state"] for it in status(router)["cluster"]["routers"]}


def keep_open(pool, router):
    """Begins a long answer. It is cancelled once something is added to the list."""
    events, over = [], []

    def on_event(_):
        events.append(True)
        return over

    pool.submit(ask, router, [1], max_tokens=3000, stream=True, on_event=on_event)
    eventually(lambda: events, "the answer to begin")
    return over


def test_a_draining_router_is_called_so_and_is_not_ready(nodes):
    draining, other = nodes.router(), nodes.router()
    nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    with ThreadPoolExecutor(1) as pool:
        over = keep_open(pool, draining)
        draining.process.send_signal(signal.SIGTERM)
        for it in (draining, other):
            eventually(lambda it=it: routers_at(it).get(draining.name) == "draining", "the news")
        assert status_of(draining.admin + "/ready") == 503 and not status(draining)["ready"]
        over.append(True)


@pytest.mark.parametrize("fate", ["left", "lost"])
def test_a_router_has_left_only_if_it_finished_its_drain(nodes, fate):
    draining, other = nodes.router(), nodes.router()
    nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    with ThreadPoolExecutor(1) as pool:
        over = keep_open(pool, draining)
        draining.process.send_signal(signal.SIGTERM)
        eventually(lambda: routers_at(other).get(draining.name) == "draining", "the news")
        draining.kill() if fate == "lost" else over.append(True)
    eventually(lambda: routers_at(other)[draining.name] in ("left", "lost"), "its end", 20)
    assert routers_at(other)[draining.name] == fate


def test_a_worker_that_drains_while_a_router_restarts_is_not_lost(nodes):
    serving, restarted = nodes.router(), nodes.router()
    worker = nodes.worker("--decode-tokens-per-s", 50)
    nodes.ready()
    with ThreadPoolExecutor(1) as pool:
        over = keep_open(pool, serving)
        worker.process.send_signal(signal.SIGTERM)
        restarted.restart().answers("/ready")
        eventually(lambda: status(restarted)["nodes"], "the worker to link again")
        over.append(True)
    (gone,) = eventually(lambda: status(restarted)["gone"], "the worker to go")
    assert gone["state"] == "left"


def test_a_worker_that_a_new_definition_turns_away_is_not_lost(nodes):
    router, old = nodes.router(), nodes.worker()
    nodes.ready()
    new = nodes.worker("--profile", "full")
    eventually(lambda: new.name in status(router)["misconfigured"], "it to be turned away")
    assert quillpath("redefine", "--like", new.name, "--admin", router.admin).returncode == 0
    eventually(lambda: new.name in live_at(router), "the new worker to join")
    eventually(lambda: old.name not in str(status(router)["nodes"]), "the old one to be dropped")
    old.stop()
    eventually(lambda: status(router)["health"]["level"] == "healthy", "a healthy cluster")


def test_clients_that_leave_during_their_own_compute_have_not_timed_out(nodes):
    router = nodes.router()
    nodes.bridge(nodes.engine(pace=3000))
    nodes.ready()
    assert ask(router, prompt_of(0, 3000), max_tokens=1, stream=True).is_whole
    for seed in (1, 2):
        ask(router, prompt_of(seed, 12_000), max_tokens=1, stream=True, timeout=3)
    eventually(lambda: status(router)["cluster"]["recent"]["requests"]["cancelled"] == 2, "both")
    assert status(router)["health"]["level"] == "healthy"


@pytest.mark.parametrize("kind", ["stand-in", "engine"])
def test_clients_that_time_out_make_an_outage(nodes, kind):
    router = nodes.router()
    nodes.bridge(nodes.engine(pace=15_000)) if kind == "engine" else nodes.worker()
    nodes.ready()
    seeds, verdicts = itertools.count(), []

    def client(_):
        while not verdicts:
            ask(router, prompt_of(next(seeds), 12_000), max_tokens=1, timeout=3.5)

    with ThreadPoolExecutor(8) as pool:
        pool.map(client, range(8))
        try:
            eventually(lambda: "time out" in str(status(router)["health"]), "the verdict")
        finally:
            verdicts.append(True)


def test_routers_hear_each_other_soon_after_one_wakes(nodes):
    routers = [nodes.router(), nodes.router()]
    nodes.worker()
    nodes.ready()

    def all_live():
        return all(list(routers_at(it).values()) == ["live"] * 2 for it in routers)

    eventually(all_live, "the routers to meet")
    with routers[0].paused():
        time.sleep(12)
    # What was sent during the pause is read first, and is fresh for 4 s.
    time.sleep(5)
    eventually(all_live, "the routers to meet again", 3)


def restart_by_argv(nodes, node):
    os.kill(node.pid, signal.SIGKILL)
    eventually(lambda: not os.path.exists(f"/proc/{node.pid}"), "its end")
    again = run_argv(nodes, node)
    eventually(lambda: status_of(node.admin + "/ready") == 200, "its readiness")
    return again


def run_argv(nodes, node):
    again = nodes.enter_context(subprocess.Popen(node.argv))
    nodes.callback(again.kill)
    eventually(lambda: status_of(node.admin + "/live") == 200, "its return")
    return again


def test_a_node_that_was_restarted_by_its_argv_ends_with_up(nodes):
    with up("--workers", 1, "--stores", 1, "--profile", "light") as cluster:
        again = [restart_by_argv(nodes, node) for node in cluster.nodes]
    assert [it.wait(5) for it in again] == [0, 0, 0]


def test_so_it_does_if_up_is_killed_but_one_that_starts_later_stands_alone(nodes):
    with up("--workers", 1, "--stores", 0, "--profile", "light") as cluster:
        (worker,) = cluster.workers
        again = restart_by_argv(nodes, worker)
        cluster.launcher.kill()
        assert again.wait(5) == -signal.SIGKILL
        assert run_argv(nodes, worker).poll() is None


def test_so_it_does_if_it_is_paused_when_up_is_killed(nodes):
    with up("--workers", 1, "--stores", 0, "--profile", "light") as cluster:
        again = restart_by_argv(nodes, cluster.workers[0])
        again.send_signal(signal.SIGSTOP)
        os.waitpid(again.pid, os.WUNTRACED)
        cluster.launcher.kill()
        assert again.wait(2) == -signal.SIGKILL


def watcher_of(node):
    (watcher,) = Path(f"/proc/{node.pid}/task/{node.pid}/children").read_text().split()
    return os.pidfd_open(int(watcher))


def has_ended(pidfd):
    return is_readable(pidfd)


def test_a_watcher_ends_with_its_node_and_a_node_does_without_its_watcher(nodes):
    with up("--workers", 1, "--stores", 0, "--profile", "light") as cluster:
        (worker,) = cluster.workers
        first = restart_by_argv(nodes, worker)
        nodes.callback(os.close, watcher := watcher_of(first))
        first.kill()
        first.wait()
        eventually(lambda: has_ended(watcher), "the watcher's end")

        second = run_argv(nodes, worker)
        nodes.callback(os.close, watcher := watcher_of(second))
        signal.pidfd_send_signal(watcher, signal.SIGKILL)
        eventually(lambda: has_ended(watcher), "the watcher's end")
        assert quillpath("up", "--dir", cluster.folder).returncode == 1
        assert status_of(worker.admin + "/live") == 200
        cluster.launcher.kill()
        assert second.wait(5) == -signal.SIGKILL


@pytest.mark.parametrize("secret", [b"0123456789abc", b" " * 12 + b"x"])
def test_a_byte_order_mark_does_not_lengthen_a_secret(nodes, secret):
    nodes.router()
    nodes.block_secret.write_bytes("\ufeff".encode() + secret)
    worker = nodes.worker()
    assert worker.process.wait(20) != 0 and "at least 16 bytes" in worker.log()
