"""How holders outlast replaced routers. `NO_TRIGGER=1` leaves each trigger out."""

import contextlib
import hashlib
import json
import os
import shutil
import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import credit, known_bug, metric, promise
from tenancy import cached, list_keys, purge, send
from test_store_damage import on_disk

PROMPT, WHOLE = prompt_of(1, 1025), 1024
TRIGGER = not os.environ.get("NO_TRIGGER")


def reads(router, key):
    answer = send(router, key, "x", path="/tokenize")
    return answer.status not in (None, 401)


def change(nodes, router, *keys):
    """Returns once the router has read the edit, and so has reviewed its ledger."""
    marker = f"sk-{time.monotonic_ns()}"
    list_keys(nodes, acme=keys, marker=[marker])
    eventually(lambda: reads(router, marker), "the edit to be read")


def spread(nodes, router, *keys):
    """As `change`, and then a request follows the ledger's news to the worker."""
    change(nodes, router, *keys)
    cached(router, keys[0], prompt_of(9, 40))


def change_copy(copy, router, *keys):
    """As `spread`, for a router that has its own `copy` of the file."""
    marker = f"sk-{time.monotonic_ns()}"
    copy.write_text(f"[tenants.acme]\nkeys = {list(keys)}\n[tenants.m]\nkeys = ['{marker}']")
    eventually(lambda: reads(router, marker), "the edit to be read")
    cached(router, keys[0], prompt_of(9, 40))


def replace(nodes, router, *keys):
    """The router comes back with an empty folder, and a file that lists `keys`."""
    router.stop()
    shutil.rmtree(nodes.folder / router.name)
    list_keys(nodes, acme=keys)
    router.start().answers("/live")


def roll_out(nodes, router, *keys):
    replace(nodes, router, *keys)
    nodes.ready()
    spread(nodes, router, *keys)


def warm(nodes, key):
    list_keys(nodes, acme=[key])
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    assert [cached(router, key, PROMPT) for _ in range(2)] == [0, WHOLE]
    return router, worker


def hit_of_guest(nodes, router):
    nodes.ready()
    spread(nodes, router, "owner")
    assert cached(router, "owner", PROMPT) == WHOLE
    change(nodes, router, "guest")
    return cached(router, "guest", PROMPT)


def test_a_request_before_a_new_router_links_does_not_spare_a_revoked_key(nodes):
    router, worker = warm(nodes, "owner")
    spread(nodes, router, "owner", "guest")
    with worker.paused():
        replace(nodes, router, "owner")
        if TRIGGER:
            assert send(router, "owner", "hello").status == 503
        change(nodes, router, "owner")
    hit = hit_of_guest(nodes, router)
    promise(hit == 0, f"the next holder hit {hit} tokens")


def test_a_restart_before_a_new_router_links_does_not_spare_a_revoked_key(nodes):
    router, worker = warm(nodes, "owner")
    spread(nodes, router, "owner", "guest")
    with worker.paused():
        replace(nodes, router, "owner")
        saved = [nodes.folder / router.name / it for it in ("roster.json", "tenants.json")]
        eventually(lambda: any(it.exists() for it in saved), "the roster to be saved")
        if TRIGGER:
            router.restart()
    hit = hit_of_guest(nodes, router)
    promise(hit == 0, f"the next holder hit {hit} tokens")


def test_a_rotation_that_is_rolled_back_and_out_again_keeps_the_cache(nodes):
    router, _ = warm(nodes, "old")
    roll_out(nodes, router, "old", "new")
    if TRIGGER:
        roll_out(nodes, router, "old")
        roll_out(nodes, router, "old", "new")
    assert cached(router, "new", PROMPT) == WHOLE
    roll_out(nodes, router, "new")
    promise(cached(router, "new", PROMPT) == WHOLE)


