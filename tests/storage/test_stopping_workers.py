"""A stand-in that exits with 0 has had its last writes confirmed."""

import resource
import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, known_bug, metric, promise
from test_store_handover import TOKENS, blocks, save, start


@pytest.fixture
def stopped_midway(nodes, pool):
    """A worker gets SIGTERM in the middle of a job, and has no answer from the store until the cut
    that this gives is ended."""
    router, worker, listen = nodes.router(), nodes.worker("--speed", 0.25), nodes.address()
    proxy = nodes.proxy(listen)
    store = nodes.store("--advertise", proxy.address, listen=listen)
    nodes.ready()

    def is_linked():
        ask(router, prompt_of(time.monotonic(), 100), max_tokens=1)
        return metric(store, "store_blocks ")

    eventually(is_linked, "the link to the store")
    proxy.flowing.clear()
    before, prompt = metric(worker, "worker_blocks "), prompt_of("long", TOKENS)
    answer = pool.submit(ask, router, prompt, max_tokens=1)
    eventually(lambda: metric(worker, "worker_blocks ") > before, "the job")
    worker.process.terminate()
    assert answer.result().status == 200
    return worker, store, proxy, prompt


def test_a_worker_that_stops_waits_for_a_store_that_is_late(stopped_midway):
    worker, store, proxy, prompt = stopped_midway
    # A worker that runs on gives up after a second.
    time.sleep(2)
    proxy.flowing.set()
    assert worker.process.wait(30) == 0
    assert blocks([store], [prompt]) == TOKENS // 16


def test_a_worker_whose_last_writes_are_lost_exits_with_1(stopped_midway):
    worker, store, proxy, _ = stopped_midway
    proxy.close()
    assert worker.process.wait(30) == 1 and f"{store.name} has not confirmed" in worker.log()


@pytest.mark.patient
def test_a_worker_whose_writes_arrived_long_ago_does_not_wait_for_a_silent_store(nodes):
    router, (store,) = start(nodes, 1)
    save(router, [store], 1)
    # A running worker asks for a receipt after half a second, and nothing shows its arrival.
    time.sleep(5)
    with store.paused():
        assert nodes["worker-0"].stop() == 0


@pytest.mark.patient
@known_bug("stopping_worker_misses_full_disk")
def test_a_worker_whose_last_writes_a_disk_refused_exits_with_1(nodes):
    router, (store,) = start(nodes, 1)
    save(router, [store], 1)
    resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY))

    def has_failed():
        ask(router, prompt_of(time.monotonic(), 100), max_tokens=1)
        return metric(store, "store_disk_failures_total")

    eventually(has_failed, "a write to fail")
    prompt = prompt_of("refused", TOKENS)
    assert ask(router, prompt, max_tokens=1).status == 200
    code = nodes["worker-0"].stop()
    eventually(lambda: blocks([store], [prompt]) < TOKENS // 16, "the loss")
    promise(code == 1, code)
