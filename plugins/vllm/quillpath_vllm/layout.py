"""Which engines' blocks can be moved, and what decides their bytes."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch
import vllm
from vllm import envs

from .groups import Group, any_set, groups_of, view_pages
from .untested import Untested, decline_any

UNQUANTISED = ("auto", "bfloat16", "float16")
ENCODINGS = (*UNQUANTISED, "fp8", "fp8_e4m3", "fp8_e5m2")
# Classes of attention and kinds of state whose pages have been seen to hold all that a hit needs.
LAYERS = ("Attention", "MLAAttention", "GDN_ATTN")
SCALES = ("_q_scale", "_k_scale", "_v_scale")
# Other loaders make weights up, or get them from somewhere else.
FILE_LOADERS = ("auto", "hf", "safetensors", "fastsafetensors", "pt", "mistral")
# How the flags of vector and matrix instructions begin, in x86's and Arm's lines of /proc/cpuinfo.
INSTRUCTION_SETS = {
    "flags": ("sse", "ssse", "avx", "amx", "fma", "f16c"),
    "Features": ("fp", "asimd", "sve", "sme", "bf16", "ebf16", "i8mm", "f8"),
}


@dataclass
class Layout:
    groups: list[Group]
    # For each group, its bytes by block and layer.
    views: list[list[Any]]
    block_tokens: int
    identity: str
    # The same, but for what a new kernel may change.
    lasting_identity: str


def describe(config: Any, cache: Any, layers: dict[str, Any]) -> Layout:
    try:
        check(config, cache, layers)
        caching = config.cache_config
        untested = {
            f"a KV cache in {caching.cache_dtype}": caching.cache_dtype not in ENCODINGS,
            "windows in another encoding": any_set(caching, "sliding_window_cache_dtype"),
            "speculative decoding": config.speculative_config is not None,
        }
        decline_any(untested)
        groups = groups_of(cache)
        for name, spec in (it for group in groups for it in group.specs.items()):
            _check_layer(config.compilation_config.static_forward_context[name], spec)
        pages = [view_pages(group, layers, cache.num_blocks) for group in groups]
        views, facts = [it[0] for it in pages], _first_facts(config, cache, groups[0], layers)
        if not _is_plain(config, groups, views):
            facts |= _further_facts(config, groups, [it[1] for it in pages])
        lasting = facts | {"hardware": _instruction_sets(facts["hardware"])}
        identities = (json.dumps(it, default=str) for it in (facts, lasting))
        return Layout(groups, views, cache.hash_block_size, *identities)
    except AttributeError as error:
        raise Untested(f"vLLM {vllm.__version__} ({error})") from error


def identify(
    config: Any, cache: Any, layers: dict[str, Any], groups: list[Group], more: Any
) -> str:
    """The identity of a cache whose pages vLLM copies itself."""
    facts = _first_facts(config, cache, groups[0], layers)
    facts |= _further_facts(config, groups, [list(it.specs) for it in groups])
    facts["hardware"] = _instruction_sets(facts["hardware"])
    return json.dumps([facts, more], default=str)


def check(config: Any, cache: Any, layers: dict[str, Any]) -> None:
    """Declines what is unsafe whoever copies the pages."""
    parallel, model = config.parallel_config, config.model_config
    caching, is_on_cpu = config.cache_config, any(it.device.type == "cpu" for it in layers.values())
    contexts = parallel.prefill_context_parallel_size, parallel.decode_context_parallel_size
    is_local = parallel.distributed_executor_backend in ("uni", "mp") and parallel.nnodes == 1
    scheduler, load_format = config.scheduler_config, config.load_config.load_format
    is_stock_worker = parallel.worker_cls.startswith("vllm.") and not parallel.worker_extension_cls
    outputs = getattr(config, "aux_output_config", model)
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
        # A dense model's ranks are not told of each other.
        "experts that data-parallel ranks share": parallel.data_parallel_size != 1,
        "elastic expert parallelism": any_set(parallel, "enable_elastic_ep"),
        # The engine keeps each token's experts beside its block, and a loaded block has none.
        "--enable-return-routed-experts": any_set(outputs, "enable_return_routed_experts"),
        "context parallelism": max(contexts) > 1,
        "a worker on another host": not is_local,
        "a model without a KV cache": not cache.kv_cache_groups,
        "states that are replayed": any_set(caching, "use_replayssm"),
        "weights that are updated in place": config.weight_transfer_config is not None,
        "an engine without prefix caching": not caching.enable_prefix_caching,
        # Its kernels apply the last adapter to a base request that shares a step with one.
        "adapters on a CPU (--enable-lora)": config.lora_config is not None and is_on_cpu,
    }
    decline_any(untested)


def _check_layer(module: Any, spec: Any) -> None:
    kind = spec.mamba_type.name if hasattr(spec, "mamba_type") else type(module).__name__
    # A checkpoint may choose this for each layer.
    encoding = getattr(module, "kv_cache_dtype", "auto")
    decline_any({f"layers of the kind {kind}": kind not in LAYERS})
    untested = {
        "sparse attention": module.get_attn_backend().is_sparse(),
        f"a KV cache in {encoding}": encoding not in ENCODINGS,
    }
    decline_any(untested)


def _is_plain(config: Any, groups: list[Group], views: list[list[Any]]) -> bool:
    """Whether the first facts say all. Stored blocks of such caches are named by those alone."""
    spec, *others = (spec for group in groups for spec in group.specs.values())
    return (
        type(spec).__name__ == "FullAttentionSpec"
        and all(other == spec for other in others)
        and len(views[0]) == 1
        and config.cache_config.cache_dtype in UNQUANTISED
    )


def _first_facts(config: Any, cache: Any, group: Group, layers: dict[str, Any]) -> dict[str, Any]:
    """What decides a block's bytes, apart from its tokens and the files of weights. Any change here
    puts stored blocks out of reach."""
    name, spec = next(iter(group.specs.items()))
    model, layer = config.model_config, layers[name]
    attention = config.compilation_config.static_forward_context[name]
    return {
        "vllm": vllm.__version__,
        "model": {**model.hf_config.to_dict(), "_name_or_path": None},
        "implementation": [model.model_impl, model.runner_type, model.convert_type],
        # One folder may hold weights in several formats.
        "loader": [config.load_config.load_format, config.load_config.model_loader_extra_config],
        "options": [config.additional_config, config.cache_config.kv_sharing_fast_prefill],
        # Some models choose their rotary scaling by it.
        "window": model.max_model_len,
        "dtype": [model.dtype, model.quantization, model.quantization_config, layer.dtype],
        "backend": attention.get_attn_backend().get_name(),
        "hardware": _hardware(layer.device),
        "page": [spec, cache.kv_cache_layout, layer.shape[1:]],
        "rank": config.parallel_config.rank,
    }


def _further_facts(config: Any, groups: list[Group], orders: list[list[str]]) -> dict[str, Any]:
    modules, parallel = config.compilation_config.static_forward_context, config.parallel_config

    def of_layer(name: str, spec: Any) -> list[Any]:
        scales = (getattr(modules[name], it, None) for it in SCALES)
        backend = modules[name].get_attn_backend().get_name()
        return [name, spec, backend, [it.tolist() for it in scales if it is not None]]

    return {
        # Both kinds of FP8 are bytes to PyTorch.
        "encoding": config.cache_config.cache_dtype,
        "groups": [
            [group.reach, [of_layer(name, group.specs[name]) for name in order]]
            for group, order in zip(groups, orders, strict=True)
        ],
        "states": [config.mamba_config, envs.VLLM_SSM_CONV_STATE_LAYOUT],
        "experts": parallel.enable_expert_parallel,
    }


def _hardware(device: Any) -> Any:
    """A backend may pack pages differently for each instruction set."""
    if device.type == "cuda":
        return torch.cuda.get_device_capability(device)
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    return next((line for line in lines if line.startswith(("flags", "Features"))), "")


def _instruction_sets(hardware: Any) -> Any:
    """A processor's other flags, such as its kernel's mitigations, decide no byte."""
    if not isinstance(hardware, str) or not hardware:
        return hardware
    name, _, flags = hardware.partition(":")
    return sorted(it for it in flags.split() if it.startswith(INSTRUCTION_SETS[name.strip()]))
