"""A request that its home cannot finish is answered by another cell, or is worth a retry."""

import itertools
import signal
import time

import pytest
from clients import expected, prompt_of
from cluster import eventually
from fleet import ask, known_bug, metric, promise
from test_cell_differences import start
from test_counts import count, tokenise
from test_stalls import has_answered
from test_usage import usage
from world import answered, cell_of, prompt_at, sees

APART = {"a": "east", "b": "west"}


def prompts_at(router, cell, count):
    prompts = (prompt_of(seed, 100) for seed in range(1000))
    homed = (it for it in prompts if cell_of(answered(router, it)) == cell)
    return list(itertools.islice(homed, count))


@pytest.mark.parametrize("victim", ["engine", "bridge"])
def test_a_request_that_kills_hosts_reaches_two_in_all_cells(world, victim):
    def kill(handler, _):
        killed.append(engine := handler.engine)
        engine.stop() if victim == "engine" else bridges[engine].kill()
        return True

    world.start("abcde", worker=None)
    bridges, killed = {}, []
    for fleet in world.cells.values():
        engine = fleet.engine(on_request=kill)
        bridges[engine] = fleet.bridge(engine)
    world.ready()
    assert ask(world["a"], [1], "acme").status and killed
    assert len(killed) <= 2, f"{len(killed)} were killed"


def test_a_request_that_kills_routers_and_freezes_bridges_reaches_two(world):
    def harm(handler, _):
        reached.add(name := cells[handler.engine])
        homes = [it for it in routers[name] if it.is_running and metric(it, "requests_in_flight")]
        world.enter_context(bridges[handler.engine].paused())
        for router in homes:
            router.kill()
        return True

    world.start("abcd", worker=None, routers=2)
    world.cells["a"].worker()
    cells, reached = {world.cells[it].engine(on_request=harm): it for it in "bcd"}, set()
    bridges = {engine: world.cells[name].bridge(engine) for engine, name in cells.items()}
    routers = {it: world.cells[it].of("router") for it in "bcd"}
    world.ready()
    assert ask(world["a"], [1], "acme", model="coder").status in (502, 503)
    assert 1 <= len(reached) <= 2, reached


@pytest.mark.parametrize(("way", "spared"), [("live", "a"), ("live", "ae"), ("indirect", "ae")])
def test_a_request_that_kills_whole_cells_reaches_two(world, way, spared):
    def kill(handler, _):
        killed.append(name := cells[handler.engine])
        world.kill(name)
        return True

    world.start(sorted(spared + "bcd"), worker=None)
    for name in spared:
        world.cells[name].worker()
    cells, killed = {world.cells[it].engine(on_request=kill): it for it in "bcd"}, []
    for engine, name in cells.items():
        world.cells[name].bridge(engine)
    world.ready()
    if way == "indirect":
        world.enter_context(world.cut("ab", "ac", "ad"))
    sees(world["a"], b=way, c=way, d=way)
    assert ask(world["a"], [1], "acme", model="coder").status in (502, 503) and killed
    assert len(killed) <= 2, killed


def test_a_cells_last_bridge_finishes_answers_that_no_other_cell_could_give(world, pool):
    world.start("ab", worker=None, regions=APART, limits={"globex": "id = 'g'"})
    a, b = world.cells.values()
    a.bridge(a.engine(), "--tenant", "globex", "--tenant-id", "g")
    bridge = b.bridge(engine := b.engine())
    world.ready()
    answers = [pool.submit(ask, world["b"], [it], "acme", max_tokens=300) for it in range(4)]
    eventually(lambda: len(engine.seen) == 4, "the requests")
    bridge.process.send_signal(signal.SIGTERM)
    for it in answers:
        assert has_answered(it.result(), 300), it.result().body


def test_a_request_without_a_model_is_allowed_in_a_cell_that_has_a_forbidden_one_too(world):
    world.start("ab", limits={"acme": "models = ['stand-in']"})
    world.cells["b"].define(world.cells["b"].worker("--model=other"))
    world.ready()
    for seed in range(64):
        answer = ask(world["a"], prompt_of(seed, 20), "acme", max_tokens=1)
        assert answer.status == 200, answer.body


