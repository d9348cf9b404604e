"""Tenants are charged for work that goes on out of sight, or for long."""

import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, metric, promise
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


@pytest.mark.long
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
