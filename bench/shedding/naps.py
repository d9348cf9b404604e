"""Times a router whose streams each have a link nearly to themselves, with and without naps."""

import multiprocessing
import os
import random
import statistics
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

import cluster
import senders

BODY = b'{"stream":true,"max_tokens":200,"messages":[{"role":"user","content":"%d hello"}]}'
senders.compose = lambda: (b"Bearer k%d" % random.randrange(50), BODY % random.getrandbits(60))
os.environ["TOKIO_WORKER_THREADS"] = "2"
cores = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, cores[2:])
flags = "--profile=light --workers=600 --blocks-per-worker=2000 --store-blocks=100000"
flags += " --decode-tokens-per-s=50 --log=error"
with multiprocessing.Pool(2) as pool, cluster.up(*flags.split()) as fleet:
    router, cells = fleet.routers[0], []
    for task in Path(f"/proc/{router.pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores[:2])
    for rate in map(int, sys.argv[1:]):
        share = (urlsplit(router.url).port, "kept", time.monotonic(), rate / 2, 10)
        parts = pool.starmap_async(senders.offer, [share] * 2)
        time.sleep(4.5)
        before = cluster.spent([router.pid])
        time.sleep(5)
        cpu, wakes = ((b - a) / 5 / rate for a, b in zip(before, cluster.spent([router.pid])))
        chats = [it for part in parts.get() for it in part]
        first = 1e3 * statistics.median(it[2] for it in chats)
        bad = sum(it[1] != "good" for it in chats)
        cells.append(f"{rate}/s: {1e6 * cpu:.0f} us, {wakes:.1f} wakes, {first:.1f} ms, {bad} bad;")
    print(os.environ["TRIAL_BEAT_US"], *cells)