def test_a_stream_without_a_model_goes_on_in_a_cell_that_has_two(world):
    def kill(answer):
        if len(answer.events) == 1:
            world.cells["a"]["worker-0"].kill()

    start(world, a=["--decode-tokens-per-s=5"], b=["", "--model=other"])
    world.ready()
    prompt = prompt_at(world["a"], "a")
    answer = ask(world["a"], prompt, "acme", max_tokens=100, stream=True, on_event=kill)
    assert cell_of(answer) == "a"
    assert answer.is_whole, answer.events[-1]
    assert answer.text == expected(prompt, 100)


@pytest.mark.parametrize(
    ("tenant", "headers"),
    [("acme", {}), ("globex", {"x-quillpath-version": "new"})],
    ids=["tenant", "version"],
)
def test_a_request_that_only_a_lost_cell_suits_is_worth_a_retry(world, tenant, headers):
    def send():
        return ask(world["a"], prompt_of(1, 1), tenant, max_tokens=1, headers=headers)

    world.start("ab", worker=None, limits={"globex": "id = 'g'"})
    a, b = world.cells.values()
    a.bridge(a.engine(), "--weights-version=old", "--tenant=globex", "--tenant-id=g")
    b.bridge(b.engine(), "--weights-version=new")
    world.ready()
    eventually(lambda: send().status == 200, "an answer from b")
    world["b"].kill()
    sees(world["a"], b="lost")
    assert (answer := send()).status in (429, 503), answer.body


def test_a_request_finds_the_cell_whose_kind_of_engine_has_its_field(world):
    world.start("ab", worker=None, regions=APART)
    for fleet, owner in zip(world.cells.values(), ("sglang", "vllm"), strict=True):
        fleet.bridge(fleet.engine(owner=owner))
    world.ready()
    body = {"messages": [{"role": "user", "content": "Hi"}], "include_stop_str_in_output": True}
    a, b = (ask(world[it], None, "acme", path="/v1/messages", max_tokens=4, **body) for it in "ab")
    assert b.status == 200, b
    assert a.status == 200, a.body


def test_a_request_that_its_homes_engine_finds_too_long_goes_no_further(world):
    def refuse(handler, _):
        return handler.reply({"error": {"message": "over the maximum context length"}}, 400)

    world.start("ab", worker=None, regions=APART)
    a, b = world.cells.values()
    a.bridge(a.engine(on_request=refuse))
    b.bridge(other := b.engine())
    world.ready()
    assert ask(world["a"], [1], "acme").status == 400 and not other.seen
    eventually(lambda: world.logged()["a"], "a's line")
    [row], _ = usage("--by=tenant", *world.folder.glob("*/*.requests"))
    assert row[1:3] == ["1", "0"]


def test_a_request_that_begins_again_in_another_cell_is_open_only_once(world, pool):
    world.start("ab", worker=None, limits={"acme": "open_requests = 4"})
    world.cells["a"].worker()
    slow = world.cells["b"].worker("--decode-tokens-per-s", 10)
    world.ready()
    router = world["a"]
    prompts, local = prompts_at(router, "b", 4), prompt_at(router, "a")
    answers = [pool.submit(ask, router, it, "acme", max_tokens=300) for it in prompts]
    eventually(lambda: metric(slow, "worker_open_jobs") == 4, "the jobs")
    eventually(lambda: ask(router, local, "acme").status == 429, "a to count them")
    # Cells tell each other their counts several times a second.
    time.sleep(1)
    world.kill("b")
    for answer, prompt in zip(answers, prompts, strict=True):
        assert answer.result().status == 200, answer.result().body
        assert answer.result().text == expected(prompt, 300)
        assert answer.result().headers["x-ratelimit-limit-open-requests"] == "4"
        assert int(answer.result().headers["x-ratelimit-remaining-open-requests"]) < 4


