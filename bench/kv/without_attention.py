"""The `vllm` command for a CPU, whose attention fills the cache but never reads it.

It prints each call of the plug-in that holds up a step for over a millisecond.
"""

import time
from collections.abc import Callable
from typing import Any

import torch
from quillpath_vllm import QuillpathConnector
from vllm.entrypoints.cli.main import main

CALLS = ["get_num_new_matched_tokens", "build_connector_meta", "update_connector_output"]
CALLS += ["bind_connector_metadata", "start_load_kv", "wait_for_save"]


def timed(call: Callable[..., Any]) -> Callable[..., Any]:
    def run(*arguments: Any, **options: Any) -> Any:
        began, result = time.monotonic(), call(*arguments, **options)
        if (took := time.monotonic() - began) > 0.001:
            print(f"{call.__name__} held a step for {took:.4f}", flush=True)
        return result

    return run


for name in CALLS:
    setattr(QuillpathConnector, name, timed(getattr(QuillpathConnector, name)))
torch.ops._C.cpu_attention_with_kv_cache = lambda query, keys, values, output, *_: output.zero_()

if __name__ == "__main__":
    main()
