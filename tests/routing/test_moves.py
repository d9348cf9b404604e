"""Jobs that must leave a worker which is busy with others, or short of CPU, for an idle one."""

import itertools
import threading
import time

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, metric, promise


def batch_job_beside_a_context(nodes, pool):
    """A batch job of 2.7 s has begun on the only worker, which holds another tenant's context."""
    nodes.list_tenants("coder", nightly='priority = "batch"')
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    context = prompt_of("context", 100_000)
    assert ask(router, context, "coder", max_tokens=1).status == 200
    job = pool.submit(ask, router, prompt_of("job", 40_000), "nightly", max_tokens=1)
    eventually(lambda: metric(worker, "worker_open_jobs"), "the job")
    return router, context, job


def test_a_batch_job_that_has_begun_leaves_a_worker_that_a_long_prompt_takes(nodes, pool):
    """An interactive prompt of 10 s comes to its worker, and another worker idles."""
    router, context, job = batch_job_beside_a_context(nodes, pool)
    eventually(lambda: nodes["worker-0"].holders("nightly", prompt_of("job", 160)), "its blocks")
    pool.submit(ask, router, context + prompt_of("files", 150_000), "coder", max_tokens=1)
    eventually(lambda: metric(nodes["worker-0"], "worker_open_jobs") == 2, "the long prompt")
    nodes.worker()
    nodes.ready()
    promise(job.result().status == 200, job.result())


def test_a_batch_job_leaves_a_worker_that_one_session_keeps_busy(nodes, pool):
    """Turns of 1.3 s come one at a time, so the queue before the job is never long."""
    router, context, job = batch_job_beside_a_context(nodes, pool)
    nodes.worker()
    turns = (context + prompt_of(seed, 20_000) for seed in range(20))
    for turn in turns:
        assert ask(router, turn, "coder", max_tokens=1).status == 200
        if job.done():
            break
    promise(job.result().status == 200, job.result())


def starve(worker, until, pause_s, run_s):
    while not until.done():
        with worker.paused():
            time.sleep(pause_s)
        time.sleep(run_s)


@pytest.mark.parametrize(("tokens", "max_tokens"), [(45_000, 1), (100, 100)])
def test_a_job_leaves_a_worker_that_stalls_for_a_second_at_a_time(nodes, pool, tokens, max_tokens):
    """The worker stands still for 1.1 s and runs for 0.2 s, in turn, which is no silence."""
    router, starved = nodes.router(), nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, tokens), max_tokens=max_tokens)
    eventually(lambda: metric(starved, "worker_open_jobs"), "the job")
    nodes.worker("--decode-tokens-per-s", 20)
    starve(starved, answer, 1.1, 0.2)
    promise(answer.result().status == 200, answer.result())


def test_a_prompt_that_is_nearly_done_leaves_a_worker_that_stutters(nodes, pool):
    """It stands still for 1.5 s and runs for 0.3 s, in turn, and the answer needs 0.8 s more."""
    router, workers = nodes.router(), [nodes.worker("--decode-tokens-per-s", 50) for _ in "ab"]
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 30_000), max_tokens=40)
    [starved] = eventually(lambda: [it for it in workers if metric(it, "worker_open_jobs")], "it")
    time.sleep(0.75)
    starve(starved, answer, 1.5, 0.3)
    assert answer.result().status == 200


def test_a_stream_that_would_be_just_late_leaves_a_second_slow_worker(nodes, pool):
    """Both get 40% of the time, and a third is sound."""
    router, first = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 100_000), max_tokens=20, stream=True)
    eventually(lambda: metric(first, "worker_open_jobs"), "the job")
    second = nodes.worker()
    nodes.ready()
    pool.submit(starve, first, answer, 0.3, 0.2)
    eventually(lambda: metric(second, "worker_open_jobs"), "the move")
    pool.submit(starve, second, answer, 0.3, 0.2)
    nodes.worker()
    promise(answer.result().is_whole, answer.result())


@pytest.mark.parametrize(
    ("tokens", "max_tokens", "pause_s", "run_s"),
    [(100, 600, 1.6, 2.3), (100, 600, 1.2, 3), (250_000, 1, 1.6, 2.3)],
)
def test_a_job_leaves_a_worker_whose_pauses_are_seconds_apart(
    nodes, pool, tokens, max_tokens, pause_s, run_s
):
    router, pausing = nodes.router(), nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, tokens), max_tokens=max_tokens, timeout=90)
    eventually(lambda: metric(pausing, "worker_open_jobs"), "the job")
    nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    starve(pausing, answer, pause_s, run_s)
    promise(answer.result().status == 200, answer.result())