def test_unstreamed_answers_of_every_age_begin_again_when_their_cell_dies(world, pool):
    """They have been decoded for up to 12 s, which is no waiting."""
    start(world, a=[""], b=["--decode-tokens-per-s=10"])
    world.ready()
    prompts, answers = prompts_at(world["a"], "b", 30), []
    for prompt in prompts:
        answers.append(pool.submit(ask, world["a"], prompt, "acme", max_tokens=300))
        time.sleep(0.4)
    world.kill("b")
    for answer, prompt in zip(answers, prompts, strict=True):
        assert answer.result().status == 200, answer.result().body
        assert answer.result().text == expected(prompt, 300)


@known_bug("dying_cell_blames_its_requests")
def test_requests_outlive_a_cell_whose_bridges_die_one_after_another(world, pool):
    world.start("ab", worker=None, regions=APART)
    a, b = world.cells.values()
    engines = [a.engine() for _ in range(2)]
    first, second = (a.bridge(it) for it in engines)
    b.bridge(b.engine(token_time=0))
    world.ready()
    answers = [pool.submit(ask, world["a"], [it], "acme", max_tokens=1000) for it in range(8)]

    def are_all_at(*engines):
        return sum(len(it.seen) for it in engines) + sum(it.done() for it in answers) >= 8

    eventually(lambda: are_all_at(*engines), "the requests")
    if len(engines[0].seen) < len(engines[1].seen):
        first, second, engines = second, first, engines[::-1]
    first.kill()
    eventually(lambda: are_all_at(engines[1]), "the requests to move")
    second.kill()
    statuses = [it.result().status for it in answers]
    promise(502 not in statuses, statuses)
    assert set(statuses) == {200}


@pytest.mark.lasting
@known_bug("hung_cell_keeps_its_requests")
def test_requests_get_past_two_cells_whose_engines_hang(world, pool):
    def hang(handler, _):
        handler.engine.ranks[0].awake.clear()

    def send(seed):
        # They are of one session, and so all try the cells in the same order.
        fields = {"max_tokens": 1, "stream": True, "headers": {"session-id": "s"}}
        return ask(world["a"], prompt_of(seed, 20), "acme", **fields).status

    world.start("abc", worker=None, regions={"a": "east", "b": "east", "c": "west"})
    a, b, c = world.cells.values()
    for fleet in (a, b):
        fleet.bridge(engine := fleet.engine(token_time=0, on_request=hang))
        world.callback(engine.ranks[0].awake.set)
    c.bridge(c.engine(token_time=0))
    world.ready()
    statuses = list(pool.map(send, range(8)))
    promise(429 not in statuses, statuses)
    assert set(statuses) == {200}


def beside_an_idle_cell(world, names, **options):
    """Gives each cell an engine, and returns the first. One more cell is far away."""
    world.start(f"{names}z", worker=None, regions=dict.fromkeys(names, "east") | {"z": "west"})
    engines = [fleet.engine(token_time=0, **options) for fleet in world.cells.values()]
    for fleet, engine in zip(world.cells.values(), engines, strict=True):
        fleet.bridge(engine)
        world.callback(engine.ranks[0].awake.set)
    world.ready()
    return engines[0]


def test_requests_that_are_queued_for_a_hung_engine_go_to_another_cell(world, pool):
    def send(seed):
        prompt = prompt_of(100, 3000) + prompt_of(seed, 20)
        return ask(world["a"], prompt, "acme", max_tokens=1, stream=True).status

    beside_an_idle_cell(world, "a").ranks[0].awake.clear()
    assert list(pool.map(send, range(8))) == [200] * 8


def test_tokens_are_counted_in_another_cell_if_the_only_engine_here_hangs(world):
    def hang(*_):
        return engine.ranks[0].awake.wait()

    engine = beside_an_idle_cell(world, "a", on_probe=tokenise)
    engine.ranks[0].awake.clear()
    engine.on_probe = hang
    assert count(world["a"], messages=[{"role": "user", "content": "Hi"}]) == {"input_tokens": 6}
