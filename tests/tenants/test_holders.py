"""No order of edits, stale files and replaced routers loses a tenant's cache or gives it away."""

import itertools
import shutil

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import metric
from tenancy import (
    cached,
    change,
    forget,
    list_keys,
    send,
    show,
    swap,
    takes,
    tenant,
    with_id,
    write,
)
from test_store_damage import held

pytestmark = pytest.mark.patient

PROMPT, WHOLE = prompt_of(1, 1025), 1024
BLOCKS = WHOLE // 16


def rotations(nodes):
    """Each version of a file through two rotations, with a key that it has."""
    list_keys(nodes, acme=["first"])
    versions = [(nodes.tenants.read_text(), "first")]
    for _ in range(2):
        key = tenant(nodes, "rotate", "acme", "--keep-old")
        versions.append((nodes.tenants.read_text(), key))
        tenant(nodes, "rotate", "acme", "--drop-old")
        versions.append((nodes.tenants.read_text(), key))
    return versions


def beside_a_copy(nodes, text):
    """Two routers, each with its own copy of the file."""
    paths = [nodes.tenants, nodes.folder / "copy.toml"]
    for path in paths:
        path.write_text(text)
    return [(nodes.router("--tenants", path), path) for path in paths]


def test_every_version_of_a_rotated_entry_hits_in_any_order_at_any_router(nodes):
    versions = rotations(nodes)
    routers, _, store = beside_a_copy(nodes, versions[0][0]), nodes.worker(), nodes.store()
    nodes.ready()
    assert cached(routers[0][0], "first", PROMPT) == 0
    # The routers skip steps, lag, and go back.
    for (router, path), step in zip(itertools.cycle(routers), [1, 4, 2, 0, 4, 1, 0, 3, 4, 2]):
        text, key = versions[step]
        show(router, path, text)
        assert cached(router, key, PROMPT) == WHOLE, step
    eventually(lambda: metric(store, "store_blocks ") == BLOCKS, "one copy of the prompt")


@pytest.mark.parametrize("folder", ["kept", "lost", "restored"])
def test_a_router_and_a_store_that_missed_a_rotation_erase_nothing(nodes, folder):
    versions = rotations(nodes)
    nodes.tenants.write_text(versions[0][0])
    router, worker, store = nodes.router(), nodes.worker("--speed", 0.1), nodes.store()
    nodes.ready()
    cached(router, "first", PROMPT)
    eventually(lambda: held([store], "acme", PROMPT) == BLOCKS, "the save")
    data, backup = nodes.folder / router.name, nodes.folder / "backup"
    store.stop()
    shutil.copytree(data, backup, ignore=shutil.ignore_patterns("*.draft"))
    for text, key in [versions[4], versions[1], versions[2]]:
        router.kill(), worker.kill()
        if folder != "kept":
            shutil.rmtree(data)
        if folder == "lost":
            nodes.begin_again(router)
        if folder == "restored":
            shutil.copytree(backup, data, copy_function=shutil.copy)
        nodes.tenants.write_text(text)
        router.start(), worker.start()
        # A router that lists the store would wait for it.
        forget(router.answers("/live"), store.name), nodes.ready()
        assert send(router, key, [1]).status == 200
    store.start()
    nodes.ready()
    assert held([store], "acme", PROMPT) == BLOCKS
    eventually(lambda: router.holders("acme", PROMPT), "the store's credit")
    assert cached(router, key, PROMPT) > 0


#: What the owner had, what routers were shown on the way, and what the next holder has.
HAND_OVERS = {
    "a guest whose revocation no router saw": (["owner"], [["owner", "guest"]], ["guest"]),
    "a guest who was let in and out": (["owner", "guest"], [["owner"]], ["guest"]),
    "a newcomer who lets the old key in": (["owner"], [["next"]], ["next", "owner"]),
    "a newcomer after a shut-out": (["owner"], [[]], ["next"]),
}


@pytest.mark.parametrize("story", HAND_OVERS)
def test_other_keys_never_reach_a_cache_whatever_a_router_saw(nodes, story):
    first, between, last = HAND_OVERS[story]
    list_keys(nodes, acme=first)
    (near, _), (far, copy) = beside_a_copy(nodes, nodes.tenants.read_text())
    nodes.worker()
    nodes.ready()
    assert [cached(it, "owner", PROMPT) for it in (near, far)] == [0, WHOLE]
    for keys in [*between, last]:
        change(nodes, near, acme=keys)
    assert cached(near, last[0], PROMPT) == 0
    # The router that lags still serves the owner, and sees none of the newcomer's prompts.
    secret = prompt_of(2, 1025)
    cached(near, last[0], secret)
    assert [cached(far, "owner", it) for it in (PROMPT, secret)] == [WHOLE, 0]
    show(far, copy, nodes.tenants.read_text())
    assert cached(far, last[0], secret) == WHOLE


def test_keys_that_replace_a_commands_by_hand_do_not_get_its_id(nodes):
    key = tenant(nodes, "add", "acme")
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert [cached(router, key, PROMPT) for _ in range(2)] == [0, WHOLE]
    show(router, nodes.tenants, swap(nodes.tenants.read_text(), key, "next"))
    assert cached(router, "next", PROMPT) == 0


def test_a_bare_id_keeps_its_cache_under_any_keys_and_under_no_other_name(nodes):
    list_keys(nodes, acme=with_id(1042, "a"))
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    cached(router, "a", PROMPT)
    change(nodes, router, acme=with_id(1042, "b"))
    assert cached(router, "b", PROMPT) == WHOLE
    change(nodes, router, globex=with_id(1042, "b"))
    assert cached(router, "b", PROMPT) == 0


def test_a_router_that_slept_through_a_hand_over_gives_a_waiting_request_no_hit(nodes, pool):
    list_keys(nodes, acme=["owner", "guest"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert [cached(router, it, PROMPT) for it in ("owner", "guest")] == [0, WHOLE]
    with router.paused():
        write(nodes.tenants, acme=["guest"])
        asked = pool.submit(cached, router, "guest", PROMPT)
        # An edit may take half a second to apply.
        with pytest.raises(TimeoutError):
            asked.result(1)
    assert asked.result() == 0 and not takes(router, "owner")


def test_a_worker_and_a_restarted_store_explain_a_tenant_that_no_router_names(nodes):
    list_keys(nodes, acme=["a"], globex=["b"])
    router, worker, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    cached(router, "a", PROMPT)
    eventually(lambda: held([store], "acme", PROMPT) == BLOCKS, "the save")
    router.kill()
    store.restart()
    assert [held([it], "acme", PROMPT) for it in (worker, store)] == [BLOCKS, BLOCKS]
    assert not held([worker, store], "globex", PROMPT)
