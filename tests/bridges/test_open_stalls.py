"""Known bugs in how bridges share out seats, meet slow engines and end credit."""

import threading
import time

import pytest
from cluster import eventually
from engine import Engine, Rank
from fleet import Broken, Fleet, ask, credit, known_bug, own_host, pair, promise
from test_stalls import (
    bridged,
    cached_tokens,
    has_answered,
    hung_beside_an_answer,
    ids,
    lost_of_a_mix,
    stall,
    without_signs,
)


def test_credit_on_an_engine_without_events_ends_when_two_later_prompts_miss(nodes):
    """Nothing reports an eviction, and asking would cache the prompt again."""
    router, [engine] = bridged(nodes, 1, has_events=False)
    rank, prompts = engine.ranks[0], [ids(seed, 2000) for seed in range(3)]
    for prompt in prompts:
        before = set(rank.cache)
        ask(router, prompt)
        eventually(lambda it=prompt: credit(router, it), "credit")
        for block in set(rank.cache) - before:
            del rank.cache[block]
    for prompt in prompts[1:]:
        answer = ask(router, prompt)
        assert has_answered(answer, 4) and cached_tokens(answer) == 0
    eventually(lambda: not credit(router, prompts[0]), "the credit to end", 5)


@pytest.mark.parametrize("is_idle", [False, True], ids=["no events", "left idle"])
def test_credit_ends_when_an_engine_empties_its_cache_and_does_not_say(nodes, is_idle):
    router, [engine] = bridged(nodes, 1, *["--let-engine-idle"] * is_idle, has_events=is_idle)
    prompt = ids(1, 2000)
    ask(router, prompt)
    eventually(lambda: credit(router, prompt), "credit")

    def publish_at_the_next_step(handler, _):
        handler.rank.publish({"type": "AllBlocksCleared"})

    engine.ranks[0].cache.clear()
    engine.on_probe = engine.on_request = publish_at_the_next_step
    # An engine that is left idle takes no step, and so sends no event, until its next request.
    assert not is_idle or has_answered(ask(router, ids(2, 300)), 4)
    time.sleep(5)
    assert not credit(router, prompt)


@known_bug("credit_without_events")
def test_credit_ends_when_an_engine_is_emptied_and_then_left_idle(nodes):
    router, [engine] = bridged(nodes, 1, "--let-engine-idle")
    prompt = ids(1, 2000)
    ask(router, prompt)
    eventually(lambda: credit(router, prompt), "credit")
    engine.ranks[0].cache.clear()
    engine.on_probe = lambda handler, _: handler.rank.publish({"type": "AllBlocksCleared"})
    time.sleep(5)
    promise(not credit(router, prompt))


@pytest.mark.parametrize("is_backed", [None, False])
def test_a_salt_trial_gets_no_request_refused_at_an_engine_that_has_slowed_down(nodes, is_backed):
    router, [engine] = bridged(nodes, 1, is_backed=is_backed)
    engine.pace, end = 300, time.monotonic() + 20
    while time.monotonic() < end:
        promise(has_answered(ask(router, ids(int(time.monotonic()), 100), stream=True), 4))


class OnTwoHosts(Engine):
    """One server, whose second rank publishes its events from another address."""

    def start(self):
        super().start()
        near, self.far = (self.events, self.replay), own_host()
        self.events, self.replay = (f"{self.far}:{pair(it)[1]}" for it in near)
        self.ranks.append(Rank(self, 1))
        self.events, self.replay = near
        return self


def test_a_rank_on_another_host_is_credited_with_what_it_holds(nodes):
    router, engine = nodes.router(), nodes.engine(OnTwoHosts)
    nodes.bridge(engine, f"--rank-hosts=1={engine.far}")
    nodes.ready()
    prompts = (ids(seed, 2000) for seed in range(100))
    prompt = next(it for it in prompts if ask(router, it).worker == "bridge-0.1")
    time.sleep(2)
    promise(credit(router, prompt))


@known_bug("second_ask_blocks_next_request")
def test_two_slow_requests_leave_a_third_engine_to_a_quick_one(nodes, pool):
    def take_a_slow_step(handler, body):
        if body["prompt"] != quick:
            stalled.add(handler.engine)
            handler.rank.awake.clear()

    quick, stalled = ids(0, 300), set()
    router, engines = bridged(nodes, 3, on_request=take_a_slow_step)
    for engine in engines:
        nodes.callback(engine.ranks[0].awake.set)
    for count in (1, 2):
        slow = pool.submit(ask, router, ids(count, 300), stream=True)
        eventually(lambda it=count, slow=slow: len(stalled) > it or slow.done(), "its asks")
    answer = ask(router, quick, stream=True)
    assert answer.status in (200, 429, 503), answer.body
    promise(has_answered(answer, 4), answer.body)


