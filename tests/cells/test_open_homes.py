"""Known bugs in the choice of a conversation's cell."""

import time

import pytest
from clients import prompt_of
from fleet import ask, known_bug, promise
from test_open_journeys import Stream, sessions_at
from world import cell_of


@known_bug("full_home_refuses_beside_idle_cell")
def test_a_home_whose_memory_is_full_passes_new_conversations_to_an_idle_cell(world):
    """Each prompt takes over half of a worker's memory, and about half have b as their home."""
    world.start("ab", worker=["--blocks-per-worker=3000", "--speed=10", "--decode-tokens-per-s=1"])
    [session] = sessions_at(world["b"], "b", 1)
    Stream(world["b"], prompt_of("held", 25_600), headers=session)
    # Until its prompt has left the cell's report of its queue.
    time.sleep(1)
    for seed in range(24):
        answer = ask(world["b"], prompt_of(seed, 25_600), "acme", max_tokens=1)
        promise(answer.status == 200, answer)


@pytest.mark.lasting
@known_bug("shrunken_cell_keeps_its_conversations")
def test_a_cell_that_has_lost_most_workers_lets_refused_conversations_go(pool, world):
    """A round of turns is 5 s of work for four workers. Cell b may refuse some of the first."""

    def talk(turn):
        def send(session):
            prompt = [1, *prompt_of(f"{session} {turn}", 1500)]
            return ask(world["b"], prompt, "acme", max_tokens=1, headers=session)

        return [it.status for it in pool.map(send, sessions)]

    world.start("ab", worker=None)
    _, doomed = ([it.worker("--speed=0.1") for _ in range(4)] for it in world.cells.values())
    world.ready()
    sessions = sessions_at(world["b"], "b", 20)
    # Weights change at once until the cells have told each other that they are in use.
    time.sleep(3)
    for worker in doomed[:3]:
        worker.kill()
    talk(0)
    for turn in range(1, 4):
        promise(set(statuses := talk(turn)) == {200}, statuses)


@known_bug("home_ignores_models_workers")
def test_a_models_conversations_are_shared_by_that_models_workers(world, monkeypatch):
    """Cell b has a quarter of those, and four of all seven."""

    def home(seed):
        fields = {"model": "stand-in", "max_tokens": 1, "headers": {"session-id": f"s{seed}"}}
        return cell_of(ask(world["a"], [1], "acme", **fields))

    monkeypatch.setenv("QUILLPATH_EXPECT_MODEL", "stand-in=light,other=light")
    monkeypatch.setenv("QUILLPATH_CELL_RAMP_S", "1")
    world.start("ab")
    a, b = world.cells.values()
    for _ in range(2):
        a.worker()
    for _ in range(3):
        b.worker("--model=other")
    world.ready()
    for first in range(0, 900, 300):
        time.sleep(3)
        homes = [home(seed) for seed in range(first, first + 300)]
        promise(homes.count("b") < 0.4 * len(homes), homes.count("b"))
