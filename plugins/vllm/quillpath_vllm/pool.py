"""vLLM's pool of blocks on its device, and loads into it."""

import inspect
import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any

from .cache import Cache, Copy, Load
from .staging import Description

# The required parameters of the pool's methods, which are no stable interface.
CALLS = {
    "get_cached_block": "block_hash kv_cache_group_ids",
    "get_num_free_blocks": "",
    "get_new_blocks": "num_blocks",
    "touch": "blocks",
    "free_blocks": "ordered_blocks",
    "cache_full_blocks": "request blocks num_cached_blocks num_full_blocks block_size "
    "kv_cache_group_id",
}


def objection_to(pool: Any) -> str | None:
    for name, expected in CALLS.items():
        known = inspect.signature(getattr(pool, name, lambda _: None)).parameters.values()
        if [it.name for it in known if it.default is it.empty] != expected.split():
            return f"a vLLM whose pool of blocks has another {name}"
    # vLLM may turn this off after its workers have started.
    return None if pool.enable_caching else "an engine without prefix caching"


class Pool(Cache):
    def __init__(self, pool: Any, description: Description) -> None:
        self.pool, self.numbers, self.reaches = pool, description.groups, description.reaches

    def names(self, request: Any, start: int) -> list[bytes]:
        return list(request.block_hashes[start:])

    def held_to(self, names: list[bytes], hit: int) -> int:
        return len(self._leading(names))

    def may_end_at(self, names: list[bytes], end: int) -> bool:
        return len(self._sides(names, end)) == self._count_sides(end)

    def reserve(self, request: Any, names: list[bytes], hit: int, wanted: range) -> Load | None:
        """Takes about the memory that the request would take if it began now, if that is free."""
        kept = self._sides(names, hit) + self._leading(names[: wanted.start])
        needed = len(wanted) + self._count_sides(wanted.stop)
        if needed + sum(not it.ref_cnt for it in kept) > self.pool.get_num_free_blocks():
            return None
        self.pool.touch(kept)
        return PoolLoad(request, names, wanted, self, kept, self.pool.get_new_blocks(needed))

    def export(self, names: list[bytes], group: int, slots: list[int]) -> Copy | None:
        if not (blocks := self._leading(names, group)):
            return None
        self.pool.touch(blocks)
        return Copy(_pairs(slots, blocks), partial(self.release, blocks))

    def release(self, blocks: list[Any]) -> None:
        """The last of them will be evicted first."""
        self.pool.free_blocks(reversed(blocks))

    def _leading(self, names: Iterable[bytes], group: int = 0) -> list[Any]:
        """The blocks that have these names, up to the first that is not cached."""
        found = (self.pool.get_cached_block(it, [self.numbers[group]]) for it in names)
        return [it[0] for it in itertools.takewhile(bool, found)]

    def _sides(self, names: list[bytes], end: int) -> list[Any]:
        """What is cached of the windows and states that a hit of so many blocks needs."""
        windows = enumerate((names[max(0, end - reach) : end] for reach in self.reaches), 1)
        return [it for group, window in windows for it in self._leading(window, group)]

    def _count_sides(self, end: int) -> int:
        return sum(min(end, reach) for reach in self.reaches)


@dataclass
class PoolLoad(Load):
    cache: Pool
    kept: list[Any]
    blank: list[Any]

    def take(self, group: int, first: int, slots: list[int]) -> Copy | None:
        if not (blocks := self._take_blank(len(slots))):
            return None
        return Copy(_pairs(slots, blocks), partial(self._fill, group, first, blocks))

    def give_back(self, blocks: int) -> bool:
        self.cache.release(taken := self._take_blank(blocks))
        return bool(taken)

    def end(self) -> None:
        self.cache.release(self.kept + self.blank)

    def _take_blank(self, count: int) -> list[Any]:
        return [self.blank.pop() for _ in range(min(count, len(self.blank)))]

    def _fill(self, group: int, first: int, blocks: list[Any]) -> None:
        if self.is_over:
            return self.cache.release(blocks)
        pool, end, number = self.cache.pool, first + len(blocks), self.cache.numbers[group]
        placed = [pool.null_block] * first + blocks
        pool.cache_full_blocks(self.request, placed, first, end, pool.hash_block_size, number)
        self.kept += blocks


def _pairs(slots: list[int], blocks: list[Any]) -> list[tuple[int, int]]:
    return [(slot, block.block_id) for slot, block in zip(slots, blocks, strict=False)]
