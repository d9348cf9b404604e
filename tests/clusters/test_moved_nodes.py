"""Routers whose addresses have changed find each other, and trouble no other cell."""

from fleet import ask
from tenancy import purge


def test_routers_that_return_at_other_addresses_meet_through_their_worker(nodes):
    first = nodes.router()
    second, worker = nodes.router(founds=False), nodes.worker()
    second.answers("/live").restart("--join", first.listen)
    nodes.ready()
    assert purge(first, "default", "--unlisted").returncode == 0
    first.kill(), second.kill(), worker.kill()
    here, there = nodes.address(), nodes.address()
    first.start("--listen", here), second.start("--listen", there)
    worker.start("--routers", f"{here},{there}")
    nodes.ready()
    assert [ask(it, [1], max_tokens=1).status for it in (first, second)] == [200, 200]


def test_another_cells_node_that_dials_this_one_fails_no_command(world):
    world.start("ab")
    router, b = world["a"], world.cells["b"]
    assert purge(router, "acme").returncode == 0
    b.worker("--routers", router.listen, "--cluster-id", b.cluster_id)
    assert router.says("belongs to the cluster", b.cluster_id)
    assert b.cluster_id not in str(router.call("/status").json()["health"])
    assert purge(router, "acme").returncode == 0
