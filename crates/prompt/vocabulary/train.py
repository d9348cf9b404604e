"""Trains the embedded vocabulary: byte-level BPE over text made up from words.txt.

Run `python3 train.py` to write tokenizer.json again. The result is always the same.
"""

import heapq
import json
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

HERE = Path(__file__).parent
MERGES = 8000
SPECIAL_TOKENS = ["<|start|>", "<|end|>", "<|call|>"]
# The split that GPT-4 and Llama 3 use.
SPLIT = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}"
    r"| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
# How code spells a word, and how often.
SPELLINGS = {" {}": 20, "{}": 10, "_{}": 4, ".{}": 3, "({}": 2}
CAPITALISED_SPELLINGS = {"{}": 4, " {}": 3}
PUNCTUATION = r"""
    = == != <= >= += -= => -> :: : ; , . ( ) () (); ), ); ): )) )); (), (). ()) ). )? )?; [ ] [] ],
    ]) ]; { } {} }, }; }) }); (" ") ", "); ": (' ') ', ': [' '] [" "] " ' "" '' # #[ // /// //! /*
    */ * ** + - / % & && | || ! < > >> << >, >( (& ` `` ... --- ---- ==== __ @ ? \
"""

Pair = tuple[bytes, bytes]


def corpus() -> Counter[str]:
    """The pieces of an imagined body of code, with words in Zipf proportions."""
    pieces: Counter[str] = Counter()
    words = dict.fromkeys((HERE / "words.txt").read_text().split())
    for rank, word in enumerate(words):
        count = 20_000 // (rank + 200)
        for spelling, weight in SPELLINGS.items():
            pieces[spelling.format(word)] += weight * count
        for spelling, weight in CAPITALISED_SPELLINGS.items():
            pieces[spelling.format(word.capitalize())] += weight * count
        for ending in ("s", "d" if word.endswith("e") else "ed", "ing"):
            pieces[f" {word}{ending}"] += count // 2
    for mark in [*PUNCTUATION.split(), '"""']:
        for piece in (mark, f" {mark}", f"{mark}\n", f" {mark}\n"):
            pieces[piece] += 200
    for piece in ("\n\n", " }\n\n", "}\n\n", ";\n\n", ")\n\n", ".\n\n", "\r\n", "\t\t", "\t\t\t"):
        pieces[piece] += 200
    pieces.update({" " * width: 200 for width in range(2, 32)})
    pieces.update({f"{number:02}": 200 for number in range(100)})
    return pieces


def merged(parts: list[bytes], pair: Pair) -> list[bytes]:
    result: list[bytes] = []
    for part in parts:
        if result and (result[-1], part) == pair:
            result[-1] += part
        else:
            result.append(part)
    return result


def train(pieces: Counter[str]) -> list[Pair]:
    parts = {piece: [bytes([byte]) for byte in piece.encode()] for piece in pieces}
    counts: Counter[Pair] = Counter()
    users: defaultdict[Pair, set[str]] = defaultdict(set)
    queue: list[tuple[int, Pair]] = []

    def tally(piece: str, sign: int) -> None:
        for pair in pairwise(parts[piece]):
            counts[pair] += sign * pieces[piece]
            users[pair].add(piece)
            heapq.heappush(queue, (-counts[pair], pair))

    for piece in pieces:
        tally(piece, 1)
    merges: list[Pair] = []
    while len(merges) < MERGES:
        count, pair = heapq.heappop(queue)
        if -count != counts[pair]:
            continue
        merges.append(pair)
        for piece in sorted(users[pair]):
            tally(piece, -1)
            parts[piece] = merged(parts[piece], pair)
            tally(piece, 1)
    return merges


def spell(token: bytes) -> str:
    """Byte-level vocabularies write each unprintable byte as a letter from U+0100 on."""
    hidden = [*range(33), *range(127, 161), 173]
    return "".join(chr(256 + hidden.index(byte) if byte in hidden else byte) for byte in token)


def main() -> None:
    merges = train(corpus())
    singles = [bytes([byte]) for byte in range(256)]
    tokens = list(dict.fromkeys(singles + [left + right for left, right in merges]))
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    split = {"type": "Split", "pattern": {"Regex": SPLIT}, "behavior": "Isolated", "invert": False}
    tokenizer = {
        "version": "1.0",
        "added_tokens": [
            {"id": len(tokens) + i, "content": content, "special": True, **flags}
            for i, content in enumerate(SPECIAL_TOKENS)
        ],
        "pre_tokenizer": {
            "type": "Sequence",
            "pretokenizers": [split, {**byte_level, "use_regex": False}],
        },
        "decoder": byte_level,
        "model": {
            "type": "BPE",
            "vocab": {spell(token): i for i, token in enumerate(tokens)},
            "merges": [f"{spell(left)} {spell(right)}" for left, right in merges],
        },
    }
    text = json.dumps(tokenizer, ensure_ascii=False, separators=(",", ":"))
    (HERE / "tokenizer.json").write_text(text + "\n", encoding="utf-8")


if __name__ == "__main__":
    main()
