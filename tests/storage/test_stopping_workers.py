"""A stand-in that exits with 0 has had its last writes confirmed."""

import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, metric
from test_store_handover import TOKENS, blocks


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
