"""How soon live vLLM gives a first token, by where a 4,000-token prefix comes from.

Every time is a client's, through a router and a bridge. A load is right only if it has exactly the
log-probabilities of a local hit on the engine that computed the prompt.
"""

import argparse
import json
from collections import Counter, defaultdict
from itertools import zip_longest
from statistics import median
from typing import Any

import engines
from cluster import eventually, request
from engines import Answer, ask, await_saves, holders, token_ids

TOKENS, LOADED, ANSWER_TOKENS = 4000, 3968, 32
# Each way of loading, and the source that the response must name.
LOADS = {"a peer": "peer", "the store, another engine's": "store", "the store, restarted": "store"}
TRIES_TO_BE_ALONE = 20


def difference(hit: Answer, answer: Answer) -> str | None:
    """Says how an answer departs from a local hit, by however little."""
    if not hit.odds:
        return "the local hit has no log-probabilities to compare"
    for at, (expected, got) in enumerate(zip_longest(hit.odds, answer.odds)):
        if expected != got:
            return f"token {at} has {got} for {expected}"
    return None if answer.text == hit.text else f"the text is {answer.text!r} for {hit.text!r}"


def fault_of_load(hit: Answer, load: Answer, hit_on_loaded: Answer) -> str | None:
    """A prompt of the bridge's own that shares a step changes how the other's numbers are rounded,
    so such a load can only be close. The blocks that it left must give the exact answer anyway."""
    if load.was_alone and (found := difference(hit, load)):
        return found
    if not load.odds or engines.drift(hit, load) > engines.MOST_DRIFT:
        return f"in a shared step it began with {load.odds[:1]} for {hit.odds[:1]}"
    return difference(hit, hit_on_loaded)


def requests_finished(engine: str) -> int:
    """Waits until the engine is idle."""

    def if_idle() -> list[float] | None:
        text = request(f"{engine}/metrics").text
        names = ["request_success_total", "num_requests_running", "num_requests_waiting"]
        finished, *unfinished = (engines.total(text, f"vllm:{name}{{") for name in names)
        return None if any(unfinished) else [finished]

    return round(eventually(if_idle, "the engine to be idle")[0])


def measure(quick: bool, ranks: int = 1, tier: bool = False) -> dict[str, Any]:
    trials = 3 if quick else 7
    # A load that shared a step cannot be compared exactly, so a spare prompt takes its place.
    prompts = 2 * trials
    times: dict[str, list[float]] = defaultdict(list)
    wrong = missed = 0
    shared: Counter[str] = Counter()
    tokens = (3 * prompts + 3) * TOKENS
    connector = engines.tier(tokens * engines.TOKEN_BYTES) if tier else engines.PLUGIN
    commands = engines.commands(tokens, connector, ranks=ranks)
    with engines.running(commands, 1, engines.model_folder(), max_wait_s=60) as fleet:

        def timed(route: str, engine: str, prompt: list[int]) -> Answer:
            direct = fleet.direct[list(fleet.engines).index(engine)]
            before = requests_finished(direct)
            answer = ask(fleet.url, engine, prompt, max_tokens=ANSWER_TOKENS)
            if answer.ending != "whole":
                raise RuntimeError(f"{route}: the answer ended as {answer.ending}")
            answer.was_alone = requests_finished(direct) == before + 1
            times[route].append(answer.first_s)
            await_saves(fleet, prompt)
            return answer

        def lone_hit(engine: str, prompt: list[int]) -> Answer:
            for _ in range(TRIES_TO_BE_ALONE):
                if (answer := timed("a local hit", engine, prompt)).was_alone:
                    return answer
            raise RuntimeError(f"{engine} had other requests at every try")

        def load(route: str, engine: str) -> None:
            nonlocal wrong, missed
            for prompt, hit in hits[route]:
                if len(times[route]) - shared[route] == trials:
                    break
                answer = timed(route, engine, prompt)
                is_loaded = answer.sources[LOADS[route]] == answer.cached == LOADED
                missed += not is_loaded
                shared[route] += not answer.was_alone
                if is_loaded and (found := fault_of_load(hit, answer, lone_hit(engine, prompt))):
                    wrong += 1
                    print(f"A load from {route} was wrong: {found}")

        engines.warm_up(fleet, TOKENS)
        hits = defaultdict(list)
        for route in [*LOADS] * prompts:
            prompt = token_ids(TOKENS)
            timed("a recompute", "engine-0", prompt)
            hits[route].append((prompt, lone_hit("engine-0", prompt)))
        load("a peer", "engine-1")
        fleet.engines["engine-0"].kill()
        eventually(lambda: "engine-0" not in holders(fleet, prompt), "its credit to end")
        load("the store, another engine's", "engine-1")
        fleet.engines["engine-0"].start()
        fleet.await_ready()
        engines.await_plugins(fleet)
        engines.warm_up(fleet, TOKENS)
        load("the store, restarted", "engine-0")
    for route, count in shared.items():
        if prompts - count < trials:
            raise RuntimeError(f"{count} loads from {route} shared a step, so too few were exact")
    recompute = median(times["a recompute"])
    print(f"{'First token from':<30}{'median':>8}{'least':>8}{'most':>8}{'sooner':>8}")
    for route, seconds in times.items():
        cells = "".join(f"{1000 * of(seconds):6.0f}ms" for of in (median, min, max))
        print(f"{route:<30}{cells}{recompute / median(seconds):7.1f}x")
    loads = 3 * trials + shared.total()
    print(f"Of {loads} loads, {wrong} were wrong and {missed} came from another source.")
    print(f"{shared.total()} may have shared a step with another request.")
    return {
        "first_token_ratio": round(min(recompute / median(times[it]) for it in LOADS), 2),
        "first_token_s": {route: round(median(it), 3) for route, it in times.items()},
        "missed_loads": missed,
        "shared_loads": shared.total(),
        "wrong": wrong,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true", help="three prompts a source, not seven")
    parser.add_argument("--ranks", type=int, choices=[1, 3], default=1, help="tensor parallelism")
    parser.add_argument("--tier", action="store_true", help="behind vLLM's host tier")
    print(json.dumps(measure(**vars(parser.parse_args()))))
