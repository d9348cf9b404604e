"""Cuts that pass packets one way, or that reset connections, each in a network of its own."""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import eventually
from fleet import Fleet, ask, known_bug, metric, pair, promise
from test_relayed_reports import WORKERS, await_relays
from test_round_trips import ip
from test_stalls import bridged, has_answered, ids

BROKEN = 3
EARLY, LATE = "40000-49999", "50000-59999"


def holds(play):
    argv = ["unshare", "--user", "--map-root-user", "--net", sys.executable, __file__]
    paths = {"PYTHONPATH": os.pathsep.join(sys.path), "PATH": os.environ["PATH"] + ":/usr/sbin"}
    status = subprocess.run([*argv, play.__name__], env=os.environ | paths, check=False).returncode
    assert status in (0, BROKEN)
    return status == 0


def test_relayed_workers_lose_their_credit_at_a_router_whose_packets_they_do_not_get():
    assert holds(credit_ends)


@known_bug("resetting_cut_ends_streams")
def test_an_engines_stream_outlasts_a_brief_cut_that_resets_its_links():
    promise(holds(stream_goes_on))


def dial_from(ports):
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(ports.replace("-", " "))


def credit_ends(nodes):
    """The routers link from the early ports, so a cut of the late ones spares those links.

    Credit is prolonged only if a worker happens to send something, so there are several cuts.
    """
    dial_from(EARLY)
    routers = [nodes.router("--partition-from-workers=1") for _ in range(4)]
    first = nodes.worker()
    nodes.ready()
    dial_from(LATE)
    for _ in range(WORKERS - 1):
        nodes.worker()
    first.restart(), nodes.ready()
    for router in routers * 2:
        await_relays(routers)
        ip(f"rule add pref 1 sport {pair(router.listen)[1]} dport {LATE} blackhole")
        time.sleep(5)
        if metric(router, "streams_credited"):
            return False
        ip("rule del pref 1")
    return True


def stream_goes_on(nodes):
    """The router gets the resets, and the bridge's new dials do not arrive."""
    dial_from(EARLY)
    router, _ = bridged(nodes, 1, token_time=0.1)
    pool, seen = nodes.enter_context(ThreadPoolExecutor()), []
    stream = pool.submit(
        ask, router, ids(1, 500), stream=True, max_tokens=100, on_event=seen.append
    )
    eventually(lambda: seen, "its tokens")
    port = pair(router.listen)[1]
    dial_from(LATE)
    ip(f"rule add pref 1 sport {LATE} dport {port} blackhole")
    subprocess.run(["ss", "--kill", "--tcp", f"dport = :{port}"], capture_output=True, check=True)
    time.sleep(4)
    ip("rule del pref 1")
    return has_answered(stream.result(), 100)


if __name__ == "__main__":
    ip("link set lo up", "rule add pref 9 table local", "rule del pref 0")
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder)) as nodes:
        is_kept = globals()[sys.argv[1]](nodes)
    sys.exit(0 if is_kept else BROKEN)
