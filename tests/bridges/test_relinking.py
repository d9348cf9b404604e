"""An engine's answers outlive the link between their bridge and their router."""

import itertools
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import eventually
from fleet import ask, metric, promise
from test_stalls import ids

PROMPT_TOKENS = 200


def own_answer(handler, body):
    """Each word names its request and its place, and is as long as the request asks."""
    name, padding = body["user"].split()
    words = [f"{name}.{at}{'-' * int(padding)} " for at in range(body["max_tokens"])]
    handler.rank.prefill(body["prompt"], body.get("cache_salt"))
    usage = {"prompt_tokens": len(body["prompt"]), "completion_tokens": len(words)}
    if body.get("stream"):
        handler.open_stream()
    for at, word in enumerate(words, 1):
        handler.rank.step()
        if body.get("stream"):
            handler.say(word, "length" if at == len(words) else None)
    if body.get("stream"):
        return handler.close_stream(usage)
    choice = {"index": 0, "text": "".join(words), "finish_reason": "length"}
    return handler.reply({"choices": [choice], "usage": usage})


def behind_proxy(nodes, router, delay=0, **settings):
    link = nodes.proxy(router.listen, delay)
    engine = nodes.engine(on_request=own_answer, **settings)
    nodes.bridge(engine, "--routers", link.address)
    return link, engine


def send(router, number, tokens, padding=0, **more):
    prompt, user = ids(number, PROMPT_TOKENS), f"{number} {padding}"
    return ask(router, prompt, max_tokens=tokens, user=user, **more)


def is_right(answer, number, tokens):
    return answer.is_whole and answer.text == "".join(f"{number}.{at} " for at in range(tokens))


def begin(pool, router, number, tokens, hang_up=None):
    begun = threading.Event()

    def note(_):
        begun.set()
        return hang_up and hang_up.is_set()

    answer = pool.submit(send, router, number, tokens, stream=True, on_event=note)
    assert begun.wait(10)
    return answer


def snap(link, seconds=0.0):
    """Closes the connections, and loses what was sent in their last so many seconds."""
    with link.cut():
        time.sleep(seconds)
        link.reset()


def running(engine):
    return len(engine.ranks[0].running)


@pytest.mark.alone
def test_answers_are_the_same_to_the_byte_while_links_break_again_and_again(nodes, pool):
    """The padded ones are larger than a link's room, and than what a bridge keeps of a job."""
    router = nodes.router()
    links, engines = zip(
        *(behind_proxy(nodes, router, token_time=0.005) for _ in "ab"), strict=True
    )
    nodes.ready()
    shapes = list(itertools.product([(1, 0), (40, 0), (200, 0), (12, 300_000)], [True, False]))
    numbers, answers, done = itertools.count(), {}, threading.Event()

    def answer(number):
        (tokens, padding), is_streamed = shapes[number % len(shapes)]
        it = send(router, number, tokens, padding, stream=is_streamed)
        return it.status, it.is_whole, len(it.body), hash(it.body)

    def client():
        while not done.is_set():
            number = next(numbers)
            answers[number] = answer(number)

    def are_often_lost():
        return all(it.log().count("lost the router") >= 5 for it in nodes.of("bridge"))

    clients, chance = [pool.submit(client) for _ in range(12)], random.Random(1)
    try:
        for turn in range(200):
            # A break may meet only a dial.
            if turn >= 40 and are_often_lost():
                break
            time.sleep(chance.uniform(0.02, 0.3))
            snap(chance.choice(links), chance.choice([0, 0.02, 0.1]))
    finally:
        done.set()
    for it in clients:
        it.result()
    assert len(answers) >= 3 * len(shapes)
    assert are_often_lost()
    asked = Counter(int(body["user"].split()[0]) for engine in engines for body in engine.seen)
    assert asked == dict.fromkeys(answers, 1)
    eventually(lambda: len(nodes.logged(router)) >= len(answers), "their lines")
    charged = [
        (it["prompt_tokens"]["computed"], it["output_tokens"]) for it in nodes.logged(router)
    ]
    owed = [(PROMPT_TOKENS, shapes[number % len(shapes)][0][0]) for number in answers]
    assert sorted(charged) == sorted(owed)
    # In one burst some would ask both engines, and a second try's usage is written anew.
    with ThreadPoolExecutor(len(clients)) as few:
        unbroken = dict(zip(answers, few.map(answer, answers), strict=True))
    assert answers == unbroken and all(it[:2] == (200, True) for it in answers.values())


