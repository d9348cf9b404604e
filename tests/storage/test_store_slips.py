"""A slip with a store's folder is refused before it changes anything."""

import itertools
import os
import shutil
import signal
import subprocess

import pytest
from clients import quillpath
from cluster import ROOT, binary, eventually
from test_store_handover import save, start
from test_store_restores import back_up, restore, tree
from test_upgrade import LATER, archive, secret_of

pytestmark = pytest.mark.patient


@pytest.mark.parametrize("release", LATER)
def test_a_stores_folder_is_migrated_under_another_secret_only_on_the_operators_word(
    release, nodes
):
    shutil.unpack_archive(archive(f"{release}-history"), nodes.folder)
    before = tree(data := nodes.folder / "store-1")
    migrate = ["migrate", "--data", data, "--cluster-secret-file", nodes.block_secret]
    refused = quillpath(*migrate)
    assert refused.returncode == 1 and "another cluster secret" in refused.stderr
    assert tree(data) == before
    assert quillpath(*migrate, "--missed-secret-change").returncode == 0


def test_a_host_with_only_stores_is_not_migrated_under_another_secret(nodes):
    shutil.unpack_archive(archive("c50942ea"), folder := nodes.folder / "host")
    shutil.rmtree(folder / "routers")
    refused = quillpath("migrate", "--dir", folder, "--cluster-secret-file", nodes.block_secret)
    assert refused.returncode == 1 and "another cluster secret" in refused.stderr
    assert not list(folder.glob("*/*/stamp.json"))
    assert quillpath("migrate", "--dir", folder).returncode == 0


@pytest.mark.parametrize("exists", [False, True], ids=["missing", "empty"])
def test_migrating_nothing_fails_unless_that_is_expected(nodes, exists):
    data = nodes.folder / "stroe-0"
    if exists:
        data.mkdir()
    for flags in ([], ["--cluster-id", nodes.cluster_id]):
        refused = quillpath("migrate", "--data", data, *flags)
        assert refused.returncode == 1 and "nothing was migrated" in refused.stderr
        assert quillpath("migrate", "--data", data, *flags, "--if-present").returncode == 0
    assert data.exists() == exists


def link_to(disk, data):
    disk.mkdir(exist_ok=True), data.mkdir(exist_ok=True)
    (data / "blocks-v3").symlink_to(disk)
    return data


def marks_in(folder):
    return {it.name for it in folder.glob("mark-*")}


def test_a_store_takes_anothers_folder_of_blocks_only_as_a_new_disk(nodes):
    disk = nodes.folder / "disk"
    ours, theirs = (link_to(disk, nodes.folder / it) for it in ("store-0", "store-1"))
    nodes.router()
    first = nodes.store().answers("/ready")
    second = nodes.store()
    assert second.process.wait(30) == 1
    assert "another store's" in second.log() and "migrate" not in second.log()
    migrate = ["migrate", "--data", theirs, "--cluster-id", nodes.cluster_id, *secret_of(nodes)]
    assert "another store's" in quillpath(*migrate).stderr
    assert not (theirs / "stamp.json").exists() and marks_in(disk) == marks_in(ours)

    (disk / "new-disk").mkdir()
    assert quillpath(*migrate).returncode == 0
    second.start().answers("/ready")
    assert marks_in(disk) == marks_in(theirs) != marks_in(ours)
    first.says("is not the folder that this store wrote")


def test_a_stamped_store_without_a_mark_leaves_anothers_folder_of_blocks_alone(nodes):
    disk, router = nodes.folder / "disk", nodes.router()
    ours, theirs = link_to(disk, nodes.folder / "store-0"), nodes.folder / "store-1"
    _, second = (nodes.store("--handover-s", 0).answers("/ready") for _ in range(2))
    nodes.worker("--speed", 100), nodes.ready()
    save(router, nodes.of("store"), 4), second.stop()
    backup = back_up(theirs, nodes.folder / "backup")
    for name in ["blocks-v3", *marks_in(theirs)]:
        shutil.rmtree(theirs / name)
    link_to(disk, theirs)
    assert "another store's" in restore(backup, theirs, "--replace").stderr
    second.start().says("another store's")
    eventually(lambda: "blocks-v3" in str(router.call("/status").json()["health"]), "the report")
    assert marks_in(disk) == marks_in(ours)


def test_a_restore_that_is_killed_between_its_two_marks_can_be_repeated(nodes):
    library = nodes.folder / "kill.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, ROOT / "tests/kill_rmdir.c"], check=True
    )
    router, (store,) = start(nodes, 1, "--handover-s", 0)
    save(router, [store], 1), store.stop()
    whole = nodes.folder / "store-0"
    assert marks_in(whole) == marks_in(whole / "blocks-v3") != set()
    backup, has_parted = back_up(whole, nodes.folder / "backup"), False
    for step in itertools.count(1):
        data = shutil.copytree(whole, nodes.folder / f"killed-{step}")
        command = [binary(), "store", "restore", "--from", backup, "--data", data, "--replace"]
        environment = os.environ | {"LD_PRELOAD": str(library), "KILL_AT": str(step)}
        if (ended := subprocess.run(command, env=environment).returncode) == 0:
            break
        assert ended == -signal.SIGKILL
        has_parted |= marks_in(data) != marks_in(data / "blocks-v3")
        again = restore(backup, data, "--replace")
        assert again.returncode == 0, again.stderr
    assert has_parted
