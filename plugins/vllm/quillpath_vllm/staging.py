"""The memory that the workers share with the bridge: a row of slots, each for one block.

Under tensor parallelism a slot has one part for each rank, in their order. The bridge sees only
whole slots, so a block is saved, checked and loaded for all ranks or for none.
"""

import ctypes
import fcntl
import mmap
import os
from dataclasses import dataclass, replace
from typing import Any

import torch

# Linux's values. A Python that was built for an old C library, as conda's is, has none of these
# names, and no `os.memfd_create`.
MFD_CLOEXEC, MFD_ALLOW_SEALING, F_ADD_SEALS, F_SEAL_SHRINK = 1, 2, 1033, 2


@dataclass
class Description:
    """What a worker tells the scheduler, for the bridge."""

    memory: str
    identity: str
    block_tokens: int
    block_bytes: int
    slots: int
    engine_blocks: int


def joined(ranks: list[Description | str]) -> Description | str:
    """The engine's description, or any rank's reason for moving no blocks."""
    described = [it for it in ranks if isinstance(it, Description)]
    if reasons := [it for it in ranks if isinstance(it, str)]:
        return reasons[0]
    if len({(it.block_tokens, it.block_bytes, it.slots) for it in described}) > 1:
        return "ranks whose caches differ in size"
    return replace(described[0], identity="\n".join(it.identity for it in described))


def allocate(blocks: Any, ranks: int, most_bytes: int) -> str:
    """Returns a path that only this user can open. The memory goes away with its last process."""
    count, layers, page_bytes = blocks.shape
    block_bytes = ranks * layers * page_bytes
    libc = ctypes.CDLL(None, use_errno=True)
    if (fd := libc.memfd_create(b"quillpath", MFD_CLOEXEC | MFD_ALLOW_SEALING)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    os.fchmod(fd, 0o600)
    os.posix_fallocate(fd, 0, max(1, min(count, most_bytes // block_bytes)) * block_bytes)
    fcntl.fcntl(fd, F_ADD_SEALS, F_SEAL_SHRINK)
    return f"/proc/{os.getpid()}/fd/{fd}"


class Staging:
    """One rank's view. Its copies are synchronous, so on a GPU too they are ordered with the
    model's kernels."""

    def __init__(self, blocks: Any, memory: str, rank: int, ranks: int) -> None:
        self.blocks, self.memory, self.rank, self.ranks = blocks, memory, rank, ranks
        with open(memory, "r+b") as file:
            mapped = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE)
        self.parts = torch.frombuffer(mapped, dtype=torch.uint8).reshape(-1, *blocks.shape[1:])

    def describe(self, block_tokens: int, identity: str) -> Description:
        count, layers, page_bytes = self.blocks.shape
        block_bytes, slots = self.ranks * layers * page_bytes, len(self.parts) // self.ranks
        return Description(self.memory, identity, block_tokens, block_bytes, slots, count)

    def load(self, copies: list[tuple[int, int]]) -> None:
        for slot, block in copies:
            self.blocks[block] = self.parts[slot * self.ranks + self.rank]

    def export(self, copies: list[tuple[int, int]]) -> None:
        for slot, block in copies:
            self.parts[slot * self.ranks + self.rank] = self.blocks[block]
