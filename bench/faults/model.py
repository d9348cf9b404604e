"""The stand-in model and the prompts, written for this harness and sharing no code with the nodes.

A prompt is a list of segments `[id, tokens]`. One id always stands for the same tokens, in any
tenant. All but the last segment are whole blocks, so the model's state after them can be kept.
"""

import hashlib
import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

BLOCK = 16
PROFILES = {"light": (1, 64), "full": (500, 256)}
Segment = tuple[str, int]


def letters(segment: Segment) -> bytes:
    """A segment's tokens, as positions in an alphabet of 256."""
    return hashlib.shake_128(segment[0].encode()).digest(segment[1])


def length(segments: Sequence[Segment]) -> int:
    return sum(tokens for _, tokens in segments)


class Model:
    def __init__(self, name: str, profile: str, alphabet: Sequence[int]) -> None:
        self.name = name
        self.work, block_bytes = PROFILES[profile]
        self.counters = [struct.pack("<I", i) for i in range(block_bytes // 32)]
        self.packed = [struct.pack("<I", token) for token in alphabet]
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
        packed = b"".join(map(self.packed.__getitem__, letters(segments[-1])))
        for start in range(0, len(packed), 4 * BLOCK):
            tokens = packed[start : start + 4 * BLOCK]
            state = hashlib.pbkdf2_hmac("sha256", link, tokens, self.work * len(tokens) // 4)
            block = b"".join([sha256(state + counter).digest() for counter in self.counters])
            link = sha256(block).digest()
            reader.update(block)
        return link, reader
