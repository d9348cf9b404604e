"""With --cell-copies, a conversation's blocks wait in the cell that would take it over."""

import os
import signal

from clients import prompt_of, quillpath
from cluster import eventually, up
from fleet import credit
from world import answered, cell_of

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
