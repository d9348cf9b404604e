"""Copies between a cache and the staging memory.

The scheduler keeps a job's blocks out of the model's reach until the job has ended, so a copy may
run at any time after the steps that came before its own.
"""

import queue
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from typing import Any, Protocol

import torch

from .staging import Staging

# A step's share of copying, and as much as is copied between two looks at the clock.
STEP_S, BATCH_BYTES = 0.012, 16 << 20
CUDA_HOST_REGISTER_PORTABLE = 1

Pairs = list[tuple[int, Any]]


@dataclass
class Job:
    """One lease's slots, each with its block of the cache."""

    lease: int
    group: int
    is_load: bool
    pairs: Pairs


class Place(Protocol):
    # The slots that are copied between two looks at the clock.
    batch: int

    def mark(self) -> Any: ...

    def copy(self, job: Job, pairs: Pairs) -> None: ...


class OnHost:
    """NumPy copies on one core and without the interpreter's lock. PyTorch would start threads
    that compete with the model's."""

    def __init__(self, staging: Staging) -> None:
        self.batch = _batch(staging)
        self.groups = [
            [(cached.numpy(), staged.numpy()) for cached, staged in views]
            for views in staging.beside(staging.parts)
        ]
        self.paddings = [it.numpy() for it in staging.paddings(staging.parts)]

    def mark(self) -> None:
        """The steps so far have ended."""

    def copy(self, job: Job, pairs: Pairs) -> None:
        for slot, block in pairs:
            for cached, staged in self.groups[job.group]:
                if job.is_load:
                    cached[block] = staged[slot]
                else:
                    staged[slot] = cached[block]
            if not job.is_load:
                self.paddings[job.group][slot] = 0


class OnDevice:
    """Whole slots cross the bus, and one kernel for each view scatters or gathers a batch."""

    def __init__(self, staging: Staging, has_own_stream: bool) -> None:
        self.parts, self.device, self.batch = staging.parts, staging.device, _batch(staging)
        self.scratch = self.parts.new_empty((self.batch, staging.part_bytes), device=self.device)
        self.groups = [[_widened(*it) for it in views] for views in staging.beside(self.scratch)]
        self.paddings = staging.paddings(self.scratch)
        self.stream = torch.cuda.Stream(self.device) if has_own_stream else None
        memory = staging.memory.data_ptr(), len(staging.memory), CUDA_HOST_REGISTER_PORTABLE
        if has_own_stream:
            torch.cuda.check_error(torch.cuda.cudart().cudaHostRegister(*memory))

    def mark(self) -> Any:
        """An event at the end of the steps so far."""
        return torch.cuda.current_stream(self.device).record_event()

    def copy(self, job: Job, pairs: Pairs) -> None:
        with torch.inference_mode(), torch.cuda.device(self.device), torch.cuda.stream(self.stream):
            blocks = torch.tensor([block for _, block in pairs], device=self.device)
            rows = [(self.parts[slot], self.scratch[row]) for row, (slot, _) in enumerate(pairs)]
            if job.is_load:
                for part, row in rows:
                    row.copy_(part, non_blocking=self.stream is not None)
                for cached, scratch in self.groups[job.group]:
                    cached.index_copy_(0, blocks, scratch[: len(pairs)])
            else:
                for cached, scratch in self.groups[job.group]:
                    torch.index_select(cached, 0, blocks, out=scratch[: len(pairs)])
                self.paddings[job.group].zero_()
                for part, row in rows:
                    part.copy_(row, non_blocking=self.stream is not None)
            torch.cuda.current_stream().synchronize()


def _batch(staging: Staging) -> int:
    return max(1, BATCH_BYTES // staging.part_bytes)


def _widened(*views: Any) -> tuple[Any, ...]:
    """Kernels move an element at a time."""
    sizes = (size for it in views for size in (it.storage_offset(), it.shape[2], *it.stride()[:2]))
    return views if any(size % 8 for size in sizes) else tuple(it.view(torch.int64) for it in views)


class Copier:
    """Ends jobs in their order: on a thread `beside` the steps, or else a little in each step."""

    def __init__(self, place: Place, beside: bool) -> None:
        self.place, self.batch = place, place.batch
        self.thread = ThreadPoolExecutor(1, "quillpath-copies") if beside else None
        self.running: deque[Future[list[None]]] = deque()
        self.waiting: deque[Iterator[None]] = deque()
        self.ended: queue.SimpleQueue[tuple[int, float]] = queue.SimpleQueue()

    def begin_step(self, jobs: list[Job]) -> None:
        if not jobs and not self.waiting:
            return
        earlier_steps = self.place.mark()
        if self.thread:
            self.running += (self.thread.submit(list, self._run(it, earlier_steps)) for it in jobs)
            return
        self.waiting += (self._run(job, None) for job in jobs)
        if earlier_steps:
            earlier_steps.synchronize()
        until = time.monotonic() + STEP_S
        while self.waiting and time.monotonic() < until:
            try:
                next(self.waiting[0])
            except StopIteration:
                self.waiting.popleft()

    def end_step(self) -> list[tuple[int, float]]:
        """The leases whose jobs have ended, and the seconds of copying that each took."""
        while self.running and self.running[0].done():
            self.running.popleft().result()
        return [self.ended.get() for _ in range(self.ended.qsize())]

    def wait(self) -> None:
        """Until the thread has ended its jobs."""
        wait(self.running)

    def _run(self, job: Job, earlier_steps: Any) -> Iterator[None]:
        """Pauses before each batch."""
        if earlier_steps:
            earlier_steps.synchronize()
        seconds = 0.0
        for start in range(0, len(job.pairs), self.batch):
            yield
            began = time.monotonic()
            self.place.copy(job, job.pairs[start : start + self.batch])
            seconds += time.monotonic() - began
        self.ended.put((job.lease, seconds))
