"""The plug-in's copies and identities, on caches that vLLM's own classes lay out.

It needs vLLM's environment, and uses a GPU if there is one:

    PYTHONPATH=plugins/vllm pytest --noconftest tests/vllm_pages.py
"""

import contextlib
import time
from dataclasses import replace
from types import SimpleNamespace as Fields
from unittest import mock

import pytest
import torch
from quillpath_vllm import copier, layout, staging
from quillpath_vllm.groups import groups_of, view_pages
from quillpath_vllm.untested import Untested
from vllm.v1 import kv_cache_interface as caches
from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager

BLOCKS, TOKENS, NAMES = 12, 32, ["a", "b", "c"]
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
Full = getattr(caches, "FullAttentionSpec", caches.AttentionSpec)
SPECS = {
    "plain": Full(block_size=TOKENS, num_kv_heads=4, head_size=64, dtype=torch.bfloat16),
    "fp8": Full(block_size=TOKENS, num_kv_heads=4, head_size=64, dtype=torch.uint8),
    "latent": caches.MLAAttentionSpec(
        block_size=TOKENS, num_kv_heads=1, head_size=576, dtype=torch.bfloat16
    ),
}
SPECS["padded"] = replace(SPECS["latent"], page_size_padded=40960)


def configured(spec):
    if hasattr(caches, "ManagerConfig"):
        manager = caches.ManagerConfig(FullAttentionManager, FullAttentionManager.Params())
        group = caches.KVCacheGroup(dict.fromkeys(NAMES, spec), manager, TOKENS)
    else:
        group = caches.KVCacheGroupSpec(NAMES, spec)
    return caches.KVCacheConfig(BLOCKS, [], [group], hash_block_size=TOKENS)


def random_layers(spec, order="LBNHC", is_extensible=False, kernel_tokens=None):
    """An extensible cache has a storage for each layer."""
    order, page, layers = caches.KVCacheLayout[order], spec.page_size_bytes, {}
    for names in [[it] for it in NAMES] if is_extensible else [NAMES]:
        size = len(names) * BLOCKS * page
        strides = (page, len(names) * page) if order.name[0] == "B" else (BLOCKS * page, page)
        raw = torch.randint(-128, 128, (size,), dtype=torch.int8, device=DEVICE)
        tensor = caches.KVCacheTensor(
            size, names, *(strides if "H" not in order.name[:2] else (None, None))
        )
        views = caches.create_kv_cache_views(raw, spec, BLOCKS, order, tensor, kernel_tokens)
        layers |= dict(zip(names, views, strict=True))
    return layers


def contents(layers):
    """Bytes by block, as the model's kernels address them."""
    return torch.cat([it.view(torch.uint8).reshape(BLOCKS, -1) for it in layers.values()], 1)


def laid_out(spec, layers):
    (group,) = groups = groups_of(configured(spec))
    return layout.Layout(groups, [view_pages(group, layers, BLOCKS)[0]], TOKENS, "", "")


def allocate(found, ranks):
    return staging.allocate(ranks * staging.part_bytes(found), BLOCKS, {})


@pytest.fixture(params=["beside steps", "in steps", "as on a device"])
def copy(request):
    def copy(found, memory, job):
        staged = staging.Staging(found, memory, 1, 2)
        is_beside = request.param == "beside steps"
        if request.param == "as on a device" or DEVICE != "cpu":
            place = copier.OnDevice(staged, is_beside)
        else:
            place = copier.OnHost(staged)
        place.batch = 2
        kept.append(it := copier.Copier(place, is_beside))
        it.begin_step([job])
        while not it.end_step():
            it.begin_step([])

    is_faked = request.param == "as on a device" and DEVICE == "cpu"
    kept = request.session.stash.setdefault("pinned memory", [])
    with mock.patch.object(torch, "cuda") if is_faked else contextlib.nullcontext():
        yield copy


@pytest.mark.parametrize("kind", SPECS)
@pytest.mark.parametrize(
    "shape",
    [["LBNHC"], ["LBHNC"], ["BLNHC"], ["BLHNC"], ["LBNHC", True], ["LBHNC", True, 16]],
    ids=str,
)
def test_a_load_changes_every_byte_of_its_blocks_and_no_other(copy, kind, shape):
    if kind == "padded" and shape[2:]:
        pytest.skip("padding within a page is declined")
    giver, taker = (random_layers(SPECS[kind], *shape) for _ in range(2))
    expected = contents(taker)
    expected[[0, 11, 4]] = contents(giver)[[11, 0, 5]]
    source, target = (laid_out(SPECS[kind], it) for it in (giver, taker))
    memory = allocate(source, 2)
    copy(source, memory, copier.Job(0, 0, False, [(2, 11), (0, 0), (3, 5)]))
    copy(target, memory, copier.Job(1, 0, True, [(2, 0), (0, 11), (3, 4)]))
    assert torch.equal(contents(taker), expected)
    assert staging.part_bytes(source) == expected.shape[1]


@pytest.mark.parametrize("order", ["LHBNC", "BHLNC"])
def test_a_layout_that_splits_pages_is_declined(order):
    with pytest.raises(Untested, match="split"):
        laid_out(SPECS["plain"], random_layers(SPECS["plain"], order))


def test_a_step_copies_only_for_its_share_of_time():
    found = laid_out(SPECS["plain"], random_layers(SPECS["plain"]))
    it = copier.Copier(copier.OnHost(staging.Staging(found, allocate(found, 1), 0, 1)), False)
    it.batch, it.place.copy = 1, mock.Mock(side_effect=lambda *_: time.sleep(copier.STEP_S))
    it.begin_step([copier.Job(0, 0, True, [(0, 0), (1, 1)])])
    assert it.place.copy.call_count <= 1 and not it.end_step()


class Attention(Fields):
    pass


def identity(kind, encoding="auto", scale=1.0, index=0):
    from vllm.config import CacheConfig, LoadConfig, MambaConfig, ParallelConfig

    backend = Fields(get_name=lambda: "any", is_sparse=bool)
    scales = dict(zip(NAMES, [1.0, 1.0, scale], strict=True))
    modules = {
        name: Attention(
            attn_backend=backend, get_attn_backend=lambda: backend, _v_scale=torch.tensor(it)
        )
        for name, it in scales.items()
    }
    unset = "model_impl runner_type convert_type max_model_len dtype quantization model_weights "
    unset += "quantization_config trust_remote_code model_class_overrides"
    parallel = ParallelConfig(worker_cls="vllm.Worker", distributed_executor_backend="mp")
    parallel.data_parallel_index = index
    config = Fields(
        model_config=Fields(hf_config=Fields(to_dict=dict), **dict.fromkeys(unset.split())),
        cache_config=CacheConfig(cache_dtype=encoding),
        parallel_config=parallel,
        load_config=LoadConfig(),
        mamba_config=MambaConfig(),
        scheduler_config=Fields(policy="fcfs", scheduler_cls=None),
        compilation_config=Fields(static_forward_context=modules),
        **{f"{it}_config": None for it in ["additional", "speculative", "weight_transfer", "lora"]},
    )
    return layout.describe(config, configured(SPECS[kind]), random_layers(SPECS[kind])).identity


def test_caches_whose_bytes_mean_something_else_have_other_identities():
    others = [["plain"], ["latent"]]
    others += [["fp8", "fp8_e4m3"], ["fp8", "fp8_e5m2"], ["fp8", "fp8_e4m3", 0.5]]
    assert len({identity(*it) for it in others + others}) == len(others)


def test_data_parallel_ranks_have_one_identity():
    assert identity("plain", index=0) == identity("plain", index=1)
