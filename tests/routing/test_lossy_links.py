"""Links whose packets are first slow and then lost, each in a network of its own."""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import ROOT, eventually
from fleet import Fleet, ask, pair, promise
from test_round_trips import ip
from test_stalls import bridged, has_answered, ids

CUT_STREAMS = 3


def streams_outlast(*steps):
    """Each step is its seconds and its round trip, or "cut"."""
    argv = ["unshare", "--user", "--map-root-user", "--net", sys.executable, __file__]
    paths = {"PYTHONPATH": os.pathsep.join(sys.path), "PATH": os.environ["PATH"] + ":/usr/sbin"}
    status = subprocess.run([*argv, *steps], env=os.environ | paths, check=False).returncode
    assert status in (0, CUT_STREAMS)
    return status == 0


def test_streams_outlast_a_cut_that_follows_a_short_delay():
    promise(streams_outlast("2.5:0.8", "7:cut"))


def test_streams_outlast_a_brief_cut_long_after_their_route_grew_longer():
    promise(streams_outlast("12:0.6", "2:cut"))


def play(nodes, pool, steps):
    router, _ = bridged(nodes, 6, token_time=0.1)
    argv = [sys.executable, ROOT / "bench/faults/delay.py", "slow"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    device = nodes.enter_context(subprocess.Popen(argv, text=True, **pipes))

    def delay(round_trip):
        print(round_trip / 2, round_trip / 2, file=device.stdin, flush=True)
        device.stdout.readline()

    delay(0)
    for name, value in {"route_localnet": "1", "accept_local": "1", "rp_filter": "0"}.items():
        for scope in "all", "slow":
            Path("/proc/sys/net/ipv4/conf", scope, name).write_text(value)
    ip("link set slow up mtu 65000 txqueuelen 10000")
    # With no source address, no new connection could be made even while nothing is cut.
    ip("route add default dev slow table 7 src 127.0.0.1")
    ip("rule add pref 9 table local", "rule del pref 0")
    port = pair(router.listen)[1]
    ip(*(f"rule add pref 1 iif lo {end} {port} table 7" for end in ("sport", "dport")))
    seen, note = set(), {"stream": True, "max_tokens": 200}
    streams = [
        pool.submit(ask, router, ids(it, 500), on_event=lambda it: seen.add(id(it)), **note)
        for it in range(12)
    ]
    eventually(lambda: len(seen) == len(streams), "their tokens")
    for seconds, what in (it.split(":") for it in steps):
        if what == "cut":
            ip("rule add pref 2 iif slow blackhole")
        delay(0 if what == "cut" else float(what))
        time.sleep(float(seconds))
    ip("rule del pref 2")
    return all([has_answered(it.result(), 200) for it in streams])


if __name__ == "__main__":
    ip("link set lo up")
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder)) as nodes:
        is_whole = play(nodes, nodes.enter_context(ThreadPoolExecutor(20)), sys.argv[1:])
    sys.exit(0 if is_whole else CUT_STREAMS)
