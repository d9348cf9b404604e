"""Known bugs in what tenants are charged, and in what routers credit."""

import contextlib
import signal
import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, credit, known_bug, live_at, metric, promise, status_of
from test_stalls import cached_tokens


@known_bug("cut_off_try_counts_as_cached")
def test_a_new_prompt_is_no_hit_although_its_first_worker_was_cut_off_and_saved_it(nodes, pool):
    router, _, prompt = nodes.router(), nodes.store(), prompt_of(1, 60_000)
    proxies = [nodes.proxy(router.listen) for _ in range(2)]
    workers = [nodes.worker("--routers", it.address) for it in proxies]
    nodes.ready()

    def busy():
        pairs = zip(workers, proxies, strict=True)
        return next((it for it in pairs if metric(it[0], "worker_blocks")), None)

    answer = pool.submit(ask, router, prompt, max_tokens=1)
    first, proxy = eventually(busy, "the first blocks")
    with proxy.cut():
        assert answer.result().status == 200 and answer.result().worker != first.name
    promise(cached_tokens(answer.result()) == 0, answer.result().body)


@pytest.mark.long
@known_bug("long_answer_outlives_its_charge")
def test_an_answer_that_lasts_over_a_minute_still_counts_against_the_output_limit(nodes, pool):
    """The long answer gives half of the limit in each minute."""
    nodes.list_tenants(acme="output_tokens_per_minute = 6000")
    router, _, times = nodes.router(), nodes.worker("--decode-tokens-per-s", 50), []
    nodes.ready()

    def stream(tokens):
        note = {"stream": True, "on_event": lambda _: times.append(time.monotonic())}
        return ask(router, [1], "acme", max_tokens=tokens, **note).status

    pool.submit(stream, 6000)
    eventually(lambda: times, "a token")
    time.sleep(63)
    assert set(pool.map(stream, [100] * 70)) <= {200, 429}
    router.kill()
    in_a_minute = sum(it > times[-1] - 60 for it in times)
    promise(in_a_minute <= 6600, in_a_minute)


@known_bug("restarted_router_misses_store")
def test_a_router_with_a_divided_index_credits_a_store_as_soon_as_it_is_ready(nodes):
    """The store's link is held up until then, or for 4 s after the worker's."""

    def is_stored():
        ask(first, prompt, max_tokens=1)
        worker.call("/test/spill", b"")
        return store.name in credit(first, prompt)

    first, *others = routers = [nodes.router("--partition-from-workers", 1) for _ in range(8)]
    link, worker, prompt = nodes.proxy(first.listen), nodes.worker(), prompt_of(1, 8192)
    store = nodes.store("--routers", ",".join([link.address, *(it.listen for it in others)]))
    nodes.ready()
    eventually(lambda: sum(metric(it, "index_partitions") for it in routers) == 768, "partitions")
    eventually(is_stored, "the store's credit")
    with link.cut(), contextlib.suppress(TimeoutError):
        first.restart(how=signal.SIGKILL)
        eventually(lambda: worker.name in live_at(first), "the worker")
        eventually(lambda: status_of(f"{first.admin}/ready") == 200, "the router", 4)
        promise(store.name in credit(first, prompt))
    promise(store.name in credit(first.answers("/ready"), prompt))
