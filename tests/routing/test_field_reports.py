"""Ways in which other routers have failed in service. bench/faults has the others."""

import contextlib
import gzip
import http.client
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clients import KEYS, complete, expected, prompt_of, sources, text_of
from cluster import eventually, up

LIGHT = ["--profile", "light", "--stores", 1]
# The reports name fleets of a thousand, which take a release build and a large machine.
LARGE_FLEET = int(os.environ.get("LARGE_FLEET", 64))


def send_all(cluster, prompts, at_once):
    def send(numbered):
        number, prompt = numbered
        router = cluster.routers[number % len(cluster.routers)]
        return complete(router, prompt, max_tokens=1)

    with ThreadPoolExecutor(at_once) as pool:
        responses = list(pool.map(send, enumerate(prompts)))
    assert {response.status for response in responses} == {200}
    return responses


def resident_kib(node, field="VmRSS"):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{node.pid}/status").read_text())[1])


def metric(node, name):
    return float(re.search(rf"^quillpath_{name} (\S+)", node.call("/metrics").text, re.M)[1])


def churn(cluster, numbers):
    """Stores 500 new blocks for each number."""
    filler = prompt_of(0, 8000)
    send_all(cluster, ([number, *filler] for number in numbers), 4)


def test_resident_memory_levels_off_while_unique_prompts_turn_the_caches_over():
    flags = ["--routers", 1, "--workers", 2, "--speed", 100, "--router-arg=--memo-mib=1"]
    flags += ["--blocks-per-worker", 2000, "--store-blocks", 16_000]
    filler = prompt_of(0, 8000)
    with up(*LIGHT, *flags, tenants=KEYS) as cluster:
        memory = []
        # A round is 500,000 blocks, or 25 times all that the fleet and its store can hold.
        for first in range(0, 5000, 1000):
            send_all(cluster, ([number, *filler] for number in range(first, first + 1000)), 2)
            memory.append({node.name: resident_kib(node) for node in cluster.nodes})
    # A leak of 8 bytes a block would add 11,700 KiB in three rounds.
    growth = {name: memory[-1][name] - memory[1][name] for name in memory[0]}
    assert max(growth.values()) < 11_700, memory


