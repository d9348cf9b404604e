"""A purge that succeeds is true, stays true, and harms nothing that came after it."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import credit, metric, status_of
from tenancy import awaits, cached, forget, id_of, list_keys, purge, send
from test_store_damage import on_disk

pytestmark = pytest.mark.patient

PROMPT = prompt_of(1, 1025)
WHOLE = 1024


def begin_stream(pool, router, key, tokens):
    begun = threading.Event()
    options = {"stream": True, "on_event": lambda _: begun.set()}
    stream = pool.submit(send, router, key, prompt_of(2, 40), tokens, **options)
    assert begun.wait(30)
    return stream


@pytest.mark.parametrize("has_file", [True, False])
def test_a_purge_by_key_erases_its_tenant_and_writes_the_key_nowhere(has_file, nodes):
    key = "sk-very-secret"
    if has_file:
        list_keys(nodes, acme=[key])
    router, _, _ = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    cached(router, key, PROMPT)
    purged = purge(router, key)
    assert purged.returncode == 0 and key not in purged.stdout
    assert cached(router, key, PROMPT) == 0
    files = (it for it in nodes.folder.rglob("*") if it.is_file() and it != nodes.tenants)
    assert not [it for it in files if key.encode() in it.read_bytes()]


def test_a_purge_reaches_the_nodes_and_requests_of_other_routers_or_fails(nodes):
    list_keys(nodes, acme=["a"])
    near = nodes.router().answers("/ready")
    alone = purge(near, "acme")
    assert alone.returncode == 1 and "any worker or store" in alone.stderr

    # No node reaches `near` at the address that it gives.
    near.restart("--advertise", nodes.address(), "--join", (far := nodes.router()).listen)
    worker = nodes.worker("--routers", far.listen, "--decode-tokens-per-s", 20).answers("/ready")
    eventually(lambda: send(far, "a", PROMPT).status == 200, "an answer")
    with ThreadPoolExecutor() as pool:
        stream = begin_stream(pool, far, "a", 1000)
        purged = purge(near, "acme")
        assert purged.returncode == 0 and "1 workers and stores" in purged.stdout, purged
        assert "event: error" in stream.result().body
    assert metric(worker, "worker_blocks ") == 0 and cached(far, "a", PROMPT) == 0


def test_a_purge_waits_for_a_silent_or_killed_router_and_not_for_one_that_has_stopped(nodes):
    list_keys(nodes, acme=["a"])
    near, far, _ = nodes.router(), nodes.router(), nodes.worker()
    nodes.ready()
    with far.paused():
        failed = purge(near, "acme")
    assert failed.returncode == 1 and far.listen in failed.stderr and not failed.stdout, failed
    far.kill()
    assert awaits(purge(near, "acme"), far.name)
    far.start(), nodes.ready(), far.stop()
    assert purge(near, "acme").returncode == 0


def test_a_purge_ends_a_cache_that_its_router_had_not_heard_of(nodes, fast_clock):
    list_keys(nodes, acme=["a"])
    first, second = nodes.router(env=fast_clock), nodes.router()
    worker, store = nodes.worker(), nodes.store()
    nodes.ready()
    assert purge(first, "acme").returncode == 0
    second.kill()
    assert forget(first, second.name) == 0 and purge(first, "acme").returncode == 0
    cached(first, "a", PROMPT)
    eventually(lambda: metric(store, "store_blocks "), "the blocks to be stored")
    for node in [first, worker, store]:
        node.stop()
    second.start()
    worker.start()
    assert [forget(second.answers("/live"), it.name) for it in (first, store)] == [0, 0]
    nodes.ready()
    assert purge(second, "acme").returncode == 0
    store.start()
    nodes.ready()
    eventually(lambda: not metric(store, "store_blocks "), "the blocks to be erased")
    assert cached(second, "a", PROMPT) == 0


def test_an_engine_keeps_no_purged_block_within_reach_when_every_ledger_is_lost(nodes):
    list_keys(nodes, acme=["a"])
    router, bridge = nodes.router(), nodes.bridge(nodes.engine())
    nodes.ready()
    assert [cached(router, "a", PROMPT) for _ in range(2)] == [0, WHOLE]
    assert purge(router, "acme").returncode == 0
    router.kill()
    bridge.kill()
    nodes.begin_again(router, nodes.folder / "empty")
    router.start("--data", nodes.folder / "empty")
    bridge.start()
    nodes.ready()
    assert cached(router, "a", PROMPT) == 0


def test_an_old_purge_that_a_late_store_brings_cuts_no_stream(nodes):
    list_keys(nodes, acme=["a"])
    router, worker, store = nodes.router(), nodes.worker("--decode-tokens-per-s", 20), nodes.store()
    nodes.ready()
    assert purge(router, "acme").returncode == 0
    for node in nodes.nodes:
        node.kill()
    nodes.begin_again(router, nodes.folder / "empty")
    router.start("--data", nodes.folder / "empty")
    worker.start()
    nodes.ready()
    with ThreadPoolExecutor() as pool:
        stream = begin_stream(pool, router, "a", 80)
        store.start().answers("/ready")
        assert stream.result().is_whole


def test_a_stream_can_be_resumed_after_a_purge(nodes):
    list_keys(nodes, acme=["a"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    text = " ".join(map(str, range(2000)))
    whole = send(router, "a", text, 8, stream=True)
    assert purge(router, "acme").returncode == 0
    digest = whole.events[0][1].split(":")[0]
    resumed = {"headers": {"last-event-id": f"{digest}:3"}, "stream": True}
    # The second time, most of the prompt comes from the router's memo.
    for _ in range(2):
        rest = send(router, "a", text, 8, **resumed)
        assert rest.is_whole and rest.text and whole.text.endswith(rest.text), rest
    assert send(router, "a", "another " + text, 8, **resumed).status == 400


def test_a_purge_fails_at_an_engine_that_ignores_salts_and_locks_nobody_out(nodes):
    list_keys(nodes, acme=["a"])
    router = nodes.router()
    own = ["--tenant", "acme", "--tenant-id", id_of(nodes, "acme")]
    ignoring = nodes.bridge(nodes.engine(honours_salts=False), *own)
    nodes.ready()
    cached(router, "a", PROMPT)
    failed = purge(router, "acme")
    assert failed.returncode == 1 and f"engines of {ignoring.name}@" in failed.stderr, failed
    assert purge(router, "another", "--unlisted").returncode == 0
    assert send(router, "a", PROMPT).status == 200
    assert send(router, "a", PROMPT, cache_salt="project").status == 403

    list_keys(nodes, acme=["b"])
    eventually(lambda: send(router, "b", PROMPT).status == 403, "the next holder to be barred")
    honouring = nodes.bridge(nodes.engine())
    nodes.ready()
    eventually(lambda: send(router, "b", [1]).status == 200, "the other engine to be used")
    for seed in range(20):
        answer = send(router, "b", prompt_of(seed, 64), cache_salt="project" if seed % 2 else None)
        assert (answer.status, answer.worker) == (200, honouring.name)


def test_a_purge_of_requests_without_a_key_outlasts_every_ledger(nodes):
    router, bridge = nodes.router(), nodes.bridge(nodes.engine())
    nodes.ready()
    assert [cached(router, "", PROMPT) for _ in range(2)] == [0, WHOLE]
    assert purge(router, "default").returncode == 0
    router.kill()
    bridge.kill()
    nodes.begin_again(router, nodes.folder / "empty")
    router.start("--data", nodes.folder / "empty")
    bridge.start()
    nodes.ready()
    assert cached(router, "", PROMPT) == 0


@pytest.mark.parametrize("has_file", [True, False])
def test_an_engines_cache_outlasts_its_bridge_and_the_routers_folder_in_turn(nodes, has_file):
    if has_file:
        list_keys(nodes, acme=["a"])
    router, bridge = nodes.router(), nodes.bridge(nodes.engine())
    nodes.ready()
    assert cached(router, "a", PROMPT) == 0
    router.kill()
    nodes.begin_again(router, nodes.folder / "empty")
    router.start("--data", nodes.folder / "empty")
    nodes.ready()
    bridge.restart()
    nodes.ready()
    name = "acme" if has_file else "a"
    eventually(lambda: sum(credit(router, PROMPT, name).values()) == WHOLE, "the old credit")
    assert cached(router, "a", PROMPT) == WHOLE


def test_a_router_that_was_cut_off_from_a_purge_gives_a_waiting_request_no_hit(nodes, pool):
    list_keys(nodes, acme=["a"])
    router, away = nodes.router(), nodes.router()
    way = nodes.proxy(away.listen)
    away.restart("--advertise", way.address)
    nodes.bridge(nodes.engine(), "--routers", f"{router.listen},{way.address}")
    nodes.ready()
    cached(router, "a", PROMPT)
    eventually(lambda: cached(away, "a", PROMPT) == WHOLE, "a hit")
    with way.cut():
        assert awaits(purge(router, "acme"), away.name) and forget(router, away.name) == 0
        eventually(lambda: purge(router, "acme").returncode == 0, "a confirmed purge", 60)
        asked = pool.submit(send, away, "a", PROMPT)
        time.sleep(0.3)
    answer = asked.result()
    assert answer.status in (429, 503) or '"cached_tokens":0' in answer.body.replace(" ", ""), (
        answer
    )


def test_a_store_that_missed_a_purge_erases_its_part_after_a_change_of_secret(nodes):
    secret = nodes.folder / "cluster.secret"
    secret.write_text("the secret that the cluster had at first")
    flags = ["--cluster-secret-file", secret]
    router, worker, store = nodes.router(*flags), nodes.worker(*flags), nodes.store(*flags)
    nodes.ready()
    cached(router, "", PROMPT)
    eventually(lambda: on_disk(store, "default", [PROMPT]), "the save")
    store.stop()
    assert awaits(purge(router, "default"), store.name) and on_disk(store, "default", [PROMPT])
    router.stop(), worker.stop()
    secret.write_text("the secret that replaces the first one")
    for node in nodes.nodes:
        node.start()
    nodes.ready()
    # A store confirms this only once it has acted on the whole ledger.
    assert purge(router, "a-stranger", "--unlisted").returncode == 0
    assert not on_disk(store, "default", [PROMPT])


def test_a_purge_succeeds_beside_a_router_that_drains(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    near, far, _ = nodes.router(), nodes.router(), nodes.worker("--decode-tokens-per-s", 20)
    nodes.ready()
    with ThreadPoolExecutor() as pool:
        stream, last = (begin_stream(pool, far, key, 1000) for key in "ao")
        stopping = pool.submit(far.stop)
        eventually(lambda: status_of(far.admin + "/ready") != 200, "the drain")
        # The second of these ends the router's last request, and so the router.
        for name, ended in [("acme", stream), ("other", last)]:
            purged = purge(near, name)
            assert purged.returncode == 0, purged
            assert "event: error" in ended.result().body
        stopping.result()


def test_a_purge_outlasts_an_older_ledger_that_is_restored_under_a_running_store(nodes):
    list_keys(nodes, acme=["a"])
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()
    cached(router, "a", PROMPT)
    path = nodes.folder / store.name / "ledger.json"
    eventually(lambda: path.exists() and "drawn_at" in path.read_text(), "the first ledger")
    backup = path.read_text()
    assert purge(router, "acme").returncode == 0
    path.write_text(backup)
    eventually(lambda: '"has_purge":true' in path.read_text(), "the purge to be written again", 10)
