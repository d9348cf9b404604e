"""Nobody hits the cache of an engine that ignores salts unless its whole history is known."""

import json
import shutil
import signal
import time
import zlib

import pytest
from clients import quillpath
from cluster import eventually, request
from fleet import ask
from tenancy import id_of
from test_isolation import fall_silent, serve, statuses, tokens, verdict

LLAMA = {"owner": "llamacpp", "honours_salts": False}
LEAKY = {"honours_salts": False, "has_events": False}


def hits(router, prompt, tenant):
    """None if there is no answer."""
    answer = ask(router, prompt, tenant, max_tokens=1, cache_prompt=True)
    if answer.status == 200:
        return json.loads(answer.body)["usage"]["prompt_tokens_details"]["cached_tokens"]


def await_hits(router, tenant):
    prompt = tokens(320)
    eventually(lambda: hits(router, prompt, tenant), f"{tenant} to hit")


def use_directly(engine):
    secret = tokens(320)
    assert request(f"http://{engine.address}/v1/completions", {"prompt": secret}).status == 200
    return secret


def purge(router, tenant):
    return quillpath("purge", tenant, "--admin", router.admin)


def find_out(engine, bridge):
    fall_silent(engine, bridge)
    engine.thawed.set()
    eventually(lambda: verdict(bridge) == ["ignored"], "another trial")


def mixed(nodes, **settings):
    """An engine passes its trial, and then ignores salts while it serves two tenants."""
    engine, secret = nodes.engine(has_events=False, **settings), tokens(320)
    router, bridge = serve(nodes, engine, "--let-engine-idle", "--trust-engine-cache")
    assert hits(router, tokens(40), "acme") == hits(router, secret, "globex") == 0
    engine.honours_salts = False
    engine.ranks[0].prefill(secret, None)
    return router, engine, bridge, secret


def test_llama_cpp_reuses_nothing_of_direct_users_until_it_restarts(nodes):
    engine = nodes.engine(**LLAMA)
    secret = use_directly(engine)
    router, bridge = serve(nodes, engine)
    assert hits(router, secret, "acme") == 0
    bridge.restart(), nodes.ready()
    assert hits(router, secret, "acme") == 0
    engine.stop(), bridge.says("takes no requests"), engine.start()
    await_hits(router, "acme")


def test_another_used_engine_serves_nobody_until_the_operator_has_emptied_it(nodes):
    engine = nodes.engine(**LEAKY)
    secret = use_directly(engine)
    router, bridge = serve(nodes, engine)
    refused = ask(router, secret, "acme")
    assert refused.status == 503 and "/emptied" in refused.body and not engine.seen
    assert request(f"{bridge.admin}/emptied", {"name": "another"}).status == 400
    assert bridge.call("/emptied", {"name": bridge.name}).status == 200
    await_hits(router, "acme")


@pytest.mark.parametrize("settings", [LLAMA, LEAKY], ids=["llama.cpp", "vllm"])
def test_an_engine_keeps_its_cache_with_either_record_and_gives_it_away_with_none(nodes, settings):
    (router, bridge), secret = serve(nodes, nodes.engine(**settings)), tokens(320)
    assert hits(router, secret, "acme") == 0
    for losers, tenant in [([router], "acme"), ([bridge], "acme"), ([router, bridge], "globex")]:
        router.kill(), bridge.kill()
        for node in losers:
            shutil.rmtree(nodes.folder / node.name)
        router.start(), bridge.start(), nodes.ready()
        assert bool(hits(router, secret, tenant)) == (tenant == "acme")


def test_an_engine_keeps_its_cache_with_records_that_have_no_histories(nodes):
    (router, bridge), secret = serve(nodes, nodes.engine(**LEAKY)), tokens(320)
    assert hits(router, secret, "acme") == 0
    [path] = nodes.folder.rglob("claims.json")
    eventually(lambda: "was_reserved" in path.read_text(), "the note of its tenant")
    router.kill(), bridge.kill(), shutil.rmtree(nodes.folder / router.name)
    # As release 0.2.0 wrote it.
    saved = json.loads(path.read_text().replace(',"has_history":true', ""))["contents"]
    old = json.dumps({name: saved[name] for name in ("claims", "engines")}).encode()
    path.write_bytes(b'{"crc32":%d,"contents":%s}' % (zlib.crc32(old), old))
    router.start(), bridge.start(), nodes.ready()
    assert hits(router, secret, "globex") is None and hits(router, secret, "acme")