def test_a_prompt_that_would_be_late_moves_over_a_link_with_jitter(nodes, pool):
    """Its worker gets a tenth of the time, and the other's round trip is 0 and 0.26 s in turn."""
    router, starved = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 150_000), max_tokens=1)
    eventually(lambda: metric(starved, "worker_open_jobs"), "the job")
    link = nodes.proxy(router.listen, 0.13)
    nodes.worker("--routers", link.address)
    pool.submit(starve, starved, answer, 0.45, 0.05)
    delays = itertools.cycle([0.13, 0])
    while not answer.done():
        link.delay = next(delays)
        time.sleep(1.5)
    promise(answer.result().status == 200, answer.result())


def test_a_prompt_stays_through_a_passing_shortage_if_the_other_workers_stall(nodes, pool):
    """It may try one of them, and then does best to go back."""
    router, short = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 250_000), max_tokens=1, timeout=90)
    eventually(lambda: metric(short, "worker_open_jobs"), "the job")
    others = [nodes.worker() for _ in range(2)]
    nodes.ready()
    for worker, times in zip(others, [(0.9, 0.1), (1.2, 3)], strict=True):
        pool.submit(starve, worker, answer, *times)
    starve(short, pool.submit(time.sleep, 7), 0.25, 0.25)
    promise(answer.result().status == 200, answer.result())


@pytest.mark.parametrize("max_tokens", [1, 40])
def test_a_long_prompt_does_not_tour_workers_that_are_all_slow(nodes, pool, max_tokens):
    """Each has 69% of the time, so the prompt loses 6 s on any, and more with every move."""
    router, workers = nodes.router(), [nodes.worker() for _ in range(7)]
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 200_000), max_tokens=max_tokens)
    list(pool.map(lambda it: starve(it, answer, 0.1, 0.19), workers))
    promise(answer.result().status == 200, answer.result())


def test_a_prompt_that_moves_reports_none_of_its_first_try_as_cached(nodes, pool):
    router, first = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 120_000), max_tokens=1)
    eventually(lambda: metric(first, "worker_open_jobs"), "the job")
    second = nodes.worker()
    nodes.ready()
    starve(first, answer, 0.45, 0.05)
    assert answer.result().worker == second.name and '"cached_tokens":0' in answer.result().body
    assert answer.result().headers["x-quillpath-tokens"] == "fast=0,peer=0,store=0,computed=120000"


def test_a_prompt_moves_on_from_a_second_starved_worker(nodes, pool):
    router, first = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 120_000), max_tokens=1)
    eventually(lambda: metric(first, "worker_open_jobs"), "the job")
    second = nodes.worker()
    nodes.ready()
    pool.submit(starve, first, answer, 0.45, 0.05)
    eventually(lambda: metric(second, "worker_open_jobs"), "the move")
    nodes.worker()
    nodes.ready()
    starve(second, answer, 0.45, 0.05)
    promise(answer.result().status == 200, answer.result())


def test_a_prompt_that_is_late_on_two_workers_tries_a_third_whose_link_has_jitter(nodes, pool):
    """They get half and a tenth of the time, and its round trip is 0 and 0.26 s in turn."""
    router, first = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 260_000), max_tokens=1)
    eventually(lambda: metric(first, "worker_open_jobs"), "the job")
    link = nodes.proxy(router.listen, 0.13)
    nodes.worker("--routers", link.address)
    second = nodes.worker()
    nodes.ready()

    def shake():
        while not answer.done():
            link.delay = 0.13 - link.delay
            time.sleep(1.5)

    pool.submit(shake)
    time.sleep(1)
    pool.submit(starve, first, answer, 0.25, 0.25)
    eventually(lambda: answer.done() or metric(first, "worker_open_jobs") == 0, "the move", 30)
    starve(second, answer, 0.45, 0.05)
    assert answer.result().status == 200


