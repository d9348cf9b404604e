"""A command succeeds only once every cell, store and router has it, and then it lasts."""

import json
import random
import shutil
import subprocess
import zlib
from pathlib import Path

import pytest
from clients import quillpath
from cluster import eventually
from fleet import known_bug, metric, promise
from releases.record import add_engine, ask_engine
from tenancy import awaits, cached, change, forget, list_keys, pending, purge, takes
from test_canaries import canary, sessions_of_v2, share, versions
from test_identity import disk_of, empty, serves_nobody
from test_purges import begin_stream
from test_removals import PROMPT, WHOLE, filled, remove
from test_store_damage import on_disk
from world import answered, cell_of, cells_at, sees

pytestmark = pytest.mark.patient


def write_checked(path, contents):
    text = json.dumps(contents, separators=(",", ":"))
    path.write_text(f'{{"crc32":{zlib.crc32(text.encode())},"contents":{text}}}')


def test_a_stopped_store_is_pending_until_it_confirms_or_is_forgotten(nodes):
    router, _, store = filled(nodes)
    assert [forget(router, it) for it in (store.name, router.name, "a-slip")] == [1, 1, 1]
    for _ in range(2):
        store.stop()
        assert awaits(purge(router, "acme"), store.name)
        router.kill(), router.start().answers("/live")
        assert f"one of {store.name}." in purge(router, "acme").stderr
        router.kill(), empty(nodes, router), router.start()
        assert serves_nobody(router) and forget(router, store.name) == 0
        nodes.ready()
        assert forget(router, router.name) == 0 and purge(router, "acme").returncode == 0
        store.start(), nodes.ready()
        assert purge(router, "acme").returncode == 0 and not on_disk(store, "acme", [PROMPT])


def test_a_router_whose_address_refuses_connections_is_pending(nodes):
    list_keys(nodes, acme=["a"])
    near, far = nodes.router(), nodes.router()
    there, back = nodes.proxy(far.listen), nodes.proxy(near.listen)
    near.restart("--advertise", back.address)
    far.restart("--advertise", there.address, "--join", back.address)
    nodes.worker("--routers", near.listen), nodes.worker("--routers", far.listen)
    nodes.ready()
    assert purge(near, "acme").returncode == 0
    there.close(), back.close()
    assert awaits(purge(near, "acme"), far.name)


def two_cells(world):
    """Only b is told of the other."""
    a, b = world.fleet("a"), world.fleet("b")
    b.router("--cell", "b", "--cell-peers", a.router("--cell", "a").listen)
    a.worker(), b.worker(), b.store(), world.ready()
    assert purge(world["a"], "acme").returncode == 0
    world.kill("b")
    return a, world["a"]


def test_a_router_with_an_empty_folder_waits_for_a_lost_cell_until_that_is_forgotten(world):
    a, router = two_cells(world)
    router.stop(), empty(a, router), router.start(), a.ready()
    assert forget(router, router.name) == 0
    assert awaits(purge(router, "acme"), "store-0 of cell b")
    assert forget(router, "b", "cell") == 0 and purge(router, "acme").returncode == 0
    router.restart(), a.ready()
    assert purge(router, "acme").returncode == 0 and "b" not in cells_at(router)


def test_a_cell_stays_forgotten_when_a_router_returns_with_an_old_folder(world):
    a, router = two_cells(world)
    path = a.folder / router.name / "cells.json"
    eventually(lambda: path.exists() and '"b"' in path.read_text(), "the cell to be saved")
    router.stop(), shutil.copytree(path.parent, a.folder / "old"), router.start(), a.ready()
    assert forget(router, "b", "cell") == 0 and purge(router, "acme").returncode == 0
    router.restart("--data", a.folder / "old"), a.ready()
    eventually(lambda: "b" not in cells_at(router), "the cell to be given up", 10)
    assert purge(router, "acme").returncode == 0


def test_a_lost_cell_is_pending_when_another_takes_its_address(world):
    _, router = two_cells(world)
    c = world.fleet("c")
    c.router("--cell", "c", "--cell-peers", router.listen, listen=world["b"].listen)
    c.worker(), c.store(), c.ready(), sees(router, c="live")
    assert awaits(purge(router, "acme"), "store-0 of cell b")


