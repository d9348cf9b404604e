"""Caches keep each tenant's share."""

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
