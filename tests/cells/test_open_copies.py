"""Known bugs of --cell-copies, which leave a conversation with no copy in the other cell."""

import itertools
import time

import pytest
from clients import prompt_of
from fleet import ask, credit, known_bug, metric, promise, promise_soon
from world import cell_of

pytestmark = pytest.mark.patient


@pytest.fixture
def start(world, monkeypatch):
    """Starts two regions, and gives their stores. A proxy stands before the home's, in a."""

    def start(*worker_flags, blocks=100_000):
        monkeypatch.setenv("QUILLPATH_CELL_COPIES", "true")
        world.start("ab", regions={"a": "east", "b": "west"}, worker=None)
        a, b = world.cells.values()
        proxy, size = a.proxy(a.address()), ["--store-blocks", blocks]
        home = a.store(*size, "--advertise", proxy.address, listen=proxy.target)
        heir = b.store(*size)
        a.worker("--speed=100", *worker_flags), b.worker("--speed=100", *worker_flags)
        world.ready()
        # So that the worker has its link to the store, and each cell knows the other's.
        first = prompt_of("first", 1024)
        promise_soon(lambda: turn(world, first) or held(heir, first), "a first copy", 30)
        return home, heir, proxy

    return start


def turn(world, prompt):
    answer = ask(world["a"], prompt, "acme", max_tokens=1)
    promise(answer.is_whole and cell_of(answer) == "a", answer)


def held(store, prompt):
    """The part of a prompt that a store has."""
    return sum(credit(store, prompt, "acme").values()) / len(prompt)


@known_bug("cell_copy_is_never_made")
def test_blocks_that_reach_their_own_store_late_are_copied(world, start):
    (_, heir, proxy), prompts = start(), [prompt_of(it, 3072) for it in range(4)]
    proxy.delay = 0.4
    for prompt in prompts:
        turn(world, prompt), time.sleep(2.1)
    proxy.delay = 0
    promise_soon(lambda: all(held(heir, it) == 1 for it in prompts), "the copies")


@known_bug("later_turns_never_mend_cell_copy")
def test_later_turns_mend_a_copy_that_a_stores_pause_has_spoilt(world, start):
    (home, heir, _), prompt = start(), prompt_of("session", 8192)
    with home.paused():
        turn(world, prompt), time.sleep(5)
    world.cells["a"].ready()
    for number in range(3):
        turn(world, prompt := prompt + prompt_of(number, 512)), time.sleep(1.5)
    promise_soon(lambda: held(heir, prompt) > 0.8, "the copy", 3)


@known_bug("live_conversation_loses_its_cell_copy")
def test_a_conversation_that_stays_in_fast_memory_keeps_its_copy(world, start):
    home, heir, _ = start("--blocks-per-worker=1000", blocks=4000)
    prompt, deadline = prompt_of("session", 5120), time.monotonic() + 60
    for number in itertools.count():
        turn(world, prompt := prompt + prompt_of(number, 16))
        turn(world, prompt_of(f"once {number}", 2048)), time.sleep(0.1)
        # By then the one-off prompts have filled each store three times.
        if min(metric(it, "store_evicted_blocks_total") for it in (home, heir)) > 8000:
            break
        promise(time.monotonic() < deadline, "the one-off prompts are not copied")
    turn(world, prompt)
    promise_soon(lambda: held(heir, prompt) > 0.5, "the copy", 3)