def test_a_prompt_leaves_a_worker_before_its_shortage_grows(nodes, pool):
    """Its worker has half of a CPU for 4.5 s and then a tenth. The other is sound."""
    router, starved = nodes.router(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 45_000), max_tokens=1)
    eventually(lambda: metric(starved, "worker_open_jobs"), "the job")
    nodes.worker()
    starve(starved, pool.submit(time.sleep, 4.4), 0.25, 0.25)
    starve(starved, answer, 0.45, 0.05)
    assert answer.result().status == 200


def stall_in_turn(nodes, pool, answer):
    """Each of two workers stands still for 1.1 s of every 2 s, the job's own first."""
    workers = nodes.of("worker")
    eventually(lambda: any(metric(it, "worker_open_jobs") for it in workers), "the job")
    workers.sort(key=lambda it: -metric(it, "worker_open_jobs"))

    def stall(worker, after):
        time.sleep(after)
        starve(worker, answer, 1.1, 0.9)

    list(pool.map(stall, workers, [0.5, 1.5]))
    return answer.result()


def test_a_stream_outlasts_workers_that_all_stall(nodes, pool):
    """Its worker stalls too much to hand the prompt over, and the other to compute it in time."""
    router = nodes.router()
    workers = [nodes.worker("--speed", 20, "--decode-tokens-per-s", 20) for _ in range(2)]
    nodes.ready()
    prompt = prompt_of(1, 200_000)
    assert ask(router, prompt, max_tokens=1).status == 200
    for worker in workers:
        worker.call("/test/speed", {"speed": 1})
    time.sleep(1.5)
    answer = pool.submit(ask, router, prompt, max_tokens=200, stream=True)
    assert stall_in_turn(nodes, pool, answer).is_whole


def test_a_prompt_outlasts_workers_that_all_stall(nodes, pool):
    """Where it is, the prompt is done in 6.3 s."""
    router = nodes.router()
    nodes.worker(), nodes.worker()
    nodes.ready()
    answer = pool.submit(ask, router, prompt_of(1, 45_000), max_tokens=1)
    assert stall_in_turn(nodes, pool, answer).status == 200


def test_streams_outlast_three_short_pauses_of_their_worker(nodes, pool):
    """There is no store, and the other worker could not compute all their prompts in time."""
    router, worker = nodes.router(), nodes.worker("--speed", 20, "--decode-tokens-per-s", 20)
    nodes.ready()
    prompts, seen = [prompt_of(it, 200_000) for it in range(8)], set()
    for prompt in prompts:
        assert ask(router, prompt, max_tokens=1).status == 200
    worker.call("/test/speed", {"speed": 1})
    time.sleep(1)
    note = {"stream": True, "on_event": lambda it: seen.add(id(it))}
    streams = [pool.submit(ask, router, it, max_tokens=200, **note) for it in prompts]
    eventually(lambda: len(seen) == len(prompts), "their tokens", 30)
    nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    for _ in range(3):
        with worker.paused():
            time.sleep(1.1)
        time.sleep(0.28)
    assert all(it.result().is_whole for it in streams)


@pytest.mark.parametrize(
    ("count", "tokens", "pauses"), [(20, 36_000, [4, 4]), (6, 120_000, [7])], ids=["two", "one"]
)
def test_streams_outlast_long_pauses_of_their_worker(nodes, pool, count, tokens, pauses):
    """Two idle workers could compute only some of the prompts in time."""
    router, worker = nodes.router(), nodes.worker("--speed", 20, "--decode-tokens-per-s", 20)
    nodes.ready()
    prompts, seen = [prompt_of(it, tokens) for it in range(count)], set()
    statuses = [ask(router, it, max_tokens=1).status for it in prompts]
    assert set(statuses) == {200}
    worker.call("/test/speed", {"speed": 1})
    note = {"stream": True, "on_event": lambda it: seen.add(id(it))}
    streams = [pool.submit(ask, router, it, max_tokens=150, **note) for it in prompts]
    eventually(lambda: len(seen) == count, "their tokens")
    for _ in range(2):
        nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    assert not any(it.done() for it in streams)
    for seconds in pauses:
        with worker.paused():
            time.sleep(seconds)
        time.sleep(0.5)
    assert all(it.result().is_whole for it in streams)


