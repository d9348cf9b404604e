"""Times loads of 30,000 tokens at 144 KiB each on live vLLM, and how long they hold its steps.

The model is tiny and skips attention, which would take a CPU minutes. Two prompts take turns in an
engine that has room for one. It needs 10 GB of memory and as much disk.
"""

import contextlib
import json
import re
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import engines
import setups
from engines import ask, await_saves, token_ids
from live.fleet import Fleet

TOKENS, TOKEN_BYTES, REPEATS = 29_953, 144 << 10, 3


@contextlib.contextmanager
def busy(fleet: Fleet) -> Iterator[None]:
    is_over = threading.Event()

    def decode() -> None:
        while not is_over.is_set():
            ask(fleet.direct[0], fleet.model, [1], max_tokens=100, logprobs=None)

    with ThreadPoolExecutor() as pool:
        pool.submit(decode)
        try:
            yield
        finally:
            is_over.set()


def measure(fleet: Fleet, what: str, prompt: list[int]) -> None:
    log = fleet.engines["engine-0"].log
    known = len(log.read_text())
    answer, ended = ask(fleet.url, fleet.model, prompt, max_tokens=1), time.monotonic()
    holds = sorted(map(float, re.findall(r"held a step for ([\d.]+)", log.read_text()[known:])))
    await_saves(fleet, prompt)
    times = {"first_s": answer.first_s, "saved_after_s": time.monotonic() - ended}
    result = {"what": what, "cached": answer.cached, "longest_holds_s": holds[-3:]}
    print(json.dumps(result | {name: round(it, 2) for name, it in times.items()}), flush=True)


def take_turns(fleet: Fleet) -> None:
    first, second = (token_ids(TOKENS) for _ in range(2))
    for steps in [["cold"]] + [["load", "hit"]] * REPEATS:
        for what in steps:
            measure(fleet, f"{what}, idle", first)
        with busy(fleet):
            for what in steps:
                measure(fleet, f"{what}, busy", second)


def main() -> None:
    parser = setups.parser(__doc__)
    parser.add_argument("--in-steps", action="store_true", help="copy as on CUDA")
    args = parser.parse_args()
    programs = args.programs or engines.environment()
    model = setups.tiny_model(programs, "wide", args.tokenizer)
    flags = [
        setups.HALF,
        "--max-model-len=30208",
        f"--kv-cache-memory-bytes={33_280 * TOKEN_BYTES}",
    ]
    vllm = [f"{programs}/python", str(Path(__file__).with_name("without_attention.py"))]
    command = setups.command(vllm, model, 0, setups.plugin_with(not args.in_steps), *flags)
    with engines.running([command], 1, model, max_wait_s=120) as fleet:
        take_turns(fleet)


if __name__ == "__main__":
    main()
