"""vLLM's host tier, and loads into it.

A row is taken only for bytes that the bridge has verified, and vLLM reads it only once they have
been copied. A block's name is vLLM's hashes of its parts.
"""

import os
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import takewhile
from typing import Any

from vllm.v1.kv_offload.base import LookupResult, ReqContext, make_offload_key

from .cache import Cache, Copy, Hold, Load
from .copier import Job, Pairs
from .pages import Page
from .staging import Description

# For calls that concern no request.
NOBODY = ReqContext("quillpath")


class Rows(Cache):
    """A slot's place is a row for each of its page's chunks. A load has None for those held."""

    batch = 1

    def __init__(
        self, offloader: Any, pages: list[Page], lookahead: int, found: Description
    ) -> None:
        self.offloader, self.tier = offloader, offloader.manager.primary_tier
        self.pages, self.lookahead, self.block_tokens = pages, lookahead, found.block_tokens
        self.hashes = found.block_tokens // offloader.config.tokens_per_hash
        self.slot_bytes, self.staging = found.block_bytes, os.open(found.memory, os.O_RDWR)
        table = self.tier.get_kv_memoryview()
        self.row_bytes, self.table = table.strides[0], table.cast("B")
        # The padding of saves, and a sink for what a load does not need.
        self.zeros, self.spare = (memoryview(bytearray(found.block_bytes)) for _ in range(2))

    def names(self, request: Any, start: int) -> list[bytes]:
        # A prefiller may have cut its prompt since it was hashed.
        end, step = max(0, request.num_tokens - self.lookahead) // self.block_tokens, self.hashes
        hashes = request.block_hashes[start * step : end * step]
        return [b"".join(hashes[at : at + step]) for at in range(0, len(hashes) - step + 1, step)]

    def longest_hit(self, names: list[bytes], hit: int, end: int) -> int:
        ends = range(self.held_to(names[:end], hit), hit, -1)
        return next(filter(partial(self.may_end_at, names), ends), hit)

    def held_to(self, names: list[bytes], hit: int) -> int:
        return hit + len(self._leading(names[hit:], 0))

    def may_end_at(self, names: list[bytes], end: int) -> bool:
        return all(
            len(self._leading(it, group)) == len(it) for group, it in self._sides(names, end)
        )

    def has_received(self, request: Any) -> bool:
        status = self.offloader._req_status.get(request.request_id)
        return not status or not (status.transfer_jobs or request.is_finished())

    def is_crowded(self, blocks: int) -> bool:
        rows = sum(len(it.chunks) * min(blocks, it.reach or blocks) for it in self.pages)
        return rows > int(self.tier._get_num_free_chunks() + self.tier._num_evictable_cache_chunks)

    def hold(self, names: list[bytes]) -> Hold:
        return RowHold(self, names, [])

    def reserve(self, request: Any, names: list[bytes], hit: int, wanted: range) -> Load:
        status = self.offloader._req_status[request.request_id]
        context = (
            status.req_context if hasattr(status, "req_context") else status.make_req_context()
        )
        kept = self.pin(self.needs(names, range(hit, wanted.start), [hit]))
        return RowLoad(request, names, wanted, self, context, kept)

    def export(self, names: list[bytes], group: int, slots: list[int]) -> Copy | None:
        if not (held := self._leading(names, group)):
            return None
        keys = [key for name in held for key in self.keys(name, group)]
        rows = dict(zip(keys, self.tier.prepare_read(keys, NOBODY).chunk_ids.tolist(), strict=True))
        return Copy(self.pairs(slots, held, group, rows), partial(self.unpin, keys))

    def keys(self, name: bytes, group: int) -> list[bytes]:
        """vLLM's, for the rows of one of the block's pages."""
        width = len(name) // self.hashes
        return [
            make_offload_key(name[(it.hashes - 1) * width : it.hashes * width], it.group)
            for it in self.pages[group].chunks
        ]

    def pairs(
        self, slots: list[int], names: list[bytes], group: int, rows: dict[bytes, int]
    ) -> Pairs:
        places = (list(map(rows.get, self.keys(it, group))) for it in names)
        return list(zip(slots, places, strict=False))

    def needs(self, names: list[bytes], blocks: range, ends: list[int]) -> list[bytes]:
        """The keys of these blocks, and of the windows and states at these ends."""
        sides = (side for end in ends for side in self._sides(names, end))
        pages = [(0, names[blocks.start : blocks.stop]), *sides]
        return [key for group, own in pages for name in own for key in self.keys(name, group)]

    def pin(self, keys: list[bytes]) -> list[bytes]:
        """Keeps those that it holds from eviction, and returns them."""
        ready = list(filter(self._is_ready, keys))
        self.tier.prepare_read(ready, NOBODY)
        return ready

    def unpin(self, keys: list[bytes]) -> None:
        self.tier.complete_read(keys[::-1], NOBODY)

    def mark(self) -> None:
        """No step touches a row that is being copied."""

    def copy(self, job: Job, pairs: Pairs) -> None:
        """One call moves a slot's spans, without the interpreter's lock."""
        page = self.pages[job.group]
        for slot, rows in pairs:
            parts = [
                self.spare[:size] if row is None else self.table[row * self.row_bytes + at :][:size]
                for row, chunk in zip(rows, page.chunks, strict=True)
                for at, size in chunk.spans
            ]
            if not job.is_load:
                parts += [self.zeros[page.size() :]]
            move = os.preadv if job.is_load else os.pwritev
            if move(self.staging, parts, slot * self.slot_bytes) != sum(map(len, parts)):
                raise OSError("a copy of staging memory was cut short")

    def _is_ready(self, key: bytes) -> bool:
        return self.tier.lookup(key, NOBODY) is LookupResult.HIT

    def _leading(self, names: list[bytes], group: int) -> list[bytes]:
        return list(takewhile(lambda it: all(map(self._is_ready, self.keys(it, group))), names))

    def _sides(self, names: list[bytes], end: int) -> Iterator[tuple[int, list[bytes]]]:
        for group, page in enumerate(self.pages):
            if page.reach:
                yield group, names[max(0, end - page.reach) : end]


