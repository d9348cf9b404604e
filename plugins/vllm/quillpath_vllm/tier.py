"""The other design, as far as a measurement: a secondary tier below vLLM's own host memory.

A tier sees hashes and no tokens, so a subclass of the connector passes it the requests. vLLM's
offloading has no copier for CPUs, so the spec brings one.
"""

import os
import time
from types import SimpleNamespace
from typing import Any

import torch
from vllm.distributed.kv_transfer.kv_connector.v1.offloading_connector import OffloadingConnector
from vllm.v1.kv_offload import base
from vllm.v1.kv_offload.cpu.shared_offload_region import SharedOffloadRegion
from vllm.v1.kv_offload.tiering.base import JobResult, SecondaryTierManager
from vllm.v1.kv_offload.tiering.spec import TieringOffloadingSpec

from .link import Link
from .scheduler import Scheduler
from .staging import Staging
from .weights import Weights

TIERS: list["Tier"] = []


class TierConnector(OffloadingConnector):  # type: ignore[misc]
    def __init__(self, config: Any, role: Any, kv_cache_config: Any) -> None:
        self.config = config
        super().__init__(config, role, kv_cache_config)
        for tier in TIERS:
            tier.start(config)

    def get_num_new_matched_tokens(self, request: Any, cached: int) -> Any:
        TIERS[0].asking = request, cached
        return super().get_num_new_matched_tokens(request, cached)

    def request_finished_all_groups(self, request: Any, blocks: Any) -> Any:
        TIERS[0].scheduler.begin(request, None, 0)
        TIERS[0].scheduler.finish(request)
        return super().request_finished_all_groups(request, blocks)

    def has_pending_push_work(self) -> bool:
        return TIERS[0].scheduler.wants_steps() or super().has_pending_push_work()


class Copier(base.OffloadingWorker):  # type: ignore[misc]
    def __init__(self, caches: Any, region: Any) -> None:
        self.region, self.done = region, list[Any]()
        self.pairs = [
            (
                it.tensor.view(torch.int8).view(-1, it.page_size_bytes),
                region.create_next_worker_view(it.page_size_bytes),
            )
            for it in caches.tensors
        ]

    def copy(self, job: int, source: Any, target: Any, way: int) -> bool:
        indices = [torch.tensor(it.block_ids, dtype=torch.long) for it in (source, target)]
        for pair in self.pairs:
            pair[1 - way].index_copy_(0, indices[1], pair[way].index_select(0, indices[0]))
        self.done.append(base.TransferResult(job, True))
        return True

    def submit_store(self, job: int, source: Any, target: Any) -> bool:
        return self.copy(job, source, target, 0)

    def submit_load(self, job: int, source: Any, target: Any) -> bool:
        return self.copy(job, source, target, 1)

    def get_finished(self) -> list[Any]:
        done, self.done = self.done, []
        return done

    def wait(self, jobs: set[int]) -> None:
        pass


class Spec(TieringOffloadingSpec):  # type: ignore[misc]
    def get_worker(self, caches: Any) -> Copier:
        region = SharedOffloadRegion(
            engine_id=self._engine_id,
            num_chunks=self.num_chunks,
            rank=0,
            kv_bytes_per_chunk=self.kv_bytes_per_chunk,
            cpu_page_size=self.cpu_page_size_per_worker,
        )
        return Copier(caches, region)


class Tier(SecondaryTierManager):  # type: ignore[misc]
    """Host memory must hold every block, since nothing here sees vLLM reuse a place in it."""

    def __init__(self, *args: Any, **settings: Any) -> None:
        self.socket = settings.pop("socket")
        super().__init__(*args, **settings)
        self.places: dict[bytes, int] = {}
        self.offered: dict[bytes, int] = {}
        self.done: list[Any] = []
        self.asking: Any = None
        TIERS.append(self)

    def start(self, config: Any) -> None:
        host = torch.frombuffer(self._primary_kv_view, dtype=torch.uint8)
        self.staging = Staging(host.view(-1, 1, self.block_size_bytes), 1 << 30)
        description = self.staging.describe(config.cache_config.block_size, "tier")
        self.scheduler = Scheduler(Link(self.socket), self, description, Weights(config))

    def get_cached_block(self, name: bytes, _: Any) -> Any:
        return [SimpleNamespace(block_id=self.places[name])] if name in self.places else None

    def lookup(self, key: Any, context: Any) -> Any:
        request, cached = self.asking
        if request.request_id != context.req_id:
            return base.LookupResult.MISS
        tokens = self.scheduler.match(request, cached)
        if tokens is None:
            return base.LookupResult.RETRY
        it = self.scheduler.open.get(request.request_id)
        if it and it.offer:
            names = request.block_hashes[it.offer.first :]
            self.offered = dict(zip(names, it.offer.slots, strict=False))
        is_hit = tokens and base.get_offload_block_hash(key) in self.offered
        return base.LookupResult.HIT if is_hit else base.LookupResult.MISS

    def note(self, job: Any) -> dict[bytes, int]:
        names = map(base.get_offload_block_hash, job.keys)
        places = dict(zip(names, map(int, job.chunk_ids), strict=True))
        self.places |= places
        self.done.append(JobResult(job.job_id, True))
        return places

    def submit_store(self, job: Any) -> None:
        self.note(job)

    def submit_load(self, job: Any) -> None:
        began = time.monotonic()
        self.staging.load([(self.offered[name], place) for name, place in self.note(job).items()])
        os.write(2, f"tier: the extra copy took {time.monotonic() - began:.3f} s\n".encode())

    def get_finished_jobs(self) -> list[Any]:
        copies = self.scheduler.step({})
        self.staging.export(copies.exports)
        if copies.leases:
            self.scheduler.copied(copies.leases)
        done, self.done = self.done, []
        return done

    def on_new_request(self, context: Any) -> Any:
        return base.RequestOffloadingContext()

    def drain_jobs(self) -> None:
        pass
