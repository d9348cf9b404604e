"""What a store is given lets it be a store, and nothing else."""

from pathlib import Path

import pytest
from clients import prompt_of, quillpath
from cluster import eventually, up
from fleet import ask, live_at

pytestmark = pytest.mark.patient


def secret_of(node):
    return node.argv[node.argv.index("--cluster-secret-file") + 1]


def secrets(nodes):
    whole, part = nodes.folder / "cluster.secret", nodes.folder / "store.secret"
    whole.write_text("a secret that the nodes of this test share")
    part.write_text(quillpath("store-secret", "--cluster-secret-file", whole).stdout)
    return whole, part


def test_what_up_gives_a_store_does_not_admit_a_worker(nodes):
    with up("--workers", 1, "--stores", 1, "--profile", "light") as cluster:
        router, store = cluster.routers[0], cluster.stores[0]
        routers = store.argv[store.argv.index("--routers") + 1]
        flags = ["--routers", routers, "--cluster-secret-file", secret_of(store)]
        flags += ["--name", "intruder"]
        for node in [nodes.bridge(nodes.engine(), *flags), nodes.worker(*flags)]:
            eventually(
                lambda it=node: "admits no worker" in it.log() or "intruder" in live_at(router),
                "its verdict",
            )
            assert "intruder" not in live_at(router)
        assert Path(secret_of(router)).read_text().strip() not in Path(secret_of(store)).read_text()


def test_a_store_keeps_its_blocks_when_it_trades_the_whole_secret_for_its_part(nodes):
    whole, part = secrets(nodes)
    router, worker, store = (
        it("--cluster-secret-file", whole) for it in (nodes.router, nodes.worker, nodes.store)
    )
    nodes.ready()
    prompt = prompt_of(1, 4096)
    assert ask(router, prompt).status == 200 and store.says("store-secret")
    eventually(lambda: store.holders("default", prompt), "the blocks to be stored")
    store.restart("--cluster-secret-file", part)
    nodes.ready()
    assert store.holders("default", prompt) and store.log().count("store-secret") == 1

    def is_read_from_store():
        worker.call("/reset_prefix_cache", {})
        return "store=0" not in ask(router, prompt).headers["x-quillpath-tokens"]

    eventually(is_read_from_store, "a read")


def test_no_worker_takes_a_store_for_its_router(nodes):
    whole, part = secrets(nodes)
    router = nodes.router("--cluster-secret-file", part).answers("/live")
    worker = nodes.worker("--cluster-secret-file", whole)
    eventually(lambda: "only a store's secret" in worker.log(), "its refusal")
    assert not live_at(router)


def test_no_router_takes_a_store_for_the_router_that_it_joins(nodes):
    whole, part = secrets(nodes)
    impostor = nodes.router("--cluster-secret-file", part).answers("/live")
    router = nodes.router("--cluster-secret-file", whole, "--join", impostor.listen)
    eventually(lambda: "only a store's secret" in router.log(), "its refusal")
