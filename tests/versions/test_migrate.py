"""`quillpath migrate` keeps all that the clusters of 0.2.0 and c50942ea had saved.

`history` and `cells` in releases/record.py say what is in the archives.
"""

import fcntl
import itertools
import json
import os
import shutil
import subprocess
import time
import tomllib
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import KEYS, complete, quillpath
from cluster import binary, eventually, new_id, up
from fleet import metric, repeating
from releases.record import AFTER, BEFORE, CELL_PROMPTS, FLAGS
from tenancy import cached, forget, pending, purge, send, takes
from test_store_restores import restore, tree
from test_upgrade import LATER, SLOW, archive, held, migrate, secret_of, start

pytestmark = pytest.mark.patient

#: The tokens of `BEFORE` and of `AFTER` that each living tenant has in the stores.
KEPT = {"kept": [1024, 1024], "rotated": [1024, 1024], "purged": [0, 1024], "back": [0, 1024]}


@pytest.fixture(params=LATER)
def old(request, nodes):
    shutil.unpack_archive(archive(f"{request.param}-history"), nodes.folder)
    nodes.release = request.param
    return nodes


def keys_in(file):
    return {name: it["keys"][0] for name, it in tomllib.loads(file.read_text())["tenants"].items()}


def start_with_router(nodes, data, *stores):
    migrate(nodes, data, *stores)
    router = nodes.router(*secret_of(nodes), "--data", nodes.folder / data, founds=False)
    nodes.worker(*secret_of(nodes), *SLOW)
    for name in stores:
        nodes.store(*secret_of(nodes), "--data", nodes.folder / name)
    nodes.ready()
    return router


def assert_history_holds(nodes, router):
    model = {"model": "stand-in"}
    for name, wanted in KEPT.items():
        key = keys_in(nodes.tenants)[name]
        assert [held(router, it, name, **model) for it in (BEFORE, AFTER)] == wanted, name
        hits = [cached(router, key, it, **model) > 0 for it in (BEFORE, AFTER)]
        assert hits == [it > 0 for it in wanted], name
    assert not metric(nodes["worker-0"], "worker_failed_checks_total")

    lagging = (nodes.folder / "before.toml").replace(nodes.tenants)
    keys = keys_in(lagging)
    eventually(lambda: takes(router, keys["rotated"]), "the file from before the removals")
    statuses = {it: send(router, keys[it], [1], **model).status for it in keys if it != "limited"}
    assert {it for it, status in statuses.items() if status != 200} == {"former", "removed", "back"}
    assert {statuses[it] for it in ("former", "removed", "back")} == {401}


@pytest.mark.parametrize("source", ["router", "default folder", "stores"])
def test_blocks_hit_purged_ones_miss_and_removed_keys_fail(old, source):
    """The first store missed the commands, and still has what they erased."""
    stores = ["store-0", "store-1"]
    if source == "stores":
        router = start(old, *stores)
    else:
        [default] = {it.resolve() for it in old.folder.glob("home/quillpath/router-1*")}
        router = start_with_router(old, "router-0" if source == "router" else default, *stores)
    eventually(lambda: metric(old["store-0"], "store_blocks ") == 2 * 64, "the late erasure")
    assert_history_holds(old, router)


def test_an_old_backup_is_restored_and_catches_up(old):
    restored = restore(old.folder / "backup", old.folder / "restored")
    assert restored.returncode == 0, restored
    assert_history_holds(old, start_with_router(old, "router-0", "restored", "store-1"))


def test_usage_shares_and_spooled_lines_are_whole(old):
    usage, spool = (old.folder / "router-0" / it for it in ("usage.json", "unlogged.jsonl"))
    lines = spool.read_text().split() if old.release == "c50942ea" else []
    redate(usage)
    router = start_with_router(old, "router-0", "store-0")
    assert "v2: 30%" in quillpath("share", "--model", "two", "--admin", router.admin).stdout
    eventually(lambda: not spool.exists(), "the spool to be written")
    assert old.logged(router) == [json.loads(it) for it in lines]
    assert len(lines) == 3 * (old.release == "c50942ea")
    statuses = [
        send(router, f"sk-{it}-1", [1], model="stand-in").status for it in ("limited", "kept")
    ]
    assert statuses == [429, 200]