def test_unstreamed_answers_outlast_a_worker_that_wakes_briefly(nodes, pool):
    """The other worker can take them all in time, unless it loses two seconds."""
    router, worker = nodes.router(), nodes.worker("--speed", 20, "--decode-tokens-per-s", 20)
    nodes.ready()
    prompts = [prompt_of(it, 12_000) for it in range(8)]
    assert {ask(router, it, max_tokens=1).status for it in prompts} == {200}
    worker.call("/test/speed", {"speed": 1})
    answers = [pool.submit(ask, router, it, max_tokens=200) for it in prompts]
    eventually(lambda: metric(worker, "worker_open_jobs") == len(prompts), "the jobs")
    nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    with worker.paused():
        time.sleep(4)
    time.sleep(0.1)
    with worker.paused():
        assert {it.result().status for it in answers} == {200}


def test_a_job_leaves_a_starved_worker_while_it_copies(nodes, pool):
    """A long prompt's holder is full, so another copies it, and gets a fifteenth of the time."""
    router = nodes.router()
    holder = nodes.worker("--speed", 20, "--blocks-per-worker", 16_300, "--decode-tokens-per-s", 1)
    nodes.ready()
    prompt, seen = prompt_of(1, 260_000), []
    pool.submit(ask, router, prompt, max_tokens=99, stream=True, on_event=seen.append)
    eventually(lambda: seen, "the holder to be full")
    holder.call("/test/speed", {"speed": 1})
    others = [nodes.worker(), nodes.worker()]
    nodes.ready()
    answer = pool.submit(ask, router, prompt + prompt_of(3, 2_100), max_tokens=1)
    busy = eventually(lambda: [it for it in others if metric(it, "worker_open_jobs")], "it")
    starve(busy[0], answer, 0.3, 0.02)
    promise(answer.result().status == 200, answer.result())


def test_a_queued_prompt_moves_to_a_worker_that_has_come_free(nodes, pool):
    """It queues behind 8 s of its own tenant's, and a session's turns go on passing both."""
    router, worker = nodes.router(), nodes.worker("--speed", 20)
    nodes.ready()
    context = prompt_of("context", 250_000)
    turns = [context + prompt_of(seed, 1_900) for seed in range(24)]
    first, second = prompt_of("first", 115_000), prompt_of("second", 130_000)
    assert ask(router, context, max_tokens=1).status == 200
    worker.call("/test/speed", {"speed": 1})
    pool.submit(ask, router, first, max_tokens=1)
    eventually(lambda: metric(worker, "worker_open_jobs"), "the first prompt")
    queued = pool.submit(ask, router, second, max_tokens=1)
    eventually(lambda: metric(worker, "worker_open_jobs") == 2, "the second to queue")
    nodes.worker()
    for turn in turns:
        assert ask(router, turn, max_tokens=1).status == 200
    promise(queued.result().status == 200, queued.result())


def test_a_stream_outlasts_a_cut_after_which_only_new_connections_pass(nodes, pool):
    """The old ones are as if in TCP's back-off. The network is back after 6 s."""
    router, seen = nodes.router(), []
    link = nodes.proxy(router.listen)
    nodes.worker("--routers", link.address, "--decode-tokens-per-s", 20)
    nodes.ready()
    note = {"stream": True, "on_event": seen.append}
    answer = pool.submit(ask, router, prompt_of(1, 100), max_tokens=100, **note)
    eventually(lambda: seen, "its tokens")
    old = link.flowing
    nodes.callback(old.set)
    old.clear()
    time.sleep(6)
    link.flowing = threading.Event()
    link.flowing.set()
    promise(answer.result().is_whole, answer.result())


def test_a_stream_outlasts_three_workers_that_are_starved_in_turn(nodes, pool):
    """They get 44%, 8% and 10% of the time once they have it. Only the first holds its prompt."""
    router, seen = nodes.router(), []
    untried = [nodes.worker("--decode-tokens-per-s", 20) for _ in range(4)]
    nodes.ready()
    note = {"stream": True, "on_event": seen.append}
    answer = pool.submit(ask, router, prompt_of(1, 100_000), max_tokens=120, **note)
    eventually(lambda: seen, "its tokens", 30)

    def newly_busy():
        return [it for it in untried if metric(it, "worker_open_jobs")]

    for times in [(1, 0.8), (0.92, 0.08), (1.62, 0.18)]:
        eventually(lambda: answer.done() or newly_busy(), "a move", 60)
        for worker in newly_busy():
            untried.remove(worker)
            pool.submit(starve, worker, answer, *times)
    assert answer.result().is_whole