def test_a_cluster_that_becomes_a_cell_waits_for_the_same_stores(nodes):
    router, _, store = filled(nodes)
    # The router catches up from this one.
    nodes.store().answers("/ready")
    store.stop(), router.restart("--cell", "a"), nodes.ready()
    assert awaits(purge(router, "acme"), store.name)
    store.start(), nodes.ready()
    assert purge(router, "acme").returncode == 0


@pytest.mark.parametrize("is_emptied", [False, True])
def test_another_cells_store_does_not_confirm_for_a_namesake_from_before_cells(world, is_emptied):
    a, b = world.fleet("a"), world.fleet("b")
    router, _, store = a.router(), a.worker(), a.store()
    if not is_emptied:
        # The router catches up from this one.
        a.store()
    a.ready()
    assert purge(router, "acme").returncode == 0
    store.kill(), router.stop()
    if is_emptied:
        empty(a, router)
    router.start("--cell", "a")
    b.router("--cell", "b", "--cell-peers", router.listen), b.worker(), b.store(), b.ready()
    if is_emptied:
        assert serves_nobody(router, "sk-acme-1") and router.says(f"one of {store.name}")
    else:
        world.ready()
        assert pending(purge(router, "acme")) == [store.name]
    store.start(), world.ready()
    assert forget(router, router.name) == (not is_emptied)
    assert purge(router, "acme").returncode == 0


@pytest.mark.parametrize("ending", ["returns", "folder is forgotten", "store is forgotten"])
def test_a_store_on_another_folder_does_not_confirm_for_its_own(nodes, ending):
    router, _, store = filled(nodes)
    folders = [Path(store.data).resolve(), nodes.folder.resolve() / "another"]
    store.restart("--data", folders[1]), nodes.ready()
    own, another = (disk_of(store, it) for it in folders)
    assert pending(purge(router, "acme")) == [own] and forget(router, another) == 1
    if ending == "returns":
        store.restart("--data", folders[0]), nodes.ready()
        assert pending(purge(router, "acme")) == [another] and forget(router, another) == 0
        assert not on_disk(store, "acme", [PROMPT])
    elif ending == "folder is forgotten":
        assert forget(router, own) == 0
    else:
        store.stop()
        eventually(lambda: forget(router, store.name) == 0, "the store to be forgotten")
    assert purge(router, "acme").returncode == 0


def test_a_store_confirms_for_a_folder_that_was_moved(nodes):
    router, _, store = filled(nodes)
    store.stop(), store.start("--data", Path(store.data).rename(nodes.folder / "moved"))
    nodes.ready()
    assert purge(router, "acme").returncode == 0


def test_a_clone_under_another_name_does_not_confirm_for_its_original(nodes):
    router, _, store = filled(nodes)
    store.stop()
    nodes.store("--data", shutil.copytree(store.data, nodes.folder / "clone")), nodes.ready()
    assert pending(purge(router, "acme")) == [store.name]


def clone(data, to):
    """As a clone of a whole disk is: nothing in the folder tells it from its original."""
    shutil.copytree(data, to)
    born = subprocess.check_output(["stat", "--format=%.9W", to], text=True).split(".")
    starts = json.loads((to / "starts.json").read_text())["contents"]
    starts["folder"][0] = to.stat().st_ino
    if starts["folder"][1]:
        starts["folder"][1] = dict(zip(starts["folder"][1], map(int, born), strict=True))
    write_checked(to / "starts.json", starts)
    return to


@pytest.mark.parametrize("copy", [shutil.copytree, clone], ids=["files", "whole disk"])
def test_a_copy_under_the_same_name_does_not_confirm_for_its_original(nodes, copy):
    router, _, store = filled(nodes)
    original, first = store.data, disk_of(store, store.data)
    store.stop()
    second = copy(original, nodes.folder / "copy")
    if copy is clone:
        store.start(), nodes.ready(), store.stop()
    for _ in range(2):
        store.start("--data", second), nodes.ready()
        assert pending(purge(router, "acme")) == [first]
        store.stop()
    store.start("--data", original), nodes.ready()
    [other] = pending(purge(router, "acme"))
    assert other != first and not on_disk(store, "acme", [PROMPT])
    assert forget(router, other) == 0 and purge(router, "acme").returncode == 0
    store.restart("--data", original), nodes.ready()
    assert purge(router, "acme").returncode == 0


