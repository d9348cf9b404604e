"""Checks on live vLLM that a prefiller loads from the store, and that its decoder answers rightly.

Both engines have NIXL's connector beside the plug-in, and the prefiller's memory is too small. They
need vLLM 0.36, given by --programs.
"""

import json
import sys

import engines
import setups
from engines import ask, await_saves, drift, metric, token_ids
from live.fleet import free_port
from setups import DOCUMENT_TOKENS, DOCUMENTS, ENGINE_TOKENS, EXACT, HOST_BYTES, directly


def main() -> None:
    args = setups.parser(__doc__).parse_args()
    programs = args.programs or engines.environment("nixl")
    model, tier = (
        setups.tiny_model(programs, "plain", args.tokenizer),
        engines.tier(HOST_BYTES["plain"]),
    )
    nixl = {"kv_connector": "NixlConnector", "kv_role": "kv_both", "kv_buffer_device": "cpu"}
    both: dict[str, object] = {"kv_connector": "MultiConnector", "kv_role": "kv_both"}
    both["kv_connector_extra_config"] = {"connectors": [nixl, tier]}
    vllm, flags = (
        engines.vllm_for(tier, programs),
        [f"--num-gpu-blocks-override={ENGINE_TOKENS // 128}", EXACT],
    )
    network = [
        "env",
        "UCX_TLS=tcp,self",
        "UCX_NET_DEVICES=lo",
        "VLLM_NIXL_SIDE_CHANNEL_HOST=127.0.0.1",
    ]
    commands = [
        [
            *network,
            f"VLLM_NIXL_SIDE_CHANNEL_PORT={free_port()}",
            *setups.command(vllm, model, n, both, *flags),
        ]
        for n in (0, 1)
    ]
    roles = [[f"--engine-role={it}", "--trust-engine-cache"] for it in ("prefill", "decode")]
    with engines.running(commands, 1, model, 120, roles) as fleet:
        prompts = [token_ids(DOCUMENT_TOKENS + 4) for _ in range(DOCUMENTS)]
        expected = [directly(fleet, it, "own") for it in prompts]
        for prompt in prompts:
            ask(fleet.url, fleet.model, prompt)
            await_saves(fleet, prompt)
        answers = [ask(fleet.url, fleet.model, it) for it in prompts]
        prefiller, decoder = fleet.bridges.values()
        result = {
            "most_drift": max(map(drift, expected, answers)),
            "same_text": sum(a.text == b.text for a, b in zip(expected, answers, strict=True)),
            "loaded_by_prefiller": metric(prefiller, "bridge_loaded_blocks"),
            "saved_by_decoder": metric(decoder, "bridge_saved_blocks"),
            "tickets_used": metric(decoder, 'bridge_tickets_total{outcome="used"}'),
        }
    print(json.dumps(result))
    is_right = result["most_drift"] < 0.001 and not result["saved_by_decoder"]
    sys.exit(not (is_right and result["loaded_by_prefiller"] and result["tickets_used"]))


if __name__ == "__main__":
    main()
