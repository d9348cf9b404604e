"""Backups of engines' blocks, as this release and earlier ones wrote them."""

import itertools
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

import pytest
from clients import quillpath
from cluster import ROOT, eventually
from engines import ask, await_saves, metric, running, token_ids
from hazards import ENGINE_TOKENS
from test_plugin import TOKENS, folder_of_weights
from test_store_restores import back_up, restore, tree, without_ledgers

BLOCKS = 4 * 23
TAG_BYTES = 25


@pytest.fixture
def fleet(tmp_path):
    engine = [sys.executable, str(ROOT / "tests/fake_vllm.py"), "--name=engine-0"]
    engine += ["--port={port}", "--socket={socket}", f"--tokens={ENGINE_TOKENS}"]
    engine += [f"--weights={folder_of_weights(tmp_path / 'weights', 'first')}"]
    with running([engine], 1) as started:
        yield started


@pytest.mark.parametrize("has_tags", [True, False], ids=["tags", "earlier release"])
@pytest.mark.parametrize("is_plain", [True, False], ids=["plain copy", "backup"])
def test_engines_blocks_are_restored_whole_or_not_at_all(fleet, tmp_path, is_plain, has_tags):
    def purge(tenant):
        return quillpath("purge", tenant, "--unlisted", f"--admin={fleet.admin}").returncode == 0

    store, data = fleet.stores["store-0"], fleet.logs / "store-0"
    prompts = [token_ids(TOKENS) for _ in range(4)]
    for prompt in prompts:
        assert ask(fleet.url, "engine-0", prompt, "acme").ending == "whole"
        await_saves(fleet, prompt, "acme")
    eventually(lambda: metric(store, "store_engine_blocks") == BLOCKS, "the saves")
    store.signal(signal.SIGTERM)
    store.process.wait()
    for file in [] if has_tags else data.glob("blocks-v3/*/*"):
        os.truncate(file, file.stat().st_size - TAG_BYTES)
    files, backup = tree(data / "blocks-v3"), tmp_path / "backup"
    (shutil.copytree if is_plain else back_up)(data, backup)
    shutil.rmtree(data)

    for number, lost in enumerate(["blocks-v3/7/*", "blocks-v2-*"]):
        partial = shutil.copytree(backup, tmp_path / f"partial-{number}")
        for file in list(partial.rglob(lost)):
            file.unlink()
        assert "nothing was restored" in restore(partial, data).stderr and not tree(data)
    assert restore(backup, data).returncode == 0
    store.start()
    fleet.await_ready()
    assert quillpath("node", "forget", "store-0", f"--admin={fleet.admin}").returncode == 0
    assert purge("globex") and metric(store, "store_engine_blocks") == BLOCKS
    assert tree(data / "blocks-v3") == files
    for prompt in prompts:
        await_saves(fleet, prompt, "acme")
    assert purge("acme") and not tree(data / "blocks-v3")
    # Whatever the docs say, somebody may copy the backup under the running store.
    shutil.copytree(next(backup.rglob("blocks-v3")), data / "blocks-v3", dirs_exist_ok=True)
    assert purge("acme") and not tree(data / "blocks-v3")


def test_a_restore_is_whole_or_nothing_where_engines_blocks_are_on_another_disk(
    fleet, tmp_path, killed_at
):
    def stop_with_one_more_prompt():
        prompt = token_ids(TOKENS)
        assert ask(fleet.url, "engine-0", prompt, "acme").ending == "whole"
        await_saves(fleet, prompt, "acme")
        store.signal(signal.SIGTERM)
        store.process.wait()
        return prompt

    def settled():
        """As a start finds it, with nothing left over on either disk."""
        found = without_ledgers(back_up(data, tmp_path / "seen") / "contents")
        shutil.rmtree(tmp_path / "seen")
        assert (data / "blocks-v3").is_symlink() and not list(Path(disk).glob("restore*"))
        return found

    store, data = fleet.stores["store-0"], fleet.logs / "store-0"
    prompt = stop_with_one_more_prompt()
    backup, plain = back_up(data, tmp_path / "backup"), shutil.copytree(data, tmp_path / "plain")
    store.start()
    fleet.await_ready()
    stop_with_one_more_prompt()
    later = back_up(data, tmp_path / "later")
    old, new = (without_ledgers(it / "contents") for it in (later, backup))

    with tempfile.TemporaryDirectory(dir="/dev/shm") as disk:
        shutil.rmtree(data / "blocks-v3")
        (data / "blocks-v3").symlink_to(disk)
        seen = []
        for step in itertools.count(1, 19):
            restored = restore(later, data, "--replace")
            assert restored.returncode == 0 and settled() == old, restored.stderr
            if not killed_at(step, "restore", "--from", backup, "--data", data, "--replace"):
                break
            seen.append(settled())
        assert seen == [old] * seen.count(old) + [new] * seen.count(new)
        assert seen.count(old) > 1 and seen.count(new) > 1

        next(backup.rglob("blocks-v3/*/*")).write_bytes(b"damage")
        assert "damaged" in restore(backup, data, "--replace").stderr
        assert not list(Path(disk).glob("restore*")) and settled() == new
        assert restore(plain, data, "--replace").returncode == 0 and settled() == new
        store.start()
        fleet.await_ready()
        await_saves(fleet, prompt, "acme")
        assert metric(store, "store_engine_blocks") == BLOCKS // 4