@pytest.mark.parametrize("is_streamed", [True, False])
def test_an_answer_that_ends_while_its_link_is_cut_arrives_over_the_next(nodes, pool, is_streamed):
    router = nodes.router()
    link, engine = behind_proxy(nodes, router)
    nodes.ready()
    answer = pool.submit(send, router, 1, 60, stream=is_streamed)
    eventually(lambda: running(engine), "the request")
    time.sleep(0.7)
    with link.cut():
        eventually(lambda: not running(engine), "its end")
        link.reset()
    assert is_right(answer.result(), 1, 60) and len(engine.seen) == 1


def test_an_unstreamed_answer_outlasts_a_pause_in_which_its_router_is_given_up(nodes, pool):
    router = nodes.router()
    _, engine = behind_proxy(nodes, router, token_time=0.1)
    nodes.ready()
    answer = pool.submit(send, router, 1, 180)
    eventually(lambda: running(engine), "the request")
    time.sleep(1.5)
    with router.paused():
        eventually(lambda: "lost the router" in nodes["bridge-0"].log(), "the link's end", 20)
    assert is_right(answer.result(), 1, 180) and len(engine.seen) == 1


def test_a_distant_bridge_gets_the_time_that_it_needs_to_dial(nodes, pool):
    router = nodes.router()
    link, _ = behind_proxy(nodes, router, delay=0.1)
    nodes.ready()
    answer = begin(pool, router, 1, 250)
    snap(link)
    eventually(lambda: "has left" in router.log(), "the link's end")
    nodes.ready()
    snap(link)
    assert is_right(answer.result(), 1, 250)


def test_a_bridge_finds_its_router_again_though_a_balancer_leads_to_another(nodes, pool):
    router = nodes.router()
    balancer, _ = behind_proxy(nodes, router)
    nodes.ready()
    answer = begin(pool, router, 1, 200)
    balancer.target = nodes.router().answers("/live").listen
    snap(balancer)
    assert is_right(answer.result(), 1, 200)


def test_a_stopping_bridge_delivers_its_last_answer_over_a_new_link(nodes, pool):
    router = nodes.router()
    link, engine = behind_proxy(nodes, router)
    nodes.ready()
    answer, bridge = begin(pool, router, 1, 60), nodes["bridge-0"]
    bridge.process.send_signal(signal.SIGTERM)
    with link.cut():
        eventually(lambda: not running(engine), "its end")
        time.sleep(0.2)
        link.reset()
    assert is_right(answer.result(), 1, 60) and bridge.process.wait(10) == 0


def test_a_cancel_that_is_lost_with_its_link_takes_effect(nodes, pool):
    router, hang_up = nodes.router(), threading.Event()
    link, engine = behind_proxy(nodes, router)
    nodes.ready()
    left, kept = begin(pool, router, 1, 100_000, hang_up), begin(pool, router, 2, 200)
    # The client leaves at its next token, long before the cancel could pass.
    link.delay = 0.2
    hang_up.set()
    left.result()
    with link.cut():
        eventually(lambda: metric(router, "requests_total"), "its end")
        assert running(engine) == 2
        link.delay = 0
        link.reset()
    eventually(lambda: running(engine) < 2, "the cancel", 3)
    assert is_right(kept.result(), 2, 200)
    eventually(lambda: not running(engine), "an idle engine", 3)


def test_a_restarted_router_gets_nothing_of_its_former_jobs(nodes, pool):
    """Both runs number their jobs from the start, and the bridge sees no refused connection."""
    router = nodes.router()
    link, engine = behind_proxy(nodes, router)
    nodes.ready()
    old = [begin(pool, router, number, 100_000) for number in range(3)]
    with link.cut():
        router.restart(how=signal.SIGKILL)
    nodes.ready()
    new = {number: begin(pool, router, number, 100) for number in range(10, 13)}
    assert all(is_right(it.result(), number, 100) for number, it in new.items())
    assert not any(it.result().is_whole for it in old)
    eventually(lambda: not running(engine), "an idle engine", 3)


