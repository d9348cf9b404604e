"""Caches keep each tenant's share."""

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, credit, promise

TOKENS = 4_096
FLOODS = [f"flood-{number}" for number in range(5)]


@pytest.mark.parametrize("tier", ["worker", "store"])
def test_floods_take_nothing_from_a_tenant_that_holds_less_than_its_share(nodes, tier):
    nodes.list_tenants("quiet", *FLOODS)
    router = nodes.router()
    if tier == "worker":
        cache = nodes.worker("--speed", 100, "--blocks-per-worker", 10_000)
        held, floods, repeats = 4, FLOODS, 1
    else:
        nodes.worker("--speed", 100, "--blocks-per-worker", 1_000)
        cache = nodes.store("--store-blocks", 10_000)
        held, floods, repeats = 16, FLOODS[:1], 2
    nodes.ready()

    def send(prompt, tenant):
        assert ask(router, prompt, tenant, max_tokens=1).status == 200
        eventually(lambda: credit(cache, prompt, tenant), "the prompt to be cached")

    own = [prompt_of(f"quiet {number}", TOKENS) for number in range(held)]
    for prompt in own:
        send(prompt, "quiet")
    for number in range(160):
        for _ in range(repeats):
            send(prompt_of(number, TOKENS), floods[number % len(floods)])
    kept = sum(sum(credit(cache, prompt, "quiet").values()) for prompt in own)
    promise(kept >= 0.9 * held * TOKENS, f"{kept} of {held * TOKENS} tokens are left")
