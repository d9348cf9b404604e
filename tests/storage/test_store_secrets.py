"""Between stores, the blocks of two block secrets never pass for each other."""

import os
import shutil
import signal

import pytest
from clients import prompt_of
from cluster import eventually, up
from fleet import ask, credit, live_at, metric
from test_store_handover import TOKENS, blocks, start
from world import answered, cell_of

pytestmark = pytest.mark.patient

BLOCKS = TOKENS // 16


def computed(answer):
    return int(answer.headers["x-quillpath-tokens"].rpartition("computed=")[2])


def computed_under(secret, nodes, prompts):
    """A new worker has nothing in its fast memory, and the old one has finished its writes."""
    router, worker, file = nodes["router-0"], nodes["worker-0"], nodes.folder / f"{secret}.secret"
    file.write_text(f"the block secret that is called {secret}")
    worker.restart("--block-secret-file", file)
    worker.answers("/ready")
    eventually(lambda: worker.name in live_at(router), "the worker")
    return sum(computed(ask(router, it, max_tokens=1)) for it in prompts)


def prompts_of(count):
    return [prompt_of(n, TOKENS + 1) for n in range(count)]


@pytest.mark.parametrize("restarts", [False, True], ids=["running", "restarted"])
def test_a_move_to_a_store_that_has_another_secrets_blocks_loses_neither(nodes, restarts):
    _, (first,) = start(nodes, 1, "--handover-s", 0)
    prompts = prompts_of(3)
    computed_under("old", nodes, prompts)
    eventually(lambda: blocks([first], prompts) == 3 * BLOCKS, "the save")
    first.stop()
    second = nodes.store("--handover-s", 0)
    nodes.ready()
    computed_under("new", nodes, prompts)
    eventually(lambda: blocks([second], prompts) == 3 * BLOCKS, "the save")
    if restarts:
        second.restart()
    first.start(), nodes.ready()
    first.says("moved runs"), second.says("moved runs")
    assert metric(first, "store_blocks ") + metric(second, "store_blocks ") == 2 * 3 * BLOCKS
    for secret in ("new", "old"):
        assert computed_under(secret, nodes, prompts) == 3
        assert not metric(nodes["worker-0"], "worker_failed_checks_total")


def test_a_store_that_was_just_added_finds_the_blocks_of_the_workers_secret(nodes):
    start(nodes, 1)
    prompts = prompts_of(3)
    for secret in ("old", "new"):
        computed_under(secret, nodes, prompts)
    # It has no room, so all that it serves comes from the old one.
    new = nodes.store("--store-blocks", 1)
    nodes.ready()
    assert computed_under("new", nodes, prompts) == 3
    assert metric(new, "store_found_elsewhere")
    assert not metric(nodes["worker-0"], "worker_failed_checks_total")


def test_routers_credit_a_second_secrets_blocks_without_the_first_ones(nodes):
    router, (store,) = start(nodes, 1)
    [prompt] = prompts_of(1)
    computed_under("old", nodes, [prompt[:500]])
    computed_under("new", nodes, [prompt])
    eventually(lambda: credit(router, prompt).get(store.name) == TOKENS, "the credit")
    assert metric(store, "store_blocks ") == 500 // 16 + BLOCKS
    store.restart(), nodes.ready()
    eventually(lambda: credit(router, prompt).get(store.name) == TOKENS, "the credit")


def test_a_cells_copy_has_the_blocks_of_the_secret_in_force(tmp_path):
    def copied(fleet, count):
        """Has turns until both cells' stores hold so many blocks. Returns the home."""

        def turn():
            home = cell_of(answered(fleet.routers[0], prompt))
            return all(metric(it, "store_blocks ") == count for it in fleet.stores) and home

        return eventually(turn, "the copy")

    secret, prompt = tmp_path / "block.secret", prompt_of("context", 16 * 1280 + 1)
    flags = ["--cells", "a,b", "--cell-copies", "--workers", 1, "--stores", 1, "--speed", 20]
    flags += ["--profile", "light", "--store-blocks", 100_000, "--store-arg=--handover-s=0"]
    flags += ["--block-secret-file", secret, "--cell-ramp-s", 0]
    secret.write_text("the block secret that is called old")
    with up(*flags, tenants={"acme": "sk-acme-1"}) as fleet:
        copied(fleet, 1280)
        fleet.launcher.terminate(), fleet.launcher.wait(60)
        packed = shutil.make_archive(tmp_path / "packed", "tar", fleet.folder)
    secret.write_text("the block secret that is called new")
    with up(*flags, tenants={"acme": "sk-acme-1"}, unpack=packed) as fleet:
        home = copied(fleet, 2 * 1280)
        for node in (it for it in fleet.nodes if it.cell == home):
            os.kill(node.pid, signal.SIGKILL)
        heir = next(it for it in fleet.routers if it.cell != home)
        assert computed(answered(heir, prompt)) < len(prompt) / 2
