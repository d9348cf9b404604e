"""Stores join and leave, and no block is computed again."""

import contextlib
import os
import re
import resource
import signal
import subprocess
import time

from clients import KEYS, complete, expected, prompt_of, sources, text_of
from cluster import eventually, up

FLAGS = ["--workers", 1, "--store-blocks", 40_000, "--profile", "light"]
BLOCKS = 64 * 24


def held(node, prompt):
    ranges = (r for r in node.holders("acme", prompt) if r["tier"] == "store")
    return sum(r["to_block"] - r["from_block"] for r in ranges)


def credited_stores(router, prompt):
    return {r["node"] for r in router.holders("acme", prompt) if r["tier"] == "store"}


def assert_all_from_the_stores(cluster, prompt):
    router = cluster.routers[0]
    cluster.workers[0].call("/reset_prefix_cache", {})
    eventually(
        lambda: all(r["tier"] == "store" for r in router.holders("acme", prompt)), "the reset"
    )
    response = complete(router, prompt)
    assert text_of(response) == expected(prompt)
    assert sources(response)["computed"] == 0


def fill(cluster, prompt):
    """Leaves the worker fast enough to read the prompt in time without computing any of it."""
    cluster.workers[0].call("/test/speed", {"speed": 20})
    text_of(complete(cluster.routers[0], prompt))
    eventually(lambda: held(cluster.routers[0], prompt) == BLOCKS, "the stores to be credited")
    cluster.workers[0].call("/test/speed", {"speed": 2})
    assert_all_from_the_stores(cluster, prompt)


@contextlib.contextmanager
def another_store(cluster):
    argv = " ".join(cluster.stores[0].argv).replace("store-0", "store-new")
    argv = re.sub(r"(--(listen|admin)[= ]127.0.0.1:)\d+", r"\g<1>0", argv)
    with subprocess.Popen(re.sub(r"--advertise[= ]\S+", "", argv).split()) as process:
        try:
            yield
        finally:
            process.kill()


def test_blocks_are_found_while_a_store_joins_and_after_they_have_moved_to_it():
    prompt = prompt_of("join", BLOCKS * 16)
    with up(*FLAGS, "--test-hooks", tenants=KEYS) as cluster:
        fill(cluster, prompt)
        with another_store(cluster):
            while held(cluster.stores[0], prompt) == BLOCKS:
                assert_all_from_the_stores(cluster, prompt)
            eventually(lambda: held(cluster.routers[0], prompt) == BLOCKS, "one copy of each")
            assert credited_stores(cluster.routers[0], prompt) == {"store-0", "store-new"}
            assert_all_from_the_stores(cluster, prompt)


def writes_only_to(cluster, store):
    probe = prompt_of(time.time(), 8 * 1024)
    text_of(complete(cluster.routers[0], probe))
    time.sleep(0.5)
    return held(store, probe) == len(probe) // 16


def test_a_store_that_leaves_gives_its_blocks_to_the_others():
    prompt = prompt_of("leave", BLOCKS * 16)
    with up(*FLAGS, "--stores", 3, "--test-hooks", tenants=KEYS) as cluster:
        fill(cluster, prompt)
        for store in cluster.stores[1:]:
            os.kill(store.pid, signal.SIGTERM)
        eventually(
            lambda: credited_stores(cluster.routers[0], prompt) == {"store-0"}, "two stores to go"
        )
        assert held(cluster.stores[0], prompt) == BLOCKS
        eventually(lambda: writes_only_to(cluster, cluster.stores[0]), "the worker to hear")
        assert_all_from_the_stores(cluster, prompt)


def test_a_store_that_runs_out_of_open_files_keeps_its_blocks():
    prompt, later = prompt_of("files", BLOCKS * 16), prompt_of("later", 8 * 1024)
    with up(*FLAGS, "--test-hooks", tenants=KEYS) as cluster:
        store, log = cluster.stores[0], cluster.folder / "logs/store-0.log"
        fill(cluster, prompt)
        limits = resource.prlimit(store.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(store.pid, resource.RLIMIT_NOFILE, (1, limits[1]))
        text_of(complete(cluster.routers[0], later))
        eventually(lambda: "writes wait" in log.read_text(), "a write to fail")
        resource.prlimit(store.pid, resource.RLIMIT_NOFILE, limits)
        eventually(lambda: "store_queued_bytes 0\n" in store.call("/metrics").text, "the writes")
        assert held(store, prompt) == BLOCKS and held(store, later) > 0
