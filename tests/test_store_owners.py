"""What root restores is of use to the user that the store runs as."""

import itertools
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from cluster import binary
from fleet import known_bug, promise
from test_store_restores import Scene, restore

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")

USER = GROUP = 65534


@pytest.fixture
def scene(nodes):
    scene = Scene(nodes)
    scene.store.stop()
    for path in [scene.data, *scene.data.rglob("*")]:
        os.chown(path, USER, GROUP)
    return scene


def share(volume):
    """As Kubernetes leaves a volume with `fsGroup`."""
    os.chown(volume, 0, GROUP)
    volume.chmod(0o2775)


def closed_to_the_user(folder):
    def is_open(found):
        shift = 6 if found.st_uid == USER else 3 if found.st_gid == GROUP else 0
        return found.st_mode >> shift & 6 == 6

    return [it for it in [folder, *folder.rglob("*")] if not is_open(it.stat())]


def test_restored_files_belong_to_the_user_of_those_that_they_replace(scene):
    share(scene.data)
    assert restore(scene.backup, scene.data, "--replace").returncode == 0
    assert {it.stat().st_uid for it in scene.data.rglob("*")} == {USER}


@pytest.mark.parametrize("within", [".", "blocks"])
def test_on_a_new_volume_they_are_open_to_its_group(scene, nodes, within):
    (volume := nodes.folder / "volume").mkdir()
    share(volume)
    assert restore(scene.backup, volume / within).returncode == 0
    assert not closed_to_the_user(volume)
    assert {it.stat().st_mode & 0o777 for it in volume.rglob("*.records")} == {0o660}


def test_the_user_can_erase_whatever_a_killed_restore_leaves(scene, killed_at):
    for step in itertools.count(1):
        shutil.rmtree(scene.data / "restore-draft", ignore_errors=True)
        flags = ["--from", scene.backup, "--data", scene.data, "--replace"]
        if not killed_at(step, "restore", *flags):
            break
        assert not list(filter(Path.is_dir, closed_to_the_user(scene.data)))
        if not (scene.data / "restore-draft").exists():
            assert not closed_to_the_user(scene.data)
    assert step > 10


def test_folders_that_a_killed_restore_made_do_not_mislead_the_next(scene, nodes, killed_at):
    """A restore that runs beside another meets the same folders."""
    for step in range(1, 5):
        (home := nodes.folder / f"home-{step}").mkdir()
        os.chown(home, USER, GROUP)
        stores = home / "quillpath/stores"
        assert killed_at(step, "restore", "--from", scene.backup, "--data", stores / "store-0")
        assert restore(scene.backup, stores / "store-1").returncode == 0
        assert {it.stat().st_uid for it in [stores, *stores.glob("store-1/**/*")]} == {USER}
        assert not list(filter(Path.is_dir, closed_to_the_user(home)))


@known_bug("parallel_restores_leave_roots_folder")
def test_a_killed_restore_does_not_mislead_the_next_where_renames_take_no_flag(scene, nodes):
    library, source = nodes.folder / "renames.so", Path(__file__).with_name("plain_renames.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    (home := nodes.folder / "home").mkdir()
    os.chown(home, USER, GROUP)
    stores = home / "stores"
    argv = [binary(), "store", "restore", "--from", scene.backup, "--data", stores / "store-0"]
    environment = os.environ | {"LD_PRELOAD": str(library), "KILL_AT_GIFT": str(stores)}
    assert subprocess.run(argv, env=environment).returncode in (0, -signal.SIGKILL)
    assert restore(scene.backup, stores / "store-1").returncode == 0
    promise((stores / "store-1").stat().st_uid == USER)