@dataclass
class RowHold(Hold):
    cache: Rows
    names: list[bytes]
    kept: list[bytes]
    # The blocks before this are kept.
    start: int = 0

    def follow(self) -> None:
        blocks = range(self.start, self.cache.held_to(self.names, self.start))
        self.kept += self.cache.pin(self.cache.needs(self.names, blocks, []))
        self.start = blocks.stop

    def gather(self, ends: list[int]) -> None:
        self.follow()
        rest = range(self.start, len(self.names))
        self.kept += self.cache.pin(self.cache.needs(self.names, rest, ends))

    def release(self) -> None:
        self.cache.unpin(self.kept)
        self.kept, self.start = [], 0


@dataclass
class RowLoad(Load):
    cache: Rows
    context: Any
    kept: list[bytes]
    # A piece found no room, so no later one would lengthen the hit.
    is_cut: bool = False

    def take(self, group: int, first: int, slots: list[int]) -> Copy | None:
        cache, names = self.cache, self.names[first : first + len(slots)]
        keys = [key for name in names for key in cache.keys(name, group)]
        if not keys or self.is_cut or self.request.is_finished():
            return None
        if not (room := cache.tier.prepare_write(keys, self.context)):
            # Its request then asks once more.
            self.is_cut, self.reached = True, self.wanted.stop
            return None
        rows = dict(zip(room.keys_to_store, room.store_spec.chunk_ids.tolist(), strict=True))
        self.kept += cache.pin(keys)
        return Copy(cache.pairs(slots, names, group, rows), partial(self._fill, room.keys_to_store))

    def end(self) -> None:
        self.cache.unpin(self.kept)

    def _fill(self, keys: list[bytes]) -> None:
        self.cache.tier.complete_write(keys, self.context, True)
        if not self.is_over:
            self.kept += self.cache.pin(keys)
