"""Nodes meet whose ledgers were begun apart."""

import shutil
from pathlib import Path

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import credit, metric
from tenancy import cached, list_keys, purge, send

PROMPT, WHOLE = prompt_of(1, 1025), 1024


def disk_of_an_earlier_cluster(nodes, prompt=PROMPT, is_purged=False):
    """Its ledger is all that is left of a cluster with the same secrets and keys."""
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    cached(router, "a", prompt)
    eventually(lambda: metric(store, "store_blocks ") == len(prompt) // 16, "the save")
    if is_purged:
        assert purge(router, "acme").returncode == 0
    while nodes.nodes:
        nodes.nodes.pop().stop()
    shutil.rmtree(nodes.folder / router.name)
    return Path(store.data).rename(nodes.folder / "earlier")


def disk_of_an_earlier_release(nodes):
    shutil.unpack_archive(Path(__file__).parent / "releases/9bb35fe.tar.gz", nodes.folder / "old")
    return nodes.folder / "old/stores/store-0"


def hit_after_joining(nodes, disk, stores):
    router, _ = nodes.router(), nodes.worker()
    for _ in range(stores):
        nodes.store()
    nodes.ready()
    prompt = prompt_of(2, 1025)
    assert [cached(router, "a", prompt) for _ in range(2)] == [0, WHOLE]
    nodes.store("--data", disk)
    nodes.ready()
    return cached(router, "a", prompt)


@pytest.mark.parametrize("has_file", [True, False])
@pytest.mark.parametrize("disk", [disk_of_an_earlier_cluster, disk_of_an_earlier_release])
def test_a_store_with_a_foreign_disk_leaves_caches_warm(nodes, disk, has_file):
    if has_file:
        list_keys(nodes, acme=["a"])
    assert hit_after_joining(nodes, disk(nodes), stores=1) == WHOLE


def test_a_first_store_with_a_foreign_disk_leaves_caches_warm(nodes):
    list_keys(nodes, acme=["a"])
    assert hit_after_joining(nodes, disk_of_an_earlier_cluster(nodes), stores=0) == WHOLE


@pytest.mark.parametrize("has_file", [True, False])
@pytest.mark.parametrize("stores", [0, 1])
def test_a_late_stores_cache_and_the_one_begun_meanwhile_both_hit(nodes, stores, has_file):
    if has_file:
        list_keys(nodes, acme=["a"], globex=["b"])
    stored = prompt_of(3, 16 * WHOLE + 1)
    assert hit_after_joining(nodes, disk_of_an_earlier_cluster(nodes, stored), stores) == WHOLE
    router = nodes["router-0"]
    eventually(lambda: router.call("/status").json()["index"]["store_blocks"] >= WHOLE, "credit")
    assert cached(router, "b", stored) == 0
    assert cached(router, "a", stored) > 8 * WHOLE


def test_a_purge_and_a_hand_over_end_both_of_a_tenants_caches(nodes):
    list_keys(nodes, acme=["a"])
    hit_after_joining(nodes, disk_of_an_earlier_cluster(nodes), stores=0)
    router, prompts = nodes["router-0"], [PROMPT, prompt_of(2, 1025)]
    eventually(lambda: credit(router, PROMPT, "acme"), "the stored blocks' credit")
    assert [cached(router, "a", it) for it in prompts] == [WHOLE, WHOLE]
    list_keys(nodes, acme=["b"])
    eventually(lambda: send(router, "b", "hello").status == 200, "the new key")
    assert [cached(router, "b", it) for it in prompts] == [0, 0]
    assert purge(router, "acme").returncode == 0
    assert [cached(router, "b", it) for it in prompts] == [0, 0]


def test_a_store_that_is_late_after_a_restart_brings_its_caches_back(nodes):
    list_keys(nodes, acme=["a"])
    hit_after_joining(nodes, disk_of_an_earlier_cluster(nodes), stores=0)
    eventually(lambda: credit(nodes["router-0"], PROMPT, "acme"), "the stored blocks' credit")
