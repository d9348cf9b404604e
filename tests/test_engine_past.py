"""What an engine shows of its past decides how it is served, and reports say so."""

import json
import re
import shutil
import signal
import time
import zlib
from pathlib import Path

import pytest
from clients import prompt_of
from cluster import eventually
from engine import Engine
from fleet import ask, metric
from test_engine_history import LEAKY, LLAMA, await_hits, hits, use_directly
from test_isolation import serve, statuses, tokens
from test_store_restores import back_up, restore

KINDS = pytest.mark.parametrize(
    "settings", [LLAMA, LEAKY, LEAKY | {"owner": "sglang"}], ids=["llama.cpp", "vllm", "sglang"]
)


@KINDS
@pytest.mark.parametrize(
    ("how", "restarts"), [(signal.SIGTERM, False), (signal.SIGTERM, True), (signal.SIGKILL, True)]
)
def test_nobody_hits_what_an_engine_cached_while_its_bridge_was_away(
    nodes, settings, how, restarts
):
    engine = nodes.engine(**settings)
    router, bridge = serve(nodes, engine)
    await_hits(router, "acme")
    bridge.stop(how)
    if restarts:
        engine.stop(), engine.start()
    secret = use_directly(engine)
    bridge.start(), nodes.ready()
    for _ in range(2):
        assert hits(router, secret, "acme") == (0 if settings is LLAMA else None)
        bridge.restart(), nodes.ready()
    bridge.stop(), engine.stop(), engine.start(), bridge.start()
    await_hits(router, "acme")


@KINDS
def test_an_engine_that_nobody_else_has_used_keeps_its_cache(nodes, settings):
    (router, bridge), secret = serve(nodes, nodes.engine(**settings)), tokens(320)
    assert hits(router, secret, "acme") == 0
    for how in (signal.SIGTERM, signal.SIGKILL, signal.SIGTERM):
        bridge.restart(how=how), nodes.ready()
        assert hits(router, secret, "acme")


@pytest.mark.parametrize("user", [None, "its tenant", "a stranger"])
def test_a_bridge_that_is_killed_after_a_rest_knows_who_has_used_llama_cpp(nodes, user):
    router, bridge = serve(nodes, engine := nodes.engine(**LLAMA))
    assert hits(router, secret := tokens(320), "acme") == 0
    [path] = nodes.folder.rglob("claims.json")
    eventually(lambda: '"used":null' not in path.read_text(), "the record of its rest")
    if user == "its tenant":
        assert hits(router, secret := tokens(320), "acme") == 0
        eventually(lambda: '"used":null' in path.read_text(), "the end of its rest")
    bridge.kill()
    if user == "a stranger":
        secret = use_directly(engine)
    bridge.start(), nodes.ready()
    assert (hits(router, secret, "acme") == 0) == (user == "a stranger")


def test_a_restarted_bridge_records_a_rest_before_its_first_request(nodes):
    router, bridge = serve(nodes, engine := nodes.engine(**LLAMA), "--let-engine-idle")
    assert hits(router, tokens(320), "acme") == 0
    bridge.stop()
    [path] = nodes.folder.rglob("claims.json")

    def counts():
        return set(re.findall(r'"used":(\d+)', path.read_text()))

    parted = counts()
    bridge.start(), nodes.ready()
    eventually(lambda: counts() - parted, "the record of its rest")
    bridge.kill()
    secret = use_directly(engine)
    bridge.start(), nodes.ready()
    assert hits(router, secret, "acme") == 0


class Cancelling(Engine):
    """llama.cpp, whose count of tokens leaves out the prompts that were cancelled."""

    counted = 0

    def metrics(self):
        return super().metrics() + b"llamacpp:prompt_tokens_total %d\n" % self.counted


def test_a_large_count_of_tokens_does_not_hide_a_strangers_cancelled_prompt(nodes):
    router, bridge = serve(nodes, engine := nodes.engine(Cancelling, **LLAMA))
    await_hits(router, "acme")
    engine.counted = 1_000_000
    bridge.stop()
    secret = use_directly(engine)
    bridge.start(), nodes.ready()
    assert hits(router, secret, "acme") == 0


def test_a_bridge_that_never_reached_a_router_is_not_taken_for_a_stranger(nodes):
    router, bridge = serve(nodes, engine := nodes.engine(is_backed=True))
    await_hits(router, "acme")
    bridge.stop(), router.stop(), shutil.rmtree(nodes.folder / bridge.name)
    pages = []
    engine.on_get = lambda handler: pages.append(handler.path)
    bridge.start()
    eventually(lambda: pages.count("/health") > 8, "several checks of the engine")
    bridge.stop(), shutil.rmtree(nodes.folder / bridge.name)
    router.start(), bridge.start(), nodes.ready()
    assert hits(router, tokens(320), "acme") == 0


def test_an_engine_that_is_served_cold_leaves_no_record_that_could_vouch_for_it(nodes):
    engine = nodes.engine(**LLAMA)
    secret = use_directly(engine)
    router, bridge = serve(nodes, engine)
    assert hits(router, tokens(40), "acme") == hits(router, tokens(40), "acme") == 0
    bridge.stop(), router.kill(), shutil.rmtree(nodes.folder / router.name)
    [path] = nodes.folder.rglob("claims.json")
    # As a router of release 0.2.0 passes it on.
    saved = json.loads(path.read_text().replace(',"has_history":true', ""))["contents"]
    old = json.dumps({name: saved[name] for name in ("claims", "engines")}).encode()
    path.write_bytes(b'{"crc32":%d,"contents":%s}' % (zlib.crc32(old), old))
    router.start(), bridge.start(), nodes.ready()
    assert hits(router, secret, "acme") == 0


