"""A request gets the name, the version and the engine that it would get if the cells were one."""

import json
import random
import shutil
import time
import zlib

import pytest
from clients import prompt_of, quillpath
from cluster import eventually, new_id
from fleet import ask
from test_cell_differences import outcomes, start
from world import cell_of, sees

APART = {"a": "east", "b": "west"}


def versions(router):
    """Those that answer sixty sessions."""
    sessions = ({"session-id": f"s{it}"} for it in range(60))
    answers = [ask(router, [1], "acme", max_tokens=1, headers=it) for it in sessions]
    assert {it.status for it in answers} == {200}
    return [it.headers["x-quillpath-version"] for it in answers]


def share(router, *shares):
    done = quillpath("share", *shares, "--admin", router.admin)
    assert done.returncode == 0, done.stderr


def replace(world, cell):
    """Its router returns with an empty folder."""
    world[cell].stop()
    shutil.rmtree(world.folder / cell / "router-0")
    world[cell].start()
    world.cells[cell].ready()


def test_versions_in_different_cells_take_their_shares_and_the_same_sessions_at_any_router(world):
    world.start("ab", worker=None, regions=APART)
    a, b = world.cells.values()
    a.bridge(a.engine(token_time=0), "--weights-version=v1")
    b.bridge(b.engine(token_time=0), "--weights-version=v2", "--session-percent=0")
    world.ready()
    assert set(versions(world["b"])) == {"v1"}
    share(world["a"], "v1=70", "v2=30")
    drawn = versions(world["a"])
    assert 8 <= drawn.count("v2") <= 28 and versions(world["b"]) == drawn
    share(world["a"], "v1=0", "v2=100")
    assert set(versions(world["a"])) == {"v2"}
    lines = [it["outcome"] for cell in world.logged().values() for it in cell]
    assert lines == ["answered"] * 240
    world.kill("b")
    assert ask(world["a"], [1], "acme", max_tokens=1).status == 503


def test_raising_one_cells_canary_leaves_another_cells_its_sessions(world):
    world.start("abc", worker=None)
    for fleet, version in zip(world.cells.values(), ("v1", "v2", "v3"), strict=True):
        fleet.bridge(fleet.engine(token_time=0), "--weights-version", version)
    world.ready()
    share(world["a"], "v2=20", "v3=20")
    before = versions(world["a"])
    share(world["a"], "v2=40")
    after = versions(world["a"])
    assert all(old in ("v1", new) for old, new in zip(before, after, strict=True))


def test_a_canary_does_not_stand_in_while_another_cell_has_the_sessions_version(world):
    world.start("ab", worker=None, regions=APART)
    a, b = world.cells.values()
    a.bridge(a.engine(token_time=0), "--weights-version=v1")
    stable = b.bridge(b.engine(token_time=0), "--weights-version=v1")
    b.bridge(b.engine(token_time=0), "--weights-version=v2", "--session-percent=0")
    world.ready()
    stable.stop()
    assert set(versions(world["b"])) == {"v1"}


def test_a_lost_cells_model_keeps_its_name_at_routers_that_restart(world, monkeypatch):
    monkeypatch.setenv("QUILLPATH_MODEL_ALIAS", "*=small")
    start(world, a=["--model=small"], b=["--model=large"], c=["--model=small"])
    world.ready()
    world.kill("b")
    sees(world["c"], b="lost")
    replace(world, "a")
    sees(world["a"], c="live")
    assert outcomes(world["a"], model="large") == {(503, "a")}
    saved = world.folder / "a/router-0/cells.json"
    eventually(lambda: "large" in saved.read_text(), "a to save the name")
    world.kill("c")
    world["a"].restart()
    world.cells["a"].ready()
    assert outcomes(world["a"], model="other") == {(200, "a")}
    assert outcomes(world["a"], model="large") == {(503, "a")}
    replace(world, "a")
    assert outcomes(world["a"], model="large") == {(503, "a")}
    for cell in "bc":
        world["a"].call("/cell/forget", {"cell": cell})
    eventually(lambda: outcomes(world["a"], model="other") == {(200, "a")}, "the alias")


def test_an_alias_takes_a_model_that_every_cell_has_replaced(world, monkeypatch):
    monkeypatch.setenv("QUILLPATH_MODEL_ALIAS", "old=new")
    monkeypatch.setenv("QUILLPATH_EXPECT_MODEL", "old=light,new=light")
    world.start("ab", worker=["--model=old"])
    for fleet in world.cells.values():
        fleet["worker-0"].restart("--model=new")
    eventually(lambda: {it for it, _ in outcomes(world["a"], model="old")} == {200}, "the alias")


