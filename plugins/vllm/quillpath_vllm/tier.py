"""vLLM's own offloading, with the store and peers behind its host tier.

vLLM copies between its device and that tier, whatever the cache's layout. This only moves the
tier's rows, in the scheduler's process.
"""

import contextlib
import copy
import glob
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import vllm
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.offloading_connector import OffloadingConnector
from vllm.v1.kv_offload.base import OffloadPolicy

from . import layout
from .callers import maker_of
from .copier import Copier
from .groups import Group, any_set, specs_of
from .pages import Span, merged, pages_of, spans_of
from .rows import Rows
from .scheduler import Scheduler, answer_to, check_settings
from .staging import Description, allocate
from .untested import Untested, decline_any
from .weights import MARKS

# A row's layout is no interface, and a release that changed it could have part of a block left out.
RELEASES = ("0.32.", "0.36.")
OWN_SETTINGS = ("socket", "staging_gib", MARKS)
SPEC = "TieringOffloadingSpec"
# A bridge gives each prompt that this copies a salt of its own, so no other request hits those.
PARTNERS = {"QuillpathTier", "NixlPullConnector"}
# Of speculation, these decide a drafter's pages.
DRAFTING = ["method", "num_speculative_tokens", "quantization", "parallel_drafting"]
DRAFTING += ["draft_tensor_parallel_size", "disable_eagle_block_drop", "prefill_context_kv_only"]


@dataclass
class Rank:
    """What a worker tells the scheduler."""

    identity: str
    spans: list[list[Span]]


