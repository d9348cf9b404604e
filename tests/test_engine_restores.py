"""Purges and starts while engines' files are copied back, ahead of the segments that name them."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from cluster import binary, eventually
from engines import ask, await_saves, metric, running, token_ids
from hazards import ENGINE_TOKENS
from test_plugin import TOKENS, folder_of_weights
from test_store_restores import TAG_BYTES

BLOCKS_PER_PROMPT = 23
BLOCKS = 4 * BLOCKS_PER_PROMPT
# Seconds for which a copy may well stall.
STALLED = 20


class Restore:
    """A stopped store that holds only acme's blocks, and a copy of its folder."""

    def __init__(self, fleet, folder, has_tags):
        self.fleet, self.store, self.data = fleet, fleet.stores["store-0"], fleet.logs / "store-0"
        for _ in range(4):
            self.save()
        self.await_blocks(BLOCKS)
        self.store.signal(signal.SIGTERM)
        self.store.process.wait()
        self.has_tags = has_tags
        if not has_tags:
            for file in self.data.glob("blocks-v3/*/*"):
                os.truncate(file, file.stat().st_size - TAG_BYTES)
        self.backup = shutil.copytree(self.data, folder / "backup")
        self.files = sorted(self.backup.glob("blocks-v3/*/*"))
        self.segments = sorted(self.backup.glob("blocks-v2-*"), reverse=True)

    def start(self):
        self.store.start()
        self.fleet.await_ready()

    def save(self):
        prompt = token_ids(TOKENS)
        assert ask(self.fleet.url, "engine-0", prompt, "acme").ending == "whole"
        await_saves(self.fleet, prompt, "acme")

    def await_blocks(self, count):
        eventually(lambda: metric(self.store, "store_engine_blocks") == count, f"{count} blocks")

    def home(self, file):
        return self.data / file.relative_to(self.backup)

    def copy(self, files, seconds=0):
        for file in files:
            self.home(file).parent.mkdir(exist_ok=True)
            shutil.copy(file, self.data / "draft").rename(self.home(file))
            time.sleep(seconds / len(files))

    def purge_globex(self):
        """Returns whether it is confirmed in the time that the command waits."""
        command = [binary(), "purge", "globex", f"--admin={self.fleet.admin}"]
        return subprocess.run(command, check=False).returncode == 0

    def expect(self, blocks):
        assert sum(self.home(it).exists() for it in self.files) == BLOCKS
        self.await_blocks(blocks)
        eventually(lambda: not metric(self.store, "store_purging"), "the purge")
        assert all(self.home(it).read_bytes() == it.read_bytes() for it in self.files)


@pytest.fixture(params=[True, False], ids=["tags", "earlier release"])
def scene(tmp_path, request):
    engine = [sys.executable, str(Path(__file__).with_name("fake_vllm.py")), "--name=engine-0"]
    engine += ["--port={port}", "--socket={socket}", f"--tokens={ENGINE_TOKENS}"]
    engine += [f"--weights={folder_of_weights(tmp_path / 'weights', 'first')}"]
    with running([engine], 1) as fleet:
        yield Restore(fleet, tmp_path, has_tags=request.param)


def test_a_purge_spares_files_that_are_copied_into_a_store_in_use(scene):
    shutil.rmtree(scene.data)
    scene.start()
    scene.save()
    scene.await_blocks(BLOCKS_PER_PROMPT)
    eventually(lambda: list(scene.data.glob("*.heads")), "a segment")
    scene.copy(scene.files)
    is_confirmed = scene.purge_globex()
    scene.copy(scene.segments)
    scene.expect(BLOCKS_PER_PROMPT + BLOCKS)
    assert is_confirmed == scene.has_tags


def test_a_purge_waits_for_as_long_as_files_keep_arriving(scene):
    shutil.rmtree(scene.data)
    scene.start()
    scene.copy(scene.files[:5])
    assert scene.purge_globex() == scene.has_tags
    scene.copy(scene.files[5:], seconds=STALLED + 5)
    scene.copy(scene.segments)
    scene.expect(BLOCKS)


def test_a_purge_spares_files_while_their_segment_has_one_file_of_two(scene):
    records, heads = scene.segments
    for file in scene.segments:
        scene.home(file).unlink()
    scene.start()
    time.sleep(STALLED + 1)
    scene.copy([records])
    assert not scene.purge_globex()
    scene.copy([heads])
    scene.expect(BLOCKS)


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_a_restart_spares_files_that_are_copied_into_a_store_in_use(scene, ending):
    shutil.rmtree(scene.data)
    scene.start()
    scene.save()
    scene.await_blocks(BLOCKS_PER_PROMPT)
    eventually(lambda: not metric(scene.store, "store_queued_bytes"), "the heads")
    scene.store.signal(ending)
    scene.store.process.wait()
    scene.copy(scene.files)
    scene.start()
    # The copy pauses, for far less than a store waits.
    time.sleep(2)
    scene.copy(scene.segments)
    scene.expect(BLOCKS_PER_PROMPT + BLOCKS)
