"""A cluster's folder from an earlier release opens with every block.

To add one to RELEASES, run this with its binary as QUILLPATH_BIN:

    PYTHONPATH=bench .venv/bin/python tests/test_upgrade.py tests/releases/VERSION.tar.gz
"""

import os
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import pytest
from clients import KEYS, complete, expected, quillpath, sources, text_of
from cluster import binary, eventually, up
from fleet import credit, known_bug, metric, promise

RELEASES = ["0.1.0", "674b11b", "4998ff3", "9bb35fe"]
FLAGS = ["--workers", 1, "--stores", 2, "--store-blocks", 10_000, "--profile", "light"]
# A slow worker leaves the stores time to win their race against it, even on a busy machine.
SLOW = ["--speed", 0.1]
TRUNK = list(range(6 * 1024))
# Whole chunks on both stores, a branch within a chunk, and another tenant with a salt.
REQUESTS = [
    (TRUNK, {}),
    (TRUNK[:1504] + [7] * 320, {}),
    (TRUNK[:480], {"tenant": "globex", "cache_salt": "pepper"}),
]


def is_empty(router):
    return router.call("/status").json()["index"]["worker_blocks"] == 0


def purge(cluster, tenant):
    subprocess.run([binary(), "purge", tenant, "--dir", cluster.folder], check=True)


@pytest.mark.parametrize("release", RELEASES)
def test_every_block_that_a_release_stored_is_held_and_passes_its_check(release, tmp_path):
    archive = Path(__file__).parent / f"releases/{release}.tar.gz"
    shutil.unpack_archive(archive, tmp_path)
    saved = tmp_path / "tenants.toml"
    flags, keys = (["--tenants", saved], None) if saved.exists() else ([], KEYS)
    with up(*FLAGS, *SLOW, *flags, tenants=keys, unpack=archive) as cluster:
        purge(cluster, "a-stranger")
        for store in cluster.stores:
            assert "quillpath_store_disk_failures_total 0\n" in store.call("/metrics").text
        for prompt, fields in REQUESTS:
            tenant, salt = fields.get("tenant", "acme"), fields.get("cache_salt")
            ranges = [r for s in cluster.stores for r in s.holders(tenant, prompt, cache_salt=salt)]
            assert sum(r["to_block"] - r["from_block"] for r in ranges) == len(prompt) // 16
            # A worker that held the trunk would compute a short branch, and not read it.
            cluster.workers[0].call("/reset_prefix_cache", {})
            eventually(lambda: is_empty(cluster.routers[0]), "the router to hear of the reset")
            response = complete(cluster.routers[0], prompt, **fields)
            assert text_of(response) == expected(prompt, **fields)
            # More than it shares with the trunk, so that the branch's own blocks are checked too.
            assert sources(response)["store"] > (1504 if len(prompt) > 1504 else 0)
        assert (
            "quillpath_worker_failed_checks_total 0\n" in cluster.workers[0].call("/metrics").text
        )


@pytest.mark.parametrize("release", RELEASES)
def test_old_blocks_stay_with_their_keys_through_restarts_and_reach_no_later_holder(release, nodes):
    shutil.unpack_archive(Path(__file__).parent / f"releases/{release}.tar.gz", nodes.folder)
    nodes.list_tenants(*KEYS)
    secret = ["--cluster-secret-file", nodes.folder / "cluster.secret"]
    # The router has none of its old folder, so only the stores say that there was a release before.
    router = nodes.router(*secret)
    stores = [nodes.store(*secret, "--data", nodes.folder / f"stores/store-{it}") for it in "01"]
    nodes.worker(*secret)
    nodes.ready()
    assert sum(credit(router, TRUNK, "acme").values()) == len(TRUNK)

    for key, kept in [(KEYS["acme"], len(TRUNK)), ("sk-newcomer", 0)]:
        for store in stores:
            ledger = nodes.folder / "stores" / store.name / "ledger.json"
            eventually(lambda it=ledger: "Claimed" in it.read_text(), "the store's new ledger")
        for node in nodes.nodes:
            node.kill()
        nodes.tenants.write_text(f'[tenants.acme]\nkeys = ["{key}"]')
        router.start("--data", nodes.folder / key)
        for node in nodes.nodes[1:]:
            node.start()
        nodes.ready()
        assert sum(credit(router, TRUNK, "acme").values()) == kept


def test_an_old_store_that_joins_late_gives_a_later_holder_nothing(nodes):
    shutil.unpack_archive(Path(__file__).parent / "releases/9bb35fe.tar.gz", nodes.folder / "old")
    nodes.list_tenants(*KEYS)
    secret = ["--cluster-secret-file", nodes.folder / "old/cluster.secret"]
    router, _ = nodes.router(*secret), nodes.worker(*secret)
    nodes.ready()
    nodes.tenants.write_text(nodes.tenants.read_text().replace(KEYS["acme"], "sk-newcomer"))
    eventually(lambda: "none of their keys left" in router.log(), "the hand-over")
    for number in "01":
        nodes.store(*secret, "--data", nodes.folder / f"old/stores/store-{number}")
    nodes.ready()
    ledger = nodes.folder / router.name / "ledger.json"
    eventually(lambda: "Claimed" in ledger.read_text(), "the old caches to be given out")
    assert not sum(credit(router, TRUNK, "acme").values())


