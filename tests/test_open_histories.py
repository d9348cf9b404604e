"""Open bugs in what is known of an engine's past."""

import shutil

import pytest
from clients import quillpath
from cluster import eventually
from fleet import ask, known_bug, promise
from tenancy import awaits
from test_engine_history import LEAKY, LLAMA, await_hits, hits, purge, use_directly
from test_engine_past import Uncounted
from test_isolation import serve, tokens, verdict
from test_stalls import cached_tokens


def is_served_cold(router, prompt):
    """The bug is a 503."""
    answer = ask(router, prompt, "acme", max_tokens=1, cache_prompt=True)
    promise(answer.status != 503, answer.body)
    return answer.status == 200 and cached_tokens(answer) == 0


def is_decided(answer):
    return (answer.status == 200 or "/emptied" in answer.body) and answer


@known_bug("killed_bridge_misses_other_users")
def test_nobody_hits_what_an_engine_cached_after_its_bridge_was_killed(nodes):
    engine = nodes.engine(**LEAKY)
    router, bridge = serve(nodes, engine)
    await_hits(router, "acme")
    bridge.kill()
    secret = use_directly(engine)
    bridge.start(), nodes.ready()
    promise(not hits(router, secret, "acme"))


@known_bug("cache_behind_outlives_every_record")
def test_a_cache_behind_an_engine_keeps_its_tenant_when_every_folder_is_lost(nodes):
    router, bridge = serve(nodes, engine := nodes.engine(is_backed=True))
    assert ask(router, [1], "acme").status == 200
    for node in (router, bridge):
        node.kill(), shutil.rmtree(nodes.folder / node.name)
    engine.stop(), engine.start(), router.start(), bridge.start(), nodes.ready()
    promise(ask(router, [1], "globex").status != 200)


@known_bug("fresh_engine_without_counters_is_refused")
@pytest.mark.parametrize("settings", [LLAMA, LEAKY], ids=["llama.cpp", "another"])
def test_a_fresh_engine_that_counts_nothing_and_ignores_salts_gives_hits(nodes, settings):
    (router, _), prompt = serve(nodes, nodes.engine(Uncounted, **settings)), tokens(320)
    assert is_served_cold(router, prompt)
    promise((again := hits(router, prompt, "acme")) != 0)
    assert again


@known_bug("upgrade_after_rollback_bars_engine")
def test_an_engine_keeps_its_tenant_after_a_run_of_nodes_that_record_no_history(nodes):
    router, bridge = serve(nodes, nodes.engine(is_backed=True))
    await_hits(router, "acme")
    bridge.stop(), router.stop()
    paths = [*nodes.folder.rglob("ledger.json"), *nodes.folder.rglob("claims.json")]
    saved = {it: it.read_bytes() for it in paths}
    router.start(), bridge.start(), nodes.ready(), await_hits(router, "acme")
    bridge.stop(), router.stop()
    # As release 0.2.0 leaves them, if it has nothing to add.
    for path, contents in saved.items():
        path.write_bytes(contents)
    router.start(), bridge.start(), nodes.ready()
    assert is_served_cold(router, tokens(320))


@known_bug("restart_without_router_bars_engine")
def test_a_fresh_engine_serves_though_its_first_bridge_left_no_record(nodes):
    (router := nodes.router().answers("/live")).stop()
    bridge = nodes.bridge(nodes.engine(is_backed=True)).answers("/live")
    eventually(lambda: verdict(bridge) == ["backed"], "its trial")
    bridge.stop(), shutil.rmtree(nodes.folder / bridge.name)
    router.start(), bridge.start(), nodes.ready()
    assert is_served_cold(router, tokens(320))


@known_bug("overlapping_restart_bars_engine")
def test_an_engine_keeps_its_tenant_if_its_next_bridge_starts_before_the_last_exits(nodes):
    router, old = serve(nodes, engine := nodes.engine(is_dated=False, **LEAKY))
    await_hits(router, "acme")
    # So that it hears the router only after the old bridge has left its record.
    with (link := nodes.proxy(router.listen)).cut():
        flags = ["--name", old.name, "--data", nodes.folder / old.name, "--routers", link.address]
        new = nodes.bridge(engine, *flags).answers("/live")
        eventually(lambda: verdict(new), "its first look at the engine")
        old.stop()
    eventually(lambda: verdict(new) == ["ignored"], "its trial")
    answer = eventually(lambda: is_decided(ask(router, [1], "acme", max_tokens=1)), "a decision")
    promise(answer.status == 200, answer.body)


@known_bug("purge_of_only_engine_never_ends")
def test_a_purge_ends_though_the_only_engine_has_a_cache_behind_it(nodes):
    router, bridge = serve(nodes, nodes.engine(is_backed=True))
    await_hits(router, "acme")
    bridge.stop()
    forget = ["node", "forget", bridge.name, "--admin", router.admin]
    eventually(lambda: quillpath(*forget).returncode == 0, "its link's end")
    done = purge(router, "acme")
    promise(not awaits(done, "any worker or store"), done.stderr)
    assert done.returncode == 0, done.stderr