def test_a_key_that_is_put_back_as_the_router_is_replaced_keeps_the_cache(nodes):
    router, _ = warm(nodes, "old")
    spread(nodes, router, "old", "new")
    spread(nodes, router, "old")
    (roll_out if TRIGGER else spread)(nodes, router, "old", "new")
    assert cached(router, "new", PROMPT) == WHOLE
    change(nodes, router, "new")
    promise(cached(router, "new", PROMPT) == WHOLE)


@known_bug("stale_new_router_erases_rotated_tenant")
def test_a_new_router_whose_file_skips_a_step_of_a_rotation_erases_nothing(nodes):
    list_keys(nodes, acme=["old"])
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    first, second = nodes.router(), nodes.router("--tenants", copy)
    nodes.worker()
    nodes.ready()
    assert [cached(it, "old", PROMPT) for it in (first, second)] == [0, WHOLE]
    # Until its next reading, a router that has just met the holder would doubt keys too.
    change_copy(copy, second, "old")
    spread(nodes, first, "old", "new")
    second.stop()
    if TRIGGER:
        shutil.rmtree(nodes.folder / second.name)
    second.start()
    nodes.ready()
    change_copy(copy, second, "old")
    change_copy(copy, second, "new")
    change(nodes, first, "new")
    promise(cached(first, "new", PROMPT) == WHOLE)


def test_a_router_that_has_only_refused_a_request_leaves_caches_warm(nodes):
    spare, router = nodes.router(), nodes.router()
    way = nodes.proxy(spare.listen)
    spare.restart("--advertise", way.address)
    router.restart()
    with way.cut():
        worker = nodes.worker("--routers", f"{router.listen},{way.address}")
        router.answers("/ready"), worker.answers("/ready")
        assert [cached(router, "a", PROMPT) for _ in range(2)] == [0, WHOLE]
        if TRIGGER:
            assert send(spare, "someone else", "hello").status == 503
    nodes.ready()
    cached(spare, "someone else", "hello")
    promise(cached(spare, "a", PROMPT) == WHOLE)


def test_a_new_router_with_an_empty_first_store_leaves_caches_warm(nodes):
    router, _ = warm(nodes, "a")
    way = nodes.proxy(router.listen)
    with way.cut():
        new = nodes.router("--join", way.address)
        store = nodes.store("--routers", new.listen)
        store.answers("/ready")
        if TRIGGER:
            assert send(new, "a", "hello").status == 503
    nodes.ready()
    cached(new, "a", "hello")
    promise(cached(new, "a", PROMPT) == WHOLE)


