"""Restores and purges of the folders that earlier releases wrote."""

import os
import shutil

import pytest
from clients import complete, expected, quillpath, sources, text_of
from cluster import up
from fleet import metric
from releases.record import FLAGS, REQUESTS
from tenancy import purge
from test_store_restores import back_up, restore, tree
from test_upgrade import RELEASES, SLOW, archive, migrate, migrated, secret_of

pytestmark = pytest.mark.patient


@pytest.mark.parametrize("is_plain", [True, False], ids=["plain copy", "backup"])
@pytest.mark.parametrize("release", RELEASES)
def test_each_releases_blocks_are_restored_whole_or_not_at_all(release, is_plain, tmp_path):
    cluster_folder = tmp_path / "cluster"
    tenants = migrated(release, cluster_folder)
    quillpath("migrate", "--dir", cluster_folder).check_returncode()
    # Only the restored ledgers can then say whose the blocks are. Those of c50942ea list the disks
    # that were backed up, for which an empty router would wait.
    if release != "c50942ea":
        shutil.rmtree(cluster_folder / "routers", ignore_errors=True)
    for data in list(cluster_folder.glob("stores/store-*")):
        backup = data.rename(tmp_path / data.name)
        backup = backup if is_plain else back_up(backup, backup.with_suffix(".backup"))
        cut = shutil.copytree(backup, backup.with_suffix(".cut"))
        [file] = cut.rglob("*.records")
        os.truncate(file, file.stat().st_size // 2)
        assert "damaged" in restore(cut, data).stderr and not tree(data)
        restored = restore(backup, data)
        assert restored.returncode == 0, restored.stderr

    packed = shutil.make_archive(tmp_path / "restored", "gztar", cluster_folder)
    with up(*FLAGS, *SLOW, "--tenants", tenants, unpack=packed) as cluster:
        for prompt, fields in REQUESTS:
            name, salt = fields.get("tenant", "acme"), fields.get("cache_salt")
            ranges = [r for s in cluster.stores for r in s.holders(name, prompt, cache_salt=salt)]
            assert sum(r["to_block"] - r["from_block"] for r in ranges) == len(prompt) // 16
        prompt, _ = REQUESTS[0]
        response = complete(cluster.routers[0], prompt)
        assert text_of(response) == expected(prompt) and sources(response)["store"] > 0
        assert not metric(cluster.workers[0], "worker_failed_checks_total")


def test_a_damaged_last_head_of_an_earlier_release_holds_up_no_purge(nodes):
    shutil.unpack_archive(archive("9bb35fe"), nodes.folder)
    data = nodes.folder / "stores/store-0"
    [heads] = data.glob("*.heads")
    os.truncate(heads, heads.stat().st_size - 20)
    migrate(nodes, "routers/router-0", data)
    secret = secret_of(nodes)
    router = nodes.router(*secret, "--data", nodes.folder / "routers/router-0", founds=False)
    store = nodes.store(*secret, "--data", data)
    nodes.worker(*secret)
    nodes.ready()
    blocks = metric(store, "store_blocks")
    assert (
        purge(router, "nobody", "--unlisted").returncode == 0
        and metric(store, "store_blocks") == blocks > 0
    )
