"""The delays that a host adds to any program: late timers, and round trips to other hosts."""

import contextlib
import itertools
import multiprocessing
import os
import select
import socket
import struct
import time
from typing import Any

PORT = 7998
PERIOD_S = 0.02
LONGEST_MS = 5000
#: `stall` is the lateness of a sleeper that goes before all else, so only the machine delays it.
#: `wake` is that of one which waits for a core as the nodes do.
NAMES = ("stall", "wake", "round_trip")
#: Whether it is a reply, and when the first was sent.
PING = struct.Struct("?d")


def count(histogram: Any, seconds: float) -> None:
    histogram[min(LONGEST_MS, max(0, round(1000 * seconds)))] += 1


def probe(lateness: Any, round_trips: Any, me: str, peers: list[str]) -> None:
    """It keeps its schedule, so a long stall counts for as many wake-ups as it has held up."""
    parent, due = os.getppid(), time.monotonic()
    addresses = itertools.cycle([(socket.gethostbyname(it), PORT) for it in peers])
    link = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    if peers:
        link.bind((me, PORT))
        with contextlib.suppress(PermissionError):
            os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while os.getppid() == parent:
        with contextlib.suppress(OSError, struct.error):
            if select.select([link], [], [], max(0, due - time.monotonic()))[0]:
                message, sender = link.recvfrom(PING.size)
                is_reply, sent = PING.unpack(message)
                if is_reply:
                    count(round_trips, time.monotonic() - sent)
                else:
                    link.sendto(PING.pack(True, sent), sender)
            elif (now := time.monotonic()) >= due:
                count(lateness, now - due)
                due += PERIOD_S
                if peers:
                    link.sendto(PING.pack(False, now), next(addresses))


class Probes(contextlib.ExitStack):
    def __init__(self, me: str, peers: list[str]) -> None:
        super().__init__()
        context = multiprocessing.get_context("spawn")
        self.histograms = {it: context.RawArray("q", LONGEST_MS + 1) for it in NAMES}
        stall, wake, round_trip = self.histograms.values()
        for words in [(stall, round_trip, me, peers), (wake, None, me, [])]:
            process = context.Process(target=probe, args=words)
            process.start()
            self.callback(process.kill)

    def take(self) -> dict[str, list[int]]:
        """How often each took so many milliseconds, since the last call."""
        taken = {}
        for name, histogram in self.histograms.items():
            counts, histogram[:] = histogram[:], [0] * len(histogram)
            taken[name] = counts[: 1 + max((ms for ms, n in enumerate(counts) if n), default=0)]
        return taken