def redate(usage):
    """Usage counts for a minute, so this makes it as if it had just been saved."""
    saved = json.loads(usage.read_text())["contents"]
    saved |= {"boot": None, "unix_time": {"secs": int(time.time()), "nanos": 0}}
    text = json.dumps(saved)
    usage.write_text(f'{{"crc32":{zlib.crc32(text.encode())},"contents":{text}}}')


def test_it_prints_the_flag_for_each_claim_on_an_engine(old):
    [bridge] = {it.resolve().parent for it in old.folder.glob("bridge-0/**/claims.json")}
    before = tree(bridge)
    for folder in (bridge, "router-0"):
        assert "--engine-owner kept --tenant-id ID" in migrate(old, folder).stderr
    assert tree(bridge) == before


def test_old_members_are_pending_until_their_disks_join_or_they_are_forgotten(nodes):
    shutil.unpack_archive(archive("c50942ea-history"), nodes.folder)
    router = start_with_router(nodes, "router-0", "store-0")
    assert pending(purge(router, "rotated")) == ["router-1", "store-1"]
    assert forget(router, "router-1") == 0
    migrate(nodes, "store-1")
    nodes.store(*secret_of(nodes)), nodes.ready()
    assert purge(router, "rotated").returncode == 0
    # An engine that cannot forget has served this one.
    assert "bridge-0" in purge(router, "kept").stderr
    assert forget(router, "bridge-0") == 0
    assert purge(router, "kept").returncode == 0


def test_a_restored_backup_does_not_confirm_for_the_folder_that_it_was_made_of(nodes):
    shutil.unpack_archive(archive("c50942ea-history"), nodes.folder)
    restore(nodes.folder / "backup", nodes.folder / "restored").check_returncode()
    router = start_with_router(nodes, "router-0", "restored", "store-1")
    [awaited] = pending(purge(router, "rotated"))
    assert awaited.startswith("store-0:unmigrated") and forget(router, awaited) == 0
    assert purge(router, "rotated").returncode == 0


def test_a_wrong_or_missing_secret_changes_nothing(old):
    wrong = ["--cluster-secret-file", old.block_secret]
    for name, flags in [("router-0", wrong), ("router-0", []), ("store-0", [])]:
        before = tree(old.folder / name)
        refused = quillpath("migrate", "--data", old.folder / name, *flags)
        assert refused.returncode == 1 and "--cluster-secret-file" in refused.stderr
        assert tree(old.folder / name) == before


def test_up_migrates_nothing_under_another_secret(tmp_path):
    shutil.unpack_archive(archive("c50942ea"), tmp_path)
    (tmp_path / "cluster.secret").unlink()
    argv = [binary(), "up", "--dir", tmp_path, "--port", "0", *map(str, FLAGS)]
    refused = subprocess.run(argv, capture_output=True, text=True, timeout=30)
    assert refused.returncode == 1 and "another cluster secret" in refused.stderr
    assert not list(tmp_path.glob("*/*/stamp.json"))


@pytest.mark.parametrize("by_hand", [False, True], ids=["up", "migrate --dir"])
@pytest.mark.parametrize("release", LATER)
def test_each_cell_gets_an_id_and_keeps_its_blocks_and_its_drain(release, by_hand, tmp_path):
    shutil.unpack_archive(archive(f"{release}-cells"), old := tmp_path / "old")
    if by_hand:
        quillpath("migrate", "--dir", old).check_returncode()
    packed = shutil.make_archive(tmp_path / "packed", "tar", old)
    flags = [*FLAGS, *SLOW, "--stores", 1, "--cells", "a,b", "--cell-ramp-s", 0]
    with up(*flags, tenants=KEYS, unpack=packed) as cluster:
        stamps = cluster.folder.glob("*/*/stamp.json")
        assert len({json.loads(it.read_text())["contents"]["cluster"] for it in stamps}) == 2
        for prompt in CELL_PROMPTS:
            assert max(held(it, prompt, "globex") for it in cluster.stores) == len(prompt)
        answers = [complete(cluster.routers[1], it, tenant="acme") for it in CELL_PROMPTS]
        assert {it.headers["x-quillpath-cell"] for it in answers} == {"a"}


