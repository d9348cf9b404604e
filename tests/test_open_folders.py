"""Open bugs in finding the folders that release 0.2.0 has left."""

import hashlib
import os
from pathlib import Path

import pytest
from fleet import known_bug, promise
from tenancy import takes
from test_records import namesake
from test_removals import remove


@pytest.mark.parametrize(
    "addresses", [1, pytest.param(2, marks=known_bug("upgraded_router_moves_without_records"))]
)
def test_a_router_keeps_its_removals_if_it_moves_as_it_is_upgraded(nodes, addresses):
    """Release 0.2.0 has left a folder for each address that it had. The last has the removal."""
    (home := Path(os.environ["XDG_STATE_HOME"], "quillpath")).mkdir(exist_ok=True)
    for turn in range(addresses):
        router = namesake(nodes, "first", "--data", data := nodes.folder / f"data-{turn}")
        if turn == addresses - 1:
            remove(nodes, router, "acme")
        [it.kill() for it in nodes.nodes]
        data.rename(home / f"router-{hashlib.sha256(router.listen.encode()).hexdigest()[:16]}")
    moved = namesake(nodes, "first")
    assert takes(moved, "o")
    promise(not takes(moved, "a"))
