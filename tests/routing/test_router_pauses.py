"""What a router that wakes from a pause does with its requests."""

import itertools
import threading
import time

import httpx2
import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, metric, promise
from http2 import connected


@pytest.mark.parametrize("kind", ["long prompt", "engine's unstreamed answer"])
def test_a_request_that_was_being_served_outlasts_its_routers_pause(nodes, pool, kind):
    """The router's links outlast the pause, and the worker's reports wait in them."""
    router = nodes.router()
    if kind == "long prompt":
        worker = nodes.worker()
        nodes.ready()
        answer = pool.submit(ask, router, prompt_of(1, 200_000), max_tokens=1)
        eventually(lambda: metric(worker, "worker_open_jobs"), "the job")
    else:
        engine = nodes.engine()
        nodes.bridge(engine)
        nodes.ready()
        answer = pool.submit(ask, router, prompt_of(1, 100), max_tokens=650)
        eventually(lambda: engine.seen, "the request")
    time.sleep(1.5)
    with router.paused():
        time.sleep(9.4)
    promise(answer.result().is_whole, answer.result())


@pytest.mark.parametrize("is_accepted", [False, True], ids=["new request", "stream"])
def test_a_router_that_stalls_now_and_then_still_leaves_a_frozen_worker(nodes, pool, is_accepted):
    """The router stands still for 0.5 s in every 2 s."""
    router, frozen = nodes.router(), nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    context = prompt_of(1, 30_000)
    assert ask(router, context, max_tokens=1).status == 200
    nodes.worker()
    nodes.ready()
    seen, prompt = [], context + prompt_of(2, 100 if is_accepted else 15_000)
    answer = pool.submit(ask, router, prompt, max_tokens=60, stream=True, on_event=seen.append)
    eventually(lambda: seen if is_accepted else metric(frozen, "worker_open_jobs"), "the job")
    with frozen.paused():
        while not answer.done():
            time.sleep(1.5)
            with router.paused():
                time.sleep(0.5)
    answer = answer.result()
    times = [0, *(time for time, _, _ in answer.events), answer.ended]
    wait = max(later - earlier for earlier, later in itertools.pairwise(times))
    promise(answer.is_whole and wait < 10, (answer.status, wait, answer.body[-150:]))


@pytest.mark.parametrize("http2", [False, True], ids=["HTTP/1", "HTTP/2"])
def test_only_a_request_that_was_sent_during_a_pause_has_waited_through_it(nodes, pool, http2):
    """An answer fills the only worker, so both are refused at their deadlines. Each has a new
    connection."""

    def refused_after(client, seed):
        with client:
            sent = time.monotonic()
            response = client.post("/v1/completions", json={"prompt": prompt_of(seed, 5_000)})
            assert response.status_code == 429
            return time.monotonic() - sent

    router = nodes.router()
    nodes.worker("--blocks-per-worker", 1_000, "--decode-tokens-per-s", 1)
    nodes.ready()
    seen, done = [], []
    note = {"stream": True, "on_event": lambda it: seen.append(it) or done}
    pool.submit(ask, router, prompt_of(0, 15_000), max_tokens=60, **note)
    eventually(lambda: seen, "a token")
    manner = {"http1": not http2, "http2": http2, "timeout": 60, "trust_env": False}
    clients = [httpx2.Client(base_url=router.url, **manner) for _ in range(2)]
    with router.paused():
        time.sleep(0.5)
        during = pool.submit(refused_after, clients[0], 1)
        time.sleep(1.4)
    after = refused_after(clients[1], 2)
    done.append(True)
    assert during.result() < 10 and after > 9


def test_an_old_http2_connection_tells_requests_from_during_a_pause_and_after_it(nodes, pool):
    """The same, but both are sent on one connection from before the pause. One thread reads it:
    in `httpx`, a thread can miss its response for as long as another waits for its own."""
    router = nodes.router()
    nodes.worker("--blocks-per-worker", 1_000, "--decode-tokens-per-s", 1)
    nodes.ready()
    seen, done = [], []
    note = {"stream": True, "on_event": lambda it: seen.append(it) or done}
    pool.submit(ask, router, prompt_of(0, 15_000), max_tokens=60, **note)
    eventually(lambda: seen, "a token")
    with connected(router) as client:
        client.finish(before := client.post({"prompt": "a"}, path="/tokenize"))
        assert before.status == 200
        with router.paused():
            time.sleep(0.5)
            during = client.post({"prompt": prompt_of(1, 5_000)})
            time.sleep(1.4)
        time.sleep(0.3)
        after = client.post({"prompt": prompt_of(2, 5_000)})
        client.finish(during, after)
    done.append(True)
    assert (during.status, after.status) == (429, 429)
    assert during.ended < 10 and after.ended > 8.5


def test_an_engines_finished_stream_outlasts_a_second_pause_of_its_router(nodes, pool):
    """It ends during the first, after which the bridge gives the link up."""
    router, seen = nodes.router(), []
    nodes.bridge(nodes.engine())
    nodes.ready()
    note = {"stream": True, "on_event": seen.append}
    answer = pool.submit(ask, router, prompt_of(1, 40), max_tokens=400, **note)
    eventually(lambda: seen, "its tokens")
    for seconds in (13, 0.6):
        with router.paused():
            time.sleep(seconds)
        time.sleep(0.0005)
    promise(answer.result().is_whole, answer.result())


def test_engines_finished_streams_outlast_many_pauses_of_their_router(nodes, pool):
    """They fit in its socket. It runs so briefly that some pause falls while it reads them."""
    router, engine = nodes.router(), nodes.engine(token_time=0.01)
    nodes.bridge(engine)
    nodes.ready()
    body = {"stream": True, "max_tokens": 400}
    begun = [threading.Event() for _ in range(2)]
    answers = [
        pool.submit(ask, router, prompt_of(n, 40), on_event=lambda _, it=it: it.set(), **body)
        for n, it in enumerate(begun)
    ]
    assert all(it.wait(10) for it in begun)
    for seconds in [13, *[0.5] * 20]:
        with router.paused():
            time.sleep(seconds)
        time.sleep(0.0001)
    assert [it.result().is_whole for it in answers] == [True] * 2


def test_another_routers_welcome_ends_no_link_to_a_paused_one(nodes, pool):
    router, seen = nodes.router(), []
    balancer = nodes.proxy(router.listen)
    nodes.bridge(nodes.engine(), "--routers", balancer.address)
    nodes.ready()
    other = nodes.router()
    note = {"stream": True, "on_event": seen.append}
    answer = pool.submit(ask, router, prompt_of(1, 40), max_tokens=700, **note)
    eventually(lambda: seen, "its tokens")
    balancer.target = other.listen
    with router.paused():
        time.sleep(9)
    assert answer.result().is_whole, answer.result().body[-200:]


@pytest.mark.parametrize("seconds", [11, 14])
def test_an_engines_running_stream_outlasts_a_long_pause_of_its_router(nodes, pool, seconds):
    router, seen = nodes.router(), []
    nodes.bridge(nodes.engine(token_time=0.2))
    nodes.ready()
    note = {"stream": True, "on_event": seen.append}
    answer = pool.submit(ask, router, prompt_of(1, 40), max_tokens=5 * seconds + 10, **note)
    eventually(lambda: seen, "its tokens")
    with router.paused():
        time.sleep(seconds)
    promise(answer.result().is_whole, answer.result().body[-200:])