def test_engines_in_three_cells_give_the_statuses_and_answers_that_they_give_in_one(world):
    def refuse_long_prompts(handler, body):
        if len(body["prompt"]) > handler.engine.window:
            return handler.reply({"error": {"message": "over the maximum context length"}}, 400)

    def send(router, seed):
        pick = random.Random(seed).choice
        headers = pick([{}, {}, {"x-quillpath-version": pick(["v1", "v2", "v3"])}])
        fields = {"model": pick(["coder", "coder", "sql", "none"]), "max_tokens": 2}
        prompt = prompt_of(seed, pick([20, 20, 1500, 3500]))
        it = ask(router, prompt, "acme", headers=headers | {"session-id": f"s{seed}"}, **fields)
        return it.status, it.status == 200 and (it.headers["x-quillpath-version"], it.text)

    world.start("abc", worker=None)
    world["a"].restart("--window=1000")
    engines = [
        ({"window": 1000, "adapters": ["sql"]}, ["--weights-version=v1"]),
        ({"window": 3000}, ["--weights-version=v1"]),
        ({"window": 2000}, ["--weights-version=v2", "--session-percent=30"]),
    ]
    one = world.fleet("one")
    del world.cells["one"]
    whole = one.router("--window=1000")
    for cell, (settings, flags) in zip(world.cells.values(), engines, strict=True):
        for it in (cell, one):
            it.bridge(
                it.engine(token_time=0, pace=1e7, on_request=refuse_long_prompts, **settings),
                *flags,
            )
    one.ready()
    world.ready()
    for seed in range(150):
        assert send(world["abc"[seed % 3]], seed) == send(whole, seed), seed


def test_an_adapter_whose_bridge_has_died_in_another_cell_is_worth_a_retry(world):
    def send():
        return ask(world["a"], [1], "acme", model="sql", max_tokens=1)

    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.bridge(a.engine())
    b.bridge(b.engine())
    bridge = b.bridge(b.engine(adapters=["sql"]))
    world.ready()
    eventually(lambda: send().status == 200, "an answer")
    bridge.kill()
    eventually(lambda: cell_of(send()) == "a", "a to hear of it")
    assert send().status == 503


def start_with_an_adapter(world, names, **settings):
    """Gives each cell's engine that has it."""
    world.start(names, worker=None, **settings)
    tuned = {name: fleet.engine(adapters=["sql"]) for name, fleet in world.cells.items()}
    for name, fleet in world.cells.items():
        fleet.bridge(tuned[name])
        fleet.bridge(fleet.engine())
    world.ready()
    return tuned


def adapter_gets(router, pool):
    def send(seed):
        return ask(router, prompt_of(seed, 2000), "acme", model="sql", max_tokens=2, stream=True)

    return {(it.status, cell_of(it)) for it in pool.map(send, range(20))}


def test_a_request_finds_the_third_cell_when_two_have_lost_the_engine_that_it_needs(world, pool):
    tuned = start_with_an_adapter(world, "abc", regions={"a": "east", "b": "east", "c": "west"})
    tuned["a"].stop()
    tuned["b"].stop()
    eventually(lambda: adapter_gets(world["a"], pool) == {(200, "c")}, "answers from c")


def test_a_request_leaves_a_hung_engine_for_another_cells(world, pool):
    tuned = start_with_an_adapter(world, "ab", regions=APART)
    awake = tuned["a"].ranks[0].awake
    world.callback(awake.set)
    awake.clear()
    assert adapter_gets(world["a"], pool) == {(200, "b")}


def test_a_request_goes_to_the_cell_whose_engine_it_can_be_written_for(world):
    world.start("ab", worker=None)
    for fleet, owner in zip(world.cells.values(), ("vllm", "sglang"), strict=True):
        fleet.bridge(fleet.engine(owner=owner, token_time=0), "--trust-template")
    world.ready()
    fields = {"path": "/v1/responses", "model": "coder", "structured_outputs": {"regex": "a+"}}
    answers = [ask(world["a"], tenant="acme", input=f"{it}?", **fields) for it in range(16)]
    assert {(it.status, cell_of(it)) for it in answers} == {(200, "a")}


def drain(world, cell):
    return quillpath("cell", "drain", cell, "--seconds=0", "--admin", world[cell].admin)


def test_a_drain_outlasts_its_routers_folder_and_a_fill_outlasts_an_old_folder(world):
    world.start("ab")
    assert drain(world, "b").returncode == 0
    replace(world, "b")
    sees(world["b"], a="live", b="drained")
    assert outcomes(world["b"]) == {(200, "a")}
    folder, old = world.folder / "b/router-0", world.folder / "old"
    world["b"].stop()
    shutil.copytree(folder, old)
    world["b"].start()
    world.cells["b"].ready()
    world["b"].call("/cell/fill", {"seconds": 0})
    world["b"].stop()
    shutil.copytree(old, folder, dirs_exist_ok=True)
    world["b"].start()
    world.cells["b"].ready()
    sees(world["b"], b="filling")


