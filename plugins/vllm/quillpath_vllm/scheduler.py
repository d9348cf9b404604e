"""Decides which blocks the worker copies in each step.

The bridge owns the slots, and lends them in *leases*. It *offers* slots that hold blocks which it
has verified, so vLLM hears of a hit only when the load can no longer fail. Or it asks for an
*export* of cached blocks into them. Each lease is returned once the worker is done with it.
"""

import time
from collections.abc import Mapping
from concurrent.futures import Future
from dataclasses import asdict, dataclass, field
from typing import Any

from .link import Link
from .staging import Description

# The newest protocol that this speaks, and the oldest. The bridge's protocol.rs has the rules.
PROTOCOL, REQUIRES = 2, 2
RELEASE = "0.2.0"
# A bridge answers within 6 s. One that has not by now is frozen, and the prompt is computed.
PATIENCE_S = 6.5
# The engine may evict the start of a prompt while its rest is fetched, and then asks again.
MAX_ASKS = 2
# A full engine would evict a finished request's blocks unsaved, so they stay until both of these
# have passed. A save needs several steps, which may be long prefills.
HOLD_S, HOLD_STEPS = 1.0, 32
# An idle engine takes no steps, so it is kept stepping for a while after it was last of use.
LINGER_S = 0.05


@dataclass
class Copies:
    """One step's pairs of a slot and a block, and the leases that end with them."""

    loads: list[tuple[int, int]] = field(default_factory=list)
    exports: list[tuple[int, int]] = field(default_factory=list)
    leases: list[int] = field(default_factory=list)
    # The finished requests whose blocks the engine may now free.
    released: list[str] = field(default_factory=list)


@dataclass
class Offer:
    lease: int
    first: int
    slots: list[int]


@dataclass
class Open:
    """A request that came through the bridge."""

    request: Any
    permit: str
    fewest_tokens: int
    # Each answer to one prompt is a request. Only the first loads it, and the others then hit.
    first: "Open | None"
    # Blocks that the bridge has been told of, that it has been asked to save, and that were cached.
    told: int = 0
    to_save: int = 0
    held: int = 0
    open_saves: int = 0
    asks: int = 0
    asked_at: float | None = None
    offer: Offer | None = None
    has_begun: bool = False

    def is_loading(self) -> bool:
        return self.asked_at is not None and time.monotonic() - self.asked_at < PATIENCE_S