def test_a_restarted_bridge_ends_the_streams_of_its_former_run_and_no_other(nodes, pool):
    """The router sees no link close, and would wait for it."""
    router = nodes.router()
    link, _ = behind_proxy(nodes, router)
    nodes.ready()
    old = begin(pool, router, 1, 100_000)
    with link.cut():
        nodes["bridge-0"].restart("--routers", router.listen, how=signal.SIGKILL)
        assert "event: error" in old.result().body
        said = old.result().text.split()
        assert said == [f"1.{at}" for at in range(len(said))]
        nodes.ready()
        assert is_right(send(router, 2, 20, stream=True), 2, 20)


@pytest.mark.parametrize("is_proxied", [True, False])
def test_a_dead_bridges_jobs_wait_only_if_it_may_live_and_they_cannot_move(nodes, pool, is_proxied):
    """A proxy closes a dead bridge's link just as it resets that of one which is held up."""
    router, engine = nodes.router(), nodes.engine(on_request=own_answer)
    way = nodes.proxy(router.listen).address if is_proxied else router.listen
    nodes.bridge(engine, "--routers", way)
    nodes.ready()
    stream, whole = begin(pool, router, 1, 100_000), pool.submit(send, router, 2, 300)
    eventually(lambda: running(engine) == 2, "both requests")
    _, other = behind_proxy(nodes, router, token_time=0)
    nodes.ready()
    nodes["bridge-0"].kill()
    ends_by = time.monotonic() + (10 if is_proxied else 1.5)
    eventually(lambda: other.seen, "the other request to move", 1.5)
    assert "event: error" in stream.result(timeout=ends_by - time.monotonic()).body
    assert is_right(whole.result(), 2, 300)


@pytest.mark.parametrize("is_proxied", [True, False])
def test_a_dead_routers_jobs_soon_leave_their_engine(nodes, pool, is_proxied):
    router, engine = nodes.router(), nodes.engine(on_request=own_answer)
    way = nodes.proxy(router.listen).address if is_proxied else router.listen
    nodes.bridge(engine, "--routers", way)
    nodes.ready()
    begin(pool, router, 1, 100_000)
    router.kill()
    eventually(lambda: not running(engine), "a free seat", 3)


def test_a_stream_ends_in_an_error_if_its_bridge_has_given_it_up(nodes, pool):
    """The router is paused, so it waits for longer than the bridge, whose dials are turned away."""
    router = nodes.router()
    link, engine = behind_proxy(nodes, router)
    nodes.ready()
    answer = begin(pool, router, 1, 100_000)
    with router.paused():
        link.target = nodes.address()
        link.reset()
        eventually(lambda: not running(engine), "the bridge to give up")
        link.target = router.listen
    assert "event: error" in answer.result(timeout=5).body
    said = answer.result().text.split()
    assert said == [f"1.{at}" for at in range(len(said))]


def test_an_engines_stream_outlasts_a_cut_after_which_only_new_connections_pass(nodes, pool):
    """The old ones are as if in the back-off of a kernel that cannot limit it."""
    router, seen = nodes.router(), []
    link = nodes.proxy(router.listen)
    nodes.bridge(nodes.engine(token_time=0.1), "--routers", link.address)
    nodes.ready()
    note = {"stream": True, "on_event": seen.append}
    answer = pool.submit(ask, router, ids(1, 300), max_tokens=120, **note)
    eventually(lambda: seen, "its tokens")
    old = link.flowing
    nodes.callback(old.set)
    old.clear()
    time.sleep(7)
    link.flowing = threading.Event()
    link.flowing.set()
    promise(answer.result().is_whole, answer.result().body[-200:])


def test_an_unstreamed_answer_outlasts_such_a_cut_in_its_one_engine(nodes, pool):
    router = nodes.router()
    link, engine = behind_proxy(nodes, router, token_time=0.1)
    nodes.ready()
    answer = pool.submit(send, router, 1, 120)
    eventually(lambda: running(engine), "the request")
    time.sleep(2)
    nodes.callback(link.flowing.set)
    link.flowing.clear()
    time.sleep(6)
    link.flowing = threading.Event()
    link.flowing.set()
    assert is_right(answer.result(), 1, 120) and len(engine.seen) == 1
