"""An engine that cannot keep tenants apart serves the first to use it."""

import contextlib
import hashlib
import random
import shutil
import signal
import threading
import zlib

import pytest
from cluster import eventually
from fleet import ask
from tenancy import id_of

UNPROVED = {
    "llama.cpp": {"owner": "llamacpp"},
    "ignored": {"honours_salts": False},
    "backed": {"is_backed": True},
}


def name(tenant):
    return hashlib.sha256(f"sk-{tenant}-1".encode()).hexdigest()[:16]


def serve(nodes, count=1, routers=1, **settings):
    routers = [nodes.router() for _ in range(routers)]
    engines = [nodes.engine(**settings or UNPROVED["llama.cpp"]) for _ in range(count)]
    bridges = [nodes.bridge(engine) for engine in engines]
    nodes.ready()
    return routers, engines, bridges


def status(router, tenant, **more):
    """The tenant's name is in the request, so that the engine's record shows whom it has served."""
    return ask(router, [1, 2], tenant, user=str(tenant), **more).status


def served(*engines):
    return {body["user"] for engine in engines for body in engine.seen}


def await_service(router, tenant):
    eventually(lambda: status(router, tenant) == 200, f"an answer for {tenant}")


@pytest.mark.parametrize("kind", UNPROVED)
def test_the_first_key_is_served_and_a_second_is_told_what_to_change(nodes, kind):
    [router], engines, _ = serve(nodes, 2, **UNPROVED[kind])
    assert [status(router, "ann") for _ in range(3)] == [200] * 3
    for stranger in ["bob", None]:
        refused = ask(router, [1], stranger, user="stranger")
        assert refused.status == 403 and "send the key that used it first" in refused.body
        assert f"--tenant {name(stranger) if stranger else 'default'}" in refused.body
    assert served(*engines) == {"ann"}


def test_of_many_that_come_at_once_one_gets_every_engine(nodes, pool):
    routers, engines, _ = serve(nodes, 3, routers=2)
    askers = [(routers[it % 2], f"t{it % 7}") for it in range(42)]
    statuses = list(pool.map(lambda it: status(*it), askers))
    [first] = served(*engines)
    assert {it for it, (_, who) in zip(statuses, askers, strict=True) if who == first} == {200}
    assert 200 not in {it for it, (_, who) in zip(statuses, askers, strict=True) if who != first}


def test_the_record_is_on_disk_before_the_prompt_and_outlasts_every_node(nodes):
    def crash(handler, body):
        engine.on_request = lambda *_: None
        on_disk.append((nodes.folder / "router-0/ledger.json").read_text())
        router.kill(), bridge.kill()

    on_disk = []
    [router], [engine], [bridge] = serve(nodes, owner="llamacpp", on_request=crash)
    status(router, "ann")
    assert name("ann") in on_disk[0]
    eventually(lambda: not bridge.is_running, "the crash")
    # A new secret, another bridge, and another name for the model change nothing.
    (nodes.folder / "secret").write_text("a new secret of this test's cluster, for all nodes")
    secret = ["--cluster-secret-file", nodes.folder / "secret"]
    router.start(*secret)
    nodes.node("bridge", [f"--engines=http://{engine.address}"], ["--model=other", *secret])
    eventually(lambda: status(router, "bob", model="other") == 403, "a refusal")
    eventually(lambda: status(router, "ann", model="other") == 200, "an answer")
    assert served(engine) == {"ann"}


def test_a_router_that_may_have_the_record_must_answer_before_another_is_made(nodes):
    [first, second], [engine], [bridge] = serve(nodes, routers=2)
    assert status(first, "ann") == 200
    for node in (first, second, bridge):
        node.kill()
    shutil.rmtree(nodes.folder / second.name), shutil.rmtree(nodes.folder / bridge.name)
    second.start(), bridge.start()
    bridge.answers("/ready")
    eventually(lambda: first.listen in ask(second, [1], "bob", user="bob").body, "the reason")
    assert status(second, "bob") == 503
    first.start()
    eventually(lambda: status(second, "bob") == 403, "the record")
    first.kill(), bridge.restart(how=signal.SIGKILL)
    await_service(second, "ann")
    assert served(engine) == {"ann"}


