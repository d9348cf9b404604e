"""vLLM's side: one connector in the scheduler's process, and one in each worker's."""

from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from typing import Any

from vllm.distributed import get_tp_group
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
    SupportsHMA,
)

from . import layout
from .callers import maker_of
from .copier import Copier, Job, OnDevice, OnHost
from .pool import Pool, objection_to
from .scheduler import Scheduler, answer_to, check_settings
from .staging import Description, Staging, allocate, joined, part_bytes
from .untested import Untested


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
        self.is_alone = not maker_of(self)
        # Text is the reason for moving no blocks.
        self.description: Description | str = "a model without a KV cache"
        check_settings(self.settings)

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
            block_bytes = group.world_size * part_bytes(found)
            memory = allocate(block_bytes, len(found.views[0][0]), self.settings)
        # A rank that has declined takes part too, or the others would wait for it.
        memory = group.broadcast_object(memory)
        if found and memory:
            staging = Staging(found, memory, group.rank_in_group, group.world_size)
            # On CUDA this takes copies out of the steps, and pins their memory. It is off because
            # no GPU has checked its ordering. See journal/loading-in-pieces.md before using it.
            is_on_host = staging.device.type == "cpu"
            beside = self.settings.get("copy_beside_steps", is_on_host) is True
            place = OnHost(staging) if is_on_host else OnDevice(staging, beside)
            self.copier, self.description = Copier(place, beside), staging.describe()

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
        self.scheduler = Scheduler(self.config, description, partial(Pool, self.pool))
        self.ranks, self.reports = len(metadata), defaultdict[int, list[float]](list)

    def get_num_new_matched_tokens(self, request: Any, cached: int) -> tuple[int | None, bool]:
        return 0 if self.scheduler.match(request, cached) else None, False

    def update_state_after_alloc(self, request: Any, blocks: Any, loaded: int) -> None:
        self.scheduler.begin(request, from_host=0)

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
        return self.scheduler.finish(request), answer_to(request, self.is_alone)

    def has_pending_block_frees(self) -> bool:
        return self.scheduler.make_room()

    def has_pending_push_work(self) -> bool:
        return self.scheduler.wants_steps()

    def reset_cache(self) -> bool:
        self.scheduler.reset()
        return True