@pytest.mark.parametrize("is_found_out", [False, True])
def test_a_restart_of_its_bridge_frees_no_engine_that_has_mixed_tenants(nodes, is_found_out):
    router, engine, bridge, secret = mixed(nodes)
    is_found_out and find_out(engine, bridge)
    bridge.restart(how=signal.SIGKILL), nodes.ready()
    assert hits(router, secret, "acme") is None
    bridge.kill(), engine.stop(), engine.start(), bridge.start()
    await_hits(router, "acme")


def test_nor_does_a_restart_of_the_engine_if_a_cache_lies_behind_it(nodes):
    router, engine, bridge, secret = mixed(nodes, is_backed=True)
    find_out(engine, bridge)
    eventually(lambda: any(nodes.folder.rglob("claims.json")), "its record")
    bridge.kill(), engine.stop(), engine.start(), bridge.start(), nodes.ready()
    assert hits(router, secret, "acme") is None
    bridge.call("/emptied", {"name": bridge.name})
    await_hits(router, "acme")


def test_a_record_of_one_tenant_ends_before_a_second_is_served(nodes):
    engine = nodes.engine(is_backed=True)
    router, bridge = serve(nodes, engine)
    assert statuses(router) == [200, 403]
    bridge.restart("--trust-engine-cache")
    engine.on_request = lambda *_: (bridge.kill(), router.kill())
    eventually(lambda: ask(router, [1], "globex").status is None, "the crash")
    eventually(lambda: not router.is_running, "its end")
    del engine.on_request
    router.start(), bridge.start(), nodes.ready()
    assert statuses(router) == [403, 403]


def test_an_engine_that_has_mixed_tenants_confirms_no_purge(nodes):
    router, engine, bridge, _ = mixed(nodes)
    find_out(engine, bridge)
    for _ in range(2):
        purged = purge(router, "globex")
        assert purged.returncode == 1 and bridge.name in purged.stderr
        bridge.restart(), nodes.ready()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_purge_fails_while_the_bridge_of_its_tenants_engine_is_away(nodes, how):
    router, bridge = serve(nodes, nodes.engine(**LEAKY))
    nodes.bridge(nodes.engine(model="other")), nodes.ready()
    assert ask(router, [1], "acme", model="coder").status == 200
    saved = nodes.folder / router.name / "ledger.json"
    eventually(lambda: '"only_tenant":"acme"' in saved.read_text(), "its listing")
    bridge.stop(how)
    assert purge(router, "acme").returncode == 1
    router.restart(), nodes.ready()
    assert bridge.name in purge(router, "acme").stderr and purge(router, "globex").returncode == 0
    assert quillpath("node", "forget", bridge.name, "--admin", router.admin).returncode == 0
    assert purge(router, "acme").returncode == 0


def test_an_emptied_and_forgotten_engine_confirms_purges_until_it_is_used(nodes):
    router, bridge = serve(nodes, engine := nodes.engine(**LLAMA))
    await_hits(router, "acme")
    assert purge(router, "acme").returncode == 1
    bridge.stop(), engine.stop(), engine.start()
    forget = ["node", "forget", bridge.name, "--admin", router.admin]
    eventually(lambda: quillpath(*forget).returncode == 0, "its link's end")
    bridge.start(), nodes.ready()
    assert purge(router, "acme").returncode == 0
    await_hits(router, "acme")
    assert purge(router, "acme").returncode == 1
    bridge.stop()
    assert bridge.name in purge(router, "acme").stderr


def test_an_engine_is_forgotten_only_in_its_own_cell_or_with_that(world):
    world.start("ab")
    a, b = [it.bridge(it.engine(model=name, **LEAKY)) for name, it in world.cells.items()]
    world.ready()
    for cell, tenant in [("a", "globex"), ("b", "acme")]:
        assert ask(world[cell], [1], tenant, model=cell).status == 200
    saved = world.cells["b"].folder / world["b"].name / "ledger.json"
    eventually(lambda: '"cell":"b"}' in saved.read_text(), "the record of its cell")
    a.stop(), b.stop()

    def forget(kind, name):
        words = [kind, "forget", name, "--admin", world["a"].admin]
        eventually(lambda: quillpath(*words).returncode == 0, f"{name} to be gone")

    assert a.name == b.name and purge(world["a"], "acme").returncode == 1
    forget("node", a.name)
    assert f"{b.name} of cell b" in purge(world["a"], "acme").stderr
    assert purge(world["a"], "globex").returncode == 0
    world["b"].kill()
    forget("cell", "b")
    assert purge(world["a"], "acme").returncode == 0


