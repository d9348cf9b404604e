"""Where a prompt's tokens come from, as a client sees it."""

import time

import pytest
import reference_model
from clients import KEYS, complete, expected, prompt_of, sources, text_of
from cluster import eventually, up


def credited(router, prompt, tier):
    """The furthest block of acme's prompt that the router credits to a tier."""
    holders = router.holders("acme", prompt)
    return max((holder["to_block"] for holder in holders if holder["tier"] == tier), default=0)


def warm(router, prompt):
    response = complete(router, prompt)
    eventually(lambda: credited(router, prompt, "fast") == len(prompt) // 16, "credit")
    return response


def assert_strangers_miss(router, prompt, salt):
    """Neither another tenant, whatever salt it picks, nor the owner with another salt."""
    for tenant, cache_salt in [("globex", salt), ("acme", salt or "other")]:
        response = complete(router, prompt, tenant, cache_salt=cache_salt)
        assert sources(response)["computed"] == len(prompt)
        assert text_of(response) == expected(prompt, tenant=tenant, cache_salt=cache_salt)


# A worker that is short of CPU loses its job to the other, so this needs the machine to itself.
@pytest.mark.long
def test_a_cold_long_prompt_is_computed_and_its_repeat_is_a_hit():
    prompt = prompt_of("full", 30_000)
    with up("--workers", 2, "--store-blocks", 20_000, tenants=KEYS) as cluster:
        began = time.monotonic()
        cold = warm(cluster.routers[0], prompt)
        # A pace is a ceiling, so this holds however busy the machine is.
        assert time.monotonic() - began > 1.98
        repeat = complete(cluster.routers[0], prompt)
    assert sources(cold) == {"fast": 0, "peer": 0, "store": 0, "computed": 30_000}
    assert sources(repeat) == {"fast": 30_000, "peer": 0, "store": 0, "computed": 0}
    assert text_of(cold) == text_of(repeat) == reference_model.answer("acme", prompt, 16)


def test_fast_memory_serves_the_owner_and_no_stranger(router):
    prompt = prompt_of("fast", 4096)
    warm(router, prompt)
    assert_strangers_miss(router, prompt, "")
    assert sources(complete(router, prompt))["fast"] == 4096


def test_after_a_spill_the_store_serves_the_owner_and_no_stranger(cluster, router):
    prompt = prompt_of("spill", 8192)
    cluster[warm(router, prompt).headers["x-quillpath-worker"]].call("/test/spill", {})
    eventually(lambda: credited(router, prompt, "fast") == 0, "the eviction")
    eventually(lambda: credited(router, prompt, "store") == 512, "the store's credit")
    assert router.holders("globex", prompt) == []
    assert_strangers_miss(router, prompt, "")
    assert_strangers_miss(router, prompt, "acme")
    response = complete(router, prompt)
    assert sources(response) == {"fast": 0, "peer": 0, "store": 8192, "computed": 0}
    assert text_of(response) == expected(prompt)


def test_damaged_blocks_are_never_used(cluster, router):
    prompt = prompt_of("corrupt", 4100)
    warm(router, prompt)
    for worker in cluster.workers:
        worker.call("/test/corrupt", {})
    response = complete(router, prompt)
    assert text_of(response) == expected(prompt)
    assert sources(response)["fast"] == sources(response)["peer"] == 0
    assert text_of(complete(router, prompt)) == expected(prompt)