def test_two_running_stores_with_one_name_and_disk_do_not_confirm_for_each_other(nodes):
    router, _, store = filled(nodes)
    twin = nodes.store("--name", store.name, "--data", clone(store.data, nodes.folder / "clone"))
    twin.says("has the same --name")
    assert awaits(purge(router, "acme"), f"{store.name}:")
    store.kill(), twin.answers("/ready")
    assert awaits(purge(router, "acme"), f"{store.name}:")


@known_bug("idle_original_is_confirmed_for")
def test_a_clone_does_not_confirm_for_an_original_that_has_not_run_since(nodes):
    router, _, store = filled(nodes)
    store.stop(), store.start("--data", clone(store.data, nodes.folder / "clone")), nodes.ready()
    promise(purge(router, "acme").returncode != 0)


@pytest.mark.parametrize("change", ["deleted", "renamed", "its parent renamed"])
def test_a_store_on_a_new_folder_at_the_same_path_does_not_confirm_for_the_old(nodes, change):
    data = nodes.folder / "parent/data"
    router, _, store = nodes.router(), nodes.worker(), nodes.store("--data", data)
    nodes.ready(), store.stop()
    first, gone = disk_of(store, data), data.parent if "parent" in change else data
    shutil.rmtree(gone) if change == "deleted" else gone.rename(nodes.folder / "away")
    store.start(), nodes.ready()
    assert pending(purge(router, "default")) == [first]
    assert forget(router, store.name) == 0 and purge(router, "default").returncode == 0
    store.stop()
    assert pending(purge(router, "default")) == [store.name]


def test_a_store_whose_folder_is_deleted_while_it_runs_recovers_as_its_log_advises(nodes):
    router, _, store = filled(nodes)
    with store.paused():
        empty(nodes, store)
    store.says("blocks-v3/new-disk")
    Path(store.data, "blocks-v3/new-disk").mkdir(parents=True)
    eventually(lambda: purge(router, "acme").returncode == 0, "the folder to be read again")
    assert cached(router, "a", PROMPT) == 0
    eventually(lambda: on_disk(store, "acme", [PROMPT]), "the save")
    store.restart(), nodes.ready()
    assert store.holders("other", PROMPT) and forget(router, store.name) == 0
    assert purge(router, "acme").returncode == 0


def test_a_store_does_not_confirm_for_its_folder_while_that_is_renamed_away(nodes):
    router, _, store = filled(nodes)
    data, away = Path(store.data), nodes.folder / "away"
    with store.paused():
        data.rename(away), (data / "blocks-v3/new-disk").mkdir(parents=True)
    for _ in range(2):
        assert pending(purge(router, "acme")) == [store.name]
    assert "Restart the store" in store.log()
    store.stop(), shutil.rmtree(data), away.rename(data), store.start(), nodes.ready()
    assert purge(router, "acme").returncode == 0 and not on_disk(store, "acme", [PROMPT])


def on_volumes(nodes):
    """Gives a router, a stopped store, and a way to start that on a new volume."""

    def run_on(volume):
        (source := nodes.folder / volume).mkdir()
        script = f'mount --bind "{source}" "{data}" && exec "$0" "$@"'
        store.argv[:] = ["unshare", "-rm", "sh", "-c", script, *argv]
        store.start("--data", data / "store"), nodes.ready()

    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    router, _, store = filled(nodes)
    argv, data = list(store.argv), nodes.folder / "mount point"
    store.stop(), data.mkdir()
    eventually(lambda: forget(router, store.name) == 0, "the store to be forgotten")
    return router, store, run_on


def test_a_store_does_not_confirm_for_a_volume_that_was_renamed_on_its_host(nodes):
    router, store, run_on = on_volumes(nodes)
    run_on("usual"), store.stop(), (nodes.folder / "usual").rename(nodes.folder / "away")
    run_on("usual")
    assert awaits(purge(router, "acme"), store.name)


