"""Known errors in bills."""

from cluster import eventually
from fleet import known_bug, promise
from test_cell_relinking import begin, engine_in
from test_usage import usage


@known_bug("killed_home_leaves_cut_stream_unbilled")
def test_a_stream_that_ends_with_its_homes_router_is_billed_for_what_arrived(world, pool):
    engine_in(world, "b", token_time=0.05)
    answer, seen = begin(world, pool, 3000)
    eventually(lambda: len(seen) > 20, "the first tokens")
    world["b"].kill()
    arrived = len(answer.result().text.split())
    eventually(lambda: world.logged()["a"], "the first router's line")
    rows, _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    promise(sum(int(it[-1]) for it in rows) == arrived, rows)
