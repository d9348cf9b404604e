"""What the scheduler needs of the memory that blocks are loaded into and saved from.

A loaded block enters vLLM's own cache once it has been copied. So the request that waits for it
simply hits, and a load that ends early only makes that hit shorter.

A *name* is a cache's own for a block of a prompt. A *group* is 0 for full attention, and from 1 on
one of the windows or states that a hit needs as well.
"""

import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, NamedTuple


class Copy(NamedTuple):
    """Leading slots of a lease, each with its place in the cache, and what follows their copy."""

    pairs: list[tuple[int, Any]]
    then: Callable[[], None]


@dataclass
class Load(ABC):
    """It keeps the start of its prompt only for as long as it runs. To keep it until its request
    began could deadlock with an earlier request that waits for memory."""

    request: Any
    names: list[bytes]
    wanted: range
    # The end of what has been loaded, in blocks, and the pieces that are being copied.
    reached: int = field(default=0, init=False)
    pieces: int = field(default=0, init=False)
    expects_more: bool = field(default=True, init=False)
    is_over: bool = field(default=False, init=False)
    heard_at: float = field(default_factory=time.monotonic, init=False)

    def covers(self, names: list[bytes], block: int) -> bool:
        return block in self.wanted and self.names[block] == names[block]

    @abstractmethod
    def take(self, group: int, first: int, slots: list[int]) -> Copy | None:
        """These slots hold the prompt's blocks from `first` on."""

    def give_back(self, blocks: int) -> bool:
        """Frees up to so many blocks that it has yet to fill. Returns whether it had any."""
        return False

    @abstractmethod
    def end(self) -> None: ...


class Hold:
    """Keeps a request's blocks for its start and its saves, where the request itself does not."""

    def follow(self) -> None:
        """Adds those that have just arrived."""

    def gather(self, ends: list[int]) -> None:
        """Adds all that are there, with the windows and states at these ends."""

    def release(self) -> None:
        pass


class Cache(ABC):
    # A block's bytes also depend on so many tokens after it.
    lookahead = 0

    @abstractmethod
    def names(self, request: Any, start: int) -> list[bytes]:
        """Those of the request's whole blocks, from `start` on."""

    def longest_hit(self, names: list[bytes], hit: int, end: int) -> int:
        """How far, up to `end`, it extends the `hit` that vLLM has found on its device."""
        return hit

    @abstractmethod
    def held_to(self, names: list[bytes], hit: int) -> int:
        """Where full attention's blocks end. That may be beyond the `hit`, for want of a window or
        a state."""

    @abstractmethod
    def may_end_at(self, names: list[bytes], end: int) -> bool:
        """Whether it has the windows and states that a hit of so many blocks needs."""

    def has_received(self, request: Any) -> bool:
        """Whether what the request has computed has arrived here."""
        return True

    def is_crowded(self, blocks: int) -> bool:
        """Whether loads of so many blocks in all had better wait for room."""
        return False

    def hold(self, names: list[bytes]) -> Hold:
        return Hold()

    @abstractmethod
    def reserve(self, request: Any, names: list[bytes], hit: int, wanted: range) -> Load | None: ...

    @abstractmethod
    def export(self, names: list[bytes], group: int, slots: list[int]) -> Copy | None:
        """As many leading blocks as it holds. They stay until they have been copied."""
