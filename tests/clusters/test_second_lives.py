"""A cluster has one id, and a router that may have missed a command does not serve."""

import shutil
import signal

import pytest
from clients import quillpath
from cluster import eventually, new_id
from tenancy import awaits, cached, forget, list_keys, purge, send, takes
from test_identity import PROMPT, Up, contents, empty, namesake, serves_nobody, start
from test_removals import remove
from test_store_damage import on_disk
from world import cells_at, sees

pytestmark = pytest.mark.patient


@pytest.fixture
def up(tmp_path):
    yield (up := Up(tmp_path / "up"))
    up.stop()


def health(router):
    return router.call("/status").json()["health"]


@pytest.mark.parametrize("how", [signal.SIGTERM, signal.SIGKILL])
def test_the_sole_member_starts_alone(nodes, how):
    router = nodes.router().answers("/ready")
    nodes.router("--join", router.listen).answers("/ready").stop()
    router.restart(how=how).answers("/ready")


def test_a_router_that_cannot_save_that_it_leaves_stays_listed(nodes):
    nodes.list_tenants("acme")
    first = nodes.router()
    second, _ = nodes.router("--join", first.listen), nodes.worker()
    nodes.ready()
    assert purge(second, "acme").returncode == 0
    # No ledger can be written while this stands in the way.
    eventually(lambda: not (nodes.folder / first.name / "ledger.draft").exists(), "the last save")
    (obstacle := nodes.folder / first.name / "ledger.draft").mkdir()
    first.stop()
    assert awaits(purge(second, "acme"), first.name) and first.says("stays listed")
    obstacle.rmdir(), first.start(), nodes.ready(), first.stop()
    assert purge(second, "acme").returncode == 0


def test_a_cell_that_has_lost_its_folder_takes_no_removed_key(world):
    a, old, new = (world.fleet(it) for it in ("a", "old", "new"))
    for nodes in a, old, new:
        list_keys(nodes, acme=["a"], other=["o"])
    router, _ = a.router("--cell", "a"), a.worker()
    flags = "--cell", "b", "--cell-peers", router.listen
    old.router(*flags), old.worker(), old.ready(), sees(router, b="live")
    remove(a, router, "acme"), world.kill("old")
    rebuilt, _ = new.router(*flags), new.worker()
    assert rebuilt.says("serves nobody", "cell forget b") and serves_nobody(rebuilt)
    assert forget(router, "b", "cell") == 0
    new.ready()
    assert send(rebuilt, "o", PROMPT).status == 200 and not takes(rebuilt, "a")


@pytest.mark.parametrize(
    "command", [["init", "--data"], ["migrate", "--data"], ["migrate", "--dir"]]
)
def test_no_folder_gets_its_id_from_a_variable(tmp_path, command):
    done = quillpath(*command, tmp_path, CLUSTER_ID=new_id())
    assert done.returncode == 2 and "QUILLPATH_CLUSTER_ID" in done.stderr and not contents(tmp_path)


def test_init_takes_a_typed_id_and_gives_waiting_routers_that_of_the_variable(nodes):
    flags = "--data", nodes.folder / "typed", "--cluster-id", nodes.cluster_id
    assert quillpath("init", *flags, CLUSTER_ID=new_id()).stdout.strip() == nodes.cluster_id
    router = nodes.router(founds=False)
    assert (
        quillpath("init", "--routers", router.listen, CLUSTER_ID=nodes.cluster_id).returncode == 0
    )
    router.answers("/ready")


@pytest.mark.parametrize("shared", ["id", "name"])
def test_two_cells_with_one_id_or_one_name_do_not_link_and_confirm_nothing(world, shared):
    a, b = world.fleet("a"), world.fleet("b")
    a.list_tenants("acme")
    if shared == "id":
        b.cluster_id = a.cluster_id
    first = a.router("--cell", "a")
    second = b.router("--cell", "b" if shared == "id" else "a", "--cell-peers", first.listen)
    a.worker(), a.ready()
    eventually(lambda: "turned away" in str(health(first)), "the other to dial")
    assert health(first)["level"] == "degraded" and "b" not in cells_at(first)
    assert awaits(purge(first, "acme"), b.cluster_id)
    second.kill()
    eventually(lambda: purge(first, "acme").returncode == 0, "the other to be gone")


def test_status_names_the_nodes_of_another_id_that_dial_this_cluster(nodes):
    router, *_ = start(nodes)
    other = namesake(nodes)
    other.store("--routers", router.listen)
    eventually(lambda: other.cluster_id in str(health(router)), "the store to dial")
    assert health(router)["level"] == "degraded"


def test_up_begins_no_cluster_beside_the_secret_of_an_earlier_one(up):
    (cluster,) = {it["cluster"] for it in up.start()}
    up.stop()
    secret = (up.folder / "cluster.secret").read_text()
    shutil.rmtree(up.folder), up.folder.mkdir(), (up.folder / "cluster.secret").write_text(secret)
    for _ in range(2):
        assert "--cluster-id" in up.refusal()
    assert up.start("--cluster-secret-file", up.folder / "cluster.secret")[0]["cluster"] != cluster


def test_a_first_start_that_fails_can_be_repeated(up):
    done = up.refusal("--router-arg=--no-such-flag")
    assert (up.folder / "cluster.secret").exists() and "no-such-flag" in done
    assert up.start() and up.purge().returncode == 0


def test_up_with_a_given_secret_listens_before_it_begins_a_cluster(nodes, up):
    (secret := nodes.folder / "secret").write_text("the secret of the first cluster")
    flags = ["--cluster-secret-file", secret]
    port = int(nodes.address().rpartition(":")[2])
    hosts = ["--advertise", nodes.host, "--bind", nodes.host, "--port", port, *flags]
    listen = f"{nodes.host}:{port + 2}"
    router = nodes.router(*flags, listen=listen)
    nodes.store(*flags), nodes.ready(), router.kill()
    assert nodes.cluster_id in up.refusal(*hosts)
    assert not list(up.folder.glob("cluster.id"))
    started = up.start(*hosts, "--cluster-id", nodes.cluster_id)
    assert {it["cluster"] for it in started} == {nodes.cluster_id}


@pytest.mark.parametrize("is_router_emptied", [False, True])
def test_a_missed_purge_holds_though_a_new_secrets_first_request_comes_first(
    nodes, is_router_emptied
):
    (secret := nodes.folder / "secret").write_text("the secret that the cluster had at first")
    flags = ["--cluster-secret-file", secret]
    router, worker, late = nodes.router(*flags), nodes.worker(*flags), nodes.store(*flags)
    nodes.ready(), cached(router, "", PROMPT)
    eventually(lambda: on_disk(late, "default", [PROMPT]), "the save")
    late.stop()
    other = nodes.store(*flags)
    nodes.ready()
    assert awaits(purge(router, "default"), late.name)
    router.stop(), worker.stop(), other.kill()
    secret.write_text("the secret that replaces the first one")
    if is_router_emptied:
        empty(nodes, router)
    router.start(), worker.start(), other.start(), nodes.ready()
    cached(router, "", [7] * 100)
    assert on_disk(late, "default", [PROMPT]) and forget(router, router.name) != is_router_emptied
    late.start(), nodes.ready()
    # A store confirms this only once it has acted on the whole ledger.
    assert purge(router, "a-stranger", "--unlisted").returncode == 0
    assert not on_disk(late, "default", [PROMPT])
