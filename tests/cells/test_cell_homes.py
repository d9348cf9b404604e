"""Any router sends a request to its conversation's home."""

import collections
import http.client
import itertools
import json
import socket
import time

import pytest
from clients import expected, prompt_of
from cluster import eventually
from fleet import ask, key, known_bug, metric, pair, promise
from world import World, answered, cell_of, cells_at, prompt_at, sees

#: The states of a cell that takes requests.
IN = ("filling", "live")


@pytest.fixture(scope="module")
def three(tmp_path_factory):
    with World(tmp_path_factory.mktemp("cells")) as world:
        world.start("abc", worker=["--speed", 50])
        yield world


def homes(router, seeds=range(16)):
    return [cell_of(answered(router, prompt_of(seed, 100))) for seed in seeds]


def chat(turns, name):
    messages = [{"role": "user", "content": f"Fix bug {name}"}]
    for turn in range(turns):
        messages += [{"role": role, "content": f"Step {turn}"} for role in ("assistant", "user")]
    return messages


TURNS = {
    "/v1/completions": lambda turn, name: {"prompt": prompt_of(name, 100 + 50 * turn)},
    "/v1/chat/completions": lambda turn, name: {"messages": chat(turn, name)},
    "/v1/chat/completions/prefetch": lambda turn, name: {"messages": chat(turn, name)},
    "/v1/messages": lambda turn, name: {"messages": chat(turn, name), "max_tokens": 4},
    "/v1/responses": lambda turn, name: {"input": chat(turn, name), "instructions": "Be brief"},
}


def test_a_conversation_has_one_home_at_every_router_and_is_logged_only_there(three):
    lines = collections.Counter()
    for (path, body), has_header in itertools.product(TURNS.items(), [False, True]):
        used = set()
        for name in range(10):
            headers = {"x-request-id": "turn"} | ({"session-id": str(name)} if has_header else {})
            turns = [
                ask(it, tenant="globex", path=path, headers=headers, **body(turn, name))
                for turn, it in enumerate(three.routers())
            ]
            assert {(it.status, it.headers["x-request-id"]) for it in turns} == {(200, "turn")}
            (home,) = set(map(cell_of, turns))
            used.add(home)
            lines[home] += len(turns)
        assert used == set("abc"), path
    logged = three.logged().items()
    assert {cell: sum(it["id"] == "turn" for it in log) for cell, log in logged} == lines


def test_a_homes_refusal_and_its_long_answers_come_back_whole(three):
    router, prompt = three["a"], prompt_at(three["a"], "b")
    refusal = ask(router, prompt, "acme", max_tokens=-1)
    assert (refusal.status, cell_of(refusal)) == (400, "b") and "max_tokens" in refusal.body
    assert ask(router, prompt, "nobody").status == 401
    assert ask(router, prompt, "acme", model="none").status == 404
    assert cell_of(ask(router, "some text", "acme", path="/tokenize")) == "a"
    for stream in False, True:
        answer = ask(router, prompt, "acme", max_tokens=1500, stream=stream)
        assert answer.text == expected(prompt, 1500)


def test_a_hot_repository_spreads_and_each_of_its_sessions_has_one_home(three):
    repository, routers = prompt_of("repository", 14_000), itertools.cycle(three.routers())

    def turn(session):
        prompt = repository + prompt_of(session, 700) + prompt_of(time.time(), 50)
        return cell_of(ask(next(routers), prompt, "acme", max_tokens=1))

    assert len(set(map(turn, range(6)))) == 1
    crowd = itertools.count(100)
    eventually(lambda: len({turn(next(crowd)) for _ in range(20)}) == 3, "it to spread")
    first = list(map(turn, range(16)))
    assert len(set(first)) == 3 and list(map(turn, range(16))) == first


