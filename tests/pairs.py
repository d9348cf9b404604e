"""Scripted engines that split requests as vLLM's NIXL connector and SGLang do.

Real ones answer wrongly, or hang, when a ticket is misused. These note it in `Exchange.breaches`.
"""

import select
import threading
import time
import uuid
from dataclasses import dataclass, field
from types import SimpleNamespace

from engine import Engine
from spelling import SpellingEngine


@dataclass
class Blocks:
    prefiller: Engine
    prompt: tuple
    cached: int | None = None
    expires: float = float("inf")
    is_met: bool = False


@dataclass
class Exchange:
    """What passes between the engines of one fleet."""

    pinned: dict = field(default_factory=dict)
    #: The tickets that a decoder has been sent.
    used: set = field(default_factory=set)
    breaches: list = field(default_factory=list)

    def require(self, holds, breach):
        self.breaches += [] if holds else [breach]


def wait(handler, condition):
    """Returns false if the request is cancelled first."""
    handler.engine.waits.add(handler)
    while not (holds := condition()) and not select.select([handler.connection], [], [], 0.005)[0]:
        pass
    handler.engine.waits.discard(handler)
    return holds


class Paired(Engine):
    role, exchange, is_backed = None, None, True
    lease_s = 30
    #: Whether a decoder fails at every copy.
    is_unpaired = False

    def start(self):
        #: The requests that wait for the other side, or for `go`.
        self.waits = set()
        #: While this is clear, a prefiller does not end its prompts and a decoder does not copy.
        self.go = threading.Event()
        self.go.set()
        return super().start()

    def bridge_flags(self):
        told = [f"--engine-role={self.role}"] * bool(self.role) + ["--trust-engine-cache"]
        return super().bridge_flags() + told * (self.owner == "vllm")

    def server_info(self):
        return {
            "version": "1.0.1",
            "launch_command": f"--model-path coder --disaggregation-mode {self.role}",
            "disaggregation_mode": self.role,
            "disaggregation_bootstrap_port": int(self.address.split(":")[1]) + 1,
        }

    def on_probe(self, handler, body):
        if name := (body.get("kv_transfer_params") or {}).get("remote_request_id"):
            self.exchange.require(name not in self.exchange.used, "freed while it may be read")
            self.exchange.require(body["model"] != self.model, "a release that would be answered")
            self.exchange.pinned.pop(name, None)
            return handler.reply({}, 404)
        needs_room = (self.owner, self.role) == ("sglang", "decode")
        if needs_room and "completions" in handler.path and "bootstrap_room" not in body:
            return handler.reply({"message": "no room"}, 400)
        return super().on_probe(handler, body)

    def on_request(self, handler, body):
        params = body.get("kv_transfer_params") or {}
        prompt = (self.tokens(body), body.get("messages"), body.get("cache_salt"))
        if self.owner == "sglang":
            if "bootstrap_room" not in body:
                return handler.reply({"message": "no room"}, 400)
            name = tuple(body[f"bootstrap_{it}"] for it in ("host", "port", "room"))
            if self.role == "prefill":
                return self.prefill_beside(handler, name, prompt)
        elif params.get("do_remote_decode"):
            return self.prefill_ahead(handler, body, prompt)
        else:
            name = params.get("remote_request_id")
        return name and self.copy(handler, name, prompt) or super().on_request(handler, body)

    def compute(self, handler, blocks, **more):
        tokens, _, salt = blocks.prompt
        if not wait(handler, self.go.is_set):
            raise ConnectionResetError
        blocks.cached = handler.rank.prefill(tokens, salt)
        usage = {"prompt_tokens": len(tokens), "completion_tokens": 1}
        usage["prompt_tokens_details"] = {"cached_tokens": blocks.cached}
        choice = {"index": 0, "text": "not for the client", "finish_reason": "length"}
        return {"choices": [choice], "usage": usage, **more}

    def prefill_ahead(self, handler, body, prompt):
        is_plain = body["max_tokens"] == 1 and not body.get("stream") and body.get("n", 1) == 1
        self.exchange.require(is_plain and "max_completion_tokens" not in body, "a long prefill")
        name, blocks = uuid.uuid4().hex, Blocks(self, prompt)
        ticket = {"do_remote_prefill": True, "remote_block_ids": [[1]], "remote_request_id": name}
        ticket["remote_lease_extension"] = self.lease_s * 2 / 3
        reply = self.compute(handler, blocks, kv_transfer_params=ticket)
        self.exchange.pinned[name], blocks.expires = blocks, time.monotonic() + self.lease_s
        return handler.reply(reply)

    def prefill_beside(self, handler, name, prompt):
        own = (self.address.split(":")[0], self.server_info()["disaggregation_bootstrap_port"])
        self.exchange.require(name[:2] == own, "a room at another prefiller")
        blocks = self.exchange.pinned[name] = Blocks(self, prompt)
        try:
            has_left = not wait(handler, lambda: blocks.is_met)
            return has_left or handler.reply(self.compute(handler, blocks))
        finally:
            del self.exchange.pinned[name]

    def copy(self, handler, name, prompt):
        """Returns true if that ends the request."""
        exchange, rank, reply = self.exchange, handler.rank, handler.reply
        exchange.require(name not in exchange.used, "a ticket was used twice")
        exchange.require(self.owner == "sglang" or name in exchange.pinned, "a freed ticket")
        exchange.used.add(name)
        if not (blocks := wait(handler, lambda: exchange.pinned.get(name))):
            return True
        exchange.require(time.monotonic() < blocks.expires, "a stale ticket")
        exchange.require(blocks.prompt == prompt, "a ticket of another prompt or salt")
        blocks.is_met, source = True, blocks.prefiller

        def has_come():
            is_up = source.is_running and source.thawed.is_set()
            return blocks.cached is not None and is_up and self.go.is_set()

        if self.is_unpaired:
            return handler.reply({"message": f"cannot read {name}"}, 500)
        if not wait(handler, has_come):
            return True
        if self.owner == "vllm":
            del exchange.pinned[name]
            # As under `bidirectional_kv_xfer`.
            handler.reply = lambda it: reply(it | {"kv_transfer_params": {"remote_host": "here"}})

        def take(tokens, salt, _=0):
            rank.prefill(tokens, salt)
            return blocks.cached

        handler.rank = SimpleNamespace(prefill=take, step=rank.step, running=rank.running)


class SpellingPair(Paired, SpellingEngine):
    pass
