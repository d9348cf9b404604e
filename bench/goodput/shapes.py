"""Traces of uniform traffic, from prefill-heavy to decode-heavy, that no router can gain on."""

import json
import random
from pathlib import Path

# A shared opening, a unique rest and an answer, in tokens. The last two vary by half either way.
SHAPES = {
    "prefill-heavy": (0, 8000, 16),
    "balanced": (0, 1000, 200),
    "decode-heavy": (4000, 60, 600),
}


def write(name: str, path: Path, requests: int, seed: int) -> None:
    shared, unique, answer = SHAPES[name]
    draw, now = random.Random(seed), 0.0
    with path.open("w") as file:
        for number in range(requests):
            now += draw.expovariate(1 / 100)
            segments = [[0, shared], [1 + number, int(unique * draw.uniform(0.5, 1.5))]]
            line = {
                "timestamp": now,
                "segments": [segment for segment in segments if segment[1]],
                "output_length": int(answer * draw.uniform(0.5, 1.5)),
            }
            file.write(json.dumps(line) + "\n")
