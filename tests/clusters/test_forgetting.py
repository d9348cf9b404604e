"""A disk that is forgotten stays so, unless it really returns."""

import time

import pytest
from cluster import eventually
from fleet import known_bug, promise
from tenancy import forget, list_keys, purge

pytestmark = pytest.mark.patient


@known_bug("forgotten_disk_is_listed_again")
def test_a_router_that_is_late_to_miss_a_store_does_not_list_its_forgotten_disk(nodes):
    list_keys(nodes, acme=["a"])
    listen = nodes.address()
    link = nodes.proxy(listen)
    near = nodes.router()
    nodes.router("--advertise", link.address, "--join", near.listen, listen=listen)
    nodes.worker("--routers", near.listen)
    store = nodes.store("--routers", near.listen)
    nodes.ready()
    assert purge(near, "acme").returncode == 0
    with link.cut():
        store.kill()
        eventually(lambda: forget(near, store.name) == 0, "the store to be forgotten")
        time.sleep(3)
    time.sleep(3)
    done = purge(near, "acme")
    promise(done.returncode == 0, done.stderr)
