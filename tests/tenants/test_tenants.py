"""A name's next holder gets no cache, and a key that has left the file stops working."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import metric
from tenancy import cached, change, id_of, list_keys, send, takes, tenant, with_id

pytestmark = pytest.mark.patient

PROMPT = prompt_of(1, 1025)
WHOLE = 1024


def test_a_cache_belongs_to_the_entry_as_it_is_written_and_no_edit_erases_one(nodes):
    list_keys(nodes, acme=["a", "b"])
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    lists = ["ab", "a", "b", "abc", "c"]
    for hit, order in [(0, 1), (WHOLE, -1)]:
        for keys in lists:
            change(nodes, router, acme=[])
            change(nodes, router, acme=list(keys[::order]))
            assert cached(router, keys[0], PROMPT) == hit, keys
        eventually(lambda: metric(store, "store_blocks ") == len(lists) * WHOLE // 16, "the saves")


def test_a_router_that_saw_no_edit_gives_a_newcomer_nothing(nodes):
    list_keys(nodes, acme=["old"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    cached(router, "old", PROMPT)
    for key, hit in [("old", WHOLE), ("new", 0)]:
        router.stop()
        list_keys(nodes, acme=[key])
        router.start("--data", nodes.folder / key)
        nodes.ready()
        assert cached(router, key, PROMPT) == hit


def test_the_last_tenants_key_is_refused(nodes):
    list_keys(nodes, acme=["a"])
    router = nodes.router().answers("/live")
    eventually(lambda: takes(router, "a"), "the key to work")
    nodes.tenants.write_text("# acme has left\n")
    eventually(lambda: not takes(router, "a"), "the key to be refused", 5)


def test_a_key_is_revoked_while_the_file_keeps_changing(nodes):
    list_keys(nodes, acme=["leaked"])
    router = nodes.router().answers("/live")

    def is_refused_after_an_edit():
        list_keys(nodes, acme=[f"sk-{time.monotonic_ns()}"])
        return not takes(router, "leaked")

    eventually(is_refused_after_an_edit, "the key to be refused", 5)


def test_a_router_that_wakes_reads_its_file_before_it_checks_a_key(nodes):
    list_keys(nodes, acme=["good", "leaked"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    with ThreadPoolExecutor(10) as pool:
        with router.paused():
            list_keys(nodes, acme=["good"])
            asked = [pool.submit(send, router, key, [1]) for key in ["leaked", "good"] * 5]
            time.sleep(1)
        assert [it.result().status for it in asked] == [401, 200] * 5


def test_short_absences_cost_nothing_whatever_is_purged_meanwhile(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    cached(router, "a", PROMPT)
    change(nodes, router, acme=[])
    list_keys(nodes, other=["o"])
    eventually(lambda: takes(router, "o"), "the edit to be read")
    with ThreadPoolExecutor(40) as pool:
        list(pool.map(lambda it: router.call("/purge", {"tenant": f"trial-{it}"}), range(40)))
    change(nodes, router, acme=["a"])
    assert cached(router, "a", PROMPT) == WHOLE


def beside_an_engine_without_salts(nodes):
    list_keys(nodes, acme=["old"])
    router, own = nodes.router(), ["--tenant", "acme", "--tenant-id", id_of(nodes, "acme")]
    bridge = nodes.bridge(nodes.engine(honours_salts=False), *own)
    nodes.ready()
    assert [cached(router, "old", PROMPT) for _ in range(2)] == [0, WHOLE]
    return router, bridge


def test_an_engine_without_salts_is_kept_from_the_next_holder_when_every_ledger_is_lost(nodes):
    router, bridge = beside_an_engine_without_salts(nodes)
    change(nodes, router, acme=["new"])
    assert send(router, "new", PROMPT).status == 403
    router.kill(), bridge.kill()
    nodes.begin_again(router, nodes.folder / "empty")
    nodes.begin_again(router, nodes.folder / "empty")
    router.start("--data", nodes.folder / "empty"), bridge.start()
    nodes.ready()
    answer = send(router, "new", PROMPT)
    assert answer.status == 403 and "--tenant-id" in answer.body, answer
    bridge.restart("--tenant-id", id_of(nodes, "acme"))
    eventually(lambda: send(router, "new", [1]).status == 200, "the engine to change hands")


def test_a_bridge_that_restarts_goes_on_serving_the_holder_of_an_engine_without_salts(nodes):
    router, bridge = beside_an_engine_without_salts(nodes)
    key = tenant(nodes, "rotate", "acme")
    eventually(lambda: takes(router, key), "the new key")
    router.call("/purge", {"tenant": "acme"})
    bridge.restart()
    nodes.ready()
    assert send(router, key, PROMPT).status == 200


def test_a_new_id_has_limits_of_its_own_and_a_purge_or_a_rotation_gives_none(nodes):
    def limited(id, key):
        return with_id(id, key) + "\nrequests_per_minute = 2"

    list_keys(nodes, acme=limited(1, "a"))
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert [send(router, "a", [1]).status for _ in range(3)] == [200, 200, 429]
    router.call("/purge", {"tenant": "acme"})
    change(nodes, router, acme=limited(1, "b"))
    assert send(router, "b", [1]).status == 429
    change(nodes, router, acme=limited(2, "c"))
    assert [send(router, "c", [1]).status for _ in range(3)] == [200, 200, 429]