@pytest.mark.long
@pytest.mark.xfail(reason="second_ask_blocks_next_request", raises=Broken, strict=False)
def test_a_mix_with_long_delays_is_answered_as_it_is_directly(tmp_path, pool):
    """The first delays lose a request only now and then, and the last in most runs."""
    first, longer = {"kernel": 3.5, "adapter": 2.5}, {"kernel": 6, "adapter": 5}
    lost = {}
    for seed, delays in [(1, first), (2, first), (3, longer)]:
        (folder := tmp_path / str(seed)).mkdir()
        with Fleet(folder) as nodes:
            lost[seed] = lost_of_a_mix(nodes, pool, seed, grammar=4, **delays)
    promise(not any(lost.values()), lost)


@known_bug("bystanders_follow_slow_request")
def test_a_request_that_is_in_the_slow_steps_of_two_engines_is_answered_by_a_third(nodes):
    def share_a_slow_step(handler, _):
        if sum(bool(it.seen) for it in engines) <= 2:
            stall(handler.rank, 13)

    router, engines = bridged(nodes, 3, on_request=share_a_slow_step)
    answer = ask(router, ids(1, 300), stream=True)
    is_refused_after_two = answer.status == 429 and sum(bool(it.seen) for it in engines) == 2
    assert is_refused_after_two or has_answered(answer, 4), answer.body
    promise(has_answered(answer, 4), answer.body)


@known_bug("starved_engine_earns_own_time")
def test_a_small_prompt_at_an_engine_that_is_starved_alone_has_ten_seconds(nodes):
    """Its events are those of a slow prompt, so the 12 s count as its own compute."""

    def crawl(handler, body):
        rank, prompt = handler.rank, body["prompt"]
        rank.running.add(threading.get_ident())
        for end in range(256, 6400, 256):
            time.sleep(0.5)
            rank.publish(rank.stored(prompt[:end], body.get("cache_salt"), (end - 256) // 16))

    router, _ = bridged(nodes, 1, on_request=crawl)
    answer = ask(router, ids(1, 9000), stream=True)
    is_refused_in_time = answer.status == 429 and answer.ended < 10
    assert is_refused_in_time or (has_answered(answer, 4) and answer.ended < 12 + 10), answer.status
    promise(answer.began < 10, answer.began)


def test_a_request_outlasts_a_brief_freeze_of_the_only_engine(nodes, pool):
    router, [engine] = bridged(nodes, 1)
    engine.thawed.clear()
    answers = []
    for seed in range(4):
        answers.append(pool.submit(ask, router, ids(seed, 3000), stream=seed % 2 == 0))
        time.sleep(1.25)
    engine.thawed.set()
    assert all(has_answered(it.result(), 4) for it in answers), [it.result() for it in answers]


@pytest.mark.parametrize(
    ("flags", "fields"),
    [
        (["--engine-seats=8"], {"logprobs": 1}),
        ([], {}),
        ([], {"logprobs": 1}),
    ],
    ids=["seats given", "plain text", "neither"],
)
def test_a_hung_engine_without_signs_holds_no_unstreamed_request_past_ten_seconds(
    nodes, flags, fields
):
    router, [engine] = without_signs(nodes, 8, *flags)
    engine.on_request = lambda handler, _: handler.rank.awake.clear()
    answer = ask(router, ids(1, 300), timeout=11, **fields)
    is_held = answer.status is None and answer.ended >= 11 and engine.seen
    assert is_held or answer.status == 429, answer.body
    promise(answer.status == 429)


def test_a_request_that_moves_between_engines_with_one_cache_saves_nothing_by_that(nodes):
    def compute_in_vain_once(handler, body):
        if sum(len(it.seen) for it in engines) == 1:
            handler.rank.prefill(body["prompt"], body.get("cache_salt"))
            for it in engines:
                it.ranks[0].cache |= handler.rank.cache
            return handler.reply({}, 503)

    router, engines = bridged(nodes, 2, on_request=compute_in_vain_once)
    answer = ask(router, ids(1, 1000))
    assert has_answered(answer, 4) and all(it.seen for it in engines)
    promise(cached_tokens(answer) == 0)


def test_an_unstreamed_request_is_refused_in_time_if_it_hangs_late_and_there_are_no_events(nodes):
    answer = hung_beside_an_answer(nodes, "vllm", 1.5, has_events=False)
    assert answer.status in (429, None), answer.body
    promise(answer.ended < 11, answer.ended)
