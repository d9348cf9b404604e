"""Routers of a large fleet that stream from their own shares of the workers."""

import itertools

from clients import KEYS, complete, expected, prompt_of, text_of
from cluster import eventually, up
from test_partitions import metric
from test_relayed_reports import FLAGS, LARGE, await_relays


def test_each_router_streams_a_shared_prompt_from_a_worker_of_its_own():
    sticky = "--router-arg=--sticky-conversations"
    with up("--routers=8", *FLAGS, LARGE, sticky, tenants=KEYS) as cluster:
        await_relays(cluster.routers)
        seeds = itertools.count()

        def are_apart():
            routers = [it for it in cluster.routers if metric(it, "streams_relaying")]
            prompt = prompt_of(next(seeds), 8000)
            first = complete(routers[0], prompt)
            assert text_of(first) == expected(prompt)
            eventually(lambda: all(it.holders("acme", prompt) for it in routers), "credit")
            streams = [complete(it, prompt, stream=True, max_tokens=100) for it in routers]
            assert all(it.status == 200 for it in streams)
            return len({it.headers["x-quillpath-worker"] for it in streams}) == len(routers)

        eventually(are_apart, "a worker for each router")
