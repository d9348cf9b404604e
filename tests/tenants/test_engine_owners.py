"""Only a declared owner hits the cache of an engine that cannot keep tenants apart."""

import contextlib
import hashlib
import itertools
import json
import random
import re
import signal
import threading
import time

import pytest
from clients import quillpath
from cluster import eventually, request, up
from engine import Engine
from fleet import ask
from tenancy import change, forget, id_of, list_keys, purge, send, with_id
from test_isolation import fall_silent, owner, serve, statuses, tokens, verdict
from test_up_engines import run, urls

LLAMA = {"owner": "llamacpp", "honours_salts": False}
LEAKY = {"honours_salts": False, "has_events": False}
BACKED = LEAKY | {"is_backed": True}
KINDS = pytest.mark.parametrize(
    "settings",
    [LLAMA, LEAKY, LEAKY | {"owner": "sglang"}, BACKED],
    ids=["llama.cpp", "vllm", "sglang", "backed"],
)


def name(tenant):
    """Without a tenants file."""
    return hashlib.sha256(f"sk-{tenant}-1".encode()).hexdigest()[:16]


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


def restart(engine, bridge):
    before = bridge.log().count("takes no requests")
    engine.stop()
    eventually(lambda: bridge.log().count("takes no requests") > before, "the bridge to notice")
    engine.start(), bridge.answers("/ready")


def find_out(engine, bridge):
    fall_silent(engine, bridge)
    engine.thawed.set()
    eventually(lambda: verdict(bridge) == ["ignored"], "another trial")


def mixed(nodes):
    """An engine passes its trial, and then ignores salts while it serves two tenants."""
    engine, secret = nodes.engine(has_events=False), tokens(320)
    router, bridge = serve(nodes, engine, "--let-engine-idle", owned_by="acme")
    assert hits(router, tokens(40), "acme") == hits(router, secret, "globex") == 0
    engine.honours_salts = False
    engine.ranks[0].prefill(secret, None)
    find_out(engine, bridge)
    return router, engine, bridge, secret


@KINDS
def test_without_an_owner_nobody_hits_and_every_report_names_the_flag(nodes, settings):
    router, bridge = serve(nodes, engine := nodes.engine(**settings))
    prompt, is_served = tokens(320), settings is LLAMA
    found = [hits(router, prompt, it) for it in ("acme", "acme", "globex")]
    assert found == [0 if is_served else None] * 3
    if not is_served:
        refused = ask(router, prompt, "acme")
        assert refused.status == 403 and "--engine-owner" in refused.body and not engine.seen
    eventually(lambda: "--engine-owner" in router.call("/status").json()["advice"], "the advice")
    assert ("serves nobody" in str(router.call("/status").json())) != is_served
    [listed] = bridge.call("/engines").json()
    assert listed["state"] == ("serving" if is_served else "barred")
    assert "--engine-owner" in listed["problem"]


@KINDS
def test_nobody_hits_what_an_engine_cached_after_its_bridge_was_killed(nodes, settings):
    router, bridge = serve(nodes, engine := nodes.engine(**settings))
    hits(router, tokens(320), "acme"), bridge.kill()
    secret = use_directly(engine)
    bridge.start(), nodes.ready()
    assert not hits(router, secret, "acme")


def test_a_cache_behind_an_engine_goes_to_no_other_tenant_when_every_record_is_lost(nodes):
    router, bridge = serve(nodes, engine := nodes.engine(**BACKED), owned_by="acme")
    await_hits(router, "acme")
    router.kill(), bridge.kill(), engine.stop(), engine.start()
    router = nodes.router()
    for flags, expected in [([], False), (owner(nodes, "acme"), True)]:
        bridge = nodes.bridge(engine, "--routers", router.listen, *flags).answers("/ready")
        eventually(lambda it=expected: statuses(router)[0] == (200 if it else 403), "a decision")
        assert statuses(router)[1] != 200
        bridge.stop()


class Uncounted(Engine):
    def metrics(self):
        return b""


