"""Checks on live vLLM that each kind of cache gives a full recompute's answers from loaded blocks.

Clients ask two engines about documents that exceed their memory. Each set-up also shows how far a
wrong first or last block would move an answer, and no answer may move by a tenth of that.
"""

import argparse
import json
import random
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import engines
import peers
from cluster import ROOT, eventually, request
from engines import Answer, ask, await_saves, drift, metric, token_ids, total
from live.fleet import Fleet

DOCUMENTS, DOCUMENT_TOKENS, ENGINE_TOKENS, CLIENTS, REQUESTS = 6, 1280, 4096, 3, 48
EXACT, HALF, ASYNC = "--dtype=float32", "--dtype=bfloat16", "--async-scheduling"
# In 16 bits, a step that is shared rounds differently.
ALONE = "--max-num-seqs=1"
SETUPS = {
    "plain": ["plain", EXACT],
    "in-steps": ["plain", EXACT],
    "async": ["plain", EXACT, ASYNC],
    "fp8": ["plain", HALF, ALONE, "--kv-cache-dtype=fp8"],
    "fp8_e5m2": ["plain", HALF, ALONE, "--kv-cache-dtype=fp8_e5m2"],
    "latent": ["latent", EXACT, ALONE, ASYNC],
    "tensor-parallel": ["plain", EXACT, "--tensor-parallel-size=2"],
    "data-parallel": ["plain", EXACT, "--data-parallel-size=2", "--api-server-count=1"],
    "windows": ["windows", EXACT, "--num-gpu-blocks-override=56"],
    "states": ["states", HALF, ALONE, "--num-gpu-blocks-override=48"],
}
# These need `--tier`.
DRAFTING = '--speculative-config={{"num_speculative_tokens": 2, "method": {}}}'
TIER_SETUPS = {
    "ngram": ["plain", EXACT, DRAFTING.format('"ngram", "prompt_lookup_max": 3')],
    # On a CPU, vLLM 0.32 itself gives other texts when it drafts for several requests in a step.
    "eagle": [
        "plain",
        EXACT,
        ALONE,
        DRAFTING.format(f'"eagle", "model": "{peers.FOLDER}/tiny-eagle"'),
    ],
}
# A host tier with room for a few documents.
HOST_BYTES = defaultdict(lambda: 16 << 20, states=12 << 20, fp8=4 << 20, fp8_e5m2=4 << 20)


def tiny_model(programs: Path, kind: str, tokenizer: Path | None) -> Path:
    if not (folder := peers.FOLDER / f"tiny-{kind}").joinpath("tokenizer.json").exists():
        tokenizer = tokenizer or engines.model_folder()
        script = Path(__file__).with_name("tiny_models.py")
        subprocess.run([programs / "python", script, kind, folder, tokenizer], check=True)
    return folder


def command(
    vllm: list[str], model: Path, number: int, plugin: dict[str, Any], *flags: str
) -> list[str]:
    env = [*engines.SETTINGS, f"PYTHONPATH={ROOT}/plugins/vllm", "VLLM_TARGET_DEVICE=cpu"]
    env += ["VLLM_CPU_OMP_THREADS_BIND=nobind", "OMP_NUM_THREADS=1", "TORCHDYNAMO_DISABLE=1"]
    # Each rank wants a NUMA node of its own.
    if any("parallel-size" in it for it in flags):
        env += ["VLLM_CPU_SIM_MULTI_NUMA=1", "VLLM_CPU_OMP_THREADS_BIND=auto"]
        env += ["VLLM_CPU_NUM_OF_RESERVED_CPU=0"]
    serve = [*vllm, "serve", str(model), "--host=127.0.0.1", "--port={port}"]
    serve += ["--enforce-eager", "--enable-prompt-tokens-details", "--max-model-len=1536"]
    serve += ["--kv-cache-memory-bytes=200000000", f"--kv-transfer-config={json.dumps(plugin)}"]
    return ["env", *env, *serve, *flags, "--served-model-name", "small", f"engine-{number}"]


def plugin_with(copy_beside_steps: bool) -> dict[str, Any]:
    settings = {"socket": "{socket}", "copy_beside_steps": copy_beside_steps}
    return engines.PLUGIN | {"kv_connector_extra_config": settings}


