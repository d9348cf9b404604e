"""Checked load goes on while packets between cells are dropped, in a network of its own."""

import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import quillpath
from cluster import eventually
from fleet import metric, pair
from test_round_trips import ip
from world import World, sees


def test_no_request_fails_while_all_that_a_cell_sends_to_the_others_is_lost():
    argv = ["unshare", "--user", "--map-root-user", "--net", sys.executable, __file__]
    paths = {"PYTHONPATH": os.pathsep.join(sys.path), "PATH": os.environ["PATH"] + ":/usr/sbin"}
    subprocess.run(argv, env=os.environ | paths, check=True)


def silence(world, cell, verb):
    """Adds or deletes the rules that drop a cell's packets. Those for it still arrive."""
    for (dialler, listener), proxies in world.proxies.items():
        for host, port in (pair(it.address) for it in proxies if cell in (dialler, listener)):
            match = f"to {host} dport {port}" if cell == dialler else f"from {host} sport {port}"
            ip(f"rule {verb} pref 1 {match} blackhole")


def send_load(world, seconds, rate):
    """Gives the figures of streams of two seconds each, all of which must be right."""
    lines = (
        {"timestamp": 1000 * it / rate, "tenant": "acme", "segments": [[it, 100]]}
        for it in range(seconds * rate)
    )
    trace = world.folder / "trace.jsonl"
    trace.write_text("\n".join(json.dumps(it | {"output_length": 100}) for it in lines))
    flags = ["--url", ",".join(it.url for it in world.routers()), "--trace", trace, "--json"]
    flags += ["--tenants", world.cells["a"].tenants, "--profile=light", "--workers=3"]
    result = quillpath("load", *flags)
    assert result.returncode == 0, result
    return json.loads(result.stdout)["steps"][0]


if __name__ == "__main__":
    ip("link set lo up", "rule add pref 9 table local", "rule del pref 0")
    with (
        tempfile.TemporaryDirectory() as folder,
        World(Path(folder)) as world,
        ThreadPoolExecutor() as pool,
    ):
        world.start("abc", worker=["--decode-tokens-per-s", 50])
        load = pool.submit(send_load, world, 3, 30)
        eventually(lambda: metric(world["a"], "cell_forwarded") > 5, "streams to cross")
        silence(world, "b", "add")
        sees(world["a"], b="lost")
        assert load.result()["refused"] == 0 and load.result()["first_token"]["max"] < 10
        silence(world, "b", "del")
        sees(world["b"], a="live", c="live")
