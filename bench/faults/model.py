"""The stand-in model, written for this harness and sharing no code with the nodes.

It keeps its state after each of a prompt's segments but the last, which are whole blocks.
"""

import hashlib
import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

from prompts import BLOCK, Segment, Spelling
from record import Row

PROFILES = {"light": (1, 64), "full": (500, 256)}


def cut(tokens: list[str], stops: list[str]) -> tuple[str, str, int]:
    """An answer's text, finish reason and count of tokens, given its `stop` strings."""
    text = ""
    for count, token in enumerate(tokens, 1):
        text += token
        if found := [text.find(stop) for stop in stops if stop in text]:
            return text[: min(found)], "stop", count
    return text, "length", len(tokens)


class Model:
    def __init__(self, setup: Row) -> None:
        self.name = setup["model"]
        self.work, block_bytes = PROFILES[setup["profile"]]
        self.counters = [struct.pack("<I", i) for i in range(block_bytes // 32)]
        self.pack = Spelling.of_ids(setup, struct.Struct("<I").pack)
        self.after = lru_cache(maxsize=50_000)(self._after)

    def answer(self, tenant: str, salt: str, segments: Sequence[Segment], tokens: int) -> list[str]:
        seed = self._after(tenant, salt, tuple((id, n) for id, n in segments))[1].digest()
        digests = (hashlib.sha256(seed + struct.pack("<I", i)) for i in range(tokens))
        return [digest.hexdigest()[:8] + " " for digest in digests]

    def _after(self, tenant: str, salt: str, segments: tuple[Segment, ...]) -> tuple[bytes, Any]:
        """The chain's last link, and the running hash of every block so far."""
        sha256 = hashlib.sha256
        if not segments:
            fields = (text.encode() for text in (self.name, tenant, salt))
            named = b"".join(struct.pack("<I", len(field)) + field for field in fields)
            return sha256(b"quillpath-stand-in-1" + named).digest(), sha256()
        link, reader = self.after(tenant, salt, segments[:-1])
        reader = reader.copy()
        packed = self.pack(segments[-1])
        for start in range(0, len(packed), 4 * BLOCK):
            tokens = packed[start : start + 4 * BLOCK]
            state = hashlib.pbkdf2_hmac("sha256", link, tokens, self.work * len(tokens) // 4)
            block = b"".join([sha256(state + counter).digest() for counter in self.counters])
            link = sha256(block).digest()
            reader.update(block)
        return link, reader
