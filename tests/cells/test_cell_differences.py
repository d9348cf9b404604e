"""Cells that differ in their models, engines, tenants files or memories keep the promises."""

import contextlib
import socket
import time

import pytest
from clients import expected, prompt_of
from cluster import eventually
from fleet import Proxy, ask, shut
from tenancy import change, send, with_id
from world import answered, cell_of, sees


def outcomes(router, key="sk-acme-1", tokens=20, **fields):
    """The statuses and cells of enough conversations to have every home."""
    answers = (send(router, key, prompt_of(seed, tokens), **fields) for seed in range(16))
    return {(it.status, cell_of(it)) for it in answers}


def start(world, **workers):
    """Each cell is given the flags of each of its workers."""
    world.start("".join(workers), worker=None)
    for name, all_flags in workers.items():
        for flags in all_flags:
            world.cells[name].define(world.cells[name].worker(*flags.split()))


def test_a_key_gets_no_model_of_the_customer_that_has_its_name_in_another_cells_file(world):
    start(world, a=["--model=open"], b=["--model=private"])
    world.ready()

    def entry(cell, id, key, model):
        change(world.cells[cell], world[cell], acme=f"{with_id(id, key)}\nmodels = ['{model}']")

    entry("a", "new", "sk-new", "open")
    entry("b", "old", "sk-old", "private")
    assert {status for status, _ in outcomes(world["a"], "sk-new", model="private")} == {503}
    # A new key of the same customer's is served, though the other file lacks it.
    entry("a", "old", "sk-rotated", "private")
    assert outcomes(world["a"], "sk-rotated", model="private") == {(200, "b")}


def test_no_hash_picks_a_requests_model_and_a_lost_cells_model_is_worth_a_retry(world):
    start(world, a=["--model=one"], b=["--model=two"])
    world.ready()
    assert [outcomes(world[it]) for it in "ab"] == [{(200, "a")}, {(200, "b")}]
    assert outcomes(world["a"], model="two") == {(200, "b")}
    world.kill("b")
    sees(world["a"], b="lost")
    assert outcomes(world["a"], model="two") == {(503, "a")}
    assert outcomes(world["a"], model="three") == {(404, "a")}


def test_a_router_refuses_a_model_that_two_other_cells_define_differently(world):
    start(world, a=["--model=own"], b=[""], c=["--profile=full"])
    sees(world["a"].answers("/ready"), a="live", b="live", c="live")
    assert outcomes(world["a"], model="stand-in") == {(503, "a")}
    world.kill("c")
    sees(world["a"], c="lost")
    assert outcomes(world["a"], model="stand-in") == {(200, "b")}


def test_a_request_finds_the_cell_whose_engine_is_its_tenants(world):
    world.start("abc", worker=None)
    for name, fleet in world.cells.items():
        change(
            fleet, world[name].answers("/live"), **{it: with_id(it, f"sk-{it}") for it in "abcd"}
        )
        fleet.bridge(fleet.engine(token_time=0), "--tenant", name, "--tenant-id", name)
    world.ready()
    for name in "abc":
        assert outcomes(world["a"], f"sk-{name}") == {(200, name)}
    assert {status for status, _ in outcomes(world["a"], "sk-d")} == {403}


def test_a_request_finds_the_cell_that_has_its_version(world):
    world.start("ab", worker=None)
    for name, fleet in world.cells.items():
        fleet.bridge(fleet.engine(token_time=0, pace=1e7), "--weights-version", name)
    world.ready()
    for name in "ab":
        assert outcomes(world["a"], headers={"x-quillpath-version": name}) == {(200, name)}


@pytest.mark.parametrize("first", "ab")
def test_a_stream_leaves_a_cell_that_has_only_another_models_workers_left(world, first):
    start(world, a=["--decode-tokens-per-s=5", "--model=other"], b=[""])
    world.ready()
    named = {"model": "stand-in"}
    prompts = (prompt_of(seed, 20) for seed in range(1000))
    prompt = next(it for it in prompts if cell_of(answered(world[first], it, **named)) == "a")

    def kill(answer):
        if len(answer.events) == 1:
            world.cells["a"]["worker-0"].kill()

    answer = ask(world[first], prompt, "acme", max_tokens=100, stream=True, on_event=kill, **named)
    assert answer.is_whole and answer.text == expected(prompt, 100)


def test_a_purge_at_a_new_cell_waits_for_one_that_was_lost_before_it_came(world):
    world.start("ab")
    saved = world.folder / "a/router-0/cells.json"
    eventually(lambda: saved.exists() and '"b"' in saved.read_text(), "a to save its peers")
    world["b"].kill()
    sees(world["a"], b="lost")
    world["a"].restart()
    fleet = world.fleet("c")
    router = fleet.router("--cell", "c", "--cell-peers", world["a"].listen)
    fleet.worker()
    fleet.ready()

    def pending():
        return router.call("/purge", {"tenant": "acme"}).json()["pending"]

    assert "any worker or store of cell b" in pending()
    world["a"].call("/cell/forget", {"cell": "b"})
    eventually(lambda: pending() == [], "the purge to be confirmed")


def test_no_body_waits_past_its_deadline_for_a_slow_link_to_its_models_only_cell(
    world, pool, monkeypatch
):
    def carry(_, source, sink):
        source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(len(data) / 5e6)
                sink.sendall(data)
        shut(sink)

    monkeypatch.setattr(Proxy, "carry", carry)
    start(world, a=["--model=other"], b=[""])
    world.ready()
    # The link needs 20 s for these.
    body = {"model": "stand-in", "max_tokens": 1, "padding": "x" * 10_000_000}
    answers = list(pool.map(lambda it: ask(world["a"], [it], "acme", **body), range(10)))
    assert {it.status for it in answers} <= {200, 429, 503}
    # Five can cross in time. The first router refuses the rest itself, unless they came to it late.
    assert sum(cell_of(it) == "b" for it in answers) <= 7


@pytest.mark.parametrize("alias", ["*=small", "large=small"])
def test_an_alias_does_not_answer_for_another_cells_model(world, monkeypatch, alias):
    monkeypatch.setenv("QUILLPATH_MODEL_ALIAS", alias)
    start(world, a=["--model=small"], b=["--model=small", "--model=large"])
    world.ready()
    assert outcomes(world["a"], model="large") == {(200, "b")}
