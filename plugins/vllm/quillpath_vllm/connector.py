"""vLLM's side: one connector in the scheduler's process, and one in each worker's."""

import logging
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

from vllm.distributed import get_tp_group
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
    SupportsHMA,
)

from . import layout
from .cache import objection_to
from .callers import callers
from .copier import Copier, Job
from .link import Link
from .scheduler import Scheduler
from .staging import Description, Staging, allocate, joined
from .untested import Untested
from .weights import read_weights

# vLLM prints only the loggers below its own.
log = logging.getLogger("vllm.quillpath")

# About as much as a fast link brings during a few long steps.
DEFAULT_STAGING_GIB = 4


@dataclass
class Step(KVConnectorMetadata):  # type: ignore[misc]
    jobs: list[Job]
    # The finished requests whose blocks the engine may now free.
    released: list[str]


@dataclass
class Copied(KVConnectorWorkerMetadata):  # type: ignore[misc]
    """Every rank reports each lease, with the seconds that its copies took."""

    leases: list[tuple[int, float]]

    def aggregate(self, other: "Copied") -> "Copied":
        return Copied(self.leases + other.leases)


# Without `SupportsHMA`, vLLM would change how it runs a hybrid model, only to have it declined.
class QuillpathConnector(KVConnectorBase_V1, SupportsHMA):  # type: ignore[misc]
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self.config, self.cache_config = vllm_config, kv_cache_config
        self.settings = vllm_config.kv_transfer_config.kv_connector_extra_config
        self.copier: Copier | None = None
        # Beside another connector it would seal blocks that have passed no check.
        makers = (it for it in callers() if it is not self)
        self.is_alone = not any(isinstance(it, KVConnectorBase_V1) for it in makers)
        # Text is the reason for moving no blocks.
        self.description: Description | str = "a model without a KV cache"
        if not isinstance(self.settings.get("socket"), str):
            raise ValueError('kv_connector_extra_config needs "socket", the --engine-socket path')

    @property
    def requires_kv_delivery(self) -> bool:
        return False

    # The worker.

    def register_kv_caches(self, kv_caches: dict[str, Any]) -> None:
        group, found, memory = get_tp_group(), None, None
        try:
            if not self.is_alone:
                raise Untested("a second KV connector")
            found = layout.describe(self.config, self.cache_config, kv_caches)
        except Untested as untested:
            self.description = str(untested)
        if found and group.rank_in_group == 0:
            gib = float(self.settings.get("staging_gib", DEFAULT_STAGING_GIB))
            memory = allocate(found, group.world_size, int(gib * 2**30))
        # A rank that has declined takes part too, or the others would wait for it.
        memory = group.broadcast_object(memory)
        if found and memory:
            staging = Staging(found, memory, group.rank_in_group, group.world_size)
            # On CUDA this takes copies out of the steps, and pins their memory. It is off because
            # no GPU has checked its ordering. See journal/loading-in-pieces.md before using it.
            beside = self.settings.get("copy_beside_steps", staging.device.type == "cpu")
            self.copier, self.description = Copier(staging, beside is True), staging.describe()

    def get_handshake_metadata(self) -> Description | str:
        return self.description

    def bind_connector_metadata(self, step: Step) -> None:
        # vLLM would call `start_load_kv` only after the forward pass, and so a step later.
        super().bind_connector_metadata(step)
        if self.copier:
            self.copier.begin_step(step.jobs)

    def get_finished(self, finished_req_ids: set[str]) -> tuple[set[str] | None, None]:
        return set(self._get_connector_metadata().released) or None, None

    def build_connector_worker_meta(self) -> Copied | None:
        leases = self.copier and self.copier.end_step()
        return Copied(leases) if leases else None

    def start_load_kv(self, *_: Any, **__: Any) -> None:
        pass

    def wait_for_save(self) -> None:
        pass

    def wait_for_layer_load(self, layer_name: str) -> None:
        pass

    def save_kv_layer(self, *_: Any, **__: Any) -> None:
        pass

    # The scheduler.

    def bind_gpu_block_pool(self, gpu_block_pool: Any) -> None:
        self.pool = gpu_block_pool

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[Any, Description | str]) -> None:
        description = joined([metadata[rank] for rank in sorted(metadata)])
        description = objection_to(self.pool) or description
        if isinstance(description, str):
            log.warning("No blocks will be moved, since this is untested: %s", description)
        weights = None if isinstance(description, str) else read_weights(self.config)
        rank = self.config.parallel_config.data_parallel_index
        link = Link(self.settings["socket"] + (f".{rank}" if rank else ""))
        self.scheduler = Scheduler(link, self.pool, description, weights)
        self.ranks, self.reports = len(metadata), defaultdict[int, list[float]](list)

    def get_num_new_matched_tokens(self, request: Any, cached: int) -> tuple[int | None, bool]:
        return 0 if self.scheduler.match(request, cached) else None, False

    def update_state_after_alloc(self, request: Any, blocks: Any, loaded: int) -> None:
        self.scheduler.begin(request)

    def build_connector_meta(self, scheduler_output: Any) -> Step:
        return Step(*self.scheduler.step(bool(scheduler_output.num_scheduled_tokens)))

    def update_connector_output(self, connector_output: Any) -> None:
        copied = connector_output.kv_connector_worker_meta
        for lease, seconds in copied.leases if copied else []:
            self.reports[lease].append(seconds)
            if len(self.reports[lease]) == self.ranks:
                self.scheduler.copied(lease, max(self.reports.pop(lease)))
        self.scheduler.between_steps()

    def request_finished_all_groups(self, request: Any, block_ids: Any) -> tuple[bool, Any]:
        # A bridge asks this before it lets tenants share an engine that has a connector.
        is_asked = (request.kv_transfer_params or {}).get("quillpath") == "alone?"
        answer = {"quillpath": "alone"} if is_asked and self.is_alone else None
        return self.scheduler.finish(request), answer

    def has_pending_block_frees(self) -> bool:
        return self.scheduler.make_room()

    def has_pending_push_work(self) -> bool:
        return self.scheduler.wants_steps()

    def reset_cache(self) -> bool:
        # vLLM asks for this when its weights may have been replaced in memory.
        self.scheduler.decline("weights that may have changed since the engine started")
        return True