def test_a_purge_fails_while_the_bridge_of_a_mixed_engine_is_lost(nodes):
    router, engine, bridge, _ = mixed(nodes)
    nodes.bridge(nodes.engine(model="other")), nodes.ready()
    find_out(engine, bridge)
    assert purge(router, "globex").returncode == 1
    bridge.kill()
    eventually(lambda: f"{bridge.name} has left" in router.log(), "its link's end")
    assert purge(router, "globex").returncode == 1
    engine.stop(), engine.start(), bridge.start(), nodes.ready()
    assert purge(router, "globex").returncode == 0


def test_an_operator_can_vouch_for_an_engine_with_no_record_but_not_for_one_that_is_mixed(nodes):
    router, engine, bridge, secret = mixed(nodes)
    find_out(engine, bridge)
    eventually(lambda: any(nodes.folder.rglob("claims.json")), "its record")
    bridge.restart("--trust-engine-past"), nodes.ready()
    assert hits(router, secret, "acme") is None
    nodes.bridge(nodes.engine(metrics=lambda: b"", **LEAKY), "--trust-engine-past")
    await_hits(router, "acme")


@pytest.mark.parametrize("owner", ["vllm", "sglang"])
@pytest.mark.parametrize("is_dated", [True, False])
def test_a_pass_ends_when_a_proxy_swaps_the_engine(nodes, owner, is_dated):
    engine, secret = nodes.engine(owner=owner, is_dated=is_dated, has_events=False), tokens(320)
    router, _ = serve(nodes, engine, "--let-engine-idle")
    assert statuses(router) == [200, 200]
    engine.honours_salts, engine.began = False, 2
    hits(router, secret, "globex")
    assert not hits(router, secret, "acme")


def slow_down_metrics(engine):
    engine.on_get = lambda handler: time.sleep(6 * (handler.path == "/metrics"))


def test_tenants_are_answered_while_their_engines_metrics_are_slow(nodes, pool):
    router, _ = serve(nodes, engine := nodes.engine())
    slow_down_metrics(engine)
    answers = pool.map(lambda it: ask(router, tokens(40), it), ["acme", "globex"] * 3)
    assert {it.status for it in answers} == {200}


def test_slow_metrics_hide_no_swap(nodes):
    engine, secret = nodes.engine(has_events=False), tokens(320)
    router, _ = serve(nodes, engine, "--let-engine-idle")
    assert hits(router, secret, "globex") == 0
    slow_down_metrics(engine)
    engine.honours_salts, engine.began = False, 2
    engine.ranks[0].prefill(secret, None)
    assert hits(router, secret, "acme") is None


def test_a_names_later_holder_goes_only_to_its_own_engine(nodes):
    nodes.list_tenants("acme")
    router, ids = nodes.router(), ["former"] * 3 + [id_of(nodes, "acme")]
    for tenant_id in ids:
        own = nodes.bridge(nodes.engine(**LEAKY), "--tenant=acme", "--tenant-id", tenant_id)
    nodes.ready()
    answers = [ask(router, tokens(40), "acme", max_tokens=1) for _ in range(20)]
    assert {(it.status, it.worker) for it in answers} == {(200, own.name)}


def test_no_tenant_is_refused_for_good_while_an_engine_for_it_is_on_trial(nodes):
    router, _ = serve(nodes, nodes.engine(**LEAKY))
    assert statuses(router) == [200, 403]
    engine = nodes.engine()
    engine.ranks[0].awake.clear()
    bridge = nodes.bridge(engine)

    def is_down():
        listed = router.call("/status").json()["nodes"]
        return any((it["name"], it["state"]) == (bridge.name, "down") for it in listed)

    eventually(is_down, "its first report")
    assert ask(router, [1], "globex", timeout=2).status != 403
    engine.ranks[0].awake.set()
    bridge.answers("/ready")
    assert ask(router, [1], "globex").worker == bridge.name