class Warmed(Engine):
    """SGLang, which counts its own first prompt: a sentence on each rank, or a picture."""

    owner, is_backed, has_events, picture_tokens = "sglang", True, False, 0

    def start(self):
        super().start()
        for rank in self.ranks:
            rank.queries += self.picture_tokens or 6
        return self

    def on_get(self, handler):
        info = {"has_image_understanding": bool(self.picture_tokens)}
        return handler.path == "/model_info" and handler.reply(info)

    def tokens(self, body):
        return [7] * self.picture_tokens if "image_url" in str(body) else super().tokens(body)


@pytest.mark.parametrize("settings", [{"picture_tokens": 300}, {"rank_count": 4}], ids=str)
@pytest.mark.parametrize("is_used", [False, True])
def test_sglangs_warm_up_is_no_use_and_hides_none(nodes, settings, is_used):
    engine = nodes.engine(Warmed, **settings)
    is_used and engine.ranks[0].prefill(tokens(32), None)
    router, _ = serve(nodes, engine)
    assert ask(router, [1], "acme").status == (503 if is_used else 200)


class Uncounted(Engine):
    has_events, pace = False, 10_000

    def metrics(self):
        return b""


@pytest.mark.parametrize("reports_hits", [True, False])
@pytest.mark.parametrize(
    ("settings", "expected"),
    [({}, [200, 403]), (LEAKY | {"capacity": 0}, [200, 403]), (LEAKY, [503, 503])],
    ids=["salted", "cacheless", "leaky"],
)
def test_an_engine_that_counts_no_prompts_serves_one_tenant_if_a_stranger_gains_nothing(
    nodes, reports_hits, settings, expected
):
    router, _ = serve(nodes, nodes.engine(Uncounted, reports_hits=reports_hits, **settings))
    assert statuses(router) == expected


@pytest.mark.parametrize(
    ("posted", "expected"),
    [("/tokenize", 0), ("/v1/chat/completions/render", 0), ("/v1/completions", None)],
)
def test_vllm_without_statistics_shows_its_use_by_its_http_requests(nodes, posted, expected):
    page = "".join(
        f'http_requests_total{{handler="{path}",method="{method}",status="2xx"}} 1.0\n'
        for method, path in [("GET", "/v1/models"), ("POST", posted)]
    )
    router, _ = serve(nodes, nodes.engine(metrics=page.encode, **LEAKY))
    assert hits(router, tokens(320), "acme") == expected


@pytest.mark.parametrize(("settings", "state"), [(LLAMA, "serving"), (LEAKY, "barred")])
def test_reports_name_an_engine_whose_cache_nobody_may_use(nodes, settings, state):
    engine = nodes.engine(**settings)
    use_directly(engine)
    router, bridge = serve(nodes, engine)
    advice = f"Restart the engine of {bridge.name}"
    eventually(lambda: advice in str(router.call("/status").json()), "the advice")
    assert ("serves nobody" in str(router.call("/status").json())) == (state == "barred")
    [listed] = bridge.call("/engines").json()
    assert listed["state"] == state and "/emptied" in listed["problem"]


@pytest.mark.parametrize("is_dated", [True, False])
def test_another_clusters_backup_takes_no_engine_from_its_tenant(nodes, is_dated):
    def start(tenant):
        """Starts a cluster with a secret, folders and an engine of its own."""
        (secret := nodes.folder / tenant).write_text(f"the secret of the cluster that has {tenant}")
        flags = ["--cluster-secret-file", secret]
        router = nodes.router(*flags)
        flags += ["--routers", router.listen]
        store, worker = nodes.store(*flags), nodes.worker(*flags)
        engine = nodes.engine(owner="llamacpp", model="one", is_dated=is_dated)
        bridge = nodes.bridge(engine, *flags).answers("/ready")
        store.answers("/ready"), worker.answers("/ready")
        eventually(lambda: ask(router, [1], tenant, model="one").status == 200, "the claim")

        def has_saved():
            ask(router, prompt_of(time.time(), 100), tenant, model="stand-in")
            return metric(store, "store_blocks ")

        eventually(has_saved, "a block")
        eventually(lambda: tenant in Path(store.data, "ledger.json").read_text(), "its ledger")
        store.stop()
        return router, store, next((nodes.folder / bridge.name).rglob("claims.json"))

    nodes.list_tenants("acme", "globex")
    (_, foreign, _), (router, store, claims) = start("globex"), start("acme")
    backup = back_up(foreign.data, nodes.folder / "backup")
    assert restore(backup, store.data, "--replace").returncode == 0
    store.start().answers("/ready")
    eventually(lambda: "globex" in claims.read_text(), "the other cluster's claim")
    assert [ask(router, [1], it, model="one").status for it in ("acme", "globex")] == [200, 403]


@pytest.mark.parametrize("shared", ["process", "cache behind"])
def test_engines_that_may_share_a_cache_serve_neither_of_two_first_tenants(world, shared):
    world.start("ab", worker=None, regions={"a": "east", "b": "west"})
    for fleet in world.cells.values():
        engine = fleet.engine(is_backed=shared == "cache behind", **LEAKY)
        if shared == "process":
            engine.began = 1
        fleet.bridge(engine)
    world.ready()

    def outcomes():
        return [ask(world["a"], [1], "acme").status, ask(world["b"], [1], "globex").status]

    with world.isolated("a"):
        assert outcomes() == [200, 200]
    eventually(lambda: outcomes() == [403, 403], "the cells to compare their records")
