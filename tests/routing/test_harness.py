"""Parts of the fault harness and of the benchmarks that judge answers."""

import hashlib
import struct
import sys

import pytest
from cluster import ROOT
from engines import Answer
from first_token import fault_of_load

sys.path.append(str(ROOT / "bench/faults"))

from prompts import Spelling


@pytest.mark.parametrize("write", [lambda token: b"%d," % token, struct.Struct("<I").pack])
def test_a_segment_is_its_words_joined_between_its_frames(write):
    alphabet = [7 ** (number % 8) + number % 50 for number in range(256)]
    spell = Spelling.of_ids({"alphabet": alphabet, "frames": {"a": [0, 1], "z": [2]}}, write)
    words = [alphabet[choice] for choice in hashlib.shake_128(b"name").digest(997)]
    assert spell(("a<name>z", 1000)) == b"".join(map(write, [0, 1, *words, 2]))


@pytest.mark.parametrize(
    ("was_alone", "load", "hit_on_loaded", "is_wrong"),
    [
        (True, -1.0, -1.0, False),
        (True, -1.000001, -1.0, True),
        (False, -1.2, -1.0, False),
        (False, -1.2, -1.000001, True),
        (False, -1.6, -1.0, True),
    ],
)
def test_only_a_load_that_shared_a_step_may_differ_and_never_its_blocks(
    was_alone, load, hit_on_loaded, is_wrong
):
    hit, load, again = (Answer(text="a", odds=[{"a": it}]) for it in (-1.0, load, hit_on_loaded))
    load.was_alone = was_alone
    assert bool(fault_of_load(hit, load, again)) == is_wrong
