"""A name stands for one thing on every node: a model's definition, and a tenant's cache."""

import contextlib
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import KEYS, complete, expected, prompt_of, quillpath, sources, text_of
from cluster import eventually, request, up
from fleet import live_at
from tenancy import forget, pending

FLEET = ["--routers", 2, "--workers", 2, "--store-blocks", 20_000, "--profile", "light"]
PROMPT = prompt_of(1, 2048)


def status_of(url):
    with contextlib.suppress(OSError):
        return request(url).status


def kill(node):
    os.kill(node.pid, signal.SIGKILL)
    eventually(lambda: status_of(f"{node.admin}/live") is None, f"{node.name} to die")


@contextlib.contextmanager
def restartable(logs, *flags):
    """A cluster, and a function that starts one of its nodes again with its output in logs/NAME."""
    with up(*FLEET, *flags, tenants=KEYS) as cluster, contextlib.ExitStack() as started:

        def start(node, *overriding):
            with (logs / node.name).open("w") as log:
                process = subprocess.Popen([*node.argv, *map(str, overriding)], stderr=log)
            started.callback(started.enter_context(process).kill)
            node.pid = process.pid
            eventually(lambda: status_of(f"{node.admin}/live") == 200, f"{node.name} to start")

        yield cluster, start


def healthy(router):
    eventually(lambda: status_of(f"{router.url}/health") == 200, f"{router.name} to be healthy")


def misconfigured(router):
    return router.call("/status").json()["misconfigured"]


def ask(router, key, **fields):
    return complete(router, PROMPT, headers={"authorization": f"Bearer {key}"}, **fields)


def list_tenants(cluster, **keys):
    entries = (f"[tenants.{name}]\nkeys = {own.split()}\n" for name, own in keys.items())
    (cluster.folder / "tenants.toml").write_text("".join(entries))


def is_known(router, key):
    headers = {"authorization": f"Bearer {key}"}
    return request(f"{router.url}/v1/models", headers=headers).status != 401


def served(router, key):
    """The first answer that `key` gets, which must be acme's."""
    response = eventually(lambda: (r := ask(router, key)).status == 200 and r, f"{key} to work")
    assert text_of(response) == expected(PROMPT)
    return response


def stored(cluster, tenant):
    eventually(lambda: cluster.stores[0].holders(tenant, PROMPT), "the store to hold the prompt")


def gauge(node, name):
    lines = node.call("/metrics").text.splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"quillpath_{name} "))


def blocks(node):
    return gauge(node, f"{node.role}_blocks")


def memos(cluster):
    return [gauge(router, "memo_bytes") for router in cluster.routers]


def tokens_served(router):
    return sum(router.call("/status").json()["traffic"]["since_start"]["prompt_tokens"].values())


def test_an_odd_worker_never_defines_a_model_and_is_named(tmp_path):
    with restartable(tmp_path, "--stores", 0) as (cluster, start):
        router, (odd, right) = cluster.routers[0], cluster.workers
        for node in [*cluster.routers, odd, right]:
            kill(node)
        start(router)
        eventually(lambda: forget(router, cluster.routers[1].name) == 0, "the router to start")
        start(odd, "--profile", "full")
        problems = eventually(lambda: misconfigured(router), "the router to name the worker")
        assert list(problems) == [odd.name] and "--profile light" in problems[odd.name]
        assert odd.name in quillpath("status", "--admin", router.admin).stdout
        assert "--profile light" in (tmp_path / odd.name).read_text()
        assert [complete(router, PROMPT).status, status_of(f"{router.url}/health")] == [503, 503]

        # A router that has lost its folder learns the definition even from the odd worker.
        kill(router)
        start(router, "--data", tmp_path / "empty")
        eventually(lambda: status_of(f"{router.admin}/live") == 200, "the router to start")
        eventually(lambda: misconfigured(router), "the router to name the worker again")
        assert complete(router, PROMPT).status == 503
        start(right)
        served(router, KEYS["acme"])
        router.call("/node/forget", {"node": router.name})

        changed = quillpath("redefine", "--like", odd.name, "--dir", cluster.folder)
        assert changed.returncode == 0 and "--profile full" in changed.stdout, changed.stderr
        eventually(lambda: list(misconfigured(router)) == [right.name], "the other to be odd")
        healthy(router)
        assert complete(router, [1]).headers["x-quillpath-worker"] == odd.name


