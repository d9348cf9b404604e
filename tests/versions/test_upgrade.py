"""A cluster's folder from an earlier release opens with every block, for the same tenants.

releases/record.py made the archives, and says what is in them.
"""

import shlex
import shutil
import tomllib
from pathlib import Path

import pytest
from clients import KEYS, complete, expected, quillpath, sources, text_of
from cluster import ROOT, eventually, up
from fleet import ask, credit, metric
from releases.record import AFTER, BEFORE, FLAGS, REQUESTS, TRUNK, add_engine, ask_engine
from tenancy import cached, list_keys, send, swap

pytestmark = pytest.mark.patient

#: Those whose tenants had no ids, and those after them.
EARLY, LATER = ["0.1.0", "674b11b", "4998ff3", "9bb35fe", "92908b1b"], ["41f27eb5", "c50942ea"]
RELEASES = EARLY + LATER
#: Those whose folders need no migration.
STAMPED = ["0.3.0"]
# A slow worker leaves the stores time to win their race against it, even on a busy machine.
SLOW = ["--speed", 0.1]


def archive(release):
    return ROOT / f"tests/releases/{release}.tar.gz"


def unpack(release, folder):
    """Returns the tenants file that the release last used."""
    shutil.unpack_archive(archive(release), folder)
    if not (file := folder / "tenants.toml").exists():
        file.write_text("".join(f'tenants.{it}.keys = ["{key}"]\n' for it, key in KEYS.items()))
    return file