@KINDS
def test_an_owner_hits_whatever_the_engine_counts_and_however_its_nodes_end(nodes, settings):
    engine, prompt = nodes.engine(Uncounted, is_dated=False, **settings), tokens(320)
    router, bridge = serve(nodes, engine, owned_by="acme")
    assert hits(router, prompt, "acme") == 0
    for how in (signal.SIGTERM, signal.SIGKILL):
        router.stop(how), bridge.restart(how=how), router.start(), nodes.ready()
        assert hits(router, prompt, "acme") and hits(router, prompt, "globex") is None
    overlapping = nodes.bridge(engine, *owner(nodes, "acme"))
    nodes.ready(), bridge.stop()
    assert hits(router, prompt, "acme") and overlapping.is_running


def test_an_owner_leaves_an_engine_that_keeps_tenants_apart_to_all(nodes):
    router, _ = serve(nodes, nodes.engine(), owned_by="acme")
    assert statuses(router) == [200, 200]


@KINDS
def test_another_owner_is_refused_until_the_engine_has_been_emptied(nodes, settings):
    router, bridge = serve(nodes, engine := nodes.engine(**settings), owned_by="acme")
    assert hits(router, secret := tokens(320), "acme") == 0
    bridge.kill(), router.restart(how=signal.SIGKILL)
    bridge.start(*owner(nodes, "globex")), nodes.ready()
    refused = eventually(lambda: (it := ask(router, secret, "globex")).status != 503 and it, "it")
    assert refused.status == 403 and f"quillpath node forget {bridge.name}" in refused.body
    restart(engine, bridge)
    assert forget(router, bridge.name) == 0
    await_hits(router, "globex")


@pytest.mark.parametrize("has_had_others", [False, True])
def test_llama_cpp_gets_an_owner_only_if_it_has_served_nobody_else(nodes, has_had_others):
    router, bridge = serve(nodes, nodes.engine(**LLAMA))
    assert hits(router, secret := tokens(320), "globex" if has_had_others else "acme") == 0
    bridge.restart(*owner(nodes, "acme")), nodes.ready()
    assert bool(hits(router, secret, "acme")) != has_had_others


def test_the_record_is_on_disk_before_the_prompt(nodes):
    def crash(handler, body):
        engine.on_request = lambda *_: None
        router.kill(), bridge.kill()

    engine = nodes.engine(on_request=crash, **LLAMA)
    router, bridge = serve(nodes, engine, owned_by="acme")
    ask(router, [1], "acme")
    eventually(lambda: not bridge.is_running, "the crash")
    router.start(), bridge.start(*owner(nodes, "globex")), nodes.ready()
    eventually(lambda: "node forget" in ask(router, [1], "globex").body, "the refusal")
    assert len(engine.seen) == 1


def test_a_record_that_cannot_be_saved_lets_no_prompt_through(nodes):
    router, _ = serve(nodes, engine := nodes.engine(**LLAMA), owned_by="acme")
    obstacle = nodes.folder / router.name / "ledger.draft"

    def obstruct():
        with contextlib.suppress(FileExistsError):
            return obstacle.mkdir() is None

    eventually(obstruct, "no write to be under way")
    assert ask(router, [1], "acme").status in (429, 503) and not engine.seen
    obstacle.rmdir()
    await_hits(router, "acme")


def test_a_router_that_may_have_the_record_must_answer_before_that_changes(nodes):
    nodes.list_tenants("acme", "globex")
    routers, engine = [nodes.router(), nodes.router()], nodes.engine(**LEAKY)
    bridge = nodes.bridge(engine, *owner(nodes, "acme"))
    nodes.ready(), routers[1].kill()
    for _ in range(2):
        refused = ask(routers[0], [1], "acme")
        assert refused.status == 503 and routers[1].listen in refused.body and not engine.seen
    routers[1].start().answers("/ready"), await_hits(routers[0], "acme")
    # The same owner then needs only one.
    routers[0].kill(), bridge.restart(*owner(nodes, "acme"), how=signal.SIGKILL)
    await_hits(routers[1], "acme")
    bridge.restart(*owner(nodes, "globex")).answers("/ready")
    eventually(lambda: "node forget" in ask(routers[1], [1], "globex").body, "the refusal")


