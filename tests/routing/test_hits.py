"""A conversation's later turns hit, while the sessions fill up to 70% of the engines' caches."""

import random

import pytest
from cluster import eventually
from fleet import ask, credit
from test_stalls import bridged, ids

ENGINES, CAPACITY = 3, 32_000
LABELS = '{engine="0",block_size="4",num_gpu_blocks="500",kv_cache_size_tokens="32000"} 1'
CONNECTOR = 'vllm:external_prefix_cache_queries_total{engine="0"} 1'
HOST = 'vllm:kv_offload_config_info{engine="0",cpu_kv_cache_size_tokens="32000"} 1'


def fleet(nodes, *series, is_first_silent=False, **settings):
    """Engines as they come: with no events. These `series` take the place of their own."""
    settings = {"has_events": False, "capacity": CAPACITY // 16, "token_time": 0} | settings
    router, engines = nodes.router(), [nodes.engine(**settings) for _ in range(ENGINES)]
    if is_first_silent:
        told = engines[0].metrics
        engines[0].metrics = lambda: told().replace(b"cache_config_info", b"other")
    for engine in engines:
        added = "".join(f"{it}\n" for it in series).encode()
        engine.metrics = lambda own=engine.metrics, added=added: own() + added
        nodes.bridge(engine, "--trust-engine-cache")
    nodes.ready()
    return router, engines


def take_turns(router, engines, sessions, rounds, growth=16):
    """Gives the share of the later turns that found their last prompt in their engine."""
    draw, found = random.Random(1), []

    def note(handler, body):
        engine, last = handler.engine, body | {"prompt": body["prompt"][:-growth]}
        hashes = handler.rank.hashes(engine.tokens(last), body["cache_salt"])
        found.append(all(it in handler.rank.cache for it in hashes))

    for engine in engines:
        engine.on_request = note
    for number in range(rounds):
        for prompt in draw.sample(sessions, len(sessions)):
            prompt += ids(draw.random(), growth)
            assert ask(router, prompt, max_tokens=1).status == 200
            eventually(
                lambda it=prompt: len(it) - 16 <= max(credit(router, it).values() or [0]), "credit"
            )
        if number == 0:
            found.clear()
    return sum(found) / len(found)


@pytest.mark.parametrize("has_events", [False, True])
@pytest.mark.parametrize(("own", "growth"), [(3200, 16), (16, 800)], ids=["large", "growing"])
def test_sessions_that_share_an_opening_use_every_engine(nodes, has_events, own, growth):
    router, engines = fleet(nodes, has_events=has_events, reports_hits=False)
    sessions = [ids(0, 3200) + ids(1 + it, own) for it in range(18)]
    assert take_turns(router, engines, sessions, 4, growth) >= 0.95


def test_a_cache_is_filled_by_the_engines_own_count_of_tokens(nodes):
    def fewer(body):
        return body["prompt"][:: 3 if len(body["prompt"]) > 10_000 else 1]

    router, engines = fleet(nodes, tokens=fewer, reports_hits=False)
    assert take_turns(router, engines, [ids(it, 11_000) for it in range(18)], 3) >= 0.95


@pytest.mark.parametrize("told", [LABELS, HOST, CONNECTOR], ids=["small-blocks", "host", "untold"])
def test_a_cache_is_as_large_as_its_engines_largest_tier(nodes, told):
    labels = LABELS if told == LABELS else LABELS.replace("32000", "8000")
    router, engines = fleet(nodes, f"vllm:cache_config_info{labels}", *[told] * (told != LABELS))
    assert take_turns(router, engines, [ids(it, 3600) for it in range(18)], 3) >= 0.95


def test_an_engine_that_gives_no_size_gets_its_share_of_the_sessions(nodes):
    router, engines = fleet(nodes, is_first_silent=True)
    assert take_turns(router, engines, [ids(it, 3600) for it in range(18)], 3) >= 0.95


def test_only_misses_of_two_sessions_whole_prompts_end_the_credit_of_others(nodes):
    def as_hybrid(body):
        """A prompt that leaves another halfway hits nothing."""
        return [body["prompt"][-1], *body["prompt"]] if body.get("user") else body["prompt"]

    router, [engine] = bridged(nodes, 1, "--let-engine-idle", has_events=False, tokens=as_hybrid)
    bystander, first, second = sessions = [ids(it, 1600) for it in range(3)]
    for prompt in sessions:
        assert ask(router, prompt).status == 200
    for prompt in (first[:800], second[:800], first, first + ids(3, 16)):
        assert ask(router, prompt + ids(3, 16), user="hybrid").status == 200
    assert ask(router, witness := ids(4, 160)).status == 200
    eventually(lambda: credit(router, witness), "the latest prompt's credit")
    assert sum(credit(router, bystander).values()) == 1600

    with engine.ranks[0].computing:
        engine.ranks[0].cache.clear()
    assert ask(router, second + ids(5, 16)).status == 200
    assert ask(router, first + ids(3, 16) * 2 + ids(5, 16)).status == 200
    eventually(lambda: not credit(router, bystander), "the oldest prompt to lose its credit")