def test_a_store_on_a_bare_mount_point_does_not_confirm_for_its_disk(nodes):
    if subprocess.run(["unshare", "-rm", "true"]).returncode:
        pytest.skip("needs user namespaces")
    router, _, store = filled(nodes)
    store.stop(), empty(nodes, store), Path(store.data).mkdir()
    eventually(lambda: forget(router, store.name) == 0, "the store to be forgotten")
    mounting = ["unshare", "-rm", "sh", "-c", f'mount -t tmpfs x {store.data} && exec "$0" "$@"']
    store.argv[:0] = mounting
    store.start(), nodes.ready()
    assert purge(router, "acme").returncode == 0
    del store.argv[: len(mounting)]
    store.restart(), nodes.ready()
    assert awaits(purge(router, "acme"), f"{store.name}:")


def test_a_router_tells_other_cells_that_it_has_stopped_unless_it_is_its_cells_last(world):
    world.start("ab", routers=2)
    assert purge(world["a"], "acme").returncode == 0
    world["b"].stop()
    assert not awaits(purge(world["a"], "acme"), "router-0")
    world.cells["b"]["router-1"].stop()
    done = purge(world["a"], "acme")
    assert awaits(done, "router-1 of cell b") and not awaits(done, "router-0")


def test_a_prune_reaches_every_cell_and_spares_what_that_cell_lists(world):
    def prune():
        flags = ["--tenants", world.cells["a"].tenants, "--admin", world["a"].admin]
        return quillpath("tenant", "prune", "--yes", *flags)

    world.start("ab", regions={"a": "east", "b": "west"}, limits={"local": ""})
    store = world.cells["b"].store()
    world.ready()
    for name in ["globex", "local"]:
        assert cell_of(answered(world["b"], PROMPT, name)) == "b"
        eventually(lambda it=name: on_disk(store, it, [PROMPT]), "the save")
    world.cells["a"].list_tenants("acme"), world.cells["b"].list_tenants("acme", "local")
    eventually(lambda: not any(takes(it, "sk-globex-1") for it in world.routers()), "the edits")
    store.stop()
    failed = prune()
    assert failed.returncode == 1 and "store-0 of cell b" in failed.stderr, failed
    store.start(), world.ready()
    assert prune().returncode == 0
    assert not on_disk(store, "globex", [PROMPT]) and on_disk(store, "local", [PROMPT])


def test_a_prune_waits_for_a_cell_whose_router_cannot_read_all_of_its_file(world):
    world.start("ab")
    world.cells["b"].list_tenants("acme", slip="wieght = 2")
    world["b"].restart()
    eventually(lambda: cells_at(world["a"])["b"]["state"] != "lost", "the link")
    flags = ["--tenants", world.cells["a"].tenants, "--admin", world["a"].admin]
    failed = quillpath("tenant", "prune", "--yes", *flags)
    assert failed.returncode == 1 and "tenants file of cell b" in failed.stderr, failed


def test_a_repeated_prune_waits_for_a_store_that_is_still_erasing(nodes):
    def prune():
        flags = ["--tenants", nodes.tenants, "--admin", router.admin]
        return quillpath("tenant", "prune", "--yes", *flags)

    list_keys(nodes, acme=["a"])
    router, store = nodes.router(), nodes.store()
    add_engine(nodes), ask_engine(router, "a")
    eventually(lambda: metric(store, "store_engine_blocks"), "the save")
    change(nodes, router, other=["o"])
    (disk := Path(store.data, "blocks-v3")).rename(aside := nodes.folder / "aside")
    assert awaits(prune(), store.name) and awaits(prune(), store.name)
    aside.rename(disk)
    eventually(lambda: prune().returncode == 0, "the erasure")


def test_a_share_that_is_unset_is_printed_as_every_cells_bridges_have_it(world):
    world.start("ab", worker=None)
    for nodes in world.cells.values():
        nodes.bridge(nodes.engine(), "--weights-version", "v1")
        nodes.bridge(nodes.engine(), "--weights-version", "v2", "--session-percent", 0)
    world.ready()
    assert quillpath("share", "v2=40", "--admin", world["a"].admin).returncode == 0
    # It has then heard b describe its engines with that share.
    world["a"].restart(), world.ready()
    assert "v2: 0%" in quillpath("share", "v2=unset", "--admin", world["a"].admin).stdout