def test_a_slow_reader_holds_up_only_its_own_stream_and_leaving_cancels_it(three):
    router, prompt = three["a"], prompt_at(three["a"], "b")
    link = http.client.HTTPConnection("")
    link.sock = socket.socket()
    link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    link.sock.connect(pair(router.url.removeprefix("http://")))
    body = json.dumps({"prompt": prompt, "max_tokens": 100_000, "stream": True})
    link.request("POST", "/v1/completions", body, key("acme") | {"x-request-id": "slow"})
    with link.getresponse():
        other = ask(router, prompt, "acme", max_tokens=1000, stream=True)
        assert other.text == expected(prompt, 1000)
    link.close()
    (line,) = eventually(lambda: [it for it in three.logged()["b"] if it["id"] == "slow"], "a line")
    assert line["outcome"] == "cancelled" and line["output_tokens"] < 5000


def test_requests_stay_in_their_region_and_cells_drain_and_fill_gradually(world):
    world.start("abc", routers=2, regions={"a": "east", "b": "east", "c": "west"})
    before = homes(world["a"])
    assert set(before) == {"a", "b"} and set(homes(world["c"])) == {"c"}

    world["b"].call("/cell/drain", {"seconds": 100_000})
    sees(world["a"], b="draining")
    assert homes(world["a"]) == before
    world.cells["b"]["router-1"].call("/cell/drain", {"seconds": 0})
    sees(world["b"], b="drained")
    assert set(homes(world["b"])) == {"a"}
    world["b"].call("/cell/fill", {"seconds": 0})
    sees(world["a"], b="live")
    assert homes(world["a"]) == before

    world.kill("b")
    assert set(homes(world["a"])) == {"a"}
    # A router that hears no other cell for 2.5 s takes the fleet to be idle, and fills at once.
    for router in world.cells["b"].of("router"):
        router.start("--cell-ramp-s", 100_000)
    for router in world.cells["b"].of("router"):
        sees(router.answers("/live"), a="live", c="live")
    world.cells["b"]["worker-0"].start()
    sees(world["a"], b="filling")
    assert cells_at(world["a"])["b"]["fill"] < 0.01 and set(homes(world["a"])) == {"a"}

    world.cells["c"]["worker-0"].kill()
    sees(world["c"], c="down")
    assert set(homes(world["c"])) == {"a"}


@known_bug("unheard_fleet_fills_at_once")
def test_a_cell_that_starts_before_it_hears_the_others_fills_gradually(world):
    world.start("ab")
    homes(world["a"])
    world.kill("b")
    assert set(homes(world["a"])) == {"a"}
    with world["a"].paused():
        for node in world.cells["b"].nodes:
            node.start(*["--cell-ramp-s", 100_000] * (node.role == "router"))
        world["b"].answers("/live")
        eventually(lambda: cells_at(world["b"]).get("b", {}).get("state") in IN, "its return")
    eventually(lambda: cells_at(world["a"])["b"]["state"] in IN, "the news of its return")
    fill = cells_at(world["a"])["b"]["fill"]
    promise(fill < 0.01, fill)


def test_only_cold_work_spills_and_it_stays_where_it_went(world, pool):
    world.start("ab", routers=2)
    routers = world.routers()
    warm = prompt_at(routers[0], "a")
    # A session's requests have one home, which is given all these cold prompts.
    named = ({"session-id": str(it)} for it in itertools.count())
    headers = next(it for it in named if cell_of(answered(routers[0], warm, headers=it)) == "a")
    answered(routers[0], warm := prompt_of("warm", 3000), headers=headers)
    long = pool.submit(ask, routers[0], prompt_of("long", 250_000), "acme", headers=headers)
    colds = (prompt_of(seed, 3000) for seed in itertools.count(1000))
    eventually(lambda: metric(world.cells["a"]["worker-0"], "worker_blocks") > 600, "a queue")

    def spilled():
        return cell_of(answered(routers[0], cold := next(colds), headers=headers)) == "b" and cold

    cold = eventually(spilled, "a cold prompt to spill")
    assert {cell_of(answered(it, warm + [7], headers=headers)) for it in routers} == {"a"}
    assert {cell_of(answered(it, cold + [7], headers=headers)) for it in routers} == {"b"}
    assert not long.done()
    world.kill("a")