def test_an_empty_store_that_opens_first_spares_tenants_that_sent_nothing(nodes):
    router, worker, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    cached(router, "a", PROMPT)
    eventually(lambda: metric(store, "store_blocks ") == WHOLE // 16, "the blocks to be stored")
    worker.stop(), store.stop(), router.stop()
    shutil.rmtree(nodes.folder / router.name)
    router.start(), worker.start(), nodes.store()
    nodes.ready()
    if TRIGGER:
        cached(router, "someone else", "hello")
    store.start()
    nodes.ready()
    name = hashlib.sha256(b"a").hexdigest()[:16]
    with contextlib.suppress(TimeoutError):
        eventually(lambda: credit(router, PROMPT, name), "the stored blocks' credit", 8)
    promise(cached(router, "a", PROMPT) == WHOLE)


def test_a_lagging_router_does_not_restore_a_key_that_a_new_router_saw_revoked(nodes):
    list_keys(nodes, acme=["owner", "guest"])
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    router, lagging, _ = nodes.router(), nodes.router("--tenants", copy), nodes.worker()
    nodes.ready()
    assert [cached(it, "owner", PROMPT) for it in (router, lagging)] == [0, WHOLE]
    change_copy(copy, lagging, "owner", "guest")
    (roll_out if TRIGGER else spread)(nodes, router, "owner")
    assert send(router, "guest", "hello").status == 401
    change_copy(copy, lagging, "owner", "guest")
    change_copy(copy, lagging, "guest")
    change(nodes, router, "guest")
    hit = cached(router, "guest", PROMPT)
    promise(hit == 0, f"the next holder hit {hit} tokens")


def test_a_router_that_links_late_after_a_hand_over_revives_no_holder(nodes):
    list_keys(nodes, acme=["first"])
    router, sleeper = nodes.router(), nodes.router()
    bridge = nodes.bridge(nodes.engine())
    nodes.ready()
    assert cached(router, "first", PROMPT) == 0
    eventually(lambda: cached(sleeper, "first", PROMPT) == WHOLE, "the owner to hit")
    sleeper.stop()
    spread(nodes, router, "second")
    spread(nodes, router, "second", "first")
    roster = nodes.folder / sleeper.name / "roster.json"
    with contextlib.ExitStack() as away:
        if TRIGGER:
            away.enter_context(bridge.paused()), away.enter_context(router.paused())
        sleeper.start().answers("/live")
        # The roster has `old` while the edit waits. A fix may keep it waiting.
        with contextlib.suppress(TimeoutError):
            eventually(lambda: '"old"' in roster.read_text(), "the edit to be noted", 5)
            eventually(lambda: '"old"' not in roster.read_text(), "the edit to be told", 8)
    nodes.ready()
    eventually(lambda: send(sleeper, "second", prompt_of(9, 40)).status == 200, "an answer")
    hit = cached(sleeper, "second", PROMPT)
    promise(hit == 0, f"the next holder hit {hit} tokens")


def test_a_router_that_stopped_last_and_missed_a_rotation_erases_nothing(nodes):
    list_keys(nodes, acme=["old"])
    sleeper, other, _, store = nodes.router(), nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    assert [cached(sleeper, "old", PROMPT) for _ in range(2)] == [0, WHOLE]
    eventually(lambda: metric(store, "store_blocks ") == WHOLE // 16, "the save")
    other.stop()
    saved = nodes.folder / sleeper.name / "ledger.json"

    def knows_no_other():
        (book,) = json.loads(saved.read_text())["contents"]["books"].values()
        return sorted(book["seats"].values()) == [1, 2]

    eventually(knows_no_other, "the other router's departure to be saved")
    sleeper.stop()
    other.start().answers("/ready")
    eventually(lambda: send(other, "old", PROMPT).status == 200, "an answer")
    spread(nodes, other, "old", "new")
    spread(nodes, other, "new")
    sleeper.start()
    nodes.ready()
    assert [cached(it, "new", PROMPT) for it in (sleeper, other)] == [WHOLE, WHOLE]


def beside_a_lagging_file(nodes, key):
    """Gives a router, and a function that lists keys in a second router's copy of the file."""
    list_keys(nodes, acme=[key])
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    router, lagging, _ = nodes.router(), nodes.router("--tenants", copy), nodes.worker()
    nodes.ready()
    assert [cached(it, key, PROMPT) for it in (router, lagging)] == [0, WHOLE]

    def late(*keys):
        share_news(router)
        change_copy(copy, lagging, *keys)
        share_news(lagging)

    return router, late


def share_news(router):
    """A purge succeeds once every node has the ledger. The second follows what they passed on."""
    assert [purge(router, "nobody").returncode for _ in range(2)] == [0, 0]


def test_a_late_reading_of_a_keys_addition_does_not_undo_its_revocation(nodes):
    router, late = beside_a_lagging_file(nodes, "owner")
    spread(nodes, router, "owner", "guest")
    spread(nodes, router, "owner")
    late("owner", "guest")
    spread(nodes, router, "guest")
    late("guest")
    assert cached(router, "guest", PROMPT) == 0


def test_a_stale_file_does_not_turn_a_hand_over_into_a_rotation(nodes):
    router, _ = warm(nodes, "first")
    roll_out(nodes, router, "second")
    if TRIGGER:
        roll_out(nodes, router, "first")
    spread(nodes, router, "second", "first")
    promise([cached(router, "second", PROMPT) for _ in range(2)] == [0, WHOLE])
    spread(nodes, router, "second")
    promise(cached(router, "second", PROMPT) == WHOLE)


def test_a_key_that_was_revoked_before_the_first_request_is_a_strangers(nodes):
    list_keys(nodes, acme=["owner", "guest"] if TRIGGER else ["owner"])
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    list_keys(nodes, acme=["owner"])
    router, lagging, _ = nodes.router(), nodes.router("--tenants", copy), nodes.worker()
    nodes.ready()
    assert [cached(router, "owner", PROMPT) for _ in range(2)] == [0, WHOLE]
    share_news(router)
    change_copy(copy, lagging, "guest")
    share_news(lagging)
    change(nodes, router, "guest")
    hit = cached(router, "guest", PROMPT)
    promise(hit == 0, f"the next holder hit {hit} tokens")


def taking_turns(nodes, key):
    """Gives two routers, and a function that runs one while the file has some `lists`."""
    list_keys(nodes, acme=[key])
    routers, _ = [nodes.router(), nodes.router()], nodes.worker()
    nodes.ready()
    assert [cached(it, key, PROMPT) for it in routers] == [0, WHOLE]

    def turn(router, *lists):
        """Gives what the last key hit."""
        list_keys(nodes, acme=lists[0])
        router.start().answers("/ready")
        for keys in lists:
            change(nodes, router, *keys)
            share_news(router)
            # It reads its file once more, now that it has heard the news.
            change(nodes, router, *keys)
        hit = cached(router, lists[-1][-1], PROMPT)
        share_news(router)
        router.stop()
        return hit

    return routers, turn


def test_a_revocation_counts_at_a_router_that_missed_the_keys_addition(nodes):
    (one, other), turn = taking_turns(nodes, "owner")
    one.stop(), other.stop()
    assert turn(one, ["owner", "guest"]) == WHOLE
    assert turn(other, ["owner"] if TRIGGER else ["owner", "guest"]) == WHOLE
    assert turn(one, ["guest"]) == (0 if TRIGGER else WHOLE)


def test_a_new_holder_that_lets_the_old_key_in_does_not_get_the_old_cache(nodes):
    (one, other), turn = taking_turns(nodes, "owner")
    one.stop(), other.stop()
    assert turn(other, ["owner", "spare"]) == WHOLE
    list_keys(nodes, acme=["next"])
    one.start().answers("/ready")
    share_news(one)
    one.stop()
    assert turn(other, ["owner", "next"], ["next"]) == 0


def test_a_new_router_on_a_stale_file_gives_a_revoked_key_no_cache(nodes):
    router, _ = warm(nodes, "owner")
    spread(nodes, router, "owner", "guest")
    copy = nodes.folder / "copy.toml"
    copy.write_text(nodes.tenants.read_text())
    spread(nodes, router, "owner")
    new = nodes.router("--tenants", copy, "--join", router.listen)
    nodes.ready()
    share_news(router)
    change_copy(copy, new, "owner", "guest")
    change_copy(copy, new, "guest")
    assert cached(new, "guest", PROMPT) == 0


@known_bug("second_rotation_with_lagging_file_loses_cache")
def test_two_rotations_keep_the_cache_beside_a_file_that_lags(nodes):
    router, late = beside_a_lagging_file(nodes, "a")
    spread(nodes, router, "a", "b"), late("a", "b")
    spread(nodes, router, "b")
    spread(nodes, router, "b", "c"), late("b")
    spread(nodes, router, "c"), late("c")
    promise(cached(router, "c", PROMPT) == WHOLE)


def test_a_name_that_goes_back_to_its_first_key_keeps_what_it_caches_next(nodes):
    router, late = beside_a_lagging_file(nodes, "a")
    for keys in [("a", "b"), ("b",)]:
        spread(nodes, router, *keys), late(*keys)
    change(nodes, router, "a")
    assert cached(router, "a", PROMPT) == 0
    late("a")
    assert cached(router, "a", PROMPT) == WHOLE


@pytest.mark.parametrize("other", ["skips the holder", "is stopped later"])
def test_a_cache_is_erased_once_every_router_has_read_the_hand_over(nodes, other):
    router, late = beside_a_lagging_file(nodes, "a")
    store, secret = nodes.store(), prompt_of("b's own", 1025)
    nodes.ready()
    change(nodes, router, "b")
    cached(router, "b", secret)
    eventually(lambda: on_disk(store, "acme", [secret]), "the save")
    share_news(router)
    if other == "is stopped later":
        late("b")
        nodes["router-1"].stop()
    change(nodes, router, "c")
    if other == "skips the holder":
        late("c")
    eventually(lambda: not on_disk(store, "acme", [secret]), "the erasure")


def beside_a_router_to_cut_off(nodes):
    """Gives two routers, the way to the second, and the flags of a node that uses both."""
    router, away = nodes.router(), nodes.router()
    way = nodes.proxy(away.listen)
    away.restart("--advertise", way.address)
    return router, away, way, ["--routers", f"{router.listen},{way.address}"]


def hit_of_held_request(router, key, pool):
    """Returns once the request waits at the router, with a function that gives what it hit."""
    asked = pool.submit(send, router, key, PROMPT)
    eventually(lambda: asked.done() or reads(router, key), "the router to be awake")
    time.sleep(0.3)

    def hit():
        if (answer := asked.result()).status == 200:
            return json.loads(answer.body)["usage"]["prompt_tokens_details"]["cached_tokens"]
        assert answer.status in (429, 503), answer
        return 0

    return hit


@pytest.mark.parametrize("more_sleep", [0.5, 4], ids=["within its lease", "beyond its lease"])
def test_a_router_that_slept_through_a_hand_over_gives_a_waiting_request_no_hit(
    nodes, pool, more_sleep
):
    """An edit may take half a second to apply. Until then the guest is still the owner's."""
    list_keys(nodes, acme=["owner", "guest"])
    router, away, way, flags = beside_a_router_to_cut_off(nodes)
    nodes.worker(*flags)
    nodes.ready()
    assert [cached(it, "owner", PROMPT) for it in (router, away)] == [0, WHOLE]
    with way.cut():
        with away.paused():
            spread(nodes, router, "owner")
            spread(nodes, router, "guest")
            time.sleep(more_sleep)
        hit = hit_of_held_request(away, "guest", pool)
    assert hit() == 0
    eventually(lambda: send(away, "guest", [1]).status == 200, "an answer")


def test_a_router_that_was_cut_off_from_a_purge_gives_a_waiting_request_no_hit(nodes, pool):
    list_keys(nodes, acme=["a"])
    router, away, way, flags = beside_a_router_to_cut_off(nodes)
    nodes.bridge(nodes.engine(), *flags)
    nodes.ready()
    cached(router, "a", PROMPT)
    eventually(lambda: cached(away, "a", PROMPT) == WHOLE, "a hit")
    with way.cut():
        eventually(lambda: purge(router, "acme").returncode == 0, "a confirmed purge", 60)
        hit = hit_of_held_request(away, "a", pool)
    assert hit() == 0


def test_keys_that_are_added_faster_than_news_travels_keep_the_cache(nodes):
    keys = ["first"]
    list_keys(nodes, acme=keys)
    routers = [nodes.router() for _ in range(4)]
    nodes.worker("--routers", ",".join(nodes.proxy(it.listen, 0.03).address for it in routers))
    nodes.ready()
    assert [cached(router, "first", PROMPT) for router in routers] == [0, WHOLE, WHOLE, WHOLE]
    for number in range(150):
        keys.append(f"key-{number}")
        list_keys(nodes, acme=keys)
        time.sleep(0.05)
    eventually(lambda: all(reads(router, keys[-1]) for router in routers), "the last edit")
    assert [cached(router, keys[-1], PROMPT) for router in routers] == [WHOLE] * 4