def test_a_share_is_pending_on_a_cell_that_is_cut_off(world):
    world.start("ab", worker=None)
    canary(world.cells["a"]), canary(world.cells["b"]), world.ready()
    assert share(world["a"], "v2=50").returncode == 0
    assert "v2: 50%" in share(world["b"]).stdout
    with world.isolated("b"):
        assert awaits(share(world["a"], "v2=0"), "of cell b")


@pytest.mark.parametrize("change", ["a new secret", "an empty router"])
def test_a_rollback_outlasts_a_restart_of_all(nodes, change):
    secret = nodes.folder / "secret"
    secret.write_text("the first secret of this cluster")
    flags = ["--cluster-secret-file", secret]
    router = nodes.router(*flags)
    nodes.store(*flags), nodes.bridge(nodes.engine(), "--weights-version", "v1", *flags)
    nodes.bridge(nodes.engine(), "--weights-version", "v2", "--session-percent", 50, *flags)
    nodes.ready()
    assert sessions_of_v2(router) and share(router, "v2=0").returncode == 0
    [node.stop() for node in nodes.nodes]
    match change:
        case "a new secret":
            secret.write_text("the second secret of this cluster")
        case "an empty router":
            empty(nodes, router)
    [node.start() for node in nodes.nodes]
    nodes.ready()
    assert sessions_of_v2(router) == set()
    eventually(lambda: versions(router).get("v2", {}).get("percent") == 0, "the share to show")


def test_a_router_that_hears_of_a_purge_late_ends_its_streams(nodes, pool):
    list_keys(nodes, acme=["a"], other=["o"])
    # No router reaches `far` at the address that it gives, so it hears only from the worker.
    near, far = nodes.router(), nodes.router("--advertise", nodes.address())
    worker = nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    stream = begin_stream(pool, far, "a", 400)
    purge(near, "acme")
    assert "event: error" in stream.result().body
    eventually(lambda: metric(worker, "worker_blocks ") == 0, "its blocks to go")


@pytest.mark.parametrize("fault", ["deleted", "damaged", "emptied"])
def test_a_running_router_writes_a_lost_ledger_again(nodes, fault):
    list_keys(nodes, acme=["a"], other=["o"])
    router, worker = nodes.router(), nodes.worker()
    nodes.ready(), remove(nodes, router, "acme")
    path = nodes.folder / router.name / "ledger.json"
    if fault == "emptied":
        (path.parent / "stamp.json").unlink()
    path.write_text("damage") if fault == "damaged" else path.unlink()
    eventually(lambda: path.exists() and "closed" in path.read_text(), "the file", 10)
    eventually((path.parent / "stamp.json").exists, "the stamp")
    worker.kill(), router.kill(), router.start().answers("/ready")
    assert takes(router, "o") and not takes(router, "a")


@pytest.mark.parametrize("seed", range(3))
def test_no_history_of_stops_and_lost_folders_undoes_a_confirmed_purge(nodes, seed):
    """Routers lose their folders at will. The stores' disks, which have the blocks, stay."""
    draw = random.Random(seed)
    router, worker, _ = filled(nodes)
    stores = [*nodes.of("store"), nodes.store()]
    nodes.ready()
    for _ in range(3):
        cached(router, "a", PROMPT)
        eventually(lambda: any(it.holders("acme", PROMPT) for it in stores), "the save")
        down = [it for it in stores if draw.random() < 0.4]
        [it.kill() for it in down]
        forget(router, router.name)
        done = purge(router, "acme")
        assert done.returncode == bool(down) and all(awaits(done, it.name) for it in down)
        [it.kill() for it in nodes.nodes]
        draw.random() < 0.3 or empty(nodes, router)
        [it.start() for it in draw.sample([router, worker, *stores], 4)]
        nodes.ready()
        assert down or cached(router, "a", PROMPT) == 0


def test_no_block_is_cached_that_a_late_stores_purge_would_erase(nodes):
    router, worker, store = filled(nodes)
    assert purge(router, "acme").returncode == 0
    [it.stop() for it in nodes.nodes]
    empty(nodes, router), router.start(), worker.start()
    assert serves_nobody(router)
    store.start(), nodes.ready()
    assert [cached(router, "a", PROMPT) for _ in range(2)] == [0, WHOLE]
    store.restart(), nodes.ready()
    assert cached(router, "a", PROMPT) == WHOLE
