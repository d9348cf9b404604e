"""What one host has, and what its part of a fleet uses each second."""

import multiprocessing
import os
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

TICKS, PAGE_BYTES = os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGE_SIZE")


def host_totals() -> dict[str, float]:
    """So far: seconds of its cores, seconds in which some task was held up, and its traffic."""
    user, nice, system, idle, disk, irq, softirq, steal = (
        int(it) / TICKS for it in Path("/proc/stat").read_text().split()[1:9]
    )
    # Only what keeps the cores awake is nice.
    cores, idle = {"user": user, "kernel": system, "interrupts": irq + softirq}, idle + nice
    totals = cores | {"host": sum(cores.values()), "disk": disk, "idle": idle, "stolen": steal}
    for resource in ("cpu", "io", "memory"):
        with suppress(OSError):
            micros = Path(f"/proc/pressure/{resource}").read_text().split()[4]
            totals[f"{resource}_pressure"] = int(micros.removeprefix("total=")) / 1e6
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(it.split() for it in lines if it.startswith("Tcp:")), strict=True))
    names = {"segments": "OutSegs", "resent_segments": "RetransSegs", "dials": "ActiveOpens"}
    totals |= {name: int(tcp[it]) for name, it in names.items()}
    devices = (it.replace(":", " ").split() for it in Path("/proc/net/dev").read_text().split("\n"))
    # A tunnel's traffic is also that of the device beneath it, so a sum would count it twice.
    others = [it for it in devices if len(it) == 17 and it[1].isdigit() and it[0] != "lo"]
    for name, column in {"bytes_in": 1, "packets_in": 2, "bytes_out": 9, "packets_out": 10}.items():
        totals[name] = max((int(it[column]) for it in others), default=0)
    return totals


def role_totals(pids: list[tuple[str, int]]) -> tuple[dict[str, float], dict[str, float]]:
    """Each role's seconds so far: on a core, of those in the kernel, and waiting for a core. And
    its gigabytes now."""
    seconds, memory = defaultdict[str, float](float), defaultdict[str, float](float)
    for role, pid in pids:
        with suppress(OSError):
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            seconds[role] += (int(fields[11]) + int(fields[12])) / TICKS
            seconds[f"{role}_kernel"] += int(fields[12]) / TICKS
            memory[role] += int(fields[21]) * PAGE_BYTES / 1e9
            for thread in os.listdir(f"/proc/{pid}/task"):
                with open(f"/proc/{pid}/task/{thread}/schedstat", "rb", buffering=0) as file:
                    running, queued, _ = (int(it) / 1e9 for it in file.read().split())
                seconds[f"{role}_queued"] += queued
                if role == "router":
                    name = Path(f"/proc/{pid}/task/{thread}/comm").read_text().strip()
                    seconds[f"threads_{name.rstrip('0123456789-')}"] += running
    return seconds, memory


def spin(seconds: float) -> float:
    turns, end = 0, time.monotonic() + seconds
    while time.monotonic() < end:
        turns += 1
    return turns / seconds


def keep_awake(core: int) -> None:
    """Spins whenever nothing else wants the core, for as long as its parent lives. A virtual core
    that halts must wait for its host to run it again."""
    os.sched_setaffinity(0, [core])
    os.nice(19)
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    parent = os.getppid()
    while os.getppid() == parent:
        spin(50e-6)
        # Linux groups tasks by session, and its low priority counts only within its own.
        os.sched_yield()


def survey(seconds: float) -> dict[str, float]:
    """Keeps every core busy, since a host withholds only the time that is asked for."""
    cores = len(os.sched_getaffinity(0))
    with multiprocessing.get_context("spawn").Pool(cores) as pool:
        before = host_totals()
        speed = sum(pool.map(spin, [seconds] * cores, chunksize=1))
        spent = {name: it - before[name] for name, it in host_totals().items()}
    stolen_share = spent["stolen"] / (spent["stolen"] + spent["host"] + spent["idle"])
    return {"cores": cores, "speed": round(speed), "stolen_share": stolen_share}


class Watch:
    def __init__(self) -> None:
        #: Each process's role and id.
        self.pids: list[tuple[str, int]] = []
        self.samples: list[dict[str, Any]] = []
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self) -> None:
        then, before = time.time(), host_totals()
        while True:
            time.sleep(1 - time.time() % 1)
            now, (seconds, memory) = time.time(), role_totals(self.pids)
            totals = host_totals() | seconds
            # A process that ends takes its seconds with it.
            spent = {name: max(0, it - before.get(name, it)) for name, it in totals.items()}
            use = {name: round(it / (now - then), 2) for name, it in spent.items()}
            gb = {role: round(it, 2) for role, it in memory.items()}
            self.samples.append({"time": int(now), "use": use, "gb": gb})
            then, before = now, totals

    def between(self, start: float, end: float) -> list[dict[str, Any]]:
        return [it for it in self.samples if start < it["time"] <= end]
