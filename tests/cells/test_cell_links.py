"""Routers of different cells find each other, and share nothing else."""

from clients import prompt_of, quillpath
from cluster import eventually, request
from world import answered, cell_of, cells_at, sees


def cell(world, name, *flags, worker=()):
    fleet = world.fleet(name)
    router = fleet.router("--cell", name, *flags)
    fleet.worker(*worker)
    return router.answers("/live")


def test_one_address_links_every_cell_and_each_keeps_its_own_nodes(world):
    first = cell(world, "a")
    cell(world, "b", "--cell-peers", first.listen, "--region", "west")
    cell(world, "c", "--cell-peers", first.listen, "--cell-weight", 5)
    world.ready()
    seen = cells_at(world["b"]).values()
    assert [(it["name"], it["own"], it["region"], it["weight"]) for it in seen] == [
        ("a", False, None, 1),
        ("b", True, "west", 1),
        ("c", False, None, 5),
    ]
    for router in world.routers():
        status = router.call("/status").json()
        assert len(status["nodes"]) == 1 and len(status["cluster"]["routers"]) <= 1

    assert request(first.admin + "/cell/forget", {"cell": "c"}).status == 409
    world.kill("c")
    first.restart()
    sees(first, a="live", b="live", c="lost")
    sees(world["b"], a="live", c="lost")
    assert "The cell c is out of reach" in str(first.call("/status").json()["health"])
    first.call("/cell/forget", {"cell": "c"})
    for router in world.routers():
        eventually(lambda it=router: "c" not in cells_at(it), "it to be forgotten")


def test_a_cell_with_another_secret_or_definition_is_turned_away_and_named(world, tmp_path):
    secret = ["--cluster-secret-file", tmp_path / "secret"]
    secret[1].write_text("a secret that no other cell has ever been given")
    stranger = cell(world, "s", *secret, worker=secret)
    odd = cell(world, "o", "--expect-model=stand-in=full", worker=["--profile", "full"])
    for fleet in world.cells.values():
        fleet.ready()
    router = cell(world, "a", "--cell-peers", f"{stranger.listen},{odd.listen}")
    sees(router, a="live", o="turned_away", **{stranger.listen: "turned_away"})
    assert "--cluster-secret-file" in cells_at(router)[stranger.listen]["problem"]
    assert "`stand-in` is --profile full" in cells_at(router)["o"]["problem"]
    eventually(lambda: "The cell o is turned away" in router.log(), "a line in the log")
    sees(odd, o="live", a="turned_away")
    assert {cell_of(answered(router, prompt_of(seed, 100))) for seed in range(20)} == {"a"}


def test_the_flags_and_orders_need_a_cell(router):
    assert "--cell <NAME>" in quillpath("router", "--name=r", "--region=west").stderr
    assert router.call("/status").json()["cells"] == []
    assert request(router.admin + "/cell/drain", {}).status == 409
