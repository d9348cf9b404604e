"""What a perfect router would hold of a trace of sessions, on the `chunked-2x` engines.

It has all engines' memory as one cache that evicts in order of use, as each engine does, and an
idle engine for every request. Prints the shares of turns that would still break the limits.
"""

import argparse
import json
from collections import OrderedDict
from pathlib import Path

PAGE = 256
MEMORY_PAGES = 200_000 * 16 // PAGE
STEP_S, STEP_TOKENS, TOKEN_S, ATTENTION_S = 0.008, 1024, 1 / 38_600, 0.485e-9
COMPUTE_PACE, STORE_PACE = 15_000, 75_000


def pages(segments: list[list[int]]) -> list[int]:
    """A name for each whole page, which covers everything before it."""
    names: list[int] = []
    before = end = 0
    for segment, tokens in segments:
        end += tokens
        names += [hash((before, segment, page)) for page in range(len(names), end // PAGE)]
        before = hash((before, segment, tokens))
    return names


def compute_s(start: int, end: int) -> float:
    per_token = STEP_S / STEP_TOKENS + TOKEN_S + ATTENTION_S * (start + end) / 2
    return STEP_S + (end - start) * per_token


def extra_waits(trace: Path, workers: int) -> list[tuple[float, float]]:
    """Those of each timed turn, without a store and with one."""
    cache: OrderedDict[int, None] = OrderedDict()
    seen: set[int] = set()
    waits = []
    for request in map(json.loads, trace.read_text().splitlines()):
        names = pages(request["segments"])
        tokens = sum(count for _, count in request["segments"])
        held, known = (PAGE * sum(name in it for name in names) for it in (cache, seen))
        allowed = (tokens - known) / COMPUTE_PACE
        if not request.get("warmup"):
            loading = (known - held) / STORE_PACE + compute_s(known, tokens)
            waits.append((compute_s(held, tokens) - allowed, loading - allowed))
        seen.update(names)
        for name in reversed(names):
            cache[name] = cache.pop(name, None)
        while len(cache) > workers * MEMORY_PAGES:
            cache.popitem(last=False)
    return waits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("traces", type=Path, nargs="+")
    args = parser.parse_args()
    print("Turns over 0.5 s (limit 10%) and over 3 s (limit 1%), without a store and with one")
    for trace in args.traces:
        stores = zip(*extra_waits(trace, args.workers), strict=True)
        shares = [sum(w > limit for w in it) / len(it) for it in stores for limit in (0.5, 3)]
        print(f"{trace.stem:20}", *(f"{share:7.1%}" for share in shares))


if __name__ == "__main__":
    main()
