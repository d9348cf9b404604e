"""Known bugs of limits and budgets across cells, and of answers that change cells."""

import contextlib
import json
import signal
import socket
import time
from urllib.parse import urlsplit

import pytest
from cluster import eventually
from fleet import ask, key, known_bug, metric, pair, promise, promise_soon
from tenancy import forget
from test_open_budgets_and_people import promise_a_minute
from test_people import noon  # noqa: F401
from world import cell_of, cells_at, prompt_at

pytestmark = pytest.mark.usefixtures("noon")

BUDGET, ASKED, PACE = 50_000, 32_000, 50
#: Each has a budget of its own, for a trigger that may have to be tried again.
TENANTS = [f"t{it}" for it in range(8)]
APART = {"a": "east", "b": "west"}


def start(world, regions=APART, **limits):
    limits = dict.fromkeys(TENANTS, f"output_tokens_per_day = {BUDGET}") | limits
    world.start("ab", regions=regions, worker=[f"--decode-tokens-per-s={PACE}"], limits=limits)


def delay(world, seconds):
    for [proxy] in world.proxies.values():
        proxy.delay = seconds


def relinked(world):
    """A cell that has returned may still be filling."""

    def states():
        return {it["state"] for name in "ab" for it in cells_at(world[name]).values()}

    [it.ready() for it in world.cells.values()]
    eventually(lambda: states() <= {"live", "filling"}, "the cells to link")


def spent(router, tenant):
    """The day's output tokens, with the one that this costs."""

    def left():
        answer = ask(router, [1], tenant, max_tokens=1)
        return answer.headers.get("x-ratelimit-remaining-output-tokens-day")

    return BUDGET - int(eventually(left, "a count"))


def spend_in_b(world):
    """Spends 100 tokens there, and gives cell a's count."""
    start(world)
    answer = ask(world["b"], [1], "t0", max_tokens=100)
    promise(answer.is_whole and cell_of(answer) == "b", answer)
    # Cells tell each other once a second when their usage was.
    time.sleep(3)
    promise((count := spent(world["a"], "t0")) > 100, count)
    return count


@known_bug("cancel_between_cells_spends_budget")
def test_a_request_that_is_given_up_while_other_cells_are_asked_costs_no_estimate(world):
    start(world), delay(world, 0.2)
    body = json.dumps({"prompt": [1], "max_tokens": ASKED, "stream": True})
    for tenant in TENANTS:
        head = f"POST /v1/completions HTTP/1.1\r\nhost: router\r\ncontent-length: {len(body)}\r\n"
        head += f"authorization: {key(tenant)['authorization']}\r\n"
        with socket.create_connection(pair(urlsplit(world["a"].url).netloc)) as link:
            link.sendall(f"{head}\r\n{body}".encode())
            time.sleep(0.2)
    delay(world, 0)
    promise_soon(lambda: all(spent(world["a"], it) < ASKED for it in TENANTS), "the refunds")


@known_bug("stopping_cell_keeps_estimates")
def test_a_cell_that_stops_tells_what_its_last_stream_really_used(world):
    def on_event(answer):
        if len(answer.events) == 15:
            world["b"].process.send_signal(signal.SIGTERM)
        return len(answer.events) > 15 and answer.events[-1][0] - answer.events[14][0] > 1.5

    start(world)
    for tenant in TENANTS:
        answer = ask(world["b"], [1], tenant, max_tokens=ASKED, stream=True, on_event=on_event)
        promise(len(answer.events) > 15 and world["b"].process.wait(60) == 0, answer.body[-400:])
        # A cell's last count gives way to its dated usage after 3 s.
        time.sleep(4)
        promise((count := spent(world["a"], tenant)) < ASKED, count)
        world["b"].start(), relinked(world)


@known_bug("two_cells_refuse_unspent_budget")
def test_two_cells_that_reach_for_one_budget_do_not_both_call_it_spent(world, pool):
    def ask_for_most(cell, tenant):
        options = {"stream": True, "on_event": lambda answer: answer.events[-1][0] > 3}
        return ask(world[cell], [1], tenant, max_tokens=ASKED, **options)

    start(world), delay(world, 0.3)
    for tenant in TENANTS:
        answers = list(pool.map(ask_for_most, "ab", [tenant] * 2))
        promise(any(it.headers.get("x-should-retry") != "false" for it in answers), answers)


@known_bug("renamed_cell_doubles_budget")
def test_a_renamed_cells_usage_counts_once(world):
    before = spend_in_b(world)
    world["b"].restart("--cell", "c")
    eventually(lambda: "c" in cells_at(world["a"]), "the new name")
    eventually(lambda: forget(world["a"], "b", "cell") == 0, "the old name's end")
    for _ in range(20):
        time.sleep(0.5)
        promise((count := spent(world["a"], "t0")) < before + 50, count)


@known_bug("restart_forgets_other_cells_day")
def test_a_restart_renews_nothing_that_was_spent_in_a_cell_that_has_gone(world):
    before = spend_in_b(world)
    world.kill("b")
    eventually(lambda: forget(world["a"], "b", "cell") == 0, "the cell's end")
    world["a"].restart(), world.cells["a"].ready()
    promise((count := spent(world["a"], "t0")) > before, count)


@known_bug("paused_cell_keeps_minutes_too_long")
def test_a_routers_pause_does_not_lengthen_another_cells_later_minutes(world):
    start(world, acme="requests_per_minute = 1")
    with world["b"].paused():
        spent(world["a"], "t0")
        time.sleep(9)
    relinked(world), time.sleep(3)
    began = time.monotonic()
    eventually(lambda: ask(world["a"], [1], "acme", max_tokens=1).is_whole, "an answer")
    time.sleep(7)
    promise_a_minute(ask(world["b"], [1], "acme", max_tokens=1), began)


def cut_off_home(world, pool, tokens, seconds):
    """Cell a passes an unstreamed request to b. After so long they are briefly cut off."""
    start(world, regions=dict.fromkeys("ab", "east"))
    prompt, home = prompt_at(world["a"], "b", "t0"), world.cells["b"]["worker-0"]
    patience = tokens / PACE + 10
    future = pool.submit(ask, world["a"], prompt, "t0", max_tokens=tokens, timeout=patience)
    promise_soon(lambda: metric(home, "worker_open_jobs"), "the job", 10)
    time.sleep(seconds)
    with world.cut("ab", "ba"), contextlib.suppress(TimeoutError):
        eventually(lambda: metric(world.cells["a"]["worker-0"], "worker_open_jobs"), "a move", 7)
    return future.result()


@known_bug("two_tries_output_counts_twice")
def test_an_answer_that_begins_again_in_another_cell_counts_its_output_once(world, pool):
    promise(cut_off_home(world, pool, tokens=600, seconds=3).is_whole)
    relinked(world), time.sleep(3)
    promise((count := spent(world["a"], "t0")) < 650, count)


@known_bug("unstreamed_answer_restarts_in_other_cell")
def test_an_unstreamed_answer_whose_home_is_briefly_cut_off_waits_ten_seconds_at_most(world, pool):
    answer = cut_off_home(world, pool, tokens=900, seconds=11)
    promise(answer.is_whole, answer)
