"""The memory that the workers share with the bridge: a row of slots, each for one block.

Under tensor parallelism a slot has one part for each rank, in their order. The bridge sees only
whole slots, so a block is saved, checked and loaded for all ranks or for none.
"""

import ctypes
import fcntl
import mmap
import os
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import torch

from .layout import Layout

# Linux's values. A Python that was built for an old C library, as conda's is, has none of these
# names, and no `os.memfd_create`.
MFD_CLOEXEC, MFD_ALLOW_SEALING, F_ADD_SEALS, F_SEAL_SHRINK = 1, 2, 1033, 2
# About as much as a fast link brings during a few long steps.
DEFAULT_STAGING_GIB = 4


@dataclass
class Description:
    """What a worker tells the scheduler, for the bridge."""

    memory: str
    identity: str
    lasting_identity: str
    block_tokens: int
    block_bytes: int
    slots: int
    engine_blocks: int
    # vLLM's numbers of the groups, and the reach of each but the first.
    groups: list[int]
    reaches: list[int]


def joined(ranks: list[Description | str]) -> Description | str:
    """The engine's description, or any rank's reason for moving no blocks."""
    described = [it for it in ranks if isinstance(it, Description)]
    if reasons := [it for it in ranks if isinstance(it, str)]:
        return reasons[0]
    if len({(it.block_tokens, it.block_bytes, it.slots) for it in described}) > 1:
        return "ranks whose caches differ in size"
    return replace(
        described[0],
        identity="\n".join(it.identity for it in described),
        lasting_identity="\n".join(it.lasting_identity for it in described),
    )


def allocate(block_bytes: int, count: int, settings: dict[str, Any]) -> str:
    """Makes up to `count` slots, and returns a path that only this user can open. The memory goes
    away with its last process."""
    most_bytes = int(float(settings.get("staging_gib", DEFAULT_STAGING_GIB)) * 2**30)
    libc = ctypes.CDLL(None, use_errno=True)
    if (fd := libc.memfd_create(b"quillpath", MFD_CLOEXEC | MFD_ALLOW_SEALING)) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    os.fchmod(fd, 0o600)
    os.posix_fallocate(fd, 0, max(1, min(count, most_bytes // block_bytes)) * block_bytes)
    fcntl.fcntl(fd, F_ADD_SEALS, F_SEAL_SHRINK)
    return f"/proc/{os.getpid()}/fd/{fd}"


def part_bytes(layout: Layout) -> int:
    """A rank's part of a slot has room for a block of any group."""
    return max(sum(map(_block_bytes, views)) for views in layout.views)


def _block_bytes(view: Any) -> int:
    return int(view.shape[1] * view.shape[2])


class Staging:
    """One rank's view."""

    def __init__(self, layout: Layout, path: str, rank: int, ranks: int) -> None:
        self.layout, self.path, self.ranks = layout, path, ranks
        self.part_bytes, self.device = part_bytes(layout), layout.views[0][0].device
        with open(path, "r+b") as file:
            mapped = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE)
        self.memory = torch.frombuffer(mapped, dtype=torch.uint8)
        self.parts = self.memory.view(-1, self.part_bytes)[rank::ranks]

    def describe(self) -> Description:
        layout = self.layout
        return Description(
            memory=self.path,
            identity=layout.identity,
            lasting_identity=layout.lasting_identity,
            block_tokens=layout.block_tokens,
            block_bytes=self.ranks * self.part_bytes,
            slots=len(self.parts),
            engine_blocks=len(layout.views[0][0]),
            groups=[group.number for group in layout.groups],
            reaches=[group.reach for group in layout.groups if group.reach],
        )

    def beside(self, parts: Any) -> list[list[tuple[Any, Any]]]:
        """For each group, its views of the cache, each with the same layers' place in `parts`."""

        def pair(views: list[Any]) -> Iterator[tuple[Any, Any]]:
            start = 0
            for view in views:
                yield view, parts.narrow(1, start, _block_bytes(view)).unflatten(1, view.shape[1:])
                start += _block_bytes(view)

        return [list(pair(views)) for views in self.layout.views]

    def paddings(self, parts: Any) -> list[Any]:
        """For each group, what it leaves unused of `parts`."""
        sizes = (sum(map(_block_bytes, views)) for views in self.layout.views)
        return [parts.narrow(1, used, self.part_bytes - used) for used in sizes]
