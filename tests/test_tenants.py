"""A name's next holder gets no cache, and a key that has left the file stops working."""

import contextlib
import itertools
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


def test_a_router_and_a_store_that_slept_through_a_rotation_erase_nothing(nodes):
    list_keys(nodes, acme=["old"])
    far, near = nodes.router(), nodes.router()
    way = nodes.proxy(far.listen, 0.05)
    far.restart("--advertise", way.address)
    routers = ["--routers", f"{way.address},{near.listen}"]
    worker, store = nodes.worker(*routers), nodes.store(*routers)
    nodes.ready()
    cached(near, "old", PROMPT)
    eventually(lambda: metric(store, "store_blocks ") == WHOLE // 16, "the blocks to be stored")
    store.stop(), near.stop()
    change(nodes, far, "old", "new")
    change(nodes, far, "new")
    # The two hear each other before they hear anyone else.
    with way.cut(), worker.paused():
        near.start(), store.start()
        store.answers("/live"), near.answers("/live")
        time.sleep(0.7)
    nodes.ready()
    cached(near, "new", prompt_of(2, 1025))
    eventually(lambda: metric(store, "store_blocks ") == 2 * WHOLE // 16, "both prompts' blocks")


def rotate_beyond_a_cut(nodes):
    """The store's side sees only the last step. Says whether the store erased the blocks."""
    list_keys(nodes, acme=["old"])
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    far, near = nodes.router(), nodes.router("--tenants", copy)
    way = nodes.proxy(far.listen)
    far.restart("--advertise", way.address)
    routers = ["--routers", f"{way.address},{near.listen}"]
    _, store = nodes.worker(*routers), nodes.store(*routers)
    nodes.ready()
    cached(far, "old", PROMPT)
    eventually(lambda: metric(store, "store_blocks "), "the blocks to be stored")
    with way.cut():
        change(nodes, far, "old", "new")
        change(nodes, far, "new")
        copy.write_text(nodes.tenants.read_text())
        eventually(lambda: takes(near, "new"), "the edit to be read")
        with contextlib.suppress(TimeoutError):
            eventually(lambda: not metric(store, "store_blocks "), "an erasure", 15)
        return far, store, not metric(store, "store_blocks ")


def test_a_store_that_is_cut_off_with_a_router_that_missed_a_rotation_erases_nothing(nodes):
    promise(not rotate_beyond_a_cut(nodes)[2])


def test_a_store_takes_a_holders_blocks_again_when_it_turns_out_to_live(nodes):
    far, store, _ = rotate_beyond_a_cut(nodes)
    nodes.ready()
    seeds = itertools.count(2)

    def stores_a_prompt():
        return send(far, "new", prompt_of(next(seeds), 1025)) and metric(store, "store_blocks ")

    eventually(stores_a_prompt, "the store to take blocks")


def with_a_lagging_router(nodes, *keys):
    """Gives the routers, and a function that lists keys in the second one's copy of the file."""
    list_keys(nodes, acme=keys)
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    prompt, lagging, _ = nodes.router(), nodes.router("--tenants", copy), nodes.worker()
    nodes.ready()
    assert [cached(router, keys[0], PROMPT) for router in (prompt, lagging)] == [0, WHOLE]

    def change_late(*keys):
        marker = f"sk-{time.monotonic_ns()}"
        copy.write_text(
            f"[tenants.acme]\nkeys = {list(keys)}\n[tenants.marker]\nkeys = ['{marker}']"
        )
        eventually(lambda: takes(lagging, marker), "the edit to be read")

    change_late(*keys)
    return prompt, lagging, change_late


@known_bug("lagging_file_erases_retried_rotation")
def test_a_removal_of_a_key_that_is_read_late_spares_the_key_once_it_is_back(nodes):
    prompt, _, change_late = with_a_lagging_router(nodes, "a", "b")
    change(nodes, prompt, "a")
    change(nodes, prompt, "a", "b")
    change_late("a")
    change(nodes, prompt, "a", "b")
    change(nodes, prompt, "b")
    promise(cached(prompt, "b", PROMPT) == WHOLE)


def test_a_key_whose_revocation_no_router_saw_is_a_strangers(nodes):
    prompt, lagging, change_late = with_a_lagging_router(nodes, "owner")
    change(nodes, prompt, "owner", "guest")
    prompt.stop()
    # The file loses the guest again, so the copy is up to date without having changed.
    change_late("owner")
    change_late("guest")
    promise(cached(lagging, "guest", PROMPT) == 0)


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
    assert answer.status == 403 and "--name" in answer.body, answer
    bridge.stop()
    bridge.start("--name", "emptied").answers("/ready")
    eventually(lambda: send(router, "new", [1]).status == 200, "the engine to change hands")


def test_a_bridge_that_restarts_goes_on_serving_the_holder_of_an_engine_without_salts(nodes):
    list_keys(nodes, acme=["old"])
    router = nodes.router()
    bridge = nodes.bridge(nodes.engine(honours_salts=False), "--tenant", "acme")
    nodes.ready()
    cached(router, "old", PROMPT)
    change(nodes, router, "old", "new")
    change(nodes, router, "new")
    router.call("/purge", {"tenant": "acme"})
    bridge.restart()
    nodes.ready()
    assert send(router, "new", PROMPT).status == 200


@known_bug("purge_on_one_tenant_engine")
def test_an_engine_without_salts_is_kept_from_the_next_holder_when_every_ledger_is_lost(nodes):
    list_keys(nodes, acme=["old"])
    router = nodes.router()
    bridge = nodes.bridge(nodes.engine(honours_salts=False), "--tenant", "acme")
    nodes.ready()
    cached(router, "old", PROMPT)
    router.kill(), bridge.kill()
    list_keys(nodes, acme=["new"])
    router.start("--data", nodes.folder / "empty"), bridge.start()
    nodes.ready()
    answer = send(router, "new", PROMPT)
    promise(f'"cached_tokens":{WHOLE}' not in answer.body.replace(" ", ""), answer)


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
    eventually(lambda: not metric(store, "store_blocks "), "the blocks to be erased", 10)