def tenant(*arguments):
    done = quillpath("tenant", *arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def migrated(release, folder, *within):
    file = unpack(release, folder)
    if release.partition("-")[0] in EARLY:
        tenant("migrate", "--tenants", file, *(f"--from={folder / it}" for it in within or ["."]))
    return file


def is_empty(router):
    return router.call("/status").json()["index"]["worker_blocks"] == 0


def secret_of(nodes):
    secret = nodes.folder / "cluster.secret"
    return ["--cluster-secret-file", secret] * secret.exists()


def migrate(nodes, *folders):
    """Returns the last folder's outcome."""
    flags = ["--cluster-id", nodes.cluster_id, *secret_of(nodes)]
    for folder in folders:
        done = quillpath("migrate", "--data", nodes.folder / folder, *flags)
        assert done.returncode == 0, done.stderr
    return done


def start(nodes, *stores):
    """The router has none of its old folder, so only the stores know what happened before."""
    migrate(nodes, *stores)
    router = nodes.router(*secret_of(nodes), "--data", nodes.folder / "empty", founds=False)
    nodes.worker(*secret_of(nodes), *SLOW)
    for folder in stores:
        nodes.store(*secret_of(nodes), "--data", nodes.folder / folder)
    nodes.ready()
    return router


def held(router, prompt, tenant="acme", **fields):
    """The tokens with which some node is credited."""
    holders = router.holders(tenant, prompt, **fields)
    return 16 * len(set().union(*(range(it["from_block"], it["to_block"]) for it in holders)))


def blocks(stores):
    return sum(metric(store, "store_blocks ") for store in stores)


@pytest.mark.parametrize("release", RELEASES)
def test_every_block_that_a_release_stored_is_held_and_passes_its_check(release, tmp_path):
    file = migrated(release, tmp_path)
    with up(*FLAGS, *SLOW, "--tenants", file, unpack=archive(release)) as cluster:
        purged = quillpath("purge", "a-stranger", "--unlisted", "--dir", cluster.folder)
        # The first two releases' blocks name no tenant, which only a finished purge reports.
        assert purged.returncode == ("name no tenant" in purged.stderr) == (release in EARLY[:2])
        assert_every_block_serves(cluster)


@pytest.mark.parametrize("release", STAMPED)
def test_a_stamped_folder_opens_with_every_block_and_no_step(release):
    with up(*FLAGS, *SLOW, tenants=KEYS, unpack=archive(release)) as cluster:
        assert_every_block_serves(cluster)


def assert_every_block_serves(cluster):
    for store in cluster.stores:
        assert "quillpath_store_disk_failures_total 0\n" in store.call("/metrics").text
    for prompt, fields in REQUESTS:
        tenant, salt = fields.get("tenant", "acme"), fields.get("cache_salt")
        ranges = [r for s in cluster.stores for r in s.holders(tenant, prompt, cache_salt=salt)]
        assert sum(r["to_block"] - r["from_block"] for r in ranges) == len(prompt) // 16
        # A worker that held the trunk would compute a short branch, and not read it.
        cluster.workers[0].call("/reset_prefix_cache", {})
        eventually(lambda: is_empty(cluster.routers[0]), "the router to hear of the reset")
        response = complete(cluster.routers[0], prompt, **fields)
        assert text_of(response) == expected(prompt, **fields)
        # More than it shares with the trunk, so that the branch's own blocks are checked too.
        assert sources(response)["store"] > (1504 if len(prompt) > 1504 else 0)
    assert "quillpath_worker_failed_checks_total 0\n" in cluster.workers[0].call("/metrics").text


@pytest.mark.parametrize("release", RELEASES)
def test_old_blocks_follow_a_rotation_through_restarts_and_reach_no_stranger(release, nodes):
    file = migrated(release, nodes.folder, "stores/store-0")
    router = start(nodes, "stores/store-0", "stores/store-1")
    assert held(router, TRUNK) == len(TRUNK)

    key = tenant("rotate", "acme", "--tenants", file)
    rotated = file.read_text()
    beside_the_id, without_it = swap(rotated, key, "sk-new"), 'tenants.acme.keys = ["sk-new"]'
    for number, text in enumerate([beside_the_id, without_it, rotated]):
        for node in nodes.nodes:
            node.kill()
        file.write_text(text)
        router.start("--data", nodes.folder / f"empty-{number}")
        for node in nodes.nodes[1:]:
            node.start()
        nodes.ready()
        assert held(router, TRUNK) == len(TRUNK) * (text == rotated)
    assert cached(router, key, TRUNK) > 0


@pytest.mark.parametrize("release", ["9bb35fe-edits", "92908b1b-edits"])
@pytest.mark.parametrize("folders", [["router-0"], ["store-0", "store-1"]], ids="+".join)
def test_earlier_rotations_purges_and_hand_overs_hold(release, folders, nodes):
    """The first store missed them all, and still has what they erased."""
    file = migrated(release, nodes.folder, *folders)
    keys = {
        it: [*entry["keys"], None][0]
        for it, entry in tomllib.loads(file.read_text())["tenants"].items()
    }
    keys["shut"] = tenant("rotate", "shut", "--tenants", file)
    router = start(nodes, "store-0", "store-1")
    for name, key in keys.items():
        wanted = [len(BEFORE) * (name in ["rotated", "shut"]), len(AFTER) * (name != "idle")]
        assert [held(router, prompt, key) for prompt in (BEFORE, AFTER)] == wanted, name
        assert [cached(router, key, it) > 0 for it in (BEFORE, AFTER)] == [it > 0 for it in wanted]


@pytest.mark.parametrize("release", [f"{it}-keyless" for it in RELEASES[3:]])
@pytest.mark.parametrize("keeps_router", [True, False])
def test_a_cluster_with_no_tenants_file_needs_no_step(release, keeps_router, tmp_path):
    shutil.unpack_archive(archive(release), tmp_path / "old")
    if not keeps_router:
        shutil.rmtree(tmp_path / "old/routers")
    folder = shutil.make_archive(tmp_path / "folder", "tar", tmp_path / "old")
    with up(*FLAGS, *SLOW, unpack=folder) as cluster:
        router = cluster.routers[0]
        keys = ["plain", "purged", "default", "stranger"]
        assert [held(router, AFTER, key) for key in keys] == [len(AFTER)] * 3 + [0]
        assert cached(router, "purged", AFTER) > 0
        assert cached(router, "purged", BEFORE) == 0


@pytest.mark.parametrize("release", RELEASES[4:])
def test_an_engines_stored_blocks_serve_their_tenant_and_no_stranger(release, nodes):
    file = migrated(f"{release}-engine", nodes.folder, "store-0")
    migrate(nodes, "router-0", "store-0")
    key = tenant("rotate", "acme", "--tenants", file)
    router, _ = nodes.router(founds=False), nodes.store()
    add_engine(nodes)
    loaded = ask_engine(router, key)
    file.write_text(swap(file.read_text(), key, "sk-new"))
    eventually(lambda: ask(router, [1], headers={"x-api-key": key}).status == 401, "the edit")
    computed = ask_engine(router, "sk-new")
    assert [sources(it)["store"] for it in (loaded, computed)] == [2048, 0]
    assert sources(computed)["computed"] > 2048 and loaded.text == computed.text != ""


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.parametrize("release", EARLY[1:])
def test_a_forgotten_migration_stops_the_start_and_prints_the_command(release, tmp_path):
    folder = tmp_path / "it's old"
    file = unpack(release, folder)
    # An entry that has got an id in another way is no sign of a migration.
    tenant("add", "initech", "--tenants", file)
    before = contents(folder)
    done = quillpath("up", "--dir", folder, "--port", 0, *FLAGS, "--tenants", file)
    assert done.returncode == 1 and contents(folder) == before
    _, _, *arguments = shlex.split(done.stderr.splitlines()[-1])
    assert tenant(*arguments).startswith("Tenants that keep their caches: 2.")

    after = file.read_text()
    assert "only once" in quillpath("tenant", *arguments).stderr and file.read_text() == after
    with up(*FLAGS, "--tenants", file, unpack=archive(release)) as cluster:
        assert held(cluster.routers[0], TRUNK) == len(TRUNK)


@pytest.mark.parametrize("release", EARLY[1:])
def test_stores_that_were_opened_first_give_nothing_out_until_the_migration(release, nodes):
    file = unpack(release, nodes.folder)
    router = start(nodes, "stores/store-0", "stores/store-1")
    assert not credit(router, TRUNK, "acme")
    assert "migrate --tenants" in router.call("/status").text
    tenant("migrate", "--tenants", file, "--from", nodes.folder / "stores/store-1")
    eventually(lambda: held(router, TRUNK) == len(TRUNK), "the credit")
    assert "migrate --tenants" not in router.call("/status").text


@pytest.mark.parametrize("release", EARLY[2:])
def test_a_name_that_has_other_keys_than_the_routers_last_read_gets_no_cache(release, nodes):
    file = unpack(release, nodes.folder)
    list_keys(nodes, acme=["sk-new"], globex=[KEYS["globex"]])
    assert '"acme"' in tenant("migrate", "--tenants", file, "--from", nodes.folder)
    assert not credit(start(nodes, "stores/store-0", "stores/store-1"), TRUNK, "acme")


@pytest.mark.parametrize("release", EARLY[1:])
def test_a_rotation_before_the_migration_keeps_the_cache(release, nodes):
    file = unpack(release, nodes.folder)
    for name in ("globex", "acme", "acme"):
        key = tenant("rotate", name, "--tenants", file)
    assert "caches: 2." in tenant("migrate", "--tenants", file, "--from", nodes.folder)
    router = start(nodes, "stores/store-0", "stores/store-1")
    assert held(router, TRUNK) == len(TRUNK) and cached(router, key, TRUNK) > 0


@pytest.mark.parametrize("is_signed_again", [False, True])
def test_a_hand_over_between_a_rotation_and_the_migration_gets_no_cache(is_signed_again, nodes):
    file = unpack("92908b1b", nodes.folder)
    key = tenant("rotate", "acme", "--tenants", file)
    file.write_text(swap(file.read_text(), key, "sk-new"))
    if is_signed_again:
        tenant("rotate", "acme", "--tenants", file)
    assert '"acme"' in tenant("migrate", "--tenants", file, "--from", nodes.folder)
    assert not credit(start(nodes, "stores/store-0", "stores/store-1"), TRUNK, "acme")


@pytest.mark.parametrize("folder", ["stores/store-0", "routers/router-0"])
def test_a_migration_does_not_bring_back_a_tenant_that_was_removed_before_it(nodes, folder):
    """The store has heard of the removal, and the old router's folder has not."""
    file = unpack("92908b1b", nodes.folder)
    last_used = Path(shutil.copy(file, nodes.folder / "last-used.toml"))
    router = start(nodes, "stores/store-0", "stores/store-1")
    tenant("remove", "globex", "--tenants", file, "--admin", router.admin)
    report = tenant("migrate", "--tenants", last_used, "--from", nodes.folder / folder)
    last_used.replace(file)
    eventually(lambda: held(router, TRUNK) == len(TRUNK), "the migrated file")
    assert send(router, KEYS["globex"], TRUNK).status == 401
    assert ("removed since" in report) == folder.startswith("stores")


def remove_beside_unowned(name, file, router):
    removed = quillpath("tenant", "remove", name, "--tenants", file, "--admin", router.admin)
    assert removed.returncode == 1 and "--purge-unowned" in removed.stderr


def test_blocks_that_name_no_owner_outlast_purges_and_removals_of_other_tenants(nodes):
    file = migrated("674b11b", nodes.folder)
    tenant("add", "stranger", "--tenants", file)
    router = start(nodes, "stores/store-0", "stores/store-1")
    assert quillpath("purge", "globex", "--admin", router.admin).returncode == 1
    remove_beside_unowned("stranger", file, router)
    assert held(router, TRUNK) == len(TRUNK)
    assert not credit(router, TRUNK[:480], "globex", cache_salt="pepper")


def test_blocks_that_name_no_owner_are_erased_by_a_removal_if_stores_are_told_to(nodes):
    file = migrated("674b11b", nodes.folder)
    router = start(nodes, "stores/store-0")
    store = nodes["store-0"].restart("--purge-unowned")
    nodes.ready()
    assert blocks([store]) > 0
    tenant("remove", "acme", "--tenants", file, "--admin", router.admin)
    assert blocks([store]) == 0


def test_blocks_that_name_no_owner_outlast_every_removal_until_stores_are_told_to_erase_them(nodes):
    file = migrated("674b11b", nodes.folder)
    router = start(nodes, "stores/store-0")
    for name in KEYS:
        assert blocks(nodes.of("store")) > 0
        remove_beside_unowned(name, file, router)
        assert send(router, KEYS[name], TRUNK).status == 401
    assert not credit(router, TRUNK, "acme") and blocks(nodes.of("store")) > 0
    nodes["store-0"].restart("--purge-unowned")
    eventually(lambda: blocks(nodes.of("store")) == 0, "the earlier removals to erase them")
    nodes.ready()
    tenant("remove", "acme", "--tenants", file, "--admin", router.admin)


def test_a_purge_puts_blocks_that_name_no_owner_out_of_reach_and_says_where_they_are(tmp_path):
    file = migrated("674b11b", tmp_path)
    with up(*FLAGS, "--tenants", file, unpack=archive("674b11b")) as cluster:
        before = blocks(cluster.stores)
        purged = quillpath("purge", "acme", "--dir", cluster.folder)
        assert purged.returncode == 1 and "--purge-unowned" in purged.stderr
        assert blocks(cluster.stores) == before and held(cluster.routers[0], TRUNK) == 0