def test_a_ledger_that_an_earlier_release_has_written_over_gives_out_no_cache(nodes):
    nodes.list_tenants("acme")
    router = nodes.router()
    folder = nodes.folder / router.name
    # Earlier releases cannot read it, and exit.
    eventually((folder / "tenants.json").is_dir, "the folder to be marked")
    router.kill()
    shutil.unpack_archive(Path(__file__).parent / "releases/9bb35fe.tar.gz", nodes.folder / "old")
    shutil.copy(nodes.folder / "old/routers/router-0/ledger.json", folder)
    router.start()
    eventually(lambda: "books" in (folder / "ledger.json").read_text(), "its ledger")
    assert '"heritage":"None"' in (folder / "ledger.json").read_text()


def test_blocks_that_name_no_owner_are_erased_once_every_tenant_has_been_purged():
    archive = Path(__file__).parent / "releases/674b11b.tar.gz"
    with up(*FLAGS, tenants=KEYS, unpack=archive) as cluster:
        for tenant in KEYS:
            assert any(metric(store, "store_blocks ") for store in cluster.stores)
            purge(cluster, tenant)
        assert not any(metric(store, "store_blocks ") for store in cluster.stores)


@known_bug("removed_heirs_stay_on_disk")
def test_blocks_that_name_no_owner_are_erased_once_every_tenant_has_been_removed(nodes):
    shutil.unpack_archive(Path(__file__).parent / "releases/674b11b.tar.gz", nodes.folder)
    nodes.list_tenants("acme", "globex")
    secret = ["--cluster-secret-file", nodes.folder / "cluster.secret"]
    router = nodes.router(*secret)
    store = nodes.store(*secret, "--data", nodes.folder / "stores/store-0")
    nodes.worker(*secret)
    nodes.ready()
    held = metric(store, "store_blocks ")
    nodes.list_tenants("acme", "newcomer")
    eventually(lambda: "were removed" in router.log(), "the first removal", 30)
    time.sleep(1)
    assert metric(store, "store_blocks ") == held > 0
    nodes.list_tenants("newcomer")
    limit = time.monotonic() + 30
    while metric(store, "store_blocks "):
        promise(time.monotonic() < limit, "the converted blocks are still there")
        time.sleep(0.2)


def test_blocks_that_name_no_owner_outlast_the_removal_of_a_name_that_never_had_one(nodes):
    """Their owners would reach them again if the tenants file were given up."""
    shutil.unpack_archive(Path(__file__).parent / "releases/674b11b.tar.gz", nodes.folder)
    nodes.list_tenants("stranger")
    secret = ["--cluster-secret-file", nodes.folder / "cluster.secret"]
    router = nodes.router(*secret)
    store = nodes.store(*secret, "--data", nodes.folder / "stores/store-0")
    nodes.worker(*secret)
    nodes.ready()
    held = metric(store, "store_blocks ")
    assert held > 0
    nodes.list_tenants("newcomer")
    eventually(lambda: "were removed" in router.log(), "the removal", 30)
    for _ in range(50):
        promise(metric(store, "store_blocks ") == held, "the converted blocks were erased")
        time.sleep(0.2)


@pytest.mark.parametrize("purged", ["nobody", "stranger"])
def test_blocks_that_name_no_owner_outlast_a_purge_of_those_who_never_had_one(nodes, purged):
    """Only a cluster that has run without a file can tell that its one heir may be a stranger."""
    shutil.unpack_archive(Path(__file__).parent / "releases/674b11b.tar.gz", nodes.folder)
    if purged == "nobody":
        nodes.list_tenants("stranger")
    secret = ["--cluster-secret-file", nodes.folder / "cluster.secret"]
    router = nodes.router(*secret)
    store = nodes.store(*secret, "--data", nodes.folder / "stores/store-0")
    nodes.worker(*secret)
    nodes.ready()
    held = metric(store, "store_blocks ")
    nodes.list_tenants("stranger")
    router.restart("--tenants", nodes.tenants)
    nodes.ready()
    assert quillpath("purge", purged, "--admin", router.admin).returncode == 0
    nodes.list_tenants("newcomer")
    eventually(lambda: "were removed" in router.log(), "the removal", 30)
    # A store confirms it only once it has acted on all that came before.
    assert quillpath("purge", "nobody", "--admin", router.admin).returncode == 0
    assert metric(store, "store_blocks ") == held > 0


@known_bug("purge_leaves_copies")
def test_a_purge_erases_the_blocks_of_a_release_that_named_no_owner():
    archive = Path(__file__).parent / "releases/674b11b.tar.gz"
    with up(*FLAGS, tenants=KEYS, unpack=archive) as cluster:
        before = sum(metric(store, "store_blocks ") for store in cluster.stores)
        purge(cluster, "globex")
        promise(sum(metric(store, "store_blocks ") for store in cluster.stores) < before)


def record(archive):
    """One store ends cleanly. The other is killed, which leaves its blocks in its log."""
    with up(*FLAGS, tenants=KEYS) as cluster:
        if (cluster.folder / "routers").exists():
            # Its blocks are then found only with the generation that the ledger gives it.
            purge(cluster, "globex")
        for prompt, fields in REQUESTS:
            text_of(complete(cluster.routers[0], prompt, **fields))
        time.sleep(2)
        for store, ending in zip(cluster.stores, [signal.SIGKILL, signal.SIGTERM], strict=True):
            os.kill(store.pid, ending)
            time.sleep(2)
        with tarfile.open(archive, "w:gz") as tar:
            for name in ["cluster.secret", "block.secret", "tenants.toml", "routers", "stores"]:
                if (cluster.folder / name).exists():
                    tar.add(cluster.folder / name, name)


if __name__ == "__main__":
    record(sys.argv[1])