def directly(fleet: Fleet, prompt: list[int], salt: str) -> Answer:
    """Without a bridge, no block is moved."""
    return ask(fleet.direct[0], fleet.model, prompt, cache_salt=salt)


def check(fleet: Fleet) -> dict[str, object]:
    if any(metric(it, "bridge_plugin_declined") for it in fleet.bridges.values()):
        return {"passed": False, "log": fleet.bridges["engine-0"].log.read_text()[-600:]}
    # One token after a hit would be decoded, and on a CPU latent attention decodes differently.
    prompts = [token_ids(DOCUMENT_TOKENS + 4) for _ in range(DOCUMENTS)]
    expected, hits = zip(
        *([directly(fleet, it, "own") for _ in range(2)] for it in prompts), strict=True
    )
    misled = [
        drift(
            expected[0],
            directly(fleet, [*prompt[:at], *token_ids(128), *prompt[at + 128 :]], str(at)),
        )
        for prompt in prompts[:1]
        for at in (0, DOCUMENT_TOKENS - 128)
    ]
    for prompt in prompts:
        ask(fleet.url, "engine-0", prompt)
        await_saves(fleet, prompt)

    def put(number: int) -> Answer:
        return ask(fleet.url, random.choice(list(fleet.engines)), prompts[number])

    numbers = random.choices(range(DOCUMENTS), k=REQUESTS)
    with ThreadPoolExecutor(CLIENTS) as pool:
        pairs = [(expected[n], it) for n, it in zip(numbers, pool.map(put, numbers), strict=True)]
    pages = (f"{url}/metrics" for url in fleet.direct)
    for page in pages:
        await_free_memory(page)
    tokens = sum((Counter(answer.sources) for _, answer in pairs), Counter[str]())
    most = max(drift(*it) for it in pairs)
    return {
        "passed": most < min(misled) / 10 and tokens["store"] > REQUESTS * DOCUMENT_TOKENS / 5,
        "most_drift": round(most, 6),
        "from_own_hit": round(
            max(drift(hits[n], it[1]) for n, it in zip(numbers, pairs, strict=True)), 6
        ),
        "wrong_block": [round(it, 3) for it in misled],
        "same_text": sum(right.text == answer.text for right, answer in pairs),
        "tokens": tokens,
    }


def await_free_memory(page: str) -> None:
    eventually(lambda: not total(request(page).text, "vllm:kv_cache_usage_perc"), "free memory")


def parser(description: str) -> argparse.ArgumentParser:
    flags = argparse.ArgumentParser(description=description)
    flags.add_argument("--programs", type=Path, help="the bin folder of another vLLM")
    flags.add_argument("--tokenizer", type=Path, help=f"a folder with {engines.MODEL}'s")
    return flags


def main() -> None:
    options = parser(__doc__)
    options.add_argument("setups", nargs="*", help=f"any of {', '.join(SETUPS | TIER_SETUPS)}")
    options.add_argument("--tier", action="store_true", help="behind vLLM's host tier")
    args, failed = options.parse_args(), False
    programs = args.programs or engines.environment()
    setups = SETUPS | TIER_SETUPS if args.tier else SETUPS
    for name in args.setups or setups:
        kind, *flags = setups[name]
        if name == "eagle":
            tiny_model(programs, name, args.tokenizer)
        model = tiny_model(programs, kind, args.tokenizer)
        blocks = ENGINE_TOKENS // (16 if kind == "latent" else 128)
        flags = [f"--num-gpu-blocks-override={blocks}", *flags]
        plugin = engines.tier(HOST_BYTES[name]) if args.tier else plugin_with(name != "in-steps")
        vllm = engines.vllm_for(plugin, programs)
        if ASYNC in flags and not args.tier:
            vllm = [f"{programs}/python", str(Path(__file__).with_name("as_on_gpu.py"))]
        commands = [command(vllm, model, n, plugin, *flags) for n in (0, 1)]
        with engines.running(commands, 1, model, max_wait_s=120) as fleet:
            result = check(fleet)
        print(json.dumps({"setup": name} | result), flush=True)
        failed |= not result["passed"]
    sys.exit(failed)


if __name__ == "__main__":
    main()
