"""Limits and health mean the same in several cells as in one."""

import json
import re
import time
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

import pytest
from clients import expected, prompt_of, quillpath
from cluster import eventually
from fleet import ask, metric, repeating
from test_cell_choices import replace
from test_cell_differences import start
from test_usage import usage
from world import answered, cell_of, cells_at, prompt_at, sees

APART = {"a": "east", "b": "west"}


def use_up_a_minute_in_b(world):
    world.start("ab", regions=APART, limits={"acme": "requests_per_minute = 10"})
    assert {cell_of(answered(world["b"], [1])) for _ in range(10)} == {"b"}


@pytest.mark.lasting
def test_what_was_used_in_a_lost_cell_counts_for_one_minute(world):
    use_up_a_minute_in_b(world)
    time.sleep(45)
    world.kill("b")
    time.sleep(20)
    assert (answer := ask(world["a"], [1], "acme")).status == 200, answer.body


@pytest.mark.lasting
def test_retry_after_says_when_usage_in_another_cell_ends(world):
    """Room comes within 31 s, and a refusal adds up to half at random."""
    use_up_a_minute_in_b(world)
    time.sleep(30)
    refusal = ask(world["a"], [1], "acme")
    assert refusal.status == 429, refusal
    assert int(refusal.headers["retry-after"]) < 50, refusal.headers


def test_a_cell_whose_only_router_loses_its_folder_gives_no_fresh_minute(world):
    use_up_a_minute_in_b(world)
    # Cells tell each other of every second once it is over.
    time.sleep(3)
    replace(world, "b")
    world["b"].call("/cell/fill", {"seconds": 0})
    world.ready()
    assert [ask(world[it], [1], "acme").status for it in "ba"] == [429, 429]


def test_cells_that_reach_each_other_only_through_a_third_share_one_limit(world, pool):
    def send(seed):
        return ask(world["ab"[seed % 2]], prompt_of(seed, 20), "acme", max_tokens=1).status

    regions = {"a": "east", "b": "east", "c": "west"}
    world.start("abc", regions=regions, limits={"acme": "requests_per_minute = 20"})
    with world.cut("ab", "ba"):
        sees(world["a"], b="indirect")
        sees(world["b"], a="indirect")
        statuses = [*pool.map(send, range(40)), *map(send, range(40))]
    assert statuses.count(200) == 20


def test_a_cell_that_is_lost_or_has_an_outage_shows_in_the_health_of_the_others(world):
    def health_is(level):
        eventually(lambda: metric(world["a"], "health") == level, f"a health of {level}")

    start(world, a=[""], b=["", "--model=other"])
    world.ready()
    health_is(0)
    (worker := world.cells["b"]["worker-1"]).kill()
    health_is(1)
    worker.start()
    health_is(0)
    world.kill("b")
    health_is(1)


def test_a_drained_cell_that_refuses_what_only_it_serves_shows_as_an_outage_everywhere(world):
    start(world, a=[""], b=["", "--model=other"])
    world.ready()
    world["b"].call("/cell/drain", {"seconds": 0})
    sees(world["a"], b="drained")
    world.cells["b"]["worker-1"].kill()
    with repeating(lambda: ask(world["b"], [1], "acme", model="other")):
        for router in world.routers():
            eventually(lambda it=router: cells_at(it)["b"]["has_outage"], "the outage to show")
            table = quillpath("status", "--admin", router.admin).stdout
            assert re.search(r"(?m)^ *b +- +outage ", table), table
        eventually(lambda: cells_at(world["a"])["b"]["load"]["refused_share"] == 1, "refusals")


@pytest.mark.parametrize("model, level", [("other", "outage"), ("stand-in", "degraded")])
def test_a_cell_without_workers_has_an_outage_if_it_alone_served_their_model(world, model, level):
    def health():
        return world["b"].call("/status").json()["health"]

    start(world, a=[""], b=[f"--model={model}"])
    world.ready()
    world.cells["b"]["worker-0"].kill()
    eventually(lambda: "1 worker is lost: worker-0." in health()["problems"], "the loss to show")
    assert health()["level"] == level, health()


def test_a_cell_that_refuses_a_third_of_its_requests_is_not_called_live(world, tmp_path):
    world.start("ab")
    status = world["a"].call("/status").json()
    status["cells"][1]["load"]["refused_share"] = 0.33
    (tmp_path / "status").write_text(json.dumps(status))
    handler = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        table = quillpath("status", "--admin", f"127.0.0.1:{server.server_port}").stdout
        server.shutdown()
    assert re.search(r"(?m)^ *a +- +live .*\n *b +- +refusing ", table), table


def billed_to_ann(world):
    """Her requests, answers and output tokens, by the logs of all cells."""
    rows, _ = usage("--by=user", *world.folder.glob("*/*.requests"))
    [(_, requests, answers, *_, output)] = [it for it in rows if it[0] == "ann"]
    return int(requests), int(answers), int(output)


@pytest.mark.parametrize("stream", [False, True])
def test_a_request_that_two_cells_have_finished_is_billed_once(world, pool, stream):
    def lines():
        return [it for cell in world.logged().values() for it in cell if it["user"]]

    world.start("ab", worker=None)
    world.cells["a"].worker()
    slow = world.cells["b"].worker("--decode-tokens-per-s=10")
    world.ready()
    prompt = prompt_at(world["a"], "b")
    eventually(lambda: metric(slow, "worker_open_jobs") == 0, "an idle worker")
    seen = []
    fields = {"max_tokens": 30, "user": "ann", "stream": stream, "on_event": seen.append}
    answer = pool.submit(ask, world["a"], prompt, "acme", **fields)
    eventually(lambda: seen or not stream, "a token")
    eventually(lambda: metric(slow, "worker_open_jobs") == 1, "the job")
    with world.cut("ab", "ba"):
        assert answer.result().text == expected(prompt, 30)
        eventually(lambda: metric(slow, "worker_open_jobs") == 0, "b to finish")
    eventually(lambda: len(lines()) == 2, "both cells' lines")
    assert billed_to_ann(world) == (1, 1, 30), lines()
