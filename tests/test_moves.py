"""Jobs that must leave a worker which is busy with others, or short of CPU, for an idle one."""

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
