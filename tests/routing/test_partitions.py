"""Routers that divide the index between them, as a client sees them."""

import os
import signal

from clients import KEYS, complete, expected, prompt_of, sources, text_of
from cluster import eventually, up

BLOCKS = 150


def metric(node, name):
    lines = node.call("/metrics").text.splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"quillpath_{name} "))


def test_every_router_finds_every_prompt_while_others_freeze_and_die():
    flags = ["--routers=8", "--workers=6", "--stores=0", "--profile=light", "--speed=10"]
    with up(*flags, "--router-arg=--partition-from-workers=1", tenants=KEYS) as cluster:
        routers = cluster.routers

        def partitions():
            return sum(metric(router, "index_partitions") for router in routers)

        eventually(lambda: partitions() == 3 * 256, "three copies of each partition")
        prompts = [prompt_of(seed, 16 * BLOCKS) for seed in range(8)]
        homes = [complete(routers[0], prompt).headers["x-quillpath-worker"] for prompt in prompts]

        def is_credited(router, prompt, home):
            holders = {(it["node"], it["to_block"]) for it in router.holders("acme", prompt)}
            return (home, BLOCKS) in holders

        def assert_hits(router):
            for prompt, home in zip(prompts, homes, strict=True):
                eventually(lambda p=prompt, h=home: is_credited(router, p, h), "credit")
                response = complete(router, prompt)
                assert text_of(response) == expected(prompt)
                assert sources(response)["computed"] <= 16
                assert router.holders("globex", prompt) == []

        for router in routers:
            assert_hits(router)
        assert sum(metric(router, "lookups_asked_total") for router in routers) > 0

        os.kill(routers[0].pid, signal.SIGKILL)
        os.kill(routers[1].pid, signal.SIGSTOP)
        try:
            for router in routers[2:]:
                assert_hits(router)
        finally:
            os.kill(routers[1].pid, signal.SIGCONT)

        for worker in cluster.workers:
            worker.call("/reset_prefix_cache", b"")
        asked = [(router, prompt) for router in routers[1:] for prompt in prompts]
        eventually(lambda: not any(r.holders("acme", p) for r, p in asked), "no credit", 5)
