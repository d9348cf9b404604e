"""What routers credit an engine with follows what it holds."""

import pytest
from cluster import eventually
from engine import removed
from fleet import ask, credit
from tenancy import open_salt
from test_isolation import tokens
from test_stalls import bridged


def await_credit(router, prompt, count):
    eventually(lambda: sum(credit(router, prompt).values()) == count, f"credit for {count}", 5)


def test_the_blocks_after_one_that_comes_back_are_credited_again(nodes):
    (router, [engine]), prompt = bridged(nodes, 1), tokens(640)
    rank, salt = engine.ranks[0], open_salt(router, engine)
    rank.publish(rank.stored(prompt, salt))
    await_credit(router, prompt, 640)
    rank.publish(removed(rank.hashes(prompt, salt)[9:10]))
    await_credit(router, prompt, 144)
    rank.publish(rank.stored(prompt[:160], salt, 9))
    await_credit(router, prompt, 640)


def test_credit_ends_when_an_idle_engine_without_events_is_emptied(nodes):
    (router, [engine]), prompt = bridged(nodes, 1, has_events=False), tokens(640)
    assert ask(router, prompt).status == 200
    await_credit(router, prompt, 640)
    probes = []
    engine.on_probe = lambda _, body: probes.append(body)
    eventually(lambda: len(probes) > 1, "the idle engine to be asked twice")
    await_credit(router, prompt, 640)
    with engine.ranks[0].computing:
        engine.ranks[0].cache.clear()
    await_credit(router, prompt, 0)


@pytest.mark.parametrize("stream", [False, True])
def test_a_prompt_that_the_engine_truncated_earns_no_credit_for_the_rest(nodes, stream):
    def truncated(body):
        return body["prompt"][-body.get("truncate_prompt_tokens", 0) :]

    router, _ = bridged(nodes, 1, tokens=truncated, has_events=False)
    cut, whole = tokens(1024), tokens(1024)
    assert ask(router, cut, truncate_prompt_tokens=300, stream=stream).is_whole
    assert ask(router, whole, truncate_prompt_tokens=2000, stream=stream).is_whole
    await_credit(router, whole, 1024)
    assert not credit(router, cut)


def test_the_newest_prompts_keep_their_credit_when_load_has_turned_the_cache_over(nodes):
    (router, [engine]), probes = bridged(nodes, 1, has_events=False, capacity=500), []
    for prompt in [tokens(1000) for _ in range(20)]:
        assert ask(router, prompt, max_tokens=1).status == 200
    engine.on_probe = lambda _, body: probes.append(body)
    eventually(lambda: len(probes) > 2, "the idle engine to be asked")
    assert credit(router, prompt)


@pytest.mark.parametrize("stream", [False, True])
def test_a_prompt_that_routers_key_otherwise_is_credited_while_the_host_has_it(nodes, stream):
    def others(body):
        return [it + 1 for it in body["prompt"]]

    def copied(events):
        return [*events, *(it | {"medium": "CPU"} for it in events if "token_ids" in it)]

    router, [engine] = bridged(nodes, 1, tokens=others, reword=copied, capacity=100)
    rank, prompts = engine.ranks[0], [tokens(1280 + 32 * it) for it in range(4)]
    for prompt in prompts:
        assert ask(router, prompt, stream=stream).is_whole
    await_credit(router, prompts[-1], len(prompts[-1]))
    await_credit(router, prompts[0], len(prompts[0]))
    hashes = rank.hashes(others(engine.seen[1]), engine.seen[1]["cache_salt"])
    rank.publish(removed(hashes[20:]) | {"medium": "CPU"})
    await_credit(router, prompts[1], 320)
    await_credit(router, prompts[0], len(prompts[0]))