def essence(folder):
    """All but what each migration draws anew."""
    drawn = ("stamp.json", "ledger.json", "up.lock")
    return {path: path.name in drawn or data for path, data in tree(folder).items()}


@pytest.mark.parametrize("release", ["0.1.0", "9bb35fe", "92908b1b", "c50942ea"])
def test_it_can_be_killed_at_any_step_and_repeated(release, killed_at, tmp_path):
    def unpacked(name):
        shutil.unpack_archive(archive(release), tmp_path / name)
        return tmp_path / name

    def facts(folder):
        paths = folder.glob("*/*/ledger.json")
        ledgers = {it.parent.name: json.loads(it.read_text())["contents"] for it in paths}
        for it in ledgers.values():
            del it["seal"]
            if release not in LATER:
                assert it["book"].pop("nonce")
        return ledgers

    flags = ["--cluster-id", new_id()]
    quillpath("migrate", "--dir", whole := unpacked("whole"), *flags).check_returncode()
    for step in itertools.count(1):
        folder = unpacked(str(step))
        if not killed_at(step, "--dir", folder, *flags, command="migrate"):
            break
        quillpath("migrate", "--dir", folder, *flags).check_returncode()
        assert facts(folder) == facts(whole), step
        assert essence(whole).items() <= essence(folder).items(), step
    assert step > 10

    done = tree(whole)
    assert "No folder needed" in quillpath("migrate", "--dir", whole).stderr and tree(whole) == done


def test_the_old_records_are_kept_and_earlier_programs_are_barred(old):
    before = {it: tree(old.folder / it) for it in ("router-0", "store-1")}
    migrate(old, *before)
    for name, files in before.items():
        after = {str(path): data for path, data in tree(old.folder / name).items()}
        after["ledger.json"] = after["ledger.before-migration.json"]
        after["founder.json"] = after.get("founder.old.json")
        records = {(str(path), data) for path, data in files.items() if path.suffix != ".draft"}
        assert records <= after.items()
    assert all((old.folder / "router-0" / it).is_dir() for it in ("tenants.json", "founder.json"))
    assert (old.folder / "store-1/blocks-v5").exists()


def test_the_first_folder_gets_a_new_id_which_the_others_take_and_none_changes(old):
    first, second = (
        ["migrate", *secret_of(old), "--data", old.folder / it] for it in ("store-0", "store-1")
    )
    minted = quillpath(*first)
    assert (cluster := minted.stdout.strip()) in minted.stderr
    assert quillpath(*second, "--cluster-id", cluster).stdout == quillpath(*first).stdout
    refused = quillpath(*first, "--cluster-id", other := new_id())
    assert refused.returncode == 1 and cluster in refused.stderr and other in refused.stderr


@pytest.mark.parametrize("role", ["router", "store"])
def test_a_node_exits_at_an_old_folder_and_names_the_command(old, role):
    before = tree(old.folder / f"{role}-0")
    flags = {"router": [], "store": ["--routers", old.address()]}[role]
    node = getattr(old, role)(*secret_of(old), *flags, founds=False)
    assert node.process.wait(30) == 1 and "quillpath migrate --data" in node.log()
    assert tree(old.folder / f"{role}-0") == before