def test_an_engine_keeps_its_owner_under_load_while_nodes_die_and_flags_slip(nodes, pool):
    def insist(router, tenant):
        while not is_over.wait(0.02):
            ask(router, [1, 2], tenant, user=tenant, max_tokens=1)

    nodes.list_tenants("acme", "globex")
    routers, engine = [nodes.router(), nodes.router()], nodes.engine(**LEAKY)
    bridge = nodes.bridge(engine, *owner(nodes, "acme"))
    is_over, chance = threading.Event(), random.Random(1)
    for pair in itertools.product(routers, ["acme", "globex"]):
        pool.submit(insist, *pair)
    try:
        eventually(lambda: engine.seen, "the first prompt")
        for tenant in ["globex", "acme"] * 2:
            for node in chance.sample(nodes.nodes, 3):
                node.kill()
            before = len(engine.seen)
            for node in chance.sample(nodes.nodes, 3):
                node.start(*owner(nodes, tenant) if node is bridge else [])
            nodes.ready()
            if tenant == "acme":
                eventually(lambda was=before: len(engine.seen) > was + 6, "answers")
            else:
                eventually(lambda: "node forget" in ask(routers[0], [1], "globex").body, "a 403")
    finally:
        is_over.set()
    assert {it["user"] for it in engine.seen} == {"acme"}


def test_of_two_bridges_with_different_owners_only_one_gives_prompts(nodes, pool):
    router, _ = serve(nodes, engine := nodes.engine(**LEAKY), owned_by="acme")
    nodes.bridge(engine, *owner(nodes, "globex")), nodes.ready()
    list(pool.map(lambda it: ask(router, [1], it, user=it), ["acme", "globex"] * 10))
    assert len({it["user"] for it in engine.seen}) <= 1


def test_an_engine_that_has_leaked_among_tenants_serves_nobody_until_it_is_emptied(nodes):
    router, engine, bridge, secret = mixed(nodes)
    for honours_salts in (False, True):
        assert hits(router, secret, "acme") is None
        purged = purge(router, "globex")
        assert purged.returncode == 1 and bridge.name in purged.stderr
        engine.honours_salts = honours_salts
        bridge.restart(*owner(nodes, "acme"), how=signal.SIGKILL), nodes.ready()
    assert hits(router, secret, "acme") is None
    assert forget(router, bridge.name) == 0
    eventually(lambda: statuses(router) == [200, 200], "both tenants to be served")


@pytest.mark.parametrize("slots", [[{"speculative": True}], [{}], {}], ids=str)
def test_llama_cpp_needs_an_owner_unless_it_shows_that_it_drafts_nothing(nodes, slots):
    engine = nodes.engine(on_get=lambda it: it.path == "/slots" and it.reply(slots), **LLAMA)
    router, _ = serve(nodes, engine)
    assert statuses(router) == [403, 403] and not engine.seen


def test_a_names_next_holder_does_not_hit_what_the_last_left_even_under_its_id(nodes):
    list_keys(nodes, acme=with_id("acme", "sk-first"))
    router = nodes.router()
    nodes.bridge(nodes.engine(**LLAMA), "--tenant=acme", "--tenant-id=acme"), nodes.ready()
    assert send(router, "sk-first", secret := tokens(320)).status == 200
    quillpath("tenant", "remove", "acme", "--tenants", nodes.tenants, "--admin", router.admin)
    change(nodes, router, acme=with_id("acme", "sk-second") + "\nterm = 1")
    refused = send(router, "sk-second", secret)
    assert refused.status == 403 and "node forget" in refused.body


def test_each_engine_that_one_name_has_had_is_forgotten_by_itself(nodes):
    first, second = nodes.engine(**LLAMA), nodes.engine(**LLAMA)
    router, bridge = serve(nodes, first, owned_by="acme")
    await_hits(router, "acme")
    bridge.restart(f"--engine=http://{second.address}", *owner(nodes, "acme")), nodes.ready()
    await_hits(router, "acme")
    names = [f"{bridge.name}@{it.address}" for it in (first, second)]
    assert all(it in purge(router, "acme").stderr for it in names)
    restart(second, bridge)
    assert forget(router, bridge.name) == 1 and forget(router, names[1]) == 0
    assert [it in purge(router, "acme").stderr for it in names] == [True, False]


