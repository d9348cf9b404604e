"""`quillpath store backup` and `restore`. The store's Rust tests damage each file of a backup."""

import itertools
import resource
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import pytest
from clients import expected, prompt_of, quillpath
from cluster import binary, eventually
from fleet import ask, credit, metric
from tenancy import forget, purge
from test_store_damage import TOKENS, held, on_disk, save

pytestmark = pytest.mark.patient

PROMPTS = [prompt_of(number, TOKENS) for number in range(8)]
ACME, GLOBEX = PROMPTS[::2], PROMPTS[1::2]
LATER = prompt_of("later", TOKENS)
LEDGERS = [".json", ".draft"]


def restore(backup, data, *flags):
    return quillpath("store", "restore", "--from", backup, "--data", data, *flags)


def back_up(data, to):
    made = quillpath("store", "backup", "--data", data, "--to", to)
    assert made.returncode == 0, made.stderr
    return to


def tree(folder):
    files = (it for it in Path(folder).rglob("*") if it.is_file())
    return {it.relative_to(folder): it.read_bytes() for it in files}


def without_ledgers(folder):
    return {name: bytes for name, bytes in tree(folder).items() if name.suffix not in LEDGERS}


class Scene:
    """A running store with four prompts of each tenant, a backup of them, and a later prompt."""

    def __init__(self, nodes):
        nodes.list_tenants("acme", "globex")
        self.router, self.worker = nodes.router(), nodes.worker("--speed", 100)
        self.nodes, self.store = nodes, nodes.store("--store-blocks", 2_000_000)
        self.data = Path(self.store.data)
        nodes.ready()
        for number, prompt in enumerate(PROMPTS):
            save(self.router, [self.store], ["acme", "globex"][number % 2], prompt)
        self.store.stop()
        self.backup = back_up(self.data, nodes.folder / "backup")
        self.store.start()
        nodes.ready()
        save(self.router, [self.store], "globex", LATER)

    def whole(self, tenant, prompts):
        return sum(16 * held([self.store], tenant, it) == TOKENS for it in prompts)


def test_a_restore_brings_blocks_back_and_no_purged_ones_even_if_no_router_remembers(nodes):
    scene = Scene(nodes)
    assert purge(scene.router, "acme").returncode == 0
    refused = restore(scene.backup, scene.data, "--replace")
    assert refused.returncode == 1 and "Stop it first" in refused.stderr
    for node in nodes.nodes:
        node.stop()
    assert restore(scene.backup, scene.data, "--replace").returncode == 0

    scene.store.start().answers("/live")
    eventually(lambda: not on_disk(scene.store, "acme", ACME), "the folder's own purge")
    scene.router.start("--data", nodes.folder / "empty")
    scene.worker.start("--speed", 1)
    nodes.ready()
    assert (scene.whole("globex", GLOBEX), scene.whole("globex", [LATER])) == (4, 0)
    assert scene.whole("acme", ACME) == 0
    answer = ask(scene.router, GLOBEX[0], "globex")
    assert answer.text == expected(GLOBEX[0], tenant="globex")
    assert "store=0" not in answer.headers["x-quillpath-tokens"]
    assert forget(scene.router, scene.router.name) == 0
    assert purge(scene.router, "globex").returncode == 0
    assert not on_disk(scene.store, "globex", GLOBEX)


@pytest.mark.parametrize("fault", [None, "damaged"])
def test_a_backups_own_purges_reach_a_folder_that_has_a_ledger_without_them(nodes, fault):
    """What a tenant stores after a purge is out of reach of a cluster that has not heard of it."""
    scene = Scene(nodes)
    scene.store.stop()
    earlier = shutil.copytree(scene.data, nodes.folder / "earlier")
    scene.store.start()
    nodes.ready()
    assert purge(scene.router, "acme").returncode == 0
    save(scene.router, [scene.store], "acme", LATER)
    for node in nodes.nodes:
        node.stop()
    if fault == "damaged":
        for path in earlier / "ledger.json", earlier / "owners.json":
            path.write_text("damage")
    assert restore(back_up(scene.data, nodes.folder / "b"), earlier, "--replace").returncode == 0
    scene.store.start("--data", earlier)
    scene.router.start("--data", nodes.folder / "empty")
    scene.worker.start()
    # The folder is a copy, so its original may know of later commands.
    scene.router.says("node forget")
    assert forget(scene.router, scene.store.name) == 0
    nodes.ready()
    assert (scene.whole("acme", [LATER]), scene.whole("acme", ACME)) == (1, 0)
    eventually(lambda: scene.store.name in credit(scene.router, LATER, "acme"), "credit")


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL], ids=["stop", "kill"])
def test_a_store_that_ends_under_load_is_restored_whole_and_no_answer_suffers(nodes, pool, ending):
    """It is small, so it evicts and moves runs all the time. A clean stop needs no manifest."""

    def client(number):
        for turn in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            prompt = prompt_of(f"{number} {turn if turn % 3 else turn % 12}", 2_048)
            assert ask(router, prompt).text == expected(prompt, tenant="default")

    router, _ = nodes.router(), nodes.worker("--speed", 100, "--blocks-per-worker", 2_000)
    store, done = nodes.store("--store-blocks", 8_000), threading.Event()
    nodes.ready()
    clients = [pool.submit(client, it) for it in range(4)]
    try:
        for turn in range(3):
            eventually(
                lambda: metric(store, "store_evicted_blocks_total") > 8_000, "a turnover", 60
            )
            store.stop(ending)
            copy = shutil.copytree if ending == signal.SIGTERM else back_up
            backup = copy(store.data, nodes.folder / f"backup-{turn}")
            original = Path(store.data).rename(nodes.folder / f"original-{turn}")
            restored = restore(backup, store.data)
            assert restored.returncode == 0, restored.stderr
            assert without_ledgers(store.data) == without_ledgers(original)
            store.start().answers("/ready")
            assert metric(store, "store_blocks ") > 7_000
    finally:
        done.set()
    assert all(it.result() is None for it in clients)


