"""The `vllm` command for a CPU, whose attention fills the cache but never reads it."""

import torch
from vllm.entrypoints.cli.main import main

torch.ops._C.cpu_attention_with_kv_cache = lambda query, keys, values, output, *_: output.zero_()

if __name__ == "__main__":
    main()
