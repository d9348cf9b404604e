"""Which caches can be moved, where their blocks lie, and what decides their bytes."""

import json
import re
from pathlib import Path
from typing import Any

import torch
import vllm
from vllm import envs

UNQUANTISED = ("auto", "bfloat16", "float16")
# Other loaders make weights up, or get them from somewhere else.
FILE_LOADERS = ("auto", "hf", "safetensors", "fastsafetensors", "pt", "mistral")


class Untested(Exception):
    """Names a set-up whose blocks are left alone."""


def describe(config: Any, cache: Any, layers: dict[str, Any]) -> tuple[Any, int, str]:
    """The cache as bytes by block and layer, a block's tokens, and the layout's identity."""
    try:
        _check(config, cache, layers)
        group = cache.kv_cache_groups[0]
        spec, tensors = group.kv_cache_spec, [layers[name] for name in group.layer_names]
        blocks = view_blocks(tensors, cache.num_blocks, spec.page_size_bytes)
        return blocks, spec.block_size, _identity(config, cache, tensors[0])
    except AttributeError as error:
        raise Untested(f"vLLM {vllm.__version__} ({error})") from error


def _check(config: Any, cache: Any, layers: dict[str, Any]) -> None:
    parallel, model = config.parallel_config, config.model_config
    specs = [group.kv_cache_spec for group in cache.kv_cache_groups]
    contexts = parallel.prefill_context_parallel_size, parallel.decode_context_parallel_size
    is_local = parallel.distributed_executor_backend in ("uni", "mp") and parallel.nnodes == 1
    # Each rank of a dense model is told that it is the only one.
    is_a_rank = re.search(r"_dp\d+$", config.kv_transfer_config.engine_id) is not None
    scheduler, load_format = config.scheduler_config, config.load_config.load_format
    is_stock_worker = parallel.worker_cls.startswith("vllm.") and not parallel.worker_extension_cls
    untested = {
        # It can replace the weights at any time, and its resets fail while blocks are being saved.
        "development mode (VLLM_SERVER_DEV_MODE)": envs.VLLM_SERVER_DEV_MODE,
        "another worker or an extension of it": not is_stock_worker,
        # These may pre-empt a request whose blocks already count as cached, and are not computed.
        f"the scheduling policy {scheduler.policy}": scheduler.policy != "fcfs",
        "another scheduler": scheduler.scheduler_cls is not None,
        "remote code": model.trust_remote_code,
        "another class of model": model.model_class_overrides,
        f"the load format {load_format}": load_format not in FILE_LOADERS,
        "weights that lie apart from their model": model.model_weights,
        "pipeline parallelism": parallel.pipeline_parallel_size > 1,
        "data parallelism": parallel.data_parallel_size > 1 or is_a_rank,
        "context parallelism": max(contexts) > 1,
        "a worker on another host": not is_local,
        "a hybrid model": len(specs) > 1,
        "a model without a KV cache": not specs,
        "multi-head latent attention": model.use_mla,
        "a quantised KV cache": config.cache_config.cache_dtype not in UNQUANTISED,
        "speculative decoding": config.speculative_config is not None,
        "weights that are updated in place": config.weight_transfer_config is not None,
        "an engine without prefix caching": not config.cache_config.enable_prefix_caching,
    }
    if names := [name for name, applies in untested.items() if applies]:
        raise Untested(", ".join(names))
    spec = specs[0]
    if type(spec).__name__ != "FullAttentionSpec":
        raise Untested(f"a cache of the kind {type(spec).__name__}")
    if spec.sliding_window or spec.attention_chunk_size or spec.non_causal:
        raise Untested("attention that is windowed or not causal")
    if cache.hash_block_size != spec.block_size:
        raise Untested("blocks that are hashed in parts")
    # vLLM's kernels for CPUs apply the last adapter to a base request that shares a step with one.
    if config.lora_config is not None and any(it.device.type == "cpu" for it in layers.values()):
        raise Untested("adapters on a CPU (--enable-lora)")


def view_blocks(layers: list[Any], count: int, page_bytes: int) -> Any:
    """One tensor of bytes, by block and layer. Backends pack pages in their own ways, so only whole
    pages can be copied."""
    first, item = layers[0], layers[0].element_size()
    starts = sorted({layer.storage_offset() * item for layer in layers})
    layer_stride = starts[1] - starts[0] if len(starts) > 1 else page_bytes
    # A backend may split each block into several of its own.
    pages = first.unflatten(0, (count, -1))
    extent = 1 + sum(
        (n - 1) * by for n, by in zip(pages.shape[1:], pages.stride()[1:], strict=True)
    )
    if first.device.type not in ("cpu", "cuda"):
        raise Untested(f"the device {first.device.type}")
    if (
        extent * item != page_bytes
        or starts != list(range(starts[0], starts[-1] + 1, layer_stride))
        or len({(it.untyped_storage().data_ptr(), it.shape, it.stride()) for it in layers}) > 1
    ):
        raise Untested("a cache whose pages are split or unevenly spaced")
    return torch.empty(0, dtype=torch.uint8, device=first.device).set_(
        first.untyped_storage(),
        starts[0],
        (count, len(starts), page_bytes),
        (first.stride(0) * pages.shape[1] * item, layer_stride, 1),
    )


def _identity(config: Any, cache: Any, layer: Any) -> str:
    """All that decides a block's bytes, apart from its tokens and the files of weights."""
    model, group = config.model_config, cache.kv_cache_groups[0]
    attention = config.compilation_config.static_forward_context[group.layer_names[0]]
    facts = {
        "vllm": vllm.__version__,
        "model": {**model.hf_config.to_dict(), "_name_or_path": None},
        "implementation": [model.model_impl, model.runner_type, model.convert_type],
        # One folder may hold weights in several formats.
        "loader": [config.load_config.load_format, config.load_config.model_loader_extra_config],
        "options": [config.additional_config, config.cache_config.kv_sharing_fast_prefill],
        # Some models choose their rotary scaling by it.
        "window": model.max_model_len,
        "dtype": [model.dtype, model.quantization, model.quantization_config, layer.dtype],
        "backend": attention.attn_backend.get_name(),
        "hardware": _hardware(layer.device),
        "page": [group.kv_cache_spec, cache.kv_cache_layout, layer.shape[1:]],
        "rank": config.parallel_config.rank,
    }
    return json.dumps(facts, default=str)


def _hardware(device: Any) -> Any:
    """A backend may pack pages differently for each instruction set."""
    if device.type == "cuda":
        return torch.cuda.get_device_capability(device)
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    return next((line for line in lines if line.startswith(("flags", "Features"))), "")
