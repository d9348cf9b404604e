"""Root restores nothing that the store's own user could not read."""

import os

import pytest
from test_store_restores import Scene, restore, tree

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give files away")

USER = GROUP = 65534


def test_root_is_refused_where_the_store_is_another_users(nodes):
    scene = Scene(nodes)
    scene.store.stop()
    home, volume = nodes.folder / "home", nodes.folder / "volume"
    home.mkdir(), volume.mkdir()
    for path in [home, *scene.data.rglob("*")]:
        os.chown(path, USER, GROUP)
    # As Kubernetes leaves a volume with `fsGroup`.
    os.chown(volume, 0, GROUP), volume.chmod(0o2775)
    before = tree(scene.data)
    for data in [scene.data, home / "stores/store-0", volume, volume / "blocks"]:
        refused = restore(scene.backup, data, "--replace")
        assert refused.returncode == 1 and "sudo -u" in refused.stderr
    assert tree(scene.data) == before and not [*home.iterdir(), *volume.iterdir()]