class Scheduler:
    def __init__(
        self, link: Link, pool: Any, found: Description | str, weights: Future[str] | None
    ) -> None:
        self.link, self.pool, self.found, self.weights = link, pool, found, weights
        self.block_tokens = 1 if isinstance(found, str) else found.block_tokens
        self.open: dict[str, Open] = {}
        self.prefilling: dict[str, Open] = {}
        # Finished requests that wait for their saves, and until what time and step.
        self.holding: dict[str, tuple[Open, float, int]] = {}
        self.steps = 0
        self.exports: list[dict[str, Any]] = []
        self.next = Copies()
        # The leases that the worker has yet to finish, with the blocks exported under each.
        self.copying: dict[int, int] = {}
        self.awake_until = 0.0
        # What the bridge understands.
        self.bridges_protocol = REQUIRES

    def decline(self, reason: str) -> None:
        self.found, self.open, self.prefilling = reason, {}, {}
        self.link.send("declined", protocol=PROTOCOL, reason=reason)

    def match(self, request: Any, cached: int) -> int | None:
        """The tokens after `cached` that are ready to load, or None while the bridge looks."""
        self._poll()
        it = self.open.get(request.request_id) or self._open(request)
        if not it or it.has_begun:
            return 0
        it.held = cached // self.block_tokens
        if it.first:
            return None if it.first.is_loading() else 0
        if it.offer and it.offer.first > it.held:
            self._return_offer(it)
        if it.offer:
            return max(0, it.offer.first + len(it.offer.slots) - it.held) * self.block_tokens
        if it.asked_at is None:
            # The last token is always computed.
            end = min(it.told, (request.num_tokens - 1) // self.block_tokens)
            is_worthwhile = (end - it.held) * self.block_tokens > it.fewest_tokens
            if not is_worthwhile or it.asks == MAX_ASKS or request.skip_reading_prefix_cache:
                return 0
            it.asks, it.asked_at = it.asks + 1, time.monotonic()
            self.link.send("ask", request=request.request_id, first=it.held, end=end)
        return None if it.is_loading() else 0

    def begin(self, request: Any, blocks: Any, loaded: int) -> None:
        """The request has its memory, and `loaded` tokens are to be copied there in this step."""
        it = self.open.get(request.request_id)
        if not it or it.has_begun:
            return
        it.has_begun, count = True, loaded // self.block_tokens
        if count:
            assert it.offer
            slots = it.offer.slots[it.held - it.offer.first :]
            targets = blocks.get_block_ids()[0][it.held : it.held + count]
            self.next.loads += zip(slots[:count], targets, strict=True)
            self._end_with_step(it.offer.lease, 0)
            it.offer = None
        self._return_offer(it)
        self.link.send("began", request=request.request_id, held=it.held, loaded=count)
        self.prefilling[request.request_id] = it

    def step(self, scheduled: Mapping[str, int]) -> Copies:
        """Comes after the step's allocations, so a block that is cached now is whole at its end."""
        for name, it in list(self.prefilling.items()):
            if it.request.num_computed_tokens + scheduled.get(name, 0) >= it.request.num_tokens:
                self._save(self.prefilling.pop(name))
        self._poll()
        for export in self.exports:
            before = len(self.next.exports)
            for slot, name in zip(export["slots"], export["hashes"], strict=True):
                cached = self.pool.get_cached_block(bytes.fromhex(name), [0])
                if not cached or isinstance(self.found, str):
                    break
                self.next.exports.append((slot, cached[0].block_id))
            self._end_with_step(export["lease"], len(self.next.exports) - before)
        self.steps += 1
        for name, (it, until, last_step) in list(self.holding.items()):
            if not it.open_saves or (time.monotonic() > until and self.steps > last_step):
                self.next.released.append(name)
                del self.holding[name]
        copies, self.next, self.exports = self.next, Copies(), []
        return copies

    def copied(self, leases: list[int]) -> None:
        for lease in leases:
            self.link.send("done", lease=lease, blocks=self.copying.pop(lease))
        self._linger()

    def finish(self, request: Any) -> bool:
        """Returns whether the request's blocks must stay until a step releases it."""
        name = request.request_id
        self.prefilling.pop(name, None)
        if not (it := self.open.pop(name, None)):
            return False
        self._return_offer(it)
        if it.has_begun:
            self._tell(it)
            self._save(it)
        self.link.send("close", request=name)
        if it.open_saves:
            self.holding[name] = it, time.monotonic() + HOLD_S, self.steps + HOLD_STEPS
        return name in self.holding

    def holds_blocks(self) -> bool:
        return bool(self.holding)

    def wants_steps(self) -> bool:
        return bool(self.copying or self.holding) or time.monotonic() < self.awake_until

    def _open(self, request: Any) -> Open | None:
        match (request.kv_transfer_params or {}).get("quillpath"):
            case {"permit": str(permit), "fewest_tokens": int(fewest)} if len(permit) <= 64:
                pass
            case _:
                return None
        # vLLM reads an adapter's files again whenever it has evicted it, and swaps its weights
        # under running requests. So nothing says which weights its blocks were computed with.
        is_plain = request.prompt_embeds is None and request.lora_request is None
        is_usable = not isinstance(self.found, str) and self.link.has_room()
        if request.num_preemptions or not (is_plain and is_usable):
            return None
        self.link.send("open", request=request.request_id, permit=permit)
        waiting = (it for it in self.open.values() if not it.has_begun)
        first = next((it for it in waiting if it.permit == permit), None)
        it = self.open[request.request_id] = Open(request, permit, max(0, fewest), first)
        self._tell(it)
        return it

    def _tell(self, it: Open) -> None:
        """Sends the tokens of the request's new blocks, and the engine's hashes of them."""
        request, size = it.request, self.block_tokens
        # Tokens do not say what an image shows, so blocks from the first one on stay in the engine.
        media = [feature.mm_position.offset // size for feature in request.mm_features or []]
        end = min([len(request.block_hashes), *media])
        if end > it.told:
            tokens = request.all_token_ids[it.told * size : end * size]
            hashes = [name.hex() for name in request.block_hashes[it.told : end]]
            self.link.send("blocks", request=request.request_id, tokens=tokens, hashes=hashes)
            it.told = end

    def _save(self, it: Open) -> None:
        if it.told > it.to_save:
            it.to_save, it.open_saves = it.told, it.open_saves + 1
            self.link.send("computed", request=it.request.request_id)

    def _linger(self) -> None:
        self.awake_until = time.monotonic() + LINGER_S

    def _end_with_step(self, lease: int, blocks: int) -> None:
        self.next.leases.append(lease)
        self.copying[lease] = blocks

    def _return_offer(self, it: Open) -> None:
        if it.offer:
            self.link.send("done", lease=it.offer.lease, blocks=0)
        it.offer, it.asked_at = None, None

    def _poll(self) -> None:
        # A new bridge takes every slot for its own, so the worker must first be done with them.
        if not self.link.socket and not self.copying:
            self._connect()
        if self.link.flush():
            self._linger()
        messages = self.link.receive()
        if messages is None:
            self.open, self.prefilling, self.exports = {}, {}, []
            self.bridges_protocol = REQUIRES
        for message in messages or []:
            match message:
                case {"welcome": {"protocol": protocol}}:
                    self.bridges_protocol = protocol
                case {"export": export}:
                    self.exports.append(export)
                case {"saved": {"request": name}}:
                    if it := self.holding[name][0] if name in self.holding else self.open.get(name):
                        it.open_saves -= 1
                case {"offer": {"request": name, "lease": lease, "first": first, "slots": slots}}:
                    if (it := self.open.get(name)) and not it.has_begun:
                        it.offer = Offer(lease, first, slots)
                    else:
                        self.link.send("done", lease=lease, blocks=0)

    def _connect(self) -> None:
        if isinstance(self.found, str):
            if self.link.connect(None):
                self.decline(self.found)
        elif self.weights and self.weights.done():
            if error := self.weights.exception():
                self.decline(str(error))
            elif self.link.connect(self.found.memory):
                own = {"protocol": PROTOCOL, "requires": REQUIRES, "release": RELEASE}
                self.link.send("hello", weights=self.weights.result(), **own, **asdict(self.found))