def test_a_record_that_cannot_be_saved_gives_the_engine_to_nobody(nodes):
    [router], [engine], _ = serve(nodes)
    obstacle = nodes.folder / "router-0/ledger.draft"

    def obstruct():
        with contextlib.suppress(FileExistsError):
            return obstacle.mkdir() is None

    eventually(obstruct, "no write to be under way")
    assert status(router, "ann") in (429, 503) and not engine.seen
    obstacle.rmdir()
    await_service(router, "ann")


def test_a_second_tenant_goes_to_an_engine_that_is_proved_or_has_other_weights(nodes):
    [router], [unproved], _ = serve(nodes)
    assert status(router, "ann") == 200
    nodes.bridge(nodes.engine()), nodes.bridge(nodes.engine(owner="llamacpp", model="other"))
    nodes.ready()
    for model in ["coder", "other"]:
        assert [status(router, "bob", model=model) for _ in range(5)] == [200] * 5
    assert served(unproved) == {"ann"}


def test_a_hand_over_by_flag_is_not_undone_by_dropping_the_flag(nodes):
    [router], [engine], [bridge] = serve(nodes)
    assert status(router, "ann") == 200
    engine.stop(), engine.start(), engine.seen.clear()
    bridge.restart("--tenant", name("bob"))
    await_service(router, "bob")
    bridge.restart().answers("/ready")
    for tenant in ["ann", "cy"]:
        eventually(lambda it=tenant: "--tenant" in ask(router, [1], it, user=it).body, "a refusal")
    assert served(engine) == {"bob"}


@pytest.mark.parametrize("has_file", [False, True])
def test_a_reserved_engine_goes_to_nobody_else_under_another_name(nodes, has_file):
    flags, stranger = ["--tenant", name("ann")], "bob"
    if has_file:
        nodes.list_tenants("ann", "default")
        flags, stranger = ["--tenant=ann", "--tenant-id", id_of(nodes, "ann")], "default"
    router, engine = nodes.router(), nodes.engine(owner="llamacpp")
    bridge = nodes.bridge(engine, *flags)
    await_service(router, "ann")
    bridge.stop(), router.restart()
    nodes.node("bridge", [f"--engines=http://{engine.address}"], []).answers("/ready")
    answer = eventually(
        lambda: (it := ask(router, [1], stranger, user=stranger)).status != 503 and it, "an answer"
    )
    assert answer.status == 403 and "--tenant" in answer.body
    await_service(router, "ann")
    assert served(engine) == {"ann"}


def test_a_second_tenants_own_engine_takes_none_from_the_first(nodes):
    [router], engines, bridges = serve(nodes, 2)
    assert status(router, "ann") == 200
    own = nodes.engine(owner="llamacpp")
    nodes.bridge(own, "--tenant", name("bob"))
    await_service(router, "bob")
    for bridge, other in (bridges, bridges[::-1]):
        other.stop(), bridge.is_running or bridge.start()
        await_service(router, "ann")
    assert [served(it) for it in [*engines, own]] == [{"ann"}, {"ann"}, {"bob"}]


def test_a_files_first_tenant_gets_it_and_keeps_it_when_others_are_added(nodes):
    nodes.list_tenants("globex", "acme")
    [router], [engine], [bridge] = serve(nodes)
    assert [status(router, it) for it in ("acme", "globex")] == [200, 403]
    nodes.list_tenants("acme", "default")
    router.restart(), bridge.restart()
    await_service(router, "acme")
    assert status(router, "default") == 403
    nodes.list_tenants("globex")
    eventually(lambda: status(router, "globex") == 403, "a refusal")
    assert served(engine) == {"acme"}


def test_an_earlier_releases_engines_stay_with_requests_that_have_no_key(nodes):
    (nodes.folder / "router-0").mkdir()
    old = b'{"tenants":{}}'
    checked = b'{"crc32":%d,"contents":%s}' % (zlib.crc32(old), old)
    (nodes.folder / "router-0/ledger.json").write_bytes(checked)
    [router], [engine], _ = serve(nodes)
    assert [status(router, it) for it in ("ann", None)] == [403, 200]
    assert served(engine) == {"None"}


