"""A disk that is forgotten stays so, unless it really returns."""

import json
import time

import pytest
from cluster import eventually
from tenancy import awaits, forget, list_keys, purge

pytestmark = pytest.mark.patient


def two_routers(nodes):
    """Nodes reach the second only through `link`."""
    list_keys(nodes, acme=["a"])
    listen = nodes.address()
    link = nodes.proxy(listen)
    near = nodes.router()
    far = nodes.router("--advertise", link.address, "--join", near.listen, listen=listen)
    nodes.worker("--routers", near.listen)
    store = nodes.store("--routers", near.listen)
    nodes.ready()
    assert purge(near, "acme").returncode == 0
    return near, far, link, store


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_router_that_is_late_to_miss_a_store_does_not_list_its_forgotten_disk(nodes, is_paused):
    near, far, link, store = two_routers(nodes)
    with far.paused() if is_paused else link.cut():
        store.kill()
        eventually(lambda: forget(near, store.name) == 0, "the store to be forgotten")
        time.sleep(3)
    time.sleep(3)
    done = purge(near, "acme")
    assert done.returncode == 0, done.stderr


def test_a_live_store_that_a_cut_off_router_forgets_is_listed_again(nodes):
    def edition():
        ledger = json.loads((nodes.folder / near.name / "ledger.json").read_text())["contents"]
        disks = ledger["members"]["disks"].values()
        return next(it["edition"] for it in disks if it["node"] == store.name)

    near, far, link, store = two_routers(nodes)
    before = edition()
    with link.cut():
        eventually(lambda: forget(far, store.name) == 0, "the store to be forgotten", 60)
        eventually(lambda: edition() == before + 2, "it to be struck off and listed")
        store.kill()
    assert awaits(purge(near, "acme"), store.name)
