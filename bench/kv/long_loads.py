"""Times loads of 30,000 tokens at 144 KiB each on live vLLM, and the pauses in another answer.

The model is tiny and skips attention, which would take a CPU minutes. Two prompts take turns in an
engine that has room for one. It needs 10 GB of memory and as much disk.
"""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import engines
import setups
from engines import Answer, ask, await_saves, token_ids
from live.fleet import Fleet

TOKENS, TOKEN_BYTES, REPEATS = 29_953, 144 << 10, 3


def beside_an_answer(fleet: Fleet, prompt: list[int]) -> tuple[Answer, float]:
    """The prompt's answer, and the longest wait between another's tokens meanwhile."""
    is_over = threading.Event()

    def bystander() -> float:
        longest = 0.0
        while not is_over.is_set():
            answer = ask(fleet.direct[0], fleet.model, [1], max_tokens=100, logprobs=None)
            longest = max(longest, answer.longest_pause_s)
        return longest

    with ThreadPoolExecutor() as pool:
        pause = pool.submit(bystander)
        time.sleep(0.5)
        answer = ask(fleet.url, fleet.model, prompt, max_tokens=1)
        is_over.set()
        return answer, pause.result()


def measure(fleet: Fleet) -> None:
    def report(what: str, answer: Answer, **seconds: float) -> None:
        times = {name: round(it, 3) for name, it in ({"first_s": answer.first_s} | seconds).items()}
        print(json.dumps({"what": what, "cached": answer.cached} | times), flush=True)

    prompts = [token_ids(TOKENS) for _ in range(2)]
    for prompt in prompts:
        answer, ended = ask(fleet.url, fleet.model, prompt, max_tokens=1), time.monotonic()
        await_saves(fleet, prompt)
        report("cold", answer, saved_after_s=time.monotonic() - ended)
    for _ in range(REPEATS):
        report("load, idle", ask(fleet.url, fleet.model, prompts[0], max_tokens=1))
        report("hit, idle", ask(fleet.url, fleet.model, prompts[0], max_tokens=1))
        for what in "load, busy", "hit, busy":
            answer, pause = beside_an_answer(fleet, prompts[1])
            report(what, answer, longest_pause_s=pause)


def main() -> None:
    parser = setups.parser(__doc__)
    parser.add_argument("--in-steps", action="store_true", help="copy as on CUDA")
    args = parser.parse_args()
    programs = args.programs or engines.environment()
    model = setups.tiny_model(programs, "wide", args.tokenizer)
    flags = [
        setups.HALF,
        "--max-model-len=30208",
        f"--kv-cache-memory-bytes={30_720 * TOKEN_BYTES}",
    ]
    vllm = [programs / "python", Path(__file__).with_name("without_attention.py")]
    command = setups.command(vllm, model, 0, *flags, copy_beside_steps=not args.in_steps)
    with engines.running([command], 1, model, max_wait_s=120) as fleet:
        measure(fleet)


if __name__ == "__main__":
    main()
