"""Purges beside restored segments. The store's Rust tests try every order of copying."""

import shutil
import time
from pathlib import Path

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import metric
from tenancy import purge
from test_store_damage import TOKENS, held, on_disk, save, zero

PROMPTS = [prompt_of(number, TOKENS) for number in range(8)]
ACME, GLOBEX = PROMPTS[::2], PROMPTS[1::2]
TAG_BYTES = 25


class Restore:
    """One closed segment with four prompts of each tenant, and a copy of its files."""

    def __init__(self, nodes):
        nodes.list_tenants("acme", "globex")
        self.router, worker = nodes.router(), nodes.worker("--speed", 100)
        self.nodes, self.store = nodes, nodes.store("--store-blocks", 2_000_000)
        nodes.ready()
        for number, prompt in enumerate(PROMPTS):
            save(self.router, [self.store], ["acme", "globex"][number % 2], prompt)
        worker.stop()
        self.store.stop()
        self.backup = shutil.copytree(self.store.data, nodes.folder / "backup")
        folder = Path(self.store.data)
        [self.records], [self.heads] = folder.glob("*.records"), folder.glob("*.heads")
        self.store.start()
        worker.start()
        nodes.ready()

    def start(self):
        self.store.start()
        self.nodes.ready()

    def copy_records(self):
        shutil.copy(self.backup / self.records.name, self.records)

    def erase_tags(self):
        """Earlier releases wrote none."""
        records, at = bytearray(self.records.read_bytes()), 0
        while at < len(records):
            length = int.from_bytes(records[at + 18 : at + 21], "little")
            records[at : at + TAG_BYTES] = bytes(TAG_BYTES)
            at += TAG_BYTES + length
        self.records.write_bytes(records)

    def copy_half_of_heads(self):
        """Returns what copies the rest."""
        saved, file = (self.backup / self.heads.name).read_bytes(), self.heads.open("wb", 0)
        # In the middle of an entry.
        cut = len(saved) // 2 + 20
        file.write(saved[:cut])

        def finish():
            with file:
                file.write(saved[cut:])

        return finish

    def purge(self):
        is_confirmed = purge(self.router, "acme").returncode == 0
        assert not (is_confirmed and on_disk(self.store, "acme", ACME))
        return is_confirmed

    def await_globex(self):
        def is_held():
            return all(16 * held([self.store], "globex", it) == TOKENS for it in GLOBEX)

        eventually(is_held, "the other tenant's blocks")
        assert on_disk(self.store, "globex", GLOBEX) == 4


@pytest.mark.parametrize("how", ["as a repair", "before a restart", "while stopped"])
def test_a_purge_erases_purged_records_that_were_put_back(nodes, how):
    scene = Restore(nodes)
    assert scene.purge()
    if how == "as a repair":
        zero(scene.store)
        eventually(lambda: "until it is put back" in scene.store.log(), "the damage to be seen")
    if how == "while stopped":
        scene.store.stop()
    scene.copy_records()
    if how == "before a restart":
        scene.store.stop()
    if how != "as a repair":
        scene.start()
    scene.await_globex()
    assert scene.purge()
    scene.await_globex()


def test_a_purge_while_only_the_heads_are_being_restored_spares_other_tenants(nodes):
    scene = Restore(nodes)
    finish = scene.copy_half_of_heads()
    assert scene.purge()
    finish()
    scene.store.restart()
    scene.await_globex()


def test_an_old_purge_spares_other_tenants_in_a_half_restored_segment(nodes):
    scene = Restore(nodes)
    assert scene.purge()
    scene.store.stop()
    scene.copy_records()
    finish = scene.copy_half_of_heads()
    scene.start()
    eventually(lambda: not on_disk(scene.store, "acme", ACME[:2]), "the erasing of what has heads")
    finish()
    scene.await_globex()
    eventually(lambda: not on_disk(scene.store, "acme", ACME), "the erasing of the rest")


def test_a_purge_beside_half_of_the_heads_is_true_at_once_and_spares_other_tenants(nodes):
    scene = Restore(nodes)
    scene.store.stop()
    finish = scene.copy_half_of_heads()
    scene.start()
    assert scene.purge()
    assert on_disk(scene.store, "globex", GLOBEX) == 4
    finish()
    scene.await_globex()


@pytest.mark.parametrize("stall_s", [0, 25])
def test_a_new_purge_waits_for_the_heads_of_records_that_have_no_tags(nodes, stall_s):
    scene = Restore(nodes)
    scene.store.stop()
    scene.erase_tags()
    finish = scene.copy_half_of_heads()
    scene.start()
    assert not scene.purge()
    time.sleep(stall_s)
    finish()
    eventually(lambda: not metric(scene.store, "store_purging"), "the purge")
    assert not on_disk(scene.store, "acme", ACME)
    scene.await_globex()


def test_a_segment_outlasts_a_copy_that_has_brought_only_a_purged_head_so_far(nodes):
    scene = Restore(nodes)
    assert scene.purge()
    scene.store.stop()
    saved = {path: path.read_bytes() for path in [scene.records, scene.heads]}
    with scene.records.open("wb", 0) as records, scene.heads.open("wb", 0) as heads:
        heads.write(saved[scene.heads][:100])
        scene.start()
        assert scene.purge()
        heads.write(saved[scene.heads][100:])
        records.write(saved[scene.records])
    scene.await_globex()
