"""vLLM's cache groups, in one form for all of its releases, and where their pages lie.

A block of the cache belongs to one group, and is a page in each of that group's layers. A hybrid
model has a group of full attention, and others for its windows or recurrent states.
"""

import math
from dataclasses import dataclass
from typing import Any

import torch

from .untested import Untested, decline_any

# Up to 0.34 a layer's spec says how its blocks are kept. Since then its group's manager does.
KINDS = {
    "FullAttentionSpec": "full",
    "MLAAttentionSpec": "full",
    "SlidingWindowSpec": "window",
    "MambaSpec": "state",
    "AttentionSpec in FullAttentionManager": "full",
    "MLAAttentionSpec in FullAttentionManager": "full",
    "AttentionSpec in SlidingWindowManager": "window",
    "MambaSpec in MambaManager": "state",
}


@dataclass
class Group:
    number: int
    specs: dict[str, Any]
    # How many blocks before its end a hit needs. None stands for all.
    reach: int | None


def groups_of(cache: Any) -> list[Group]:
    """That of full attention comes first."""
    groups = [_group(*it, cache.hash_block_size) for it in enumerate(cache.kv_cache_groups)]
    if (full := sum(it.reach is None for it in groups)) != 1:
        raise Untested(f"a cache with {full} groups of full attention")
    return sorted(groups, key=lambda it: it.reach is not None)


def _group(number: int, group: Any, block_tokens: int) -> Group:
    manager, specs = getattr(group, "manager_config", None), specs_of(group)
    suffix = f" in {manager.manager_cls.__name__}" if manager else ""
    for spec in specs.values():
        name, policy = type(spec).__name__ + suffix, manager.params if manager else spec
        kind = KINDS.get(name)
        is_local = any_set(policy, "sliding_window", "attention_chunk_size")
        untested = {
            f"a cache of the kind {name}": kind is None,
            "windows that are kept as full attention": kind == "full" and is_local,
            "attention that is not causal": any_set(policy, "non_causal"),
            "windows that are replayed": any_set(policy, "bounded_replay", "rebuilt_by_replay"),
            "compressed attention": abs(getattr(spec, "tokens_per_state", 1)) != 1,
            "a cache that is partly in host memory": any_set(group, "host_resident"),
            "blocks that are hashed in parts": spec.block_size != block_tokens,
        }
        decline_any(untested)
    if kind == "window":
        return Group(number, specs, max(1, math.ceil((policy.sliding_window - 1) / block_tokens)))
    return Group(number, specs, 1 if kind == "state" else None)


def specs_of(group: Any) -> dict[str, Any]:
    """Each layer's, by its name."""
    if hasattr(group, "manager_config"):
        return dict(group.kv_cache_specs)
    alike = dict.fromkeys(group.layer_names, group.kv_cache_spec)
    return getattr(group.kv_cache_spec, "kv_cache_specs", alike)


def any_set(settings: Any, *names: str) -> bool:
    """For settings that only some releases have."""
    return any(getattr(settings, name, None) for name in names)


def view_pages(group: Group, layers: dict[str, Any], count: int) -> tuple[list[Any], list[str]]:
    """Tensors of bytes by block and layer, and their layers' names. Layers that are evenly spaced
    in one storage share a tensor, so that one call copies a block of them all."""
    by_storage: dict[tuple[int, int, int], dict[int, str]] = {}
    for name, spec in group.specs.items():
        layer = layers[name]
        key = layer.untyped_storage().data_ptr(), *measure(layer, spec, count)
        by_storage.setdefault(key, {})[layer.storage_offset() * layer.element_size()] = name
    views, names = [], []
    for (_, block_stride, page_bytes), placed in by_storage.items():
        starts = sorted(placed)
        stride = starts[1] - starts[0] if len(starts) > 1 else page_bytes
        if stride < page_bytes:
            raise Untested("a cache whose pages overlap")
        is_even = starts == list(range(starts[0], starts[-1] + 1, stride))
        for run in [starts] if is_even else [[start] for start in starts]:
            layer, shape = layers[placed[run[0]]], (count, len(run), page_bytes)
            view = torch.empty(0, dtype=torch.uint8, device=layer.device)
            views += [view.set_(layer.untyped_storage(), run[0], shape, (block_stride, stride, 1))]
        names += [placed[start] for start in starts]
    return views, names


def measure(layer: Any, spec: Any, count: int) -> tuple[int, int]:
    """The bytes from one block to the next, and in a page. Backends pack pages in their own ways,
    so only whole ones can be copied. Padding is left out, since it holds what other blocks left."""
    if layer.device.type not in ("cpu", "cuda"):
        raise Untested(f"the device {layer.device.type}")
    if len(layer) % count:
        raise Untested("a cache whose pages are split")
    # A backend may split each block into several of its own.
    pages, item = layer.unflatten(0, (count, -1)), layer.element_size()
    sizes = zip(pages.shape[1:], pages.stride()[1:], strict=True)
    extent = 1 + sum((size - 1) * stride for size, stride in sizes)
    is_whole = extent * item in (spec.page_size_bytes, spec.real_page_size_bytes)
    if not is_whole or extent != pages[0].numel():
        raise Untested("a cache whose pages are split")
    return layer.stride(0) * pages.shape[1] * item, extent * item
