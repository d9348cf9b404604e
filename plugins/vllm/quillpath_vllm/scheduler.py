"""Decides which blocks are copied.

The bridge owns the slots, and lends them in *leases*. It *offers* a load's blocks in pieces, as it
verifies them. Or it asks for an *export* of cached blocks. Each lease is returned once its copies
have ended.
"""

import logging
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import asdict, dataclass, field
from functools import partial
from typing import Any

from .cache import Cache, Copy, Hold, Load
from .copier import Job
from .link import Link
from .staging import Description
from .weights import read_weights

# vLLM prints only the loggers below its own.
log = logging.getLogger("vllm.quillpath")

# The newest protocol that this speaks, and the oldest. The bridge's protocol.rs has the rules.
PROTOCOL, REQUIRES, LOOKAHEAD_REQUIRES = 4, 3, 4
RELEASE = "0.3.0"
# A bridge offers each piece within 6 s. One that has not is frozen, and the rest is computed.
PATIENCE_S = 6.5
# The engine may evict what was loaded before the request gets its turn, and then asks again.
MAX_ASKS = 2
# A load waits this long for others to leave it room, and then takes what there is.
ROOM_S = 2.0
# A load gives up this much of its end to answers that would otherwise wait for all of it.
YIELDED_BLOCKS = 16
# A full engine would evict a finished request's blocks unsaved, so they stay until both of these
# have passed. A save needs several steps, which may be long prefills.
HOLD_S, HOLD_STEPS = 1.0, 32
# An idle engine takes no steps, so it is kept stepping for a while after it was last of use.
LINGER_S = 0.05
# And while a save is open, unless the bridge has been silent for longer than a write may take.
SAVE_PATIENCE_S = 11.0
# vLLM's releases rename these now and then, and an exception here would end the engine.
REQUEST_FIELDS = ["num_tokens", "num_prompt_tokens", "num_preemptions", "shared_prefix_boundary"]
REQUEST_FIELDS += ["all_token_ids", "block_hashes", "mm_features", "prompt_embeds", "lora_request"]


@dataclass
class Open:
    """A request that came through the bridge."""

    request: Any
    permit: str
    fewest_tokens: int
    # The blocks that the bridge has been told of.
    names: list[bytes] = field(default_factory=list)
    # How many it has been asked to save, and how many hit.
    to_save: int = 0
    hit: int = 0
    # The tokens that it had on the device when it was last matched.
    cached: int = 0
    # The shortest hit from which a load set out, and the furthest that one got.
    own: int = 0
    reached: int = 0
    open_saves: int = 0
    asks: int = 0
    has_begun: bool = False
    crowded_until: float = 0
    hold: Hold = field(default_factory=Hold)


