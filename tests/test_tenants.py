"""A name's next holder gets no cache, and a key that has left the file stops working."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from clients import prompt_of
from cluster import eventually, request
from fleet import known_bug, metric, promise
from tenancy import cached, list_keys, send

PROMPT = prompt_of(1, 1025)
WHOLE = 1024


def takes(router, key):
    return request(f"{router.url}/v1/models", None, {"x-api-key": key}).status != 401


def change(nodes, router, *keys):
    """One edit, which the router has read by the end."""
    marker = f"sk-{time.monotonic_ns()}"
    list_keys(nodes, acme=keys, marker=[marker])
    eventually(lambda: takes(router, marker), "the edit to be read")


def test_only_keys_that_overlap_keep_a_cache(nodes):
    list_keys(nodes, acme=["a"])
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    assert cached(router, "a", PROMPT) == 0
    for keys in ["ab", "b", "", "b"]:
        change(nodes, router, *keys)
    assert cached(router, "b", PROMPT) == WHOLE
    # A key that it once had, a stranger's, and a stranger's after it was shut out.
    for keys in ["a", "c", "", "d"]:
        eventually(lambda: metric(store, "store_blocks "), "the blocks to be stored")
        change(nodes, router, *keys)
        if keys:
            eventually(lambda: not metric(store, "store_blocks "), "the old blocks to be erased")
            assert cached(router, keys, PROMPT) == 0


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


def test_a_router_whose_file_lags_does_not_erase_the_next_holder(nodes):
    list_keys(nodes, acme=["old"])
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    prompt, lagging, _ = nodes.router(), nodes.router("--tenants", copy), nodes.worker()
    nodes.ready()
    change(nodes, prompt, "new")
    cached(prompt, "new", PROMPT)
    assert cached(lagging, "old", PROMPT) == 0
    copy.write_text('[tenants.other]\nkeys = ["other"]')
    eventually(lambda: takes(lagging, "other"), "the first edit")
    copy.write_text(nodes.tenants.read_text())
    eventually(lambda: takes(lagging, "new"), "the second edit")
    assert [cached(router, "new", PROMPT) for router in (lagging, prompt)] == [WHOLE, WHOLE]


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


def test_a_new_cluster_secret_does_not_make_a_router_forget_its_tenants(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    secret, state = nodes.folder / "secret", {"XDG_STATE_HOME": str(nodes.folder / "state")}
    secret.write_text("the first secret of this cluster")
    flags = ["--cluster-secret-file", secret]
    router, _, store = nodes.router(*flags), nodes.worker(*flags), nodes.store(*flags)
    router.kill()
    del router.argv[(at := router.argv.index("--data")) : at + 2]
    router.start(env=state)
    nodes.ready()
    cached(router, "a", PROMPT)
    eventually(lambda: metric(store, "store_blocks "), "the blocks to be stored")
    for node in nodes.nodes:
        node.stop()
    secret.write_text("the second secret of this cluster")
    list_keys(nodes, acme=["b"], other=["o"])
    assert metric(store.start().answers("/live"), "store_blocks ")
    router.start(env=state)
    eventually(lambda: not metric(store, "store_blocks "), "the old holder's blocks to be erased")


def test_short_absences_cost_nothing_whatever_is_purged_meanwhile(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    cached(router, "a", PROMPT)
    change(nodes, router)
    list_keys(nodes, other=["o"])
    eventually(lambda: takes(router, "o"), "the edit to be read")
    with ThreadPoolExecutor(40) as pool:
        list(pool.map(lambda it: router.call("/purge", {"tenant": f"trial-{it}"}), range(40)))
    change(nodes, router, "a")
    assert cached(router, "a", PROMPT) == WHOLE


@known_bug("purge_on_one_tenant_engine")
def test_a_bridge_that_restarts_still_bars_the_next_holder_from_an_engine_without_salts(nodes):
    list_keys(nodes, acme=["old"])
    router = nodes.router()
    bridge = nodes.bridge(nodes.engine(honours_salts=False), "--tenant", "acme")
    nodes.ready()
    cached(router, "old", PROMPT)
    change(nodes, router, "new")
    assert send(router, "new", PROMPT).status == 403
    bridge.restart()
    nodes.ready()
    answer = send(router, "new", PROMPT)
    promise(f'"cached_tokens":{WHOLE}' not in answer.body.replace(" ", ""), answer)


@known_bug("new_router_misses_removal")
def test_a_tenant_that_is_deleted_as_the_routers_folder_is_lost_is_erased(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    cached(router, "a", PROMPT)
    eventually(lambda: metric(store, "store_blocks "), "the blocks to be stored")
    router.kill()
    list_keys(nodes, other=["o"])
    router.start("--data", nodes.folder / "empty")
    nodes.ready()
    with contextlib.suppress(TimeoutError):
        eventually(lambda: not metric(store, "store_blocks "), "the blocks to be erased", 10)
    promise(not metric(store, "store_blocks "))