@pytest.mark.parametrize("is_text", [False, True])
def test_a_flood_of_compressed_bodies_grows_a_router_by_less_than_its_request_memory(is_text):
    keys = {f"t{number}": f"sk-{number}" for number in range(5)}
    if is_text:
        # All but the first are tokenised until they prove too long.
        plain = [{"prompt": " ".join(map(str, range(n)))} for n in range(55_000, 90_000, 7000)]
    else:
        plain = [{"prompt": "a", "pad": "x" * 900_000 * times} for times in (1, 2, 5, 11, 17)]
    bodies = [gzip.compress(json.dumps(body).encode()) for body in plain]
    with up(*LIGHT, "--workers", 1, "--router-arg=--request-mib=341", tenants=keys) as cluster:
        router = cluster.routers[0]

        def send(number):
            headers = {"authorization": f"Bearer sk-{number % 5}", "content-encoding": "gzip"}
            link = http.client.HTTPConnection(router.url.removeprefix("http://"))
            with contextlib.closing(link):
                link.request("POST", "/v1/completions", bodies[number // 5 % 5], headers)
                return link.getresponse().status

        idle = resident_kib(router)
        with ThreadPoolExecutor(400) as pool:
            assert set(pool.map(send, range(3000))) <= {200, 429, 400 if is_text else 200}
        assert resident_kib(router, "VmHWM") - idle < 341 << 10


def test_one_prefix_for_all_traffic_is_served_by_every_worker():
    with up(*LIGHT, "--routers", 2, "--workers", 8, "--store-blocks", 100_000, tenants=KEYS) as c:
        shared = prompt_of("shared", 6000)
        responses = send_all(c, (shared + prompt_of(n, 1500) for n in range(320)), 16)
    served = Counter(response.headers["x-quillpath-worker"] for response in responses)
    assert len(served) == 8 and max(served.values()) < 2 * 320 / 8, served


@pytest.mark.parametrize("routers", [1, 4, 16])
def test_a_burst_of_one_cold_prefix_at_many_routers_is_computed_about_once(routers):
    flags = ["--routers", routers, "--workers", 8, "--store-blocks", 100_000]
    with up(*LIGHT, *flags, tenants=KEYS) as c:
        shared = prompt_of("shared", 30_000)
        responses = send_all(c, [shared + prompt_of(n, 20) for n in range(16)], 16)
    assert sum(sources(response)["computed"] for response in responses) < 1.5 * 30_000


def test_reported_load_lasts_as_long_as_its_request_and_no_longer():
    flags = ["--routers", 1, "--workers", 1, "--store-blocks", 100_000]
    with up(*LIGHT, *flags, tenants=KEYS) as cluster, ThreadPoolExecutor() as pool:
        router = cluster.routers[0]

        def jobs():
            nodes = router.call("/status").json()["nodes"]
            return sum(node["load"]["jobs"] for node in nodes if node["load"])

        # Six seconds of compute span many heartbeats, and more than two leases.
        prompt = prompt_of("long", 90_000)
        response = pool.submit(complete, router, prompt)
        eventually(jobs, "the job to be reported")
        seen = []
        while not response.done():
            count = jobs()
            held = cluster.workers[0].holders("acme", prompt)
            seen += [count] if held and held[0]["to_block"] < 90_000 // 16 else []
        assert response.result().status == 200 and set(seen) == {1}
        eventually(lambda: jobs() == 0, "the load to end")


def test_every_router_applies_every_event_of_a_churning_fleet():
    flags = ["--routers", 2, "--workers", 16, "--speed", 100, "--blocks-per-worker", 2000]
    with up("--profile", "light", "--stores", 0, *flags, tenants=KEYS) as cluster:
        markers = [prompt_of(f"marker {n}", 160) for n in range(64)]
        send_all(cluster, markers, 4)
        # Fifty times all that the fleet can hold.
        churn(cluster, range(3200))
        # Requests would succeed even if no event arrived, so the index is set against the truth.
        prompts = markers + [[number, *prompt_of(0, 8000)] for number in range(3170, 3200)]
        held = [
            {(h["node"], h["to_block"]) for w in cluster.workers for h in w.holders("acme", prompt)}
            for prompt in prompts
        ]
        assert not all(held[: len(markers)]) and any(held[len(markers) :])
        blocks = sum(metric(worker, "worker_blocks") for worker in cluster.workers)
        for router in cluster.routers:
            eventually(lambda r=router: metric(r, "index_fast_blocks") == blocks, "the index", 5)
            for prompt, truth in zip(prompts, held, strict=True):
                assert {(h["node"], h["to_block"]) for h in router.holders("acme", prompt)} == truth
            assert metric(router, "stream_gaps_total") == 0


def plant(cluster, count):
    """A prompt for each worker that took one, once every router credits it."""
    prompts = [prompt_of(f"marker {n}", 160) for n in range(count)]
    holders = (response.headers["x-quillpath-worker"] for response in send_all(cluster, prompts, 8))
    markers = dict(zip(holders, prompts, strict=True))
    for router, (name, prompt) in itertools.product(cluster.routers, markers.items()):
        eventually(lambda r=router, n=name, p=prompt: is_credited(r, n, p), "credit", 5)
    return markers


def is_credited(router, name, prompt):
    return any(holder["node"] == name for holder in router.holders("acme", prompt))


def test_evicted_markers_leave_every_router_while_the_fleet_churns():
    flags = ["--routers", 2, "--workers", LARGE_FLEET, "--speed", 100]
    with (
        up("--profile", "light", "--stores", 0, *flags, tenants=KEYS) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        markers = list(plant(cluster, 64).items())[:16]
        numbers, stop = itertools.count(), threading.Event()

        def keep_churning():
            while not stop.is_set():
                churn(cluster, itertools.islice(numbers, 100))

        churning, ages = pool.submit(keep_churning), []
        try:
            for name, prompt in markers:
                time.sleep(0.25)
                start = time.monotonic()
                cluster[name].call("/reset_prefix_cache", b"")
                for router in cluster.routers:
                    eventually(lambda r=router, n=name, p=prompt: not is_credited(r, n, p), name)
                ages.append(time.monotonic() - start)
        finally:
            stop.set()
        churning.result()
        # Credit that ended with its lease would not show that the events arrive.
        assert sum(metric(router, "stream_gaps_total") for router in cluster.routers) == 0
    assert len(ages) >= 8 and max(ages) < 2, ages


def test_killing_a_tenth_of_the_fleet_stalls_no_lookup_and_costs_no_survivor_its_credit():
    flags = ["--routers", 1, "--workers", LARGE_FLEET, "--speed", 100]
    with up("--profile", "light", "--stores", 0, *flags, tenants=KEYS) as cluster:
        router = cluster.routers[0]
        churn(cluster, range(30 * LARGE_FLEET))
        markers = plant(cluster, 4 * LARGE_FLEET)
        dead = {name: markers.pop(name) for name in list(markers)[: LARGE_FLEET // 10]}
        blocks = metric(router, "index_fast_blocks")

        def p99_of_lookups(seconds):
            times, end = [], time.monotonic() + seconds
            for name, prompt in itertools.cycle(markers.items()):
                if (start := time.monotonic()) > end:
                    break
                assert is_credited(router, name, prompt), name
                times.append(time.monotonic() - start)
            # One long stall would delay only one of these lookups.
            assert max(times) < 1
            return sorted(times)[len(times) * 99 // 100]

        before = p99_of_lookups(2)
        for name in dead:
            os.kill(cluster[name].pid, signal.SIGKILL)
        assert p99_of_lookups(5) < 3 * before + 0.05
        assert not any(is_credited(router, name, prompt) for name, prompt in dead.items())
        assert metric(router, "index_fast_blocks") < blocks, "the dead were not yet removed"


@contextlib.contextmanager
def steady_load(router):
    """Unique prompts, one after another, each of which must get its answer."""
    stop = threading.Event()

    def send():
        for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            prompt = prompt_of(f"load {number}", 200)
            assert text_of(complete(router, prompt)) == expected(prompt)

    with ThreadPoolExecutor() as pool:
        load = pool.submit(send)
        try:
            yield
        finally:
            stop.set()
        load.result()


def test_a_router_restarted_beside_frozen_workers_is_soon_ready_and_loses_no_hit():
    # With no store, a prompt that is sent to the wrong worker is computed again.
    flags = ["--profile", "light", "--stores", 0, "--routers", 2, "--workers", 20]
    with up(*flags, tenants=KEYS) as cluster, contextlib.ExitStack() as undo:
        router, other = cluster.routers
        prompts = [prompt_of(f"warm {n}", 3200) for n in range(80)]
        holders = [r.headers["x-quillpath-worker"] for r in send_all(cluster, prompts, 16)]
        frozen = [name for name, _ in Counter(holders).most_common(2)]
        kept = [p for p, holder in zip(prompts, holders, strict=True) if holder not in frozen]
        assert len(kept) >= 20
        for name in frozen:
            os.kill(cluster[name].pid, signal.SIGSTOP)
            undo.callback(os.kill, cluster[name].pid, signal.SIGCONT)

        def first_answer():
            with contextlib.suppress(ConnectionError):
                response = complete(router, kept[0])
                return response.status != 503 and response

        with steady_load(other):
            os.kill(router.pid, signal.SIGKILL)
            eventually(lambda: not Path(f"/proc/{router.pid}").exists(), "the router to end")
            restarted = undo.enter_context(subprocess.Popen(router.argv))
            undo.callback(restarted.kill)
            # A router that waited for the frozen would take its whole minute.
            responses = [eventually(first_answer, "the router to answer", seconds=10)]
            with ThreadPoolExecutor(16) as pool:
                responses += pool.map(lambda prompt: complete(router, prompt), kept[1:])
    assert [text_of(response) for response in responses] == [expected(p) for p in kept]
    assert sum(sources(response)["computed"] for response in responses) == 0


@pytest.mark.parametrize("workers", [4, LARGE_FLEET])
def test_one_limit_on_the_index_holds_for_a_small_fleet_and_a_large_one(workers):
    flags = ["--routers", 1, "--workers", workers, "--speed", 100]
    flags += ["--router-arg=--index-memory-mib=2", "--router-arg=--memo-mib=1"]
    with up("--profile", "light", "--stores", 0, *flags, tenants=KEYS) as cluster:
        router, reported, resident = cluster.routers[0], [], []
        for first in range(0, 6000, 1000):
            churn(cluster, range(first, first + 1000))
            reported.append(metric(router, "index_memory_bytes"))
            resident.append(resident_kib(router))
        held = sum(metric(worker, "worker_blocks") for worker in cluster.workers)
        assert 0 < metric(router, "index_fast_blocks") < held, "the limit was never reached"
    assert max(reported) < 1.1 * (2 << 20), reported
    # With no limit, the large fleet's index would add 15,600 KiB in the last four rounds.
    assert resident[-1] - resident[1] < 11_700, resident
