"""Stores that keep copies: a lost one costs no hit, and what it held is copied again."""

from collections import Counter

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, credit, metric

#: Eight chunks and a part of one.
BLOCKS = 64 * 8 + 20


def start(nodes, stores, *flags):
    router, worker = nodes.router(), nodes.worker("--speed", 100)
    started = [nodes.store("--store-copies", 2, *flags) for _ in range(stores)]
    nodes.ready()
    return router, worker, started


def copies(stores, prompt):
    """The numbers of stores that hold the prompt's blocks."""
    ranges = (it for store in stores for it in store.holders("default", prompt))
    counts = Counter(block for it in ranges for block in range(it["from_block"], it["to_block"]))
    return {counts[block] for block in range(len(prompt) // 16)}


def save(router, stores, prompt):
    assert ask(router, prompt, max_tokens=1).status == 200
    eventually(lambda: copies(stores, prompt) == {2}, "two copies")
    return prompt


def computed_again(router, worker, prompt, speed=0.5):
    # It is slow, so that the stores win their race against it even on a busy machine.
    worker.call("/test/speed", {"speed": speed})
    worker.call("/reset_prefix_cache", {})
    eventually(lambda: worker.name not in credit(router, prompt), "the reset")
    eventually(lambda: sum(credit(router, prompt).values()) >= 8 * 1024, "the stores' credit")
    return int(ask(router, prompt, max_tokens=1).headers["x-quillpath-tokens"].split("=")[-1])


def test_stores_can_be_lost_one_after_another(nodes):
    router, worker, stores = start(nodes, 3)
    prompt = prompt_of("context", 16 * BLOCKS)
    for blocks in (100, 110, 200, BLOCKS):
        save(router, stores, prompt[: 16 * blocks])
    stores.pop().kill()
    assert computed_again(router, worker, prompt) < 1024
    eventually(lambda: copies(stores, prompt) == {2}, "the repair")
    stores.pop().kill()
    assert computed_again(router, worker, prompt) < 1024


def test_a_store_that_returns_empty_gets_its_copies_back_unasked(nodes):
    router, _, stores = start(nodes, 2)
    prompt = save(router, stores, prompt_of("idle", 16 * BLOCKS))
    stores[0].kill()
    stores[0].start("--data", nodes.folder / "new disk").answers("/ready")
    eventually(lambda: copies(stores, prompt) == {2}, "the repair")


def test_a_context_that_is_read_keeps_its_copies_while_others_are_evicted(nodes):
    router, worker, stores = start(nodes, 2, "--store-blocks", 4 * BLOCKS)
    live, ended = (save(router, stores, prompt_of(it, 16 * BLOCKS)) for it in ("live", "ended"))
    # At this speed it asks for every chunk at once.
    computed_again(router, worker, live, speed=2)
    worker.call("/test/speed", {"speed": 100})
    for number in range(6):
        save(router, stores, prompt_of(f"new {number}", 16 * BLOCKS))
    assert (copies(stores, live), copies(stores, ended)) == ({2}, {0})


def test_each_block_is_sent_once(nodes):
    router, _, stores = start(nodes, 3)
    prompt = prompt_of("turns", 16 * 200)
    for blocks in range(20, 201, 20):
        save(router, stores, prompt[: 16 * blocks])
    # A repair may overlap one turn's copy.
    assert sum(metric(it, "store_copied_bytes_total") for it in stores) <= 220 * 80


def add_a_small_store(nodes, blocks):
    """Two stores have every prompt, and the third has room for one."""
    router, worker, stores = start(nodes, 2)
    prompts = [save(router, stores, prompt_of(it, 16 * blocks + 1)) for it in range(60)]
    stores.append(nodes.store("--store-copies", 2, "--store-blocks", 64).answers("/ready"))
    eventually(lambda: all("moved runs" in it.log() for it in stores[:2]), "the moves", 60)
    return router, worker, stores, prompts


def test_a_new_store_that_lacks_room_costs_no_copy(nodes):
    _, _, stores, prompts = add_a_small_store(nodes, 64)
    # Runs whose home is the new store move apart from those whose second copy belongs there.
    eventually(lambda: sum(it.log().count("moved runs") for it in stores) >= 3, "the moves", 60)
    assert all(min(copies(stores, it)) >= 2 for it in prompts)


@pytest.mark.patient
def test_a_partial_chunk_is_read_from_a_copy_that_is_not_at_its_home(nodes):
    router, worker, _, prompts = add_a_small_store(nodes, 60)
    # It is slow, so that the stores win their race against it even on a busy machine.
    worker.restart("--speed", 0.02)
    nodes.ready()
    for prompt in prompts[:20]:
        assert "store=0" not in ask(router, prompt, max_tokens=1).headers["x-quillpath-tokens"]


def test_a_repaired_copy_outlasts_older_blocks(nodes):
    tokens = 8_192
    router, _, stores = start(nodes, 2, "--store-blocks", 3 * tokens // 16)
    old, recent, *new = (prompt_of(it, tokens) for it in range(4))
    save(router, stores, old)
    stores[1].stop()
    assert ask(router, recent, max_tokens=1).status == 200
    eventually(lambda: copies(stores[:1], recent) == {1}, "the first copy")
    # It forgets the use that it would have passed on, so only a repair can make the second copy.
    stores[0].restart()
    stores[1].start()
    nodes.ready()
    eventually(lambda: copies(stores, recent) == {2}, "the repair", 60)
    for prompt in new:
        save(router, stores, prompt)
    assert copies(stores, recent) == {2}
