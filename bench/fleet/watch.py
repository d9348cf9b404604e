"""Prints, each second, what one host's part of a fleet uses: a line of JSON, in cores and GB."""

import argparse
import json
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

TICKS, PAGE_BYTES = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")


def totals(pids: list[tuple[str, int]]) -> tuple[Counter[str], Counter[str]]:
    """The ticks so far, and the pages now."""
    user, nice, system, idle, _, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    ticks = Counter(host=user + nice + system + irq + softirq, idle=idle, steal=steal)
    pages = Counter[str]()
    for role, pid in pids:
        with suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            ticks[role] += int(fields[11]) + int(fields[12])
            pages[role] += int(fields[21])
    return ticks, pages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="the folder of this host's `quillpath up`")
    parser.add_argument("--seconds", type=int, default=3600)
    args = parser.parse_args()
    nodes = json.loads((args.dir / "cluster.json").read_text())["nodes"]
    pids = [(node["role"], node["pid"]) for node in nodes]
    then, (before, _) = time.time(), totals(pids)
    for _second in range(args.seconds):
        time.sleep(1 - time.time() % 1)
        now, (ticks, pages) = time.time(), totals(pids)
        cores = {it: round((ticks[it] - before[it]) / TICKS / (now - then), 2) for it in ticks}
        memory = {role: round(count * PAGE_BYTES / 1e9, 2) for role, count in pages.items()}
        print(json.dumps({"time": int(now), "cores": cores, "gb": memory}), flush=True)
        then, before = now, ticks


if __name__ == "__main__":
    main()
