"""Known bugs in how caches keep each tenant's share, and in telling a wrong block secret."""

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, credit, known_bug, metric, promise
from test_store_handover import save, start

TOKENS = 4_096
FLOODS = [f"flood-{number}" for number in range(5)]


@known_bug("floods_take_shares")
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


@known_bug("lone_wrong_secret_replaces_records")
def test_a_lone_worker_with_another_block_secret_spoils_no_stored_block(nodes):
    router, [store] = start(nodes, 1)
    prompts = save(router, [store], 4)
    (nodes.folder / "other.secret").write_text("a secret that no other worker has been given")
    nodes["worker-0"].restart("--block-secret-file", nodes.folder / "other.secret")
    nodes.ready()
    for prompt in prompts:
        assert ask(router, prompt, max_tokens=1).status == 200
    # A store takes writes in order, so those before this one have arrived too.
    save(router, [store], 1)
    promise(not metric(store, "store_replaced_blocks_total"))
