"""The memory that the worker shares with the bridge: a row of slots, each for one block."""

import fcntl
import mmap
import os
from dataclasses import dataclass
from typing import Any

import torch


@dataclass
class Description:
    """What the worker tells the scheduler, for the bridge."""

    memory: str
    identity: str
    block_tokens: int
    block_bytes: int
    slots: int
    engine_blocks: int


class Staging:
    """Its copies are synchronous, so on a GPU too they are ordered with the model's kernels."""

    def __init__(self, blocks: Any, most_bytes: int) -> None:
        count, layers, page_bytes = blocks.shape
        self.blocks, self.block_bytes = blocks, layers * page_bytes
        size = max(1, min(count, most_bytes // self.block_bytes)) * self.block_bytes
        # It has no name for another user to open, and goes away with its last process.
        self.fd = os.memfd_create("quillpath", os.MFD_CLOEXEC | os.MFD_ALLOW_SEALING)
        os.fchmod(self.fd, 0o600)
        os.posix_fallocate(self.fd, 0, size)
        fcntl.fcntl(self.fd, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
        memory = mmap.mmap(self.fd, size, mmap.MAP_SHARED | mmap.MAP_POPULATE)
        self.slots = torch.frombuffer(memory, dtype=torch.uint8).reshape(-1, layers, page_bytes)

    def describe(self, block_tokens: int, identity: str) -> Description:
        path, counts = f"/proc/{os.getpid()}/fd/{self.fd}", (len(self.slots), len(self.blocks))
        return Description(path, identity, block_tokens, self.block_bytes, *counts)

    def load(self, copies: list[tuple[int, int]]) -> None:
        for slot, block in copies:
            self.blocks[block] = self.slots[slot]

    def export(self, copies: list[tuple[int, int]]) -> None:
        for slot, block in copies:
            self.slots[slot] = self.blocks[block]