@pytest.mark.parametrize("lacks", ["--data", "its folder"])
def test_a_router_that_hears_only_a_new_odd_worker_does_not_take_its_word(
    lacks, tmp_path, monkeypatch
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    with restartable(tmp_path, "--stores", 0) as (cluster, start):
        router, odd = cluster.routers[0], cluster.workers[0]
        for flag in ["--data", "--join"] if lacks == "--data" else ["--data"]:
            place = router.argv.index(flag)
            del router.argv[place : place + 2]
        kill(router)
        start(router)
        served(router, KEYS["acme"])
        saved = eventually(
            lambda: next(tmp_path.glob("state/*/routers/*/ledger.json"), None), "its ledger"
        )
        for node in cluster.nodes:
            kill(node)
        if lacks == "its folder":
            saved.unlink()
        start(router)
        start(odd, "--profile", "full")
        eventually(lambda: "turned this node away" in (tmp_path / odd.name).read_text(), "it")
        # Longer than a new cluster's first worker must wait.
        time.sleep(2)
        assert complete(router, PROMPT).status == 503


def test_block_secrets_are_compared_and_a_byte_order_mark_makes_no_difference(tmp_path):
    with restartable(tmp_path, "--workers", 3, "--speed", 0.1) as (cluster, start):
        router, (marked, odd, plain) = cluster.routers[0], cluster.workers
        served(router, KEYS["acme"])
        stored(cluster, "acme")
        secret = (cluster.folder / "block.secret").read_text().strip()
        (tmp_path / "marked").write_bytes(f"\ufeff{secret}\r\n".encode())
        (tmp_path / "other").write_text(secret[::-1])
        for worker in cluster.workers:
            kill(worker)
        start(marked, "--block-secret-file", tmp_path / "marked")
        assert sources(served(router, KEYS["acme"]))["store"] > 0

        start(odd, "--block-secret-file", tmp_path / "other")
        start(plain)
        eventually(lambda: list(misconfigured(router)) == [odd.name], "the odd worker's name")
        eventually(lambda: "--block-secret-file" in (tmp_path / odd.name).read_text(), "its log")


@pytest.mark.parametrize("joined", [0, 1])
def test_workers_that_join_one_router_find_the_other(joined):
    with up("--routers", 2, "--workers", 0, "--stores", 0, "--profile", "light") as first:
        assert [status_of(f"{router.url}/health") for router in first.routers] == [503, 503]
        argv = first.routers[joined].argv
        joining = ["--advertise", "127.0.0.1", "--join", argv[argv.index("--listen") + 1]]
        for name in ["cluster", "block"]:
            joining += [f"--{name}-secret-file", first.folder / f"{name}.secret"]
        with up("--routers", 0, "--workers", 1, "--stores", 0, "--profile", "light", *joining):
            for router in first.routers:
                healthy(router)
                assert complete(router, [1]).status == 200


def test_a_name_given_out_again_inherits_nothing_and_a_rotated_key_keeps_its_cache(tmp_path):
    with restartable(tmp_path, "--decode-tokens-per-s", 100) as (cluster, start):
        awake, absent = cluster.routers
        served(awake, KEYS["acme"])
        stored(cluster, "acme")
        file = ["--tenants", cluster.folder / "tenants.toml"]
        rotated = quillpath("tenant", "rotate", "acme", *file).stdout.strip()
        eventually(lambda: not is_known(absent, KEYS["acme"]), "the old key to be refused")
        assert sources(served(absent, rotated))["computed"] == 0
        served(awake, rotated)
        kill(absent)

        with ThreadPoolExecutor() as pool:
            endless = pool.submit(ask, awake, rotated, max_tokens=100_000, stream=True)
            eventually(lambda: tokens_served(awake) == 3 * len(PROMPT), "the stream to begin")
            removed = quillpath("tenant", "remove", "acme", *file, "--dir", cluster.folder)
            assert pending(removed) == [absent.name]
            assert "event: error" in endless.result().text
        holders = cluster.workers + cluster.stores
        assert not any(map(blocks, holders))
        assert forget(awake, absent.name) == 0
        removed = quillpath("tenant", "remove", "acme", *file, "--dir", cluster.folder)
        assert removed.returncode == 0, removed

        # This router saw no removal, and it has lost its folder too.
        newcomer = quillpath("tenant", "add", "acme", *file).stdout.strip()
        start(absent, "--data", tmp_path / "empty")
        assert sources(served(absent, newcomer))["computed"] == len(PROMPT)
        eventually(lambda: awake.holders("acme", PROMPT), "both routers to mean the newcomer")
        assert sources(served(awake, newcomer))["computed"] == 0


def test_a_tenant_that_is_missing_while_a_router_restarts_keeps_its_cache(tmp_path):
    with restartable(tmp_path) as (cluster, start):
        steady, restarted = cluster.routers
        served(steady, KEYS["acme"])
        kill(restarted)
        list_tenants(cluster, globex=KEYS["globex"])
        start(restarted)
        eventually(lambda: ask(steady, KEYS["acme"]).status == 401, "the key to be refused")
        list_tenants(cluster, **KEYS)
        for router in cluster.routers:
            assert sources(served(router, KEYS["acme"]))["computed"] == 0


def test_a_removal_counts_though_no_router_was_running(tmp_path):
    with restartable(tmp_path, "--routers", 1) as (cluster, start):
        (router,) = cluster.routers
        served(router, KEYS["acme"])
        kill(router)
        list_tenants(cluster, globex=KEYS["globex"])
        start(router)
        list_tenants(cluster, acme="sk-newcomer")
        assert sources(served(router, "sk-newcomer"))["computed"] == len(PROMPT)


def test_a_purge_reaches_every_tier_and_memo_and_nodes_that_were_down(tmp_path):
    with restartable(tmp_path) as (cluster, start):
        (store,), text = cluster.stores, " ".join(map(str, range(4000)))
        text_of(complete(cluster.routers[0], PROMPT, "globex"))
        memos_without_acme = memos(cluster)
        for router in cluster.routers:
            text_of(complete(router, PROMPT))
            text_of(complete(router, text))
        assert all(
            now > before for now, before in zip(memos(cluster), memos_without_acme, strict=True)
        )
        for tenant in KEYS:
            stored(cluster, tenant)
        os.kill(store.pid, signal.SIGTERM)
        eventually(lambda: status_of(f"{store.admin}/live") is None, "the store to stop")

        # A router that still has a link to it would list it again.
        eventually(lambda: all(store.name not in live_at(it) for it in cluster.routers), "its exit")
        assert forget(cluster.routers[0], store.name) == 0
        purged = quillpath("purge", "acme", "--dir", cluster.folder)
        assert purged.returncode == 0 and "2 workers and stores" in purged.stdout, purged
        assert sum(map(blocks, cluster.workers)) == len(PROMPT) / 16
        eventually(lambda: memos(cluster) == memos_without_acme, "both memos to be cleared")

        # Only a router's folder now knows of the purge.
        for node in cluster.routers + cluster.workers:
            kill(node)
        for node in [store, cluster.routers[0], cluster.workers[0]]:
            start(node)
        first, dead = cluster.routers
        eventually(lambda: forget(first, dead.name) == 0, "the router to start")
        eventually(lambda: blocks(store) == len(PROMPT) / 16, "the store to drop acme's blocks")
        assert store.holders("globex", PROMPT)
        assert sources(served(cluster.routers[0], KEYS["acme"]))["computed"] == len(PROMPT)
        stored(cluster, "acme")
