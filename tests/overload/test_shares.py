"""Caches and workers keep each tenant's share."""

import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, credit, known_bug, promise

TOKENS = 4_096
FLOODS = [f"flood-{number}" for number in range(5)]
OPEN = known_bug("floods_take_shares")


@pytest.mark.parametrize(
    ("tier", "repeats", "documents"),
    [
        ("worker", 1, 160),
        ("store", 2, 160),
        pytest.param("worker", 3, 160, marks=OPEN),
        pytest.param("store", 1, 40, marks=OPEN),
    ],
)
def test_floods_take_nothing_from_a_tenant_that_holds_less_than_its_share(
    nodes, tier, repeats, documents
):
    nodes.list_tenants("quiet", *FLOODS)
    router = nodes.router()
    if tier == "worker":
        cache = nodes.worker("--speed", 100, "--blocks-per-worker", 10_000)
        held, floods = 4, FLOODS
    else:
        nodes.worker("--speed", 100, "--blocks-per-worker", 1_000)
        cache = nodes.store("--store-blocks", 10_000)
        held, floods = 16, FLOODS[:1]
    nodes.ready()

    def send(prompt, tenant):
        assert ask(router, prompt, tenant, max_tokens=1).status == 200
        eventually(lambda: credit(cache, prompt, tenant), "the prompt to be cached")

    own = [prompt_of(f"quiet {number}", TOKENS) for number in range(held)]
    for prompt in own:
        send(prompt, "quiet")
    for number in range(160):
        for _ in range(repeats):
            send(prompt_of(number % documents, TOKENS), floods[number % len(floods)])
    kept = sum(sum(credit(cache, prompt, "quiet").values()) for prompt in own)
    promise(kept >= 0.9 * held * TOKENS, f"{kept} of {held * TOKENS} tokens are left")


def test_a_tenants_only_request_is_answered_as_a_flood_of_long_prompts_begins(nodes, pool):
    """The flood asks twice what four workers compute."""
    nodes.list_tenants("flood", "a", "b")
    router = nodes.router()
    for _ in range(4):
        nodes.worker()
    nodes.ready()

    def send(tenant, turn, tokens):
        prompt = prompt_of(f"{tenant} {turn}", tokens)
        return ask(router, prompt, tenant, max_tokens=1, stream=True).status

    quiet = [
        pool.submit(lambda it: [send(it, turn, 45_000) for turn in range(3)], tenant)
        for tenant in "ab"
    ]
    for turn in range(24):
        pool.submit(send, "flood", turn, 100_000)
        time.sleep(0.83)
    statuses = [it.result() for it in quiet]
    promise(statuses == [[200] * 3] * 2, statuses)
