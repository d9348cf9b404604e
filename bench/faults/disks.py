"""What can happen to a stopped store's folder."""

import contextlib
import os
import random
import shutil
import sqlite3
import zlib
from collections import defaultdict
from pathlib import Path

DATABASE = "blocks-v1.sqlite"


def replace(data: Path, source: Path | None = None) -> None:
    shutil.rmtree(data, ignore_errors=True)
    if source:
        shutil.copytree(source, data)


def damage(data: Path, rng: random.Random) -> None:
    """Scribbles on the files. Sometimes it spares the first page, and sometimes it cuts them."""
    for path in data.iterdir():
        size = path.stat().st_size
        with path.open("r+b") as file:
            for _ in range(rng.choice([5, 300]) if size else 0):
                file.seek(rng.randrange(size))
                file.write(rng.randbytes(rng.choice([1, 64])))
            if rng.random() < 0.2:
                file.truncate(size // 2)


def swap(data: Path, rng: random.Random) -> int:
    """Files each run's genuine records under another's keys, most often another tenant's.

    The checksums are made anew, so that the store cannot tell. Returns the number of runs.
    """
    with contextlib.closing(sqlite3.connect(data / DATABASE)) as database, database:
        by_size = defaultdict(list)
        for id, value in database.execute("SELECT id, value FROM records").fetchall():
            by_size[len(value)].append((id, value[:-4]))
        for runs in by_size.values():
            rng.shuffle(runs)
            for (id, _), (_, records) in zip(runs, runs[1:] + runs[:1], strict=True):
                checksum = zlib.crc32(id.to_bytes(8, "little", signed=True) + records)
                sealed = records + checksum.to_bytes(4, "little")
                database.execute("UPDATE records SET value = ? WHERE id = ?", (sealed, id))
    return sum(map(len, by_size.values()))


def fill(disk: Path) -> None:
    """Takes all the free space, and again whatever the store gives up."""
    with contextlib.suppress(OSError), (disk / "filler").open("ab", buffering=0) as filler:
        while True:
            os.write(filler.fileno(), bytes(1 << 20))