class Scheduler:
    def __init__(
        self, config: Any, found: Description | str, cache: Callable[[Description], Cache]
    ) -> None:
        """Text in place of a description is the reason for moving no blocks."""
        path = config.kv_transfer_config.kv_connector_extra_config["socket"]
        rank = config.parallel_config.data_parallel_index
        self.link, self.found = Link(path + (f".{rank}" if rank else "")), found
        if isinstance(found, str):
            log.warning("No blocks will be moved, since this is untested: %s", found)
        else:
            self.cache, self.block_tokens = cache(found), found.block_tokens
            self.weights = read_weights(config)
        self.open: dict[str, Open] = {}
        self.loads: dict[str, Load] = {}
        # Offers may yet come under these names, and must not be taken for another load's.
        self.unanswered: set[str] = set()
        # Requests whose loads have ended, and until when those are kept for them to begin.
        self.loaded: dict[str, float] = {}
        self.prefilling: dict[str, Open] = {}
        # Finished requests that wait for their saves, and until what time and step.
        self.holding: dict[str, tuple[Open, float, int]] = {}
        self.steps = self.open_saves = 0
        # The next step's jobs, and exports of blocks that it may have yet to compute.
        self.next: list[Job] = []
        self.later: list[Job] = []
        # The leases that are being copied, and the loads of those that were offered.
        self.copying: dict[int, tuple[Copy, Load | None, int]] = {}
        self.awake_until = self.saving_until = 0.0
        self.is_bridge_silent = False

    def decline(self, reason: str) -> None:
        self.found = reason
        self._forget()
        self.link.send("declined", protocol=PROTOCOL, reason=reason)

    def reset(self) -> None:
        """vLLM asks for this when its weights may have been replaced in memory."""
        self.decline("weights that may have changed since the engine started")

    def match(self, request: Any, cached: int) -> bool:
        """Whether the request may begin, with so many tokens cached. Otherwise it has a load."""
        self._poll()
        it = self.open.get(name := request.request_id) or self._open(request)
        if not it or it.has_begun:
            return True
        it.cached = cached
        if name in self.loads:
            return False
        end = min(len(it.names), _longest_hit(request) // self.block_tokens)
        it.hit = self.cache.longest_hit(it.names, cached // self.block_tokens, end)
        is_worthwhile = (end - it.hit) * self.block_tokens > it.fewest_tokens
        is_due = not it.asks or (it.asks < MAX_ASKS and it.hit < it.reached)
        is_barred = self.is_bridge_silent or name in self.unanswered
        return not (is_worthwhile and is_due and not is_barred and self._load(it, end))

    def begin(self, request: Any, from_host: int) -> None:
        """vLLM brings so many more of its tokens from the host tier."""
        it = self.open.get(name := request.request_id)
        if not it or it.has_begun:
            return
        it.has_begun, self.prefilling[name] = True, it
        it.hit = (it.cached + from_host) // self.block_tokens
        self.loaded.pop(name, None)
        it.hold.gather([])
        held = min(it.own, it.hit) if it.reached else it.hit
        loaded = max(0, min(it.reached, it.hit) - held)
        self.link.send("began", request=name, held=held, loaded=loaded, hit=it.hit)

    def step(self, computes: bool) -> tuple[list[Job], list[str]]:
        """The jobs that start with this step, and the finished requests that it releases. vLLM
        already counts the blocks that the step `computes` as cached."""
        for name, it in list(self.prefilling.items()):
            it.hold.follow()
            has_token = it.request.num_tokens > it.request.num_prompt_tokens
            if has_token and self.cache.has_received(it.request):
                self._save(self.prefilling.pop(name))
                if not it.open_saves:
                    it.hold.release()
        self._poll()
        self.steps += 1
        for name in [name for name, until in self.loaded.items() if time.monotonic() > until]:
            del self.loaded[name]
            self.open[name].hold.release()
        released = [
            name
            for name, (it, until, last_step) in self.holding.items()
            if not it.open_saves or (time.monotonic() > until and self.steps > last_step)
        ]
        for name in released:
            self.holding.pop(name)[0].hold.release()
        jobs, self.next = (self.next, self.later) if computes else (self.next + self.later, [])
        self.later = []
        return jobs, released

    def between_steps(self) -> None:
        self._poll()
        self.next, self.later = self.next + self.later, []

    def copied(self, lease: int, seconds: float) -> None:
        copy, load, first = self.copying.pop(lease)
        copy.then()
        if load:
            load.pieces, load.reached = load.pieces - 1, max(load.reached, first + len(copy.pairs))
        self.link.send("done", lease=lease, blocks=len(copy.pairs), seconds=seconds)
        self._linger()

    def finish(self, request: Any) -> bool:
        """Returns whether the request's blocks must stay until a step releases it."""
        name = request.request_id
        self.prefilling.pop(name, None)
        self._end_load(name)
        self.loaded.pop(name, None)
        if not (it := self.open.pop(name, None)):
            return False
        if it.has_begun:
            self._tell(it)
            self._save(it)
        self.link.send("close", request=name)
        if it.open_saves:
            self.holding[name] = it, time.monotonic() + HOLD_S, self.steps + HOLD_STEPS
        else:
            it.hold.release()
        return name in self.holding

    def make_room(self) -> bool:
        """A running request lacks memory. Returns whether some may soon come free."""
        any(it.give_back(YIELDED_BLOCKS) for it in reversed(self.loads.values()))
        return self.holds_blocks()

    def holds_blocks(self) -> bool:
        return bool(self.holding or self.loads or self.copying)

    def wants_steps(self) -> bool:
        until = max(self.awake_until, self.saving_until if self.open_saves else 0)
        return self.holds_blocks() or time.monotonic() < until

    def _open(self, request: Any) -> Open | None:
        match (request.kv_transfer_params or {}).get("quillpath"):
            case {"permit": str(permit), "fewest_tokens": int(fewest)} if len(permit) <= 64:
                pass
            case _:
                return None
        if lacking := [field for field in REQUEST_FIELDS if not hasattr(request, field)]:
            self.decline(f"a vLLM whose requests have no {lacking[0]}")
            return None
        # vLLM reads an adapter's files again whenever it has evicted it, and swaps its weights
        # under running requests. So nothing says which weights its blocks were computed with.
        is_plain = request.prompt_embeds is None and request.lora_request is None
        # Blocks that a prefiller sends have passed no check.
        is_plain &= not request.kv_transfer_params.get("do_remote_prefill")
        is_usable = not isinstance(self.found, str) and self.link.has_room()
        if request.num_preemptions or not (is_plain and is_usable):
            return None
        self.link.send("open", request=request.request_id, permit=permit)
        it = self.open[request.request_id] = Open(request, permit, max(0, fewest))
        it.hold = self.cache.hold(it.names)
        self._tell(it)
        return it

    def _tell(self, it: Open) -> None:
        """Sends the tokens of the request's new blocks, and the cache's names for them."""
        request, size, ahead = it.request, self.block_tokens, self.cache.lookahead
        told, tokens = len(it.names), request.all_token_ids
        names = self.cache.names(request, told)
        # Tokens do not say what an image shows, so blocks from the first one on stay in the engine.
        media = [(one.mm_position.offset - ahead) // size for one in request.mm_features or []]
        if (end := min([told + len(names), *media])) <= told:
            return
        it.names += names[: end - told]
        ends = range((told + 1) * size, end * size + 1, size) if ahead else []
        self.link.send(
            "blocks",
            request=request.request_id,
            tokens=tokens[told * size : end * size],
            hashes=[name.hex() for name in it.names[told:]],
            ahead=[tokens[at : at + ahead] for at in ends],
        )

    def _ends(self, it: Open, places: Iterable[int]) -> Iterator[int]:
        """Those at which a hit may end."""
        return filter(partial(self.cache.may_end_at, it.names), places)

    def _load(self, it: Open, end: int) -> bool:
        """Returns whether blocks are on their way. Without memory for them, vLLM has none for the
        request either, and asks again."""
        name, first = it.request.request_id, self.cache.held_to(it.names[:end], it.hit)
        if any(load.covers(it.names, first) for load in self.loads.values() if first < end):
            return True
        if self._awaits_room(it, end - first):
            return True
        it.hold.gather([it.hit])
        if load := self.cache.reserve(it.request, it.names, it.hit, range(first, end)):
            self.loads[name] = load
            self.unanswered.add(name)
            it.own, it.asks = min(it.own, it.hit) if it.asks else it.hit, it.asks + 1
            self.link.send("ask", request=name, first=first, end=end, hit=it.hit)
        return load is not None

    def _awaits_room(self, it: Open, blocks: int) -> bool:
        if isinstance(self.found, str) or len(it.names) > self.found.engine_blocks:
            return False
        for load in self.loads.values():
            blocks += max(0, load.wanted.stop - max(load.wanted.start, load.reached))
        may_come_free = self.loaded or self.prefilling or self.holds_blocks()
        if not (may_come_free and self.cache.is_crowded(blocks)):
            return False
        it.crowded_until = it.crowded_until or time.monotonic() + ROOM_S
        return time.monotonic() < it.crowded_until

    def _offered(self, offer: dict[str, Any]) -> None:
        lease, first, group = offer["lease"], offer["first"], offer.get("group", 0)
        if not offer.get("more"):
            self.unanswered.discard(offer["request"])
        if load := self.loads.get(offer["request"]):
            load.expects_more, load.heard_at = offer.get("more", False), time.monotonic()
        if not load or not (copy := load.take(group, first, offer["slots"])):
            return self.link.send("done", lease=lease, blocks=0)
        load.pieces += 1
        self.next.append(Job(lease, group, True, copy.pairs))
        self.copying[lease] = copy, load, first

    def _export(self, export: dict[str, Any]) -> None:
        lease, group, slots = export["lease"], export.get("group", 0), export["slots"]
        names = list(map(bytes.fromhex, export["hashes"]))
        if isinstance(self.found, str) or not (copy := self.cache.export(names, group, slots)):
            return self.link.send("done", lease=lease, blocks=0)
        self.later.append(Job(lease, group, False, copy.pairs))
        self.copying[lease] = copy, None, 0

    def _save(self, it: Open) -> None:
        request = it.request
        if not (last := next(self._ends(it, range(len(it.names), it.to_save, -1)), None)):
            return
        # vLLM keeps a hybrid model's state at a prompt's end, and where it parts from another.
        fork = request.shared_prefix_boundary // self.block_tokens
        ends = [*self._ends(it, [fork] if it.to_save < fork < last else []), last]
        self.link.send("computed", request=request.request_id, ends=ends)
        it.hold.gather(ends)
        it.to_save, it.open_saves, self.open_saves = last, it.open_saves + 1, self.open_saves + 1
        self.saving_until = time.monotonic() + SAVE_PATIENCE_S

    def _linger(self) -> None:
        self.awake_until = time.monotonic() + LINGER_S

    def _end_load(self, name: str) -> None:
        if load := self.loads.pop(name, None):
            it, load.is_over = self.open[name], True
            it.reached = max(it.reached, load.reached)
            if not it.has_begun:
                it.hold.gather([load.reached])
                self.loaded[name] = time.monotonic() + PATIENCE_S
            load.end()

    def _forget(self) -> None:
        for name in list(self.loads):
            self._end_load(name)
        for it in [*self.open.values(), *(it for it, _, _ in self.holding.values())]:
            it.hold.release()
        self.open, self.loaded, self.prefilling, self.unanswered = {}, {}, {}, set()
        self.open_saves, self.is_bridge_silent = 0, False

    def _poll(self) -> None:
        # A new bridge takes every slot for its own, so all copies must first have ended.
        if not self.link.socket and not self.copying:
            self._connect()
        if self.link.flush():
            self._linger()
        messages, now = self.link.receive(), time.monotonic()
        if messages is None:
            self._forget()
        for message in messages or []:
            self.is_bridge_silent, self.saving_until = False, now + SAVE_PATIENCE_S
            match message:
                case {"export": export}:
                    self._export(export)
                case {"offer": offer}:
                    self._offered(offer)
                case {"saved": {"request": name}}:
                    self.open_saves -= 1
                    if it := self.holding[name][0] if name in self.holding else self.open.get(name):
                        it.open_saves -= 1
                        if not it.open_saves:
                            it.hold.release()
        for name, load in list(self.loads.items()):
            if load.expects_more and now - load.heard_at > PATIENCE_S:
                self.is_bridge_silent, load.expects_more = True, False
            if not load.expects_more and not load.pieces:
                self._end_load(name)

    def _connect(self) -> None:
        if isinstance(self.found, str):
            if self.link.connect(None):
                self.decline(self.found)
        elif self.weights.done():
            if error := self.weights.exception():
                self.decline(str(error))
            elif self.link.connect(self.found.memory):
                requires = LOOKAHEAD_REQUIRES if self.cache.lookahead else REQUIRES
                own = {"protocol": PROTOCOL, "requires": requires, "release": RELEASE}
                self.link.send("hello", weights=self.weights.result(), **own, **asdict(self.found))


def check_settings(settings: dict[str, Any]) -> None:
    if not isinstance(settings.get("socket"), str):
        raise ValueError('kv_connector_extra_config needs "socket", the --engine-socket path')


def answer_to(request: Any, is_alone: bool) -> dict[str, str] | None:
    """A bridge asks this before it lets tenants share an engine that has a connector."""
    is_asked = (request.kv_transfer_params or {}).get("quillpath") == "alone?"
    return {"quillpath": "alone"} if is_asked and is_alone else None


def _longest_hit(request: Any) -> int:
    """The last token is always computed, and so are any whose log-probabilities are asked for."""
    if hasattr(request, "get_max_cache_hit_length"):
        return int(request.get_max_cache_hit_length())
    return 0 if getattr(request, "skip_reading_prefix_cache", False) else request.num_tokens - 1