def test_a_disk_that_fills_changes_nothing_and_leaves_no_backup(nodes):
    def on_a_small_disk(*arguments):
        def limit():
            resource.setrlimit(resource.RLIMIT_FSIZE, (50_000, 50_000))

        argv = [binary(), "store", *arguments, "--data", scene.data]
        return subprocess.run(argv, preexec_fn=limit, capture_output=True, text=True)

    scene = Scene(nodes)
    scene.store.stop()
    before = tree(scene.data)
    failed = on_a_small_disk("restore", "--from", scene.backup, "--replace")
    assert failed.returncode == 1 and "nothing was restored: cannot copy" in failed.stderr
    failed = on_a_small_disk("backup", "--to", nodes.folder / "second")
    assert failed.returncode == 1 and "no backup was made" in failed.stderr
    assert tree(scene.data) == before and not tree(nodes.folder / "second")


def test_a_kill_at_any_step_of_a_restore_leaves_all_that_was_there_or_all_of_the_backup(
    nodes, killed_at
):
    def as_a_start_finds(data):
        """A backup settles the folder as a start does."""
        found = without_ledgers(back_up(data, data.with_suffix(".seen")) / "contents")
        assert not [it for it in data.iterdir() if "restore" in it.name]
        return found

    scene = Scene(nodes)
    assert purge(scene.router, "acme").returncode == 0
    scene.store.stop()
    old, seen = as_a_start_finds(scene.data), []
    new = as_a_start_finds(shutil.copytree(scene.backup / "contents", nodes.folder / "new"))
    for step in itertools.count(1):
        data = shutil.copytree(scene.data, nodes.folder / f"killed-{step}")
        if not killed_at(step, "restore", "--from", scene.backup, "--data", data, "--replace"):
            break
        if seen.count(new) == 1:
            half_way = shutil.copytree(data, nodes.folder / "half-way")
        seen.append(as_a_start_finds(data))
    assert old != new and seen == [old] * seen.count(old) + [new] * seen.count(new)
    assert seen.count(old) > 3 and seen.count(new) > 3

    scene.router.stop()
    scene.store.data = half_way
    scene.store.start("--data", half_way).answers("/live")
    assert scene.whole("globex", [*GLOBEX, LATER]) == 4
    eventually(lambda: not on_disk(scene.store, "acme", ACME), "the folder's own purge")


def test_a_backup_that_was_killed_at_any_step_is_whole_or_refused(nodes, killed_at):
    scene, refusals = Scene(nodes), 0
    scene.store.stop()
    for step in itertools.count(1):
        backup, data = (nodes.folder / f"{it}-{step}" for it in ("backup", "data"))
        if not killed_at(step, "backup", "--data", scene.data, "--to", backup):
            break
        restored = restore(backup, data)
        refusals += "interrupted" in restored.stderr
        blocks = [{*it.items()} for it in map(tree, (data, scene.data))]
        lacking = {name.suffix for name, _ in blocks[1] - blocks[0]}
        assert lacking <= {".json"} if restored.returncode == 0 else not blocks[0]
    assert refusals > 3


@pytest.mark.parametrize("is_running", [True, False])
def test_a_purge_erases_purged_records_that_were_put_back_by_hand(nodes, is_running):
    scene = Scene(nodes)
    assert purge(scene.router, "acme").returncode == 0
    if not is_running:
        scene.store.stop()
    [records] = scene.backup.glob("contents/*.records")
    shutil.copy(records, scene.data)
    assert on_disk(scene.store, "acme", ACME) == 4
    if not is_running:
        scene.store.start()
        nodes.ready()
    assert purge(scene.router, "acme").returncode == 0 and not on_disk(scene.store, "acme", ACME)
    assert scene.whole("globex", GLOBEX) == on_disk(scene.store, "globex", GLOBEX) == 4


def test_a_restore_with_its_folders_swapped_leaves_the_backup_alone(nodes):
    scene = Scene(nodes)
    scene.store.stop()
    before, refused = tree(scene.backup), restore(scene.data, scene.backup, "--replace")
    assert refused.returncode == 1 and "is a backup" in refused.stderr
    assert tree(scene.backup) == before


def test_a_purge_erases_what_a_killed_restore_left_on_a_disk_that_came_late(nodes):
    router, store = nodes.router(), nodes.store()
    nodes.worker(), nodes.ready()
    (draft := Path(store.data, "blocks-v3/restore-draft")).mkdir()
    (draft / "1").write_text("a block of any tenant's")
    assert purge(router, "acme", "--unlisted").returncode == 0 and not draft.exists()