def test_an_order_that_only_the_course_has_outlasts_its_routers_folder(world):
    """Release 0.2.0 keeps a drain or a fill nowhere but in cells.json."""
    world.start("ab")
    file, ledger = world.folder / "b/router-0/cells.json", world.folder / "a/router-0/ledger.json"
    assert drain(world, "b").returncode == 0
    saved = json.loads(file.read_text())["contents"]
    for is_drain in (False, True):
        world["b"].stop()
        date = {"edition": int(time.time() * 1000)}
        course = saved["drained"] | date if is_drain else None
        old = json.dumps(saved | date | {"drained": course}).encode()
        file.write_bytes(b'{"crc32":%d,"contents":%s}' % (zlib.crc32(old), old))
        world["b"].start()
        order = f'"is_drain":{json.dumps(is_drain)}'
        eventually(lambda order=order: order in ledger.read_text(), "the other cell to hear")
    replace(world, "b")
    sees(world["b"], b="drained")


def test_a_drain_fails_while_only_that_cell_serves_a_model(world):
    start(world, a=["--model=small"], b=["--model=small", "--model=large"])
    world.ready()
    eventually(lambda: outcomes(world["a"], model="large") == {(200, "b")}, "answers")
    done = drain(world, "b")
    assert done.returncode == 1 and "`large`" in done.stderr and "small" not in done.stderr
    world.cells["a"].define(world.cells["a"].worker("--model=large"))
    eventually(lambda: drain(world, "b").returncode == 0, "the drain")


@pytest.mark.parametrize(
    ("flags", "words"), [(["--weights-version=v1"], "version v1"), ([], "the unnamed version")]
)
def test_a_drain_fails_while_only_that_cell_has_the_version_that_takes_the_rest(
    world, flags, words
):
    world.start("ab", worker=None)
    a, b = world.cells.values()
    a.bridge(a.engine(), *flags)
    b.bridge(b.engine(), "--weights-version=v2", "--session-percent=10")
    world.ready()
    done = drain(world, "a")
    assert done.returncode == 1 and words in done.stderr
    share(world["b"], "v2=100")
    eventually(lambda: drain(world, "a").returncode == 0, "the drain")


def test_the_drain_of_a_forgotten_cell_that_returned_outlasts_its_routers_folder(world):
    world.start("ab")
    assert drain(world, "b").returncode == 0
    sees(world["a"], b="drained")
    world["b"].stop()
    sees(world["a"], b="lost")
    world["a"].call("/cell/forget", {"cell": "b"})
    world["b"].start()
    world.cells["b"].ready()
    for router in world.routers():
        sees(router, a="live", b="drained")
    replace(world, "b")
    sees(world["b"], a="live")
    states = {it["name"]: it["state"] for it in world["b"].call("/status").json()["cells"]}
    assert states["b"] == "drained"


def test_a_forgotten_cell_stays_drained_but_a_new_one_of_its_name_does_not(world):
    def forget():
        world["b"].stop()
        sees(world["a"], b="lost")
        world["a"].call("/cell/forget", {"cell": "b"})

    world.start("ab")
    assert drain(world, "b").returncode == 0
    sees(world["a"], b="drained")
    forget()
    world["b"].start()
    world.cells["b"].ready()
    assert outcomes(world["b"]) == {(200, "a")}
    for router in world.routers():
        sees(router, a="live", b="drained")
    forget()
    shutil.rmtree(world.folder / "b/router-0")
    world.cells["b"].cluster_id = new = new_id()
    world.cells["b"].begin_again(world["b"]), world.cells["b"]["worker-0"].restart()
    world["b"].start("--cell-ramp-s=1", "--cluster-id", new)
    world.ready()


def test_a_canary_that_starts_in_a_second_cell_keeps_its_sessions(world):
    def start_canary(name):
        fleet, pinned = world.cells[name], {"x-quillpath-version": "v2"}
        flags = ["--weights-version=v2", "--session-percent=30"]
        fleet.bridge(fleet.engine(token_time=0, adapters=[name]), *flags)
        # Only this engine has the adapter, so an answer shows that b has heard of it.
        fields = {"model": name, "max_tokens": 1, "headers": pinned}
        eventually(lambda: ask(world["b"], [1], "acme", **fields).status == 200, "the canary")

    world.start("ab", worker=None, regions=APART)
    for fleet in world.cells.values():
        fleet.bridge(fleet.engine(token_time=0), "--weights-version=v1")
    world.ready()
    start_canary("b")
    share(world["b"], "v1=70", "v2=30")
    before = versions(world["b"])
    start_canary("a")
    assert versions(world["b"]) == before