def test_a_folder_whose_stamp_was_lost_keeps_its_cluster_and_its_blocks(nodes):
    router, store, _ = nodes.router(), nodes.store(), nodes.worker(*SLOW)
    nodes.ready()
    cached(router, "key", AFTER)
    eventually(lambda: metric(store, "store_blocks ") == 64, "the blocks")
    store.stop()
    (nodes.folder / "store-0/stamp.json").unlink()
    assert quillpath("migrate", "--data", store.data, "--cluster-id", new_id()).returncode == 1
    assert quillpath("migrate", "--data", store.data).stdout.strip() == nodes.cluster_id
    assert metric(store.start().answers("/ready"), "store_blocks ") == 64


@pytest.mark.parametrize("name", ["router-0", "store-0"])
def test_a_folder_that_a_node_has_locked_is_refused(old, name):
    before, lock = tree(old.folder / name), os.open(old.folder / name, os.O_RDONLY)
    old.callback(os.close, lock)
    fcntl.flock(lock, fcntl.LOCK_EX)
    refused = quillpath("migrate", *secret_of(old), "--data", old.folder / name)
    assert refused.returncode == 1 and "Stop it first" in refused.stderr
    assert tree(old.folder / name) == before


def test_the_folder_of_a_router_that_puts_its_ledger_back_is_refused(old):
    """Such routers hold no lock on a --data folder. That of 0.2.0 replaces only its own format."""
    ledger = old.folder / "router-0/ledger.json"
    own = ledger.read_bytes()

    def repair():
        time.sleep(0.2)
        if (found := ledger.read_bytes()) != own and b'"facts"' in found:
            (draft := ledger.with_suffix(".repair")).write_bytes(own)
            draft.replace(ledger)

    with repeating(repair):
        refused = quillpath("migrate", *secret_of(old), "--data", ledger.parent)
    assert refused.returncode == 1 and "Stop it first" in refused.stderr
    assert ledger.read_bytes() == own and ledger.with_name("founder.json").is_file()
    assert_history_holds(old, start_with_router(old, "router-0", "store-0", "store-1"))


def test_a_routers_folder_can_be_killed_at_any_step_too(killed_at, tmp_path):
    """By hand, its ledger is away for a while."""

    def ledger_after(step):
        shutil.unpack_archive(archive("41f27eb5-history"), tmp_path / str(step))
        flags = ["--data", data := tmp_path / str(step) / "router-0", "--cluster-id", cluster]
        flags += ["--cluster-secret-file", data.with_name("cluster.secret")]
        was_killed = killed_at(step, *flags, command="migrate")
        quillpath("migrate", *flags).check_returncode()
        names = ("ledger.json", "ledger.before-migration.json", "founder.old.json")
        return was_killed, [(data / it).read_bytes() for it in names]

    cluster = new_id()
    with ThreadPoolExecutor(20) as pool:
        (_, whole), *rest = pool.map(ledger_after, range(20))
    assert all(it == whole for _, it in rest) and rest[9][0] and not rest[-1][0]


def test_the_folder_of_a_running_up_is_refused():
    with up(*FLAGS) as cluster:
        refused = quillpath("migrate", "--dir", cluster.folder)
        assert refused.returncode == 1 and "is running" in refused.stderr
        assert "--dir" in quillpath("migrate", "--data", cluster.folder).stderr
        assert (cluster.folder / "cluster.json").exists()


def test_a_routers_damaged_ledger_stops_it_and_a_stores_is_set_aside(old):
    for name in ("router-0", "store-0"):
        with open(old.folder / name / "ledger.json", "r+b") as file:
            file.truncate(100)
    before = tree(old.folder / "router-0")
    refused = quillpath("migrate", *secret_of(old), "--data", old.folder / "router-0")
    assert refused.returncode == 1 and "ledger.json is damaged" in refused.stderr
    assert tree(old.folder / "router-0") == before
    router = start(old, "store-0", "store-1")
    assert (old.folder / "store-0/ledger.damaged").stat().st_size == 100
    assert_history_holds(old, router)
