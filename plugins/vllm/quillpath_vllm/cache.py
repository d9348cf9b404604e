"""vLLM's pool of blocks, and loads into it.

A loaded block enters vLLM's own prefix cache once all ranks have copied it. So the request that
waits for it simply hits, and a load that ends early only makes that hit shorter.
"""

import inspect
import itertools
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any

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


class Cache:
    """A `group` is a place in the description's list, where 0 is that of full attention."""

    def __init__(self, pool: Any, description: Description) -> None:
        self.pool, self.numbers, self.reaches = pool, description.groups, description.reaches

    def leading(self, hashes: Iterable[bytes], group: int = 0) -> list[Any]:
        """The blocks that have these hashes, up to the first that is not cached."""
        found = (self.pool.get_cached_block(it, [self.numbers[group]]) for it in hashes)
        return [it[0] for it in itertools.takewhile(bool, found)]

    def sides(self, hashes: list[bytes], end: int) -> list[Any]:
        """What is cached of the windows and states that a hit of so many blocks needs."""
        windows = (hashes[max(0, end - reach) : end] for reach in self.reaches)
        return [it for group, window in enumerate(windows, 1) for it in self.leading(window, group)]

    def count_sides(self, end: int) -> int:
        return sum(min(end, reach) for reach in self.reaches)

    def may_end_at(self, hashes: list[bytes], end: int) -> bool:
        return len(self.sides(hashes, end)) == self.count_sides(end)

    def release(self, blocks: list[Any]) -> None:
        """The last of them will be evicted first."""
        self.pool.free_blocks(reversed(blocks))

    def reserve(self, request: Any, hit: int, held: list[Any], end: int) -> "Load | None":
        """Takes about the memory that the request would take if it began now, if that is free."""
        kept, wanted = self.sides(request.block_hashes, hit) + held, range(len(held), end)
        needed = len(wanted) + self.count_sides(end)
        if needed + sum(not it.ref_cnt for it in kept) > self.pool.get_num_free_blocks():
            return None
        self.pool.touch(kept)
        return Load(self, request, wanted, kept, self.pool.get_new_blocks(needed))


@dataclass
class Load:
    """It keeps the start of its prompt, and room for the rest, only for as long as it runs. To keep
    them until its request began could deadlock with an earlier request that waits for memory."""

    cache: Cache
    request: Any
    wanted: range
    kept: list[Any]
    blank: list[Any]
    # The end of what has been loaded, in blocks, and the pieces that are being copied.
    reached: int = 0
    pieces: int = 0
    expects_more: bool = True
    is_over: bool = False
    heard_at: float = field(default_factory=time.monotonic)

    def covers(self, hashes: list[bytes], block: int) -> bool:
        return block in self.wanted and self.request.block_hashes[block] == hashes[block]

    def take(self, count: int) -> list[Any]:
        """Up to so many of the blocks that it has yet to fill."""
        return [self.blank.pop() for _ in range(min(count, len(self.blank)))]

    def fill(self, group: int, first: int, blocks: list[Any]) -> None:
        """These now hold the prompt's blocks from `first` on."""
        self.pieces -= 1
        if self.is_over:
            return self.cache.release(blocks)
        pool, end, number = self.cache.pool, first + len(blocks), self.cache.numbers[group]
        placed = [pool.null_block] * first + blocks
        pool.cache_full_blocks(self.request, placed, first, end, pool.hash_block_size, number)
        self.kept += blocks
        self.reached = max(self.reached, end)

    def end(self) -> None:
        self.is_over = True
        self.cache.release(self.kept + self.blank)
