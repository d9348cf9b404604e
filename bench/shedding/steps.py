"""Offers a router on one core the given rates: steps.py MANNER RATE..."""

import multiprocessing
import os
import resource
import sys
from urllib.parse import urlsplit

import senders
from cluster import up
from shedding import Trial, confined

senders.PATIENCE_S = 15
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
core, *others = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
flags = "--profile=light --workers=8 --speed=40 --store-blocks=1000000 --log=error"
with (
    multiprocessing.Pool(len(others)) as pool,
    up(*flags.split(), "--decode-tokens-per-s=1.25") as fleet,
    confined(fleet.routers[0], core, 0) as pid,
):
    port = urlsplit(fleet.routers[0].url).port
    senders.TOKENS = 1
    senders.offer(port, "new", __import__("time").monotonic(), 150, 1.5)
    for rate in sys.argv[2:]:
        Trial(pool, len(others), port, pid, sys.argv[1]).step(float(rate), 14)