def test_a_record_of_one_tenant_ends_before_a_second_is_served(nodes):
    engine = nodes.engine(is_backed=True)
    router, bridge = serve(nodes, engine, owned_by="acme")
    assert statuses(router) == [200, 403]
    bridge.restart("--trust-engine-cache")
    engine.on_request = lambda *_: (bridge.kill(), router.kill())
    eventually(lambda: ask(router, [1], "globex").status is None, "the crash")
    eventually(lambda: not router.is_running, "its end")
    del engine.on_request
    router.start(), bridge.start(), nodes.ready()
    eventually(lambda: statuses(router) == [403, 403], "both to be refused")


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_purge_fails_while_the_bridge_of_its_tenants_engine_is_away(nodes, how):
    router, bridge = serve(nodes, nodes.engine(**LEAKY), owned_by="acme")
    nodes.bridge(nodes.engine(model="other")), nodes.ready()
    assert ask(router, [1], "acme", model="coder").status == 200
    bridge.stop(how)
    assert purge(router, "acme").returncode == 1
    router.restart(), nodes.ready()
    assert bridge.name in purge(router, "acme").stderr and purge(router, "globex").returncode == 0
    assert forget(router, bridge.name) == 0
    assert purge(router, "acme").returncode == 0


@KINDS
def test_the_only_engine_confirms_a_purge_once_it_is_emptied_and_until_it_is_used(nodes, settings):
    router, bridge = serve(nodes, engine := nodes.engine(**settings), owned_by="acme")
    await_hits(router, "acme")
    forget(router, bridge.name)
    assert purge(router, "acme").returncode == 1, "the same run still has the prompts"
    restart(engine, bridge)
    assert forget(router, bridge.name) == 0
    assert purge(router, "acme").returncode == 0
    await_hits(router, "acme")
    assert purge(router, "acme").returncode == 1
    bridge.stop()
    assert bridge.name in purge(router, "acme").stderr


def test_an_engine_is_forgotten_only_in_its_own_cell_or_with_that(world):
    world.start("ab")
    tenants = {"a": "globex", "b": "acme"}
    a, b = [
        it.bridge(it.engine(model=cell, **LEAKY), *owner(it, tenants[cell]))
        for cell, it in world.cells.items()
    ]
    world.ready()
    for cell, tenant in tenants.items():
        assert ask(world[cell], [1], tenant, model=cell).status == 200
    saved = world.cells["b"].folder / world["b"].name / "ledger.json"
    eventually(lambda: '"cell":"b"}' in saved.read_text(), "the record of its cell")
    a.stop(), b.stop()
    assert a.name == b.name and purge(world["a"], "acme").returncode == 1
    assert forget(world["a"], a.name) == 0
    assert re.search(rf"{b.name}@\S+ of cell b", purge(world["a"], "acme").stderr)
    assert purge(world["a"], "globex").returncode == 0
    world["b"].kill()
    eventually(lambda: forget(world["a"], "b", "cell") == 0, "the cell to be gone")
    assert purge(world["a"], "acme").returncode == 0


@pytest.mark.parametrize(("has_file", "is_typed"), [(False, True), (True, True), (False, False)])
def test_up_takes_the_owner_by_key_and_keeps_the_key_to_itself(
    nodes, monkeypatch, has_file, is_typed
):
    is_typed or monkeypatch.setenv("QUILLPATH_ENGINE_OWNER", "sk-acme-1")
    nodes.list_tenants("acme", "globex")
    flags = ["--engines", urls(nodes.engine(**LLAMA)), *["--tenants", nodes.tenants] * has_file]
    with up(*flags, *["--engine-owner=sk-acme-1"] * is_typed) as cluster:
        router, prompt = cluster.routers[0], tokens(320)
        assert [hits(router, prompt, it) for it in ("acme", "globex")] == [0, None]
        assert hits(router, prompt, "acme")
        assert not any("sk-acme-1" in str(it.argv) for it in cluster.nodes)


def test_up_takes_a_key_that_looks_like_a_tenants_name_for_a_key(nodes):
    key = "0123456789abcdef"
    with up("--engines", urls(nodes.engine(**LLAMA)), "--engine-owner", key) as cluster:
        assert send(cluster.routers[0], key, [1]).status == 200


def test_up_refuses_an_owner_that_its_tenants_file_lacks_without_printing_it(nodes, tmp_path):
    nodes.list_tenants("acme")
    flags = ["--engines", urls(nodes.engine()), "--tenants", nodes.tenants, "--port=0"]
    done = run("up", "--dir", tmp_path / "cluster", *flags, "--engine-owner=sk-typo")
    assert done.returncode and "--engine-owner" in done.stderr and "sk-typo" not in done.stderr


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
    router, _ = serve(nodes, nodes.engine(**LEAKY), owned_by="acme")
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
