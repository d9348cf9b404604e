"""Tenants are charged for work that goes on out of sight, or for long."""

import signal
import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, known_bug, metric, promise
from test_stalls import cached_tokens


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


@pytest.mark.parametrize("size", [1008, 1600])
def test_a_stored_prompt_is_a_hit_although_its_first_worker_was_lost(nodes, pool, size):
    router, first, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    assert ask(router, prompt := prompt_of(1, size + 1), max_tokens=1).status == 200
    eventually(lambda: metric(store, "store_blocks") >= size // 16, "the save")
    first.restart(), nodes.ready()
    first.process.send_signal(signal.SIGSTOP)
    answer = pool.submit(ask, router, prompt, max_tokens=1)
    second = nodes.worker("--speed", 0.2).answers("/live")
    first.kill()
    billed = len(prompt) - cached_tokens(answer.result())
    eventually(
        lambda: metric(second, 'worker_tokens_total{source="computed"}') == billed, "a match"
    )


@known_bug("cut_off_try_counts_as_cached")
def test_a_short_prompt_is_no_hit_although_a_worker_that_never_reported_saved_it(nodes, pool):
    router, store = nodes.router("--max-wait-s", 60), nodes.store()
    proxy = nodes.proxy(router.listen)
    first = nodes.worker("--routers", proxy.address, "--speed", 0.02)
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 1009), max_tokens=1)
    eventually(lambda: metric(first, "worker_blocks"), "the first blocks")
    with proxy.cut():
        router.process.send_signal(signal.SIGSTOP)
        nodes.worker("--speed", 0.2).answers("/live")
        eventually(lambda: metric(store, "store_blocks"), "the save")
        router.process.send_signal(signal.SIGCONT)
        assert answer.result().status == 200
    promise(cached_tokens(answer.result()) == 0, answer.result().body)


@pytest.mark.lasting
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
