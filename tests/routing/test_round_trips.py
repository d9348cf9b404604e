"""Links whose packets are slow. TCP must see the delay, so the test has a network of its own."""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import ROOT, eventually
from fleet import Fleet, ask, pair
from test_stalls import bridged, has_answered, ids


def test_streams_outlast_a_round_trip_of_over_a_second():
    argv = ["unshare", "--user", "--map-root-user", "--net", sys.executable, __file__]
    paths = {"PYTHONPATH": os.pathsep.join(sys.path), "PATH": os.environ["PATH"] + ":/usr/sbin"}
    subprocess.run(argv, env=os.environ | paths, check=True)


def ip(*commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def slow_down(nodes, port, seconds):
    """Packets from this port and to it take so long."""
    argv = [sys.executable, ROOT / "bench/faults/delay.py", "slow"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    device = nodes.enter_context(subprocess.Popen(argv, text=True, **pipes))
    print(seconds, seconds, file=device.stdin, flush=True)
    device.stdout.readline()
    for name, value in {"route_localnet": "1", "accept_local": "1", "rp_filter": "0"}.items():
        for scope in "all", "slow":
            Path("/proc/sys/net/ipv4/conf", scope, name).write_text(value)
    ip("link set slow up mtu 65000 txqueuelen 10000", "route add default dev slow table 7")
    ip("rule add pref 9 table local", "rule del pref 0")
    ip(*(f"rule add pref 1 iif lo {end} {port} table 7" for end in ("sport", "dport")))


def stream_over_slow_links(nodes, pool):
    router, _ = bridged(nodes, 3)
    seen, note = set(), {"stream": True, "max_tokens": 1_100}
    streams = [
        pool.submit(ask, router, ids(it, 500), on_event=lambda it: seen.add(id(it)), **note)
        for it in range(6)
    ]
    eventually(lambda: len(seen) == len(streams), "their tokens")
    slow_down(nodes, pair(router.listen)[1], 0.7)
    later, start = [], time.monotonic()
    while not all(it.done() for it in streams):
        later.append(pool.submit(ask, router, ids(100 + len(later), 4_000), stream=True))
        time.sleep(0.1)
    assert all(has_answered(it.result(), 1_100) for it in streams), "a stream was cut"
    assert time.monotonic() - start > 15
    assert min(it.result().ended for it in later[20:] if it.result().status == 200) > 1.4


if __name__ == "__main__":
    ip("link set lo up")
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder)) as nodes:
        stream_over_slow_links(nodes, nodes.enter_context(ThreadPoolExecutor(100)))
