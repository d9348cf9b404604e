"""Writes a small model with random weights. Run it with vLLM's Python: KIND FOLDER TOKENIZER."""

import sys
from typing import Any

import torch
from safetensors.torch import save_file
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer

# Large weights make attention sharp, so that every block matters to the answer.
COMMON: dict[str, Any] = {"vocab_size": 49152, "hidden_size": 128, "intermediate_size": 256}
COMMON |= {"num_hidden_layers": 4, "num_attention_heads": 4, "num_key_value_heads": 2}
COMMON |= {"max_position_embeddings": 32768, "initializer_range": 0.08}
KINDS: dict[str, dict[str, Any]] = {
    "plain": {"model_type": "llama", "head_dim": 64},
    # A drafter for that.
    "eagle": {"model_type": "llama", "head_dim": 64, "num_hidden_layers": 1},
    # A token takes 144 KiB in 16 bits, as in a model of eight billion weights.
    "wide": {
        "model_type": "llama",
        "head_dim": 128,
        "num_hidden_layers": 36,
        "num_attention_heads": 8,
        "num_key_value_heads": 8,
    },
    "latent": {
        "model_type": "deepseek_v3",
        "num_key_value_heads": 4,
        "num_hidden_layers": 2,
        "q_lora_rank": 64,
        "first_k_dense_replace": 2,
    },
    "windows": {
        "model_type": "gemma3_text",
        "head_dim": 64,
        "num_hidden_layers": 5,
        "sliding_window": 256,
        "layer_types": [f"{it}_attention" for it in 2 * ["sliding", "full"] + ["sliding"]],
        "tie_word_embeddings": True,
    },
    "states": {
        "model_type": "qwen3_next",
        "head_dim": 256,
        "linear_num_key_heads": 2,
        "linear_num_value_heads": 2,
        "num_experts": 2,
        "num_experts_per_tok": 2,
        "moe_intermediate_size": 128,
        "shared_expert_intermediate_size": 128,
    },
}

if __name__ == "__main__":
    kind, folder, tokenizer = sys.argv[1:]
    torch.manual_seed(0)
    config = AutoConfig.for_model(**COMMON | KINDS[kind])
    model = AutoModelForCausalLM.from_config(config)
    model.save_pretrained(folder)
    if kind == "eagle":
        weights = {f"layers.{k}": v for k, v in model.model.layers.state_dict().items()}
        del weights["layers.0.input_layernorm.weight"]
        weights["fc.weight"] = 0.08 * torch.randn(config.hidden_size, 2 * config.hidden_size)
        save_file(weights, f"{folder}/model.safetensors")
    AutoTokenizer.from_pretrained(tokenizer).save_pretrained(folder)
