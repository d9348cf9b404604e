"""`quillpath load` on engines whose answers it cannot check."""

import json
from collections import OrderedDict

from clients import quillpath
from cluster import up

WINDOW, BLOCKS = 2048, 800
SMALL = {"window": WINDOW, "capacity": BLOCKS, "pace": 30_000, "token_time": 0.001}


def test_it_measures_a_clusters_engines_fills_them_and_fits_its_traffic_to_them(nodes):
    engine = nodes.engine(**SMALL)
    with up("--engines", f"http://{engine.address}") as cluster:
        flags = ["--cluster", cluster.folder, "--rate", 20, "--duration", 1, "--seed", 1]
        ended = quillpath("load", *flags, "--json")
    assert ended.returncode == 0, ended.stderr
    report = json.loads(ended.stdout)
    (step,), fleet = report["steps"], report["fleet"]
    assert (report["fast_tiers"], report["checked"], fleet["workers"]) == ("full", 0, 1)
    assert 0.8 < fleet["blocks_per_worker"] / BLOCKS < 1.25 and fleet["speed"] <= 2
    assert len(engine.ranks[0].cache) == BLOCKS
    assert step["answered"] == step["requests"] > 0 and step["tokens"]["hit_rate"] > 0.7
    assert all(it["ignore_eos"] for it in engine.seen)
    assert WINDOW / 2 < max(len(it["prompt"]) + it["max_tokens"] for it in engine.seen) <= WINDOW


class KeepsItsOldest(OrderedDict):
    def popitem(self, last):
        return super().popitem(last=True)


def test_it_sizes_a_cache_that_does_not_evict_its_oldest_prompts(nodes):
    engine = nodes.engine(**SMALL)
    engine.ranks[0].cache = KeepsItsOldest()
    flags = ["--url", f"http://{engine.address}", "--workers", 1, "--rate", 20, "--duration", 0.5]
    ended = quillpath("load", *flags, "--real-engines", "--seed", 1, "--json")
    assert ended.returncode == 0, ended.stderr
    assert 0.8 < json.loads(ended.stdout)["fleet"]["blocks_per_worker"] / BLOCKS < 1.25


def test_it_says_what_it_could_not_check_behind_a_router_that_loses_prompts(nodes):
    engine = nodes.engine(**SMALL | {"capacity": 0, "pace": 10**6})
    flags = ["--url", f"http://{engine.address}", "--workers", 1, "--rate", 20, "--duration", 0.5]
    assert "need --real-engines" in quillpath("load", *flags).stderr
    ended = quillpath("load", *flags, "--real-engines", "--blocks-per-worker", 300)
    assert ended.returncode == 0, ended.stderr
    for words in ["text was not checked", "to fit the window", "no rate is called sustained"]:
        assert words in ended.stdout
