"""Stores join, leave, restart and fail, and no block is computed again."""

import contextlib
import os
import re
import resource
import signal
import subprocess
import time
from pathlib import Path

import pytest
from clients import KEYS, complete, expected, prompt_of, sources, text_of
from cluster import eventually, request, up
from fleet import ask

pytestmark = pytest.mark.patient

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


def test_a_stores_open_files_level_off_once_it_is_full(nodes):
    """It has one for each segment, and its disk allowance has room for 128 of those."""
    router, _ = nodes.router(), nodes.worker("--speed", 1_000)
    store = nodes.store("--store-blocks", 250_000)
    nodes.ready()
    files, counts = Path(f"/proc/{store.pid}/fd"), []
    idle = len(list(files.iterdir()))
    while metric(store, "written_blocks_total") < 4 * 250_000:
        prompts = [list(range(len(counts), len(counts) + 160_000))]
        # Every other one is used again, so that segments do not simply empty in turn.
        prompts += [list(range(len(counts) % 8, len(counts) % 8 + 160_000))] * (len(counts) % 2)
        assert all(ask(router, it, max_tokens=1).status == 200 for it in prompts)
        counts.append(len(list(files.iterdir())) - idle)
    assert max(counts) > 64 and max(counts) <= 128 + 12, counts


def metric(store, name):
    return float(re.search(rf"^quillpath_store_{name} (.*)", store.call("/metrics").text, re.M)[1])


def is_ready(node):
    with contextlib.suppress(OSError):
        return request(node.admin + "/ready").status == 200


def stop(node, how=signal.SIGTERM):
    def has_ended():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return not Path(f"/proc/{node.pid}/cmdline").read_text() and not is_ready(node)
        return True

    os.kill(node.pid, how)
    eventually(has_ended, f"{node.name} to stop")


@pytest.fixture
def start():
    """Starts a node again, with more flags."""
    with contextlib.ExitStack() as stack:

        def start(node, *flags, **options):
            process = stack.enter_context(subprocess.Popen([*node.argv, *flags], **options))
            stack.callback(process.kill)
            node.pid = process.pid
            return process

        yield start


def fill_to_the_brim(cluster):
    """Returns prompts that are more than the stores hold."""
    prompts = [prompt_of(n, BLOCKS * 16) for n in range(8)]
    for prompt in prompts:
        text_of(complete(cluster.routers[0], prompt))
        time.sleep(0.1)
    eventually(
        lambda: all(metric(s, "evicted_blocks_total") for s in cluster.stores), "full stores"
    )
    time.sleep(1)
    return prompts


def contents(cluster, prompts):
    return [[store.holders("acme", prompt) for prompt in prompts] for store in cluster.stores]


SMALL = ["--workers", 1, "--profile", "light", "--speed", 100, "--store-blocks", 6_400]


def test_a_rolling_restart_of_full_stores_leaves_each_as_it_was(start):
    with up(*SMALL, "--stores", 2, tenants=KEYS) as cluster:
        prompts = fill_to_the_brim(cluster)
        before = contents(cluster, prompts)
        for store, other in zip(cluster.stores, reversed(cluster.stores), strict=True):
            stop(store)
            assert metric(other, "blocks") > 3_200
            start(store)
            eventually(lambda store=store: is_ready(store), "the restart")
            # Until it has heard of the other stores, it has nowhere to send its blocks.
            time.sleep(0.5)
        eventually(lambda: contents(cluster, prompts) == before, "the copies to go")


def test_a_store_that_restarts_with_an_absent_ones_blocks_evicts_only_for_new_ones(start):
    with up(*SMALL, "--stores", 2, tenants=KEYS) as cluster:
        prompts, (store, other) = fill_to_the_brim(cluster), cluster.stores
        stop(other)
        before = [store.holders("acme", prompt) for prompt in prompts]
        stop(store)
        start(store)
        eventually(lambda: is_ready(store), "the restart")
        # A store evicts nothing until the list of stores has stood for three seconds.
        time.sleep(5)
        assert metric(store, "blocks") > 3_200
        assert [store.holders("acme", prompt) for prompt in prompts] == before
        text_of(complete(cluster.routers[0], prompt_of(8, BLOCKS * 16)))
        eventually(lambda: metric(store, "blocks") <= 3_200, "the return to its size")


def test_a_default_size_that_has_shrunk_keeps_the_blocks_and_a_given_one_does_not(start):
    with up(*SMALL, tenants=KEYS) as cluster:
        prompts, store = fill_to_the_brim(cluster), cluster.stores[0]
        before = contents(cluster, prompts)
        store.argv = re.sub(r"--store-blocks[= ]\d+", "", " ".join(store.argv)).split()
        stop(store)
        start(store, "--default-blocks=1000")
        time.sleep(5)
        eventually(lambda: is_ready(store), "the restart")
        assert contents(cluster, prompts) == before
        stop(store)
        start(store, "--store-blocks=1000")
        eventually(lambda: is_ready(store) and metric(store, "blocks") <= 1_000, "the eviction")


def test_a_store_that_starts_with_too_few_open_files_deletes_nothing(start):
    with up(*SMALL, tenants=KEYS) as cluster:
        prompts, store = fill_to_the_brim(cluster), cluster.stores[0]
        before = contents(cluster, prompts)
        stop(store)
        for number in range(100, 200):
            Path(store.data, f"blocks-v2-{number:08}.records").touch()
        limit = lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))  # noqa: E731
        start(store, preexec_fn=limit)
        eventually(lambda: is_ready(store) and metric(store, "disk_failures_total"), "the failure")
        stop(store)
        start(store)
        eventually(lambda: is_ready(store), "the restart")
        assert contents(cluster, prompts) == before


def test_a_disk_that_refuses_writes_costs_no_block_and_takes_them_later():
    prompt, later = prompt_of("refused", BLOCKS * 16), prompt_of("later", 8 * 1024)
    with up(*FLAGS, "--test-hooks", tenants=KEYS) as cluster:
        store = cluster.stores[0]
        fill(cluster, prompt)
        limits = resource.prlimit(store.pid, resource.RLIMIT_FSIZE)
        resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (1, limits[1]))
        text_of(complete(cluster.routers[0], later))
        eventually(lambda: metric(store, "disk_failures_total"), "a write to fail")
        assert_all_from_the_stores(cluster, prompt)
        resource.prlimit(store.pid, resource.RLIMIT_FSIZE, limits)
        eventually(lambda: writes_only_to(cluster, store), "writes to go on")
        assert held(store, prompt) == BLOCKS
