"""With --cell-copies, a conversation's blocks wait in the cell that would take it over."""

import os
import signal

import pytest
from clients import prompt_of, quillpath
from cluster import eventually, up
from fleet import credit
from world import answered, cell_of, cells_at

pytestmark = pytest.mark.patient

BLOCKS = 64 * 20 + 10


def test_a_lost_cells_conversation_finds_its_blocks_and_a_purge_finds_them_too():
    flags = ["--cells", "a,b,c", "--cell-copies", "--workers", 1, "--stores", 2, "--speed", 20]
    flags += ["--profile", "light", "--store-blocks", 100_000, "--store-arg=--handover-s=0"]
    keys = {"acme": "sk-acme-1", "globex": "sk-globex-1"}
    with up(*flags, "--test-hooks", tenants=keys) as fleet:
        prompt = prompt_of("context", 16 * BLOCKS)

        def stored(tenant):
            cells = dict.fromkeys("abc", 0)
            for store in fleet.stores:
                cells[store.cell] += sum(credit(store, prompt, tenant).values()) // 16
            return sorted(cells.values())

        for tenant in ("globex", "acme"):
            assert stored(tenant) == [0, 0, 0]
            home = cell_of(answered(fleet.routers[0], prompt, tenant))
            eventually(lambda it=tenant: stored(it)[2] == BLOCKS, "the save")
            # On a busy machine the save can come too late, and the next turn makes up for that.
            answered(fleet.routers[0], prompt, tenant)
            eventually(lambda it=tenant: stored(it) == [0, BLOCKS, BLOCKS], "the copy")
        assert quillpath("purge", "globex", "--dir", fleet.folder).returncode == 0
        assert stored("globex") == [0, 0, 0]

        for worker in fleet.workers:
            # It is slow, so that the stores win their race against it even on a busy machine.
            worker.call("/test/speed", {"speed": 0.5})
        for node in (it for it in fleet.nodes if it.cell == home):
            os.kill(node.pid, signal.SIGKILL)
        router = next(it for it in fleet.routers if it.cell != home)
        sources = answered(router, prompt).headers["x-quillpath-tokens"]
        assert int(sources.split("computed=")[1]) < len(prompt) / 2, sources


def computed(answer):
    return int(answer.headers["x-quillpath-tokens"].split("computed=")[1])


def test_a_lost_regions_conversations_find_their_copies_at_either_other_regions_router():
    flags = ["--cells", "east/a,west/b,north/c", "--cell-copies", "--workers", 1, "--stores", 1]
    flags += ["--speed", 20, "--profile", "light", "--store-blocks", 100_000, "--test-hooks"]
    with up(*flags, "--store-arg=--handover-s=0", tenants={"acme": "sk-acme-1"}) as fleet:
        routers = {it.cell: it for it in fleet.routers}
        prompts = [prompt_of(seed, 16 * BLOCKS) for seed in range(4)]

        def heir(prompt):
            assert cell_of(answered(routers["a"], prompt)) == "a"
            held = {it.cell: sum(credit(it, prompt, "acme").values()) for it in fleet.stores}
            return next((it for it in "bc" if held[it] == len(prompt)), None)

        heirs = [eventually(lambda it=it: heir(it), "the copy") for it in prompts]
        for worker in fleet.workers:
            worker.call("/test/speed", {"speed": 0.5})
        for node in (it for it in fleet.nodes if it.cell == "a"):
            os.kill(node.pid, signal.SIGKILL)
        for name in "bc":
            eventually(lambda it=routers[name]: cells_at(it)["a"]["state"] != "live", "the loss")
        for prompt, cell in zip(prompts, heirs, strict=True):
            other = routers["b" if cell == "c" else "c"]
            for turn in (prompt, [*prompt, 1]):
                answer = answered(other, turn)
                assert cell_of(answer) == cell and computed(answer) < len(prompt) / 2
        # A region's own new conversations stay there.
        for seed, name in enumerate("bcbc", start=4):
            assert cell_of(answered(routers[name], prompt_of(seed, 9000))) == name
