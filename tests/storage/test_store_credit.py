"""A store is credited only with blocks that engines can load."""

import time

from clients import KEYS
from cluster import eventually
from fleet import credit, metric
from releases.record import ENGINE_PROMPT, add_engine, ask_engine

#: The promised time within which credit ends.
CREDIT_SECONDS = 5


def test_a_store_has_no_credit_for_blocks_that_only_another_kind_of_engine_can_load(nodes):
    def is_credited():
        return store.name in credit(router, ENGINE_PROMPT, "acme", model="small")

    nodes.list_tenants("acme")
    router, store = nodes.router(), nodes.store()
    add_engine(nodes)
    ask_engine(router, KEYS["acme"])
    eventually(is_credited, "the save")
    (other := nodes.folder / "other.secret").write_text("a secret that sealed none of the blocks")
    bridge = nodes["bridge-0"].restart("--block-secret-file", other)
    nodes.ready()
    eventually(lambda: metric(bridge, "bridge_moves_blocks"), "the plug-in")
    time.sleep(CREDIT_SECONDS)
    assert not is_credited()
    store.restart(), bridge.restart(), nodes.ready()
    eventually(lambda: metric(bridge, "bridge_moves_blocks"), "the plug-in")
    eventually(is_credited, "credit for the first kind")