class QuillpathTier(OffloadingConnector):  # type: ignore[misc]
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        self.config, self.cache_config = vllm_config, kv_cache_config
        self.settings = vllm_config.kv_transfer_config.kv_connector_extra_config
        check_settings(self.settings)
        # In that role, vLLM may pre-empt a request whose last token is on its way. It then copies
        # that request's last block to the host tier after another request has written to it.
        if vllm_config.kv_transfer_config.kv_role == "kv_producer":
            raise ValueError('QuillpathTier needs "kv_role": "kv_both", on a prefiller too')
        super().__init__(_for_vllm(vllm_config), role, kv_cache_config)
        self.maker, self.lookahead = maker_of(self), _lookahead(vllm_config)
        is_other_spec = self.settings.get("spec_name", SPEC) != SPEC
        self.has_other_tiers = is_other_spec or bool(self.settings.get("secondary_tiers"))
        # Text is the reason for moving no blocks.
        self.rank: Rank | str = "a model without a KV cache"
        self.copier: Copier | None = None
        # Finished requests whose last blocks are still on their way to the host tier.
        self.finished: list[Any] = []

    @classmethod
    def build_prom_metrics(cls, vllm_config: Any, *arguments: Any, **named: Any) -> Any:
        return super().build_prom_metrics(_for_vllm(vllm_config), *arguments, **named)

    # The worker.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        spec, seen = self.connector_worker.spec, []
        get_worker = spec.get_worker

        def note(tensors: Any) -> Any:
            seen.append(tensors)
            return get_worker(tensors)

        spec.get_worker = note
        super().register_kv_caches(kv_caches)
        try:
            self._check(kv_caches)
            self.rank = self._describe(spec, seen[-1], kv_caches)
        except Untested as untested:
            self.rank = str(untested)
        except AttributeError as error:
            self.rank = f"vLLM {vllm.__version__} ({error})"

    def get_handshake_metadata(self) -> Rank | str:
        return self.rank

    def _check(self, layers: dict[str, Any]) -> None:
        layout.check(self.config, self.cache_config, layers)
        partners = {type(it).__name__ for it in self.maker._connectors} if self.maker else set()
        algorithm = self.config.cache_config.prefix_caching_hash_algo
        untested = {
            f"the host tier of vLLM {vllm.__version__}": not vllm.__version__.startswith(RELEASES),
            # The first two would have it seal blocks that have passed no check.
            "a second KV connector": partners - PARTNERS,
            "another tier": self.has_other_tiers,
            "canonical_layout": self.settings.get("canonical_layout"),
            # A window that begins within one would leave stale bytes in it.
            "chunks of several blocks": self.connector_worker.spec.blocks_per_chunk != 1,
            f"hashing with {algorithm}": not algorithm.startswith("sha256"),
            "a cache that is partly in host memory": any(
                any_set(it, "host_resident") for it in self.cache_config.kv_cache_groups
            ),
        }
        decline_any(untested)

    def _describe(self, spec: Any, tensors: Any, layers: dict[str, Any]) -> Rank:
        config, known = self.config, self.cache_config.kv_cache_groups
        groups = [
            Group(it.group_id, specs_of(known[it.group_id]), None) for it in spec.config.groups
        ]
        spans = [merged(it) for it in spans_of(spec, tensors, groups, layers)]
        drafter = getattr(config.speculative_config, "draft_model_config", None)
        facts = {
            "spans": spans,
            "attention": config.attention_config,
            "windows": getattr(config.cache_config, "sliding_window_cache_dtype", None),
            "drafting": [getattr(config.speculative_config, it, None) for it in DRAFTING],
            "drafter": drafter and {**drafter.hf_config.to_dict(), "_name_or_path": None},
        }
        return Rank(layout.identify(config, self.cache_config, layers, groups, facts), spans)

    # The scheduler.

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[Any, Rank | str]) -> None:
        if not self.has_other_tiers:
            _unlink_rows(self.connector_scheduler)
        try:
            found: Description | str = self._join([metadata[it] for it in sorted(metadata)])
        except Untested as untested:
            found = str(untested)
        self.mover = Scheduler(self.config, found, lambda _: self.rows)

    def _join(self, told: list[Rank | str]) -> Description:
        decline_any({it: True for it in told if isinstance(it, str)})
        ranks, offloader = [it for it in told if isinstance(it, Rank)], self.connector_scheduler
        # In 0.32, a MultiConnector hands each of its connectors what the first one's workers told.
        decline_any({f"split prefill beside it on vLLM {vllm.__version__}": ranks != told})
        by_group = zip(*(it.spans for it in ranks), strict=True)
        spans = [merged(span for own in group for span in own) for group in by_group]
        block_tokens, pages = pages_of(offloader.config, spans)
        block_bytes = max(it.size() for it in pages)
        blocks = len(offloader.manager.primary_tier.get_kv_memoryview()) // len(pages[0].chunks)
        memory = allocate(block_bytes, blocks, self.settings)
        identity = repr(([it.identity for it in ranks], pages, self.lookahead))
        found = Description(
            memory=memory,
            identity=identity,
            lasting_identity=identity,
            block_tokens=block_tokens,
            block_bytes=block_bytes,
            slots=Path(memory).stat().st_size // block_bytes,
            engine_blocks=blocks,
            groups=[],
            reaches=[it.reach for it in pages if it.reach],
        )
        self.rows = Rows(offloader, pages, self.lookahead, found)
        self.copier = Copier(self.rows, beside=True)
        return found

    def on_new_request(self, request: Any) -> None:
        super().on_new_request(request)
        # Otherwise blocks that hit on the device could be missing here, and so from the store.
        status = self.connector_scheduler._req_status[request.request_id]
        status.offloading_context.policy = OffloadPolicy.REQUEST_LEVEL

    def get_num_new_matched_tokens(self, request: Any, cached: int) -> tuple[int | None, bool]:
        self._collect()
        if not self.mover.match(request, cached):
            return None, False
        found: tuple[int | None, bool] = super().get_num_new_matched_tokens(request, cached)
        return found

    def update_state_after_alloc(self, request: Any, blocks: Any, loaded: int) -> None:
        super().update_state_after_alloc(request, blocks, loaded)
        self.mover.begin(request, loaded)

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        step = super().build_connector_meta(scheduler_output)
        self._copy()
        return step

    def update_connector_output(self, connector_output: Any) -> None:
        super().update_connector_output(connector_output)
        self._copy()

    def request_finished(self, request: Any, block_ids: Any) -> tuple[bool, Any]:
        return self.request_finished_all_groups(request, (block_ids,))

    def request_finished_all_groups(self, request: Any, block_ids: Any) -> tuple[bool, Any]:
        is_held, params = super().request_finished_all_groups(request, block_ids)
        self.finished += [request] if self.copier else []
        return is_held, params or answer_to(request, not self.maker and not self.has_other_tiers)

    def has_pending_push_work(self) -> bool:
        return bool(super().has_pending_push_work() or self.finished or self.mover.wants_steps())

    def reset_cache(self) -> Any:
        # vLLM is about to give all rows out anew.
        self.mover.reset()
        self._copy()
        if self.copier:
            self.copier.wait()
        self._collect()
        return super().reset_cache()

    def _collect(self) -> None:
        for lease, seconds in self.copier.end_step() if self.copier else []:
            self.mover.copied(lease, seconds)

    def _copy(self) -> None:
        self._collect()
        for request in [it for it in self.finished if self.rows.has_received(it)]:
            self.finished.remove(request)
            self.mover.finish(request)
        jobs, _ = self.mover.step(computes=False)
        if self.copier:
            self.copier.begin_step(jobs)


# Beside another connector, vLLM's metrics look it up by name.
KVConnectorFactory.register_connector(QuillpathTier.__name__, __name__, QuillpathTier.__name__)


def _lookahead(config: Any) -> int:
    """In 0.32, a drafter's hit gives up its last block instead."""
    return int(getattr(config, "num_hash_lookahead_tokens", 0))


def _unlink_rows(offloader: Any) -> None:
    """Every process has mapped their files. A killed engine would leave those for good, with blocks
    that no purge could reach."""
    with contextlib.suppress(AttributeError):
        path = offloader.manager.primary_tier._mmap_region.mmap_path
        for segment in glob.glob(glob.escape(path) + "*"):
            Path(segment).unlink(missing_ok=True)


def _for_vllm(config: Any) -> Any:
    """Without our settings, which vLLM would refuse, and with rows that the scheduler can reach."""
    config = copy.copy(config)
    transfer = config.kv_transfer_config = copy.copy(config.kv_transfer_config)
    given = {k: v for k, v in transfer.kv_connector_extra_config.items() if k not in OWN_SETTINGS}
    transfer.kv_connector_extra_config = {"spec_name": SPEC, "offload_prompt_only": False} | given
    return config
