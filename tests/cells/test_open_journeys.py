"""Known bugs of accepted answers that come through another cell, or should go on in one."""

import itertools
import time

import pytest
from clients import prompt_of, quillpath
from cluster import eventually
from fleet import ask, in_background, known_bug, metric, promise, promise_soon
from tenancy import list_keys, takes
from world import cell_of, cells_at

#: A trigger is repeated, since a busy machine can hide its effect once.
ROUNDS = range(4)
#: A silent link is in doubt after 2 s, and is closed after 8 s.
LONGEST_GAP = 6


@pytest.fixture(autouse=True)
def router_settings(monkeypatch):
    monkeypatch.setenv("QUILLPATH_EXPECT_MODEL", "stand-in=light,other=light")
    monkeypatch.setenv("QUILLPATH_CELL_RAMP_S", "1")


class Stream:
    """A long answer in the background, which has begun. It ends with its router at the latest."""

    def __init__(self, router, prompt, tenant="acme", max_tokens=4000, **fields):
        def note(answer):
            self.answer = answer
            return self.is_left

        def read():
            self.answer = ask(router, prompt, tenant, stream=True, on_event=note, **fields)

        fields["max_tokens"] = max_tokens
        self.answer, self.is_left = None, False
        self.thread = in_background(read)
        promise(eventually(lambda: self.answer, "the stream").status == 200, self.answer)

    def goes_on(self):
        """Waits for more events than can have been under way."""
        wanted = len(self.answer.events) + 10
        eventually(lambda: len(self.answer.events) > wanted or self.answer.ended, "tokens", 60)
        promise(not self.answer.ended, self.answer.body[-300:])

    def longest_gap(self):
        times = [at for at, _, _ in self.answer.events]
        return max(late - early for early, late in itertools.pairwise(times))

    def leave(self):
        self.is_left = True
        self.thread.join()


def sessions_at(router, cell, count):
    """The headers of conversations that have begun in that cell."""
    sessions = ({"session-id": f"s{it}"} for it in range(1000))
    homes = ((it, cell_of(ask(router, [1], "acme", max_tokens=1, headers=it))) for it in sessions)
    return list(itertools.islice((it for it, home in homes if home == cell), count))


def start(world, names="ab", **settings):
    """Only cell b serves the default model, on the worker that this gives."""
    world.start(names, worker=None, **settings)
    for name, fleet in world.cells.items():
        flag = "--decode-tokens-per-s=10" if name == "b" else "--model=other"
        fleet.worker(flag)
    world.ready()
    return world.cells["b"]["worker-0"]


def begin_whole(world, pool, worker):
    """An unstreamed answer through cell a. It takes 12 s."""
    promise_soon(lambda: not metric(worker, "worker_open_jobs"), "an idle worker", 30)
    future = pool.submit(ask, world["a"], [1], "acme", model="stand-in", max_tokens=120)
    promise_soon(lambda: metric(worker, "worker_open_jobs"), "the job", 30)
    return future


def router_with_stream(world):
    def find():
        routers = world.cells["b"].of("router")
        busy = [it for it in routers if metric(it, "requests_in_flight")]
        return len(busy) == 1 and busy[0]

    return eventually(find, "one router to have the stream")


@known_bug("drain_cuts_forwarded_streams")
def test_a_cells_last_worker_finishes_other_cells_answers_as_it_drains(pool, world):
    worker = start(world)
    drain = "drain", worker.name, "--admin", world["b"].admin
    for _ in ROUNDS:
        whole = begin_whole(world, pool, worker)
        stream = Stream(world["a"], [2], model="stand-in", max_tokens=120)
        drained = pool.submit(quillpath, *drain)
        stream.thread.join(), drained.result()
        promise(stream.answer.is_whole, stream.answer.body[-300:])
        promise(whole.result().is_whole, whole.result())
        quillpath(*drain, "--undo"), world.ready()


@known_bug("home_ends_stream_beside_idle_cell")
def test_streams_for_which_their_home_has_no_time_go_on_in_an_idle_cell(world):
    """The worker that is left to cell b would need 48 s for their prompts."""
    fast = "--speed=10", "--decode-tokens-per-s=1"
    world.start("ab", worker=fast)
    b = world.cells["b"]
    sessions = enumerate(sessions_at(world["b"], "b", 12))
    streams = [Stream(world["b"], prompt_of(seed, 6000), headers=it) for seed, it in sessions]
    b.worker("--speed=0.1", "--decode-tokens-per-s=100"), world.ready()
    b["worker-0"].kill()
    time.sleep(10)
    for stream in streams:
        stream.goes_on()


@known_bug("cut_stream_ignores_third_cell")
def test_open_answers_go_through_a_third_cell_when_their_link_falls_silent(pool, world):
    worker = start(world, "abc")
    whole = begin_whole(world, pool, worker)
    stream = Stream(world["a"], [2], model="stand-in")
    with world.cut("ab", "ba"):
        time.sleep(1), stream.goes_on()
        promise(stream.longest_gap() < LONGEST_GAP, stream.longest_gap())
        promise(whole.result().is_whole, whole.result())


@known_bug("second_router_fault_ends_stream")
def test_a_stream_that_has_lost_one_router_still_leaves_another_that_freezes(world):
    start(world, routers=2)
    for seed in ROUNDS:
        stream = Stream(world["a"], [seed], model="stand-in")
        (first := router_with_stream(world)).kill(), stream.goes_on(), first.start()
        # Cell a has to dial it again.
        world.ready(), time.sleep(3)
        with router_with_stream(world).paused():
            stream.goes_on()
        promise(stream.longest_gap() < LONGEST_GAP, stream.longest_gap())
        stream.leave(), world.ready()


@known_bug("blip_refuses_forwarded_answer")
def test_another_cells_unstreamed_answer_outlasts_a_short_freeze_of_its_workers(pool, world):
    worker = start(world)
    for _ in ROUNDS:
        whole = begin_whole(world, pool, worker)
        with worker.paused():
            promise_soon(lambda: not cells_at(world["a"])["b"]["workers"], "the news", 30)
            time.sleep(1)
        promise(whole.result().is_whole, whole.result())
        world.ready()


@known_bug("moved_response_falls_silent")
def test_a_response_that_goes_on_near_its_end_is_not_silent_for_ten_seconds(nodes):
    """Cells move a stream by resuming it. A client's own resume needs no well-timed fault."""
    router, worker = nodes.router(), nodes.worker("--decode-tokens-per-s=10")
    nodes.ready(), worker.call("/test/speed", {"speed": 100})
    body = {"path": "/v1/responses", "input": "Hi", "max_output_tokens": 600, "stream": True}
    deltas = [it for it in ask(router, **body).events if it[1] and "delta" in it[2]]
    promise(len(deltas) > 10)
    worker.call("/test/speed", {"speed": 1})
    resumed = ask(router, headers={"last-event-id": deltas[-5][1]}, timeout=10, **body)
    promise("event: response.incomplete" in resumed.body, resumed.body[-300:])


@known_bug("revoked_keys_stream_cannot_move")
def test_a_stream_outlasts_its_homes_router_after_its_key_is_deleted(world):
    def list_only(*keys):
        def has_read(router):
            return all(takes(router, it) == (it in keys) for it in ("sk-acme-1", "spare"))

        for fleet in world.cells.values():
            list_keys(fleet, acme=keys)
        eventually(lambda: all(map(has_read, world.routers())), "the edit to be read")

    start(world, routers=2), list_only("sk-acme-1", "spare")
    stream = Stream(world["a"], [1], model="stand-in")
    list_only("spare")
    router_with_stream(world).kill()
    stream.goes_on()
