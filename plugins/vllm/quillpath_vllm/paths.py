"""Whether a path leads to the same place as when the engine started.

Weights are also replaced by pointing any link on the way elsewhere, or by renaming any folder.
"""

import os
import stat
from collections.abc import Iterator
from pathlib import Path

# As in Linux.
MAX_LINKS = 40


def steps(path: str | Path) -> Iterator[tuple[Path, os.stat_result]]:
    """Every entry that the kernel looks up to follow a path, those in links' targets included."""
    here, rest, links = Path("/"), list(Path(path).absolute().parts), 0
    while rest:
        name = rest.pop(0)
        entry = here.parent if name == ".." else here / name
        state = entry.lstat()
        yield entry, state
        if not stat.S_ISLNK(state.st_mode):
            here = entry
        elif (links := links + 1) > MAX_LINKS:
            raise OSError("too many links")
        else:
            rest[:0] = entry.readlink().parts


def mark(entry: Path, state: os.stat_result) -> str:
    return f"{state.st_dev}:{state.st_ino}:{entry}"


def is_unchanged(path: Path, since: float, marks: list[str]) -> bool:
    """`marks` are those of the path's steps from before that time, if they could be taken."""

    def is_old(entry: Path, state: os.stat_result) -> bool:
        if state.st_ctime < since:
            return True
        if not stat.S_ISDIR(state.st_mode):
            return False
        # Putting a folder in place changes both it and its parent. But so does making a file in
        # each, and then only the marks can tell.
        is_same = mark(entry, state) in marks and state.st_ctime_ns == state.st_mtime_ns
        return is_same or entry == entry.parent or entry.parent.stat().st_ctime < since

    return all(is_old(*step) for step in steps(path)) and path.stat().st_ctime < since
