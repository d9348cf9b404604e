"""A node uses only its own cluster's folders and links, and a router catches up to serve."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from clients import quillpath
from cluster import ROOT, binary, eventually, new_id, request
from fleet import Fleet, ask, in_background, known_bug, live_at, promise, status_of
from tenancy import awaits, cached, forget, list_keys, pending, purge, send, takes
from test_removals import PROMPT, WHOLE, remove
from world import cells_at, sees

pytestmark = pytest.mark.patient

#: Longer than a node takes to dial a router.
PATIENCE = 4


def empty(nodes, node):
    shutil.rmtree(nodes.folder / node.name, ignore_errors=True)


def stamp_of(folder):
    return json.loads(Path(folder, "stamp.json").read_text())["contents"]


def disk_of(node, folder):
    """The name by which a purge awaits that folder."""
    return f"{node.name}:{stamp_of(folder)['disk']}"


def contents(folder):
    return {it: it.read_bytes() for it in Path(folder).rglob("*") if it.is_file()}


def serves_nobody(router, key="a"):
    """Even once the nodes that run have dialled it, it gives only 503s."""
    router.answers("/live"), time.sleep(PATIENCE)
    models = request(f"{router.url}/v1/models", None, {"x-api-key": key})
    statuses = {models.status, send(router, key, PROMPT).status, status_of(f"{router.admin}/ready")}
    return statuses == {503}


def namesake(nodes, name="namesake"):
    """Another cluster on this host, whose nodes have the same names, secret and tenants."""
    (nodes.folder / name).mkdir()
    other = nodes.enter_context(Fleet(nodes.folder / name))
    other.tenants = nodes.tenants
    return other


def start(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    started = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    return started


def test_init_prints_an_id_once_and_leaves_a_folder_with_a_ledger_alone(tmp_path):
    first = quillpath("init", "--data", tmp_path / "router")
    assert first.returncode == 0 and first.stdout == stamp_of(tmp_path / "router")["cluster"] + "\n"
    before = contents(tmp_path)
    for flags in [], ["--cluster-id", first.stdout], ["--cluster-id", new_id()]:
        again = quillpath("init", "--data", tmp_path / "router", *flags)
        assert again.returncode == 1 and first.stdout.strip() in again.stderr and not again.stdout
    assert contents(tmp_path) == before
    assert quillpath("init", "--data", tmp_path / "second").stdout != first.stdout


@pytest.mark.parametrize("role", ["router", "store"])
def test_a_router_or_store_needs_an_id_and_writes_nothing_without_one(tmp_path, role):
    flags = ["--routers=127.0.0.1:1"] if role == "store" else ["--http=127.0.0.1:0"]
    done = quillpath(role, "--name=x", "--data", tmp_path, *flags)
    assert done.returncode == 1 and "quillpath init" in done.stderr and not contents(tmp_path)


@pytest.mark.parametrize("role", ["router", "store"])
def test_a_namesakes_folder_is_refused_and_none_of_its_orders_holds(nodes, role):
    router, _, store = start(nodes)
    theirs = start(other := namesake(nodes))
    other.store().answers("/ready").kill()
    purge(theirs[0], "acme"), forget(theirs[0], "store-1")
    remove(other, theirs[0], "other"), list_keys(nodes, acme=["a"], other=["o"])
    [it.kill() for it in other.nodes]
    eventually(lambda: takes(router, "o"), "the file to be read")
    cached(router, "a", PROMPT)
    ours, folder = nodes[f"{role}-0"], other.folder / f"{role}-0"
    before = contents(folder)
    ours.stop()
    assert ours.start("--data", folder).process.wait(30) == 1
    assert ours.says(nodes.cluster_id, other.cluster_id) and contents(folder) == before
    if role == "store":
        assert pending(purge(router, "other")) == [store.name]
    ours.start(), nodes.ready()
    assert takes(router, "o") and cached(router, "a", PROMPT) == WHOLE
    assert purge(router, "acme").returncode == 0


def stranger_dials(nodes, role):
    """Gives a router, a namesake's node that both ends have refused, and the namesake's id."""
    router, *_ = start(nodes)
    start(other := namesake(nodes))
    assert purge(other["router-0"], "acme").returncode == 0
    cached(router, "a", PROMPT)
    if role == "worker":
        # It has had no --cluster-id, and keeps the first that it met.
        proxy = nodes.proxy(other["router-0"].listen)
        stranger = other.worker("--routers", proxy.address, "--name", "stranger").answers("/ready")
        proxy.target = router.listen
        proxy.reset()
    else:
        flag = "--join" if role == "router" else "--routers"
        stranger = other[f"{role}-0"].restart(flag, router.listen, "--name", "stranger")
    assert all(it.says(nodes.cluster_id, other.cluster_id) for it in (stranger, router))
    assert "stranger" not in live_at(router) and cached(router, "a", PROMPT) == WHOLE
    return router, stranger, other.cluster_id


@pytest.mark.parametrize("role", ["router", "store", "worker"])
def test_a_namesakes_link_is_refused_by_both_ends(nodes, role):
    router, stranger, _ = stranger_dials(nodes, role)
    stranger.kill()
    eventually(lambda: purge(router, "other").returncode == 0, "the stranger to be gone")


@pytest.mark.parametrize(
    "role",
    [pytest.param("router", marks=known_bug("rival_router_goes_unnoticed")), "store", "worker"],
)
def test_a_purge_fails_while_a_namesake_dials(nodes, role):
    router, _, theirs = stranger_dials(nodes, role)
    promise(awaits(done := purge(router, "other"), theirs), done)


def test_an_empty_router_serves_nobody_until_its_store_brings_the_ledger(nodes):
    router, worker, store = start(nodes)
    remove(nodes, router, "acme"), list_keys(nodes, acme=["a"], other=["o"])
    assert purge(router, "other").returncode == 0
    cached(router, "o", PROMPT)
    eventually(lambda: store.holders("other", PROMPT), "the save")
    [it.stop() for it in nodes.nodes]
    former = disk_of(router, nodes.folder / router.name)
    empty(nodes, router)
    flags = "--routers", (listen := nodes.address())
    router.start("--listen", listen), worker.start(*flags)
    assert serves_nobody(router) and router.says("no ledger", "quillpath init")
    assert "no ledger" in purge(router, "other").stderr
    assert "no ledger" in quillpath("status", "--admin", router.admin).stdout
    store.start(*flags), nodes.ready()
    assert not takes(router, "a") and cached(router, "o", PROMPT) > 0
    assert pending(purge(router, "other")) == [former]
    assert forget(router, router.name) == 0 and purge(router, "other").returncode == 0


def test_a_workers_copy_is_not_enough_while_a_listed_store_may_know_more(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    router = nodes.router("--advertise", nodes.address())
    proxy, store = nodes.proxy(router.listen), nodes.store()
    worker = nodes.worker("--routers", proxy.address)
    nodes.ready()
    with proxy.cut():
        proxy.reset()
        eventually(lambda: worker.name not in live_at(router), "the worker to be lost")
        remove(nodes, router, "acme"), list_keys(nodes, acme=["a"], other=["o"])
        router.kill(), store.kill(), empty(nodes, router)
    for _ in range(2):
        assert serves_nobody(router.start()) and router.says("one of store-0")
        router.kill()
    router.start(), store.start(), nodes.ready()
    assert takes(router, "o") and not takes(router, "a")


def test_a_lone_empty_router_takes_its_workers_ledger(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready(), remove(nodes, router, "acme"), list_keys(nodes, acme=["a"], other=["o"])
    router.kill(), empty(nodes, router), router.start(), nodes.ready()
    assert takes(router, "o") and not takes(router, "a")


@pytest.mark.parametrize("ending", ["returns", "is forgotten"])
def test_a_router_that_had_stopped_waits_for_one_that_went_on(nodes, ending):
    list_keys(nodes, acme=["a"], other=["o"])
    late = nodes.router()
    early, worker = nodes.router("--join", late.listen), nodes.worker()
    nodes.ready(), early.stop()
    remove(nodes, late, "acme"), list_keys(nodes, acme=["a"], other=["o"])
    late.stop(), worker.restart()
    assert serves_nobody(early.start()) and early.says(f"one of {late.name}")
    if ending == "returns":
        late.start(), nodes.ready()
        assert not takes(early, "a")
    else:
        assert forget(early, late.name) == 0
    assert send(early.answers("/ready"), "o", PROMPT).status == 200


@pytest.mark.parametrize("how", ["stop", "kill"])
def test_the_last_router_waits_until_a_dead_store_is_forgotten(nodes, how):
    router, _, store = start(nodes)
    nodes.router("--join", router.listen).answers("/ready").stop()
    store.kill(), getattr(router, how)(), router.start()
    assert serves_nobody(router) and router.says(f"one of {store.name}.")
    assert forget(router, store.name) == 0
    nodes.ready()
    assert send(router, "a", PROMPT).status == 200


def test_a_router_does_not_count_on_a_dead_one_as_it_stops(nodes):
    router = nodes.router()
    other, _ = nodes.router("--join", router.listen), nodes.worker()
    nodes.ready(), other.kill(), router.stop()
    # Only a router that is still listed can tell a third that it has every command.
    disk = disk_of(router, nodes.folder / router.name)
    ledger = json.loads((nodes.folder / router.name / "ledger.json").read_text())["contents"]
    assert ledger["members"]["disks"][disk]["is_listed"]
    assert router.start().says(f"one of {other.name}.") and forget(router, other.name) == 0
    nodes.ready()
    assert ask(router, [1], max_tokens=1).status == 200


def test_routers_that_stop_together_start_again_together(nodes):
    first = nodes.router()
    routers = [first, *(nodes.router("--join", first.listen) for _ in range(2))]
    worker = nodes.worker()
    for _ in range(4):
        nodes.ready()
        assert purge(first, "default").returncode == 0
        [it.process.terminate() for it in routers], [it.process.wait() for it in routers]
        worker.restart(), [it.start() for it in routers]


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy], ids=["with times", "without"])
def test_a_router_on_a_backup_of_its_folder_hears_its_store_before_it_answers(nodes, copy):
    router, worker, store = start(nodes)
    folder, backup = nodes.folder / router.name, nodes.folder / "backup"
    router.stop(), shutil.copytree(folder, backup, copy_function=copy)
    router.start(), nodes.ready()
    remove(nodes, router, "acme"), list_keys(nodes, acme=["a"], other=["o"])
    router.stop(), worker.stop(), shutil.rmtree(folder), backup.rename(folder)
    with store.paused():
        router.start().answers("/live")
        time.sleep(0.2)
        answer = []
        asking = in_background(lambda: answer.append(takes(router, "a")))
        time.sleep(0.5)
    asking.join()
    assert answer == [False]


def test_a_router_on_a_backup_of_its_folder_takes_no_removed_key_while_its_store_is_down(nodes):
    router, _, _ = start(nodes)
    folder, backup = nodes.folder / router.name, nodes.folder / "backup"
    router.stop(), shutil.copytree(folder, backup), router.start(), nodes.ready()
    remove(nodes, router, "acme"), list_keys(nodes, acme=["a"], other=["o"])
    [it.stop() for it in nodes.nodes], shutil.rmtree(folder), backup.rename(folder)
    promise(serves_nobody(router.start()))


def test_a_router_on_a_snapshot_of_its_disk_takes_no_removed_key_while_its_store_is_down(nodes):
    router, _, _ = start(nodes)
    router.stop()
    snapshot = contents(nodes.folder / router.name)
    router.start(), nodes.ready()
    remove(nodes, router, "acme"), list_keys(nodes, acme=["a"], other=["o"])
    [it.stop() for it in nodes.nodes]
    [file.write_bytes(held) for file, held in snapshot.items()]
    promise(serves_nobody(router.start()))


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_a_router_on_a_copy_of_its_folder_waits_for_its_store(nodes, is_store_lost):
    router, _, store = start(nodes)
    store.kill(), router.stop()
    router.start(
        "--data", copy := shutil.copytree(nodes.folder / router.name, nodes.folder / "copy")
    )
    assert router.says(store.name, "may have missed a command") and serves_nobody(router)
    assert forget(router, store.name) == 0 if is_store_lost else store.start()
    eventually(lambda: status_of(f"{router.admin}/ready") == 200, "readiness")
    assert is_store_lost or purge(router, "other").returncode == 0
    store.kill(), router.restart("--data", copy)
    assert router.answers("/ready") if is_store_lost else serves_nobody(router)


def test_a_cluster_that_is_moved_without_its_stores_blocks_serves_once_that_store_runs(nodes):
    router, _, store = start(nodes)
    store.stop(), router.stop(), shutil.rmtree(store.data)
    router.start("--data", shutil.copytree(nodes.folder / router.name, nodes.folder / "copy"))
    stranger = nodes.store()
    assert router.says(store.name, "may have missed a command") and serves_nobody(router)
    stranger.kill(), store.start()
    eventually(lambda: status_of(f"{router.admin}/ready") == 200, "readiness")
    assert awaits(purge(router, "other"), store.name)


@pytest.mark.parametrize(
    "is_wiped", [False, pytest.param(True, marks=known_bug("unheard_router_is_not_awaited"))]
)
def test_a_purge_waits_for_a_router_of_which_only_a_store_has_heard(nodes, is_wiped):
    nodes.list_tenants("acme")
    first, later = nodes.router(), nodes.address()
    store, _ = nodes.store("--routers", f"{first.listen},{later}"), nodes.worker()
    nodes.ready()
    first.kill()
    second = nodes.router("--join", first.listen, listen=later).answers("/ready")
    eventually(lambda: second.name in (Path(store.data) / "ledger.json").read_text(), "the news")
    with second.paused():
        store.kill()
        if is_wiped:
            shutil.rmtree(store.data)
        first.start(), store.start()
        eventually(lambda: store.name in live_at(first.answers("/ready")), "the store")
        if is_wiped:
            assert forget(first, store.name) == 0
        promise(awaits(purge(first, "acme"), second.name))


def test_no_stand_ins_word_defines_a_name(nodes):
    router = nodes.router("--expect-model", "other=light")
    odd = nodes.worker("--profile", "full")
    assert odd.says("--expect-model", "redefine") and ask(router, PROMPT).status == 503
    assert quillpath("redefine", "--like", odd.name, "--admin", router.admin).returncode == 0
    eventually(lambda: ask(router, [1, 2], max_tokens=1).status == 200, "an answer")


def test_a_default_folder_follows_from_the_name_alone(nodes):
    def router(*flags):
        usual = ["--http", http := nodes.address(), "--name", "router", "--tenants", nodes.tenants]
        return nodes.node("router", usual, flags, url=f"http://{http}")

    list_keys(nodes, acme=["a"], other=["o"])
    assert quillpath("init", "--name=router", "--cluster-id", nodes.cluster_id).returncode == 0
    first, worker = router(), nodes.worker()
    nodes.ready(), remove(nodes, first, "acme"), first.kill(), worker.kill()
    folder = Path(os.environ["XDG_STATE_HOME"], "quillpath/routers/router")
    before = contents(folder)
    stranger = router("--cluster-id", theirs := new_id())
    assert stranger.process.wait(30) == 1 and stranger.says(nodes.cluster_id, theirs, str(folder))
    assert contents(folder) == before
    nodes.tenants = nodes.folder / "moved.toml"
    list_keys(nodes, acme=["a"], other=["o"])
    moved = router().answers("/ready")
    assert takes(moved, "o") and not takes(moved, "a")


def test_init_hands_a_first_ledger_to_waiting_routers_and_never_a_second(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    routers = [nodes.router(founds=False) for _ in range(2)]
    flags = ["--cluster-id", nodes.cluster_id, "--routers", ",".join(it.listen for it in routers)]
    assert quillpath("init", *flags).returncode == 0
    nodes.worker(), nodes.ready(), remove(nodes, routers[0], "acme")
    list_keys(nodes, acme=["a"], other=["o"])
    again = quillpath("init", *flags)
    assert again.returncode == 0 and "already" in again.stderr
    assert not any(takes(it, "a") for it in routers)


def test_a_cell_that_is_built_anew_joins_once_its_forerunner_is_forgotten(world):
    a, old, new = (world.fleet(it) for it in ("a", "old", "new"))
    router, _ = a.router("--cell", "a"), a.worker()
    flags = "--cell", "b", "--cell-peers", router.listen
    old.router(*flags), old.worker(), old.store(), old.ready(), sees(router, b="live")
    assert purge(router, "acme").returncode == 0
    world.kill("old")
    second = new.router(*flags, listen=world["old"].listen)
    new.worker(), new.store(), second.says("serves nobody"), sees(router, b="lost")
    eventually(lambda: old.cluster_id in json.dumps(cells_at(router)), "both ids to be named")
    assert awaits(purge(router, "acme"), "store-0 of cell b")
    assert forget(router, "b", "cell") == 0
    sees(router, b="live"), sees(second, a="live")
    assert purge(router, "acme").returncode == 0


class Up:
    """One folder, in which `up` runs again and again."""

    def __init__(self, folder):
        self.folder, self.process = folder, None

    def argv(self, *flags):
        usual = ["--dir", self.folder, "--port", 0, "--workers", 1, "--profile", "light"]
        return [binary(), "up", *map(str, [*usual, *flags])]

    def start(self, *flags):
        self.process = subprocess.Popen(self.argv(*flags), stdout=subprocess.DEVNULL)
        manifest = self.folder / "cluster.json"
        eventually(lambda: manifest.exists() or self.process.poll() is not None, "up", 60)
        return json.loads(manifest.read_text())["nodes"]

    def stop(self):
        if self.process:
            self.process.terminate(), self.process.wait()

    def refusal(self, *flags):
        done = subprocess.run(self.argv(*flags), capture_output=True, text=True, timeout=60)
        assert done.returncode == 1, done
        return done.stderr

    def purge(self):
        return quillpath("purge", "default", "--dir", self.folder)


@pytest.fixture
def ups(tmp_path):
    both = Up(tmp_path / "one"), Up(tmp_path / "two")
    yield both
    [it.stop() for it in both]


def test_up_mints_one_id_and_never_a_second_where_a_cluster_has_been(ups):
    up, _ = ups
    (first,) = {it["cluster"] for it in up.start()}
    up.stop()
    assert {it["cluster"] for it in up.start()} == {first}
    up.stop()
    assert first in up.refusal("--cluster-id", new_id())
    (up.folder / "cluster.id").unlink()
    assert f"--cluster-id {first}" in up.refusal()
    assert {it["cluster"] for it in up.start("--cluster-id", first)} == {first}
    assert up.purge().returncode == 0


def test_up_with_fewer_routers_starts_and_awaits_none_that_it_leaves_out(ups):
    up, _ = ups
    for routers in 3, 1, 2, 1:
        up.start("--routers", routers, "--stores", 0)
        assert up.purge().returncode == 0
        up.process.kill() if routers == 2 else up.process.terminate()
        up.process.wait(), (up.folder / "cluster.json").unlink(missing_ok=True)


def test_an_up_that_joins_asks_for_the_id_once_and_keeps_to_it(ups):
    head, joiner = ups
    flags = ["--advertise", "127.0.0.1", "--name-prefix", "b", "--ready-timeout", 20]
    for name in "cluster", "block":
        flags += [f"--{name}-secret-file", joiner.folder.with_name(f"{name}.secret")]
        joiner.folder.with_name(f"{name}.secret").write_text("a secret that both clusters have")
    router = head.start(*flags[-4:])[0]
    assert {it["cluster"] for it in joiner.start(*flags, "--join", router["address"])} == {
        router["cluster"]
    }
    assert head.purge().returncode == 0
    joiner.stop(), head.stop(), shutil.rmtree(head.folder)
    other = head.start(*flags[-4:])[0]
    said = joiner.refusal(*flags, "--join", other["address"])
    assert router["cluster"] in said and other["cluster"] in said


def test_a_folder_that_had_stand_ins_is_healthy_with_engines_and_their_tokeniser(nodes, ups):
    up, _ = ups
    up.start("--routers", 2), up.stop()
    tokenizer = shutil.copytree(ROOT / "crates/prompt/vocabulary", nodes.folder / "tokenizer")
    (template := tokenizer / "chat_template.jinja").write_text("Other. " + template.read_text())
    engines = f"--engines=http://{nodes.engine().address}"
    router = up.start("--workers", 0, engines, "--tokenizer", tokenizer)[0]
    time.sleep(3)
    assert "tokeniser" not in json.dumps(request(f"{router['admin']}/status").json()["health"])