@pytest.mark.parametrize("names", [["default"], ["acme", "globex"]], ids=" ".join)
def test_a_files_tenant_gets_it_and_that_names_next_holder_does_not(nodes, names):
    nodes.list_tenants(*names)
    [router], [engine], [bridge] = serve(nodes)
    assert status(router, names[0]) == 200
    nodes.tenants.write_text(f'[tenants.{names[0]}]\nkeys = ["sk-heir-1"]\n')
    router.restart(), bridge.restart()
    eventually(lambda: status(router, "heir") == 403, "a refusal")
    assert served(engine) == {names[0]}


def test_an_engine_goes_to_no_other_tenant_when_every_ledger_is_lost(nodes):
    nodes.list_tenants("acme", "globex")
    [router], [engine], [bridge] = serve(nodes)
    assert status(router, "acme") == 200
    router.kill(), bridge.kill()
    shutil.rmtree(nodes.folder / router.name)
    router.start(), bridge.start()
    nodes.ready()
    assert [status(router, it) for it in ("globex", "acme")] == [403, 200]
    assert served(engine) == {"acme"}


def test_a_reserved_engine_goes_to_no_other_when_every_ledger_and_the_flag_are_lost(nodes):
    router, engine = nodes.router(), nodes.engine(owner="llamacpp")
    bridge = nodes.bridge(engine).restart("--tenant", name("ann"))
    await_service(router, "ann")
    router.kill(), bridge.kill(), shutil.rmtree(nodes.folder / router.name)
    router.start(), bridge.start(), nodes.ready()
    assert [status(router, it) for it in ("bob", "ann")] == [403, 200]


def test_a_reservation_is_on_every_routers_disk_before_the_prompt(nodes):
    def look(handler, body):
        on_disk.extend((nodes.folder / it.name / "ledger.json").read_text() for it in routers)

    on_disk, routers = [], [nodes.router(), nodes.router()]
    engine = nodes.engine(owner="llamacpp", on_request=look)
    nodes.bridge(engine, "--tenant", name("ann")), nodes.ready()
    routers[1].kill()
    refused = ask(routers[0], [1], "ann")
    assert refused.status == 503 and routers[1].listen in refused.body and not engine.seen
    routers[1].start().answers("/ready")
    await_service(routers[0], "ann")
    assert on_disk and all("reserved weights" in it for it in on_disk)
    # That tenant's further engines need only one router.
    routers[1].kill(), nodes["bridge-0"].stop()
    nodes.bridge(nodes.engine(owner="llamacpp"), "--tenant", name("ann"))
    await_service(routers[0], "ann")


def test_a_bridge_that_can_keep_no_record_says_what_it_needs(nodes):
    router, engine = nodes.router(), nodes.engine(owner="llamacpp")
    bridge = nodes.bridge(engine, "--data", nodes.block_secret / "under-a-file")
    nodes.ready()
    refused = ask(router, [1], "ann")
    assert refused.status == 503 and "--data" in refused.body and not engine.seen
    bridge.restart("--tenant", name("ann"))
    await_service(router, "ann")


def test_the_first_tenant_holds_under_load_while_nodes_die_and_lose_their_folders(nodes, pool):
    def insist(router, tenant):
        while not is_over.wait(0.02):
            status(router, tenant)

    routers, engines, bridges = serve(nodes, 2, routers=2)
    is_over, chance = threading.Event(), random.Random(1)
    for number in range(6):
        pool.submit(insist, routers[number % 2], f"t{number % 3}")
    try:
        eventually(lambda: all(it.seen for it in engines), "each engine's first prompt")
        [first] = served(*engines)
        for losers in (routers, bridges) * 2:
            for node in chance.sample(nodes.nodes, 4):
                node.kill()
            for node in losers:
                shutil.rmtree(nodes.folder / node.name)
            before = [(it, len(it.seen)) for it in engines]
            for node in chance.sample(nodes.nodes, 4):
                node.start()
            eventually(lambda was=before: all(len(it.seen) > n + 6 for it, n in was), "answers")
    finally:
        is_over.set()
    assert served(*engines) == {first}
