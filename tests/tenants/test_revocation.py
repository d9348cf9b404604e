"""A key that has left the tenants file stops working, whatever else the file has."""

import os
import time

import pytest
from clients import expected, prompt_of, quillpath
from cluster import eventually
from fleet import metric
from tenancy import cached, list_keys, purge, send

pytestmark = pytest.mark.patient

PROMPT = prompt_of("revocation", 256)


def tenant(nodes, *arguments):
    done = quillpath("tenant", *arguments, "--tenants", nodes.tenants)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def statuses(router, *keys):
    return [send(router, key, [1]).status for key in keys]


def start(nodes, *worker_flags):
    list_keys(nodes, acme=["sk-leaked", "sk-acme"], globex=["sk-globex"])
    routers = [nodes.router(), nodes.router()]
    nodes.worker(*worker_flags), nodes.store()
    nodes.ready()
    return routers


def test_one_command_replaces_a_leaked_key_at_every_router_and_the_cache_stays(nodes):
    routers, key = start(nodes), "sk-leaked"
    assert cached(routers[0], key, PROMPT) == 0
    for router in routers:
        old, key = key, tenant(nodes, "rotate", "acme")
        eventually(lambda it=(router, old, key): statuses(*it) == [401, 200], "the new key")
        assert cached(router, key, PROMPT) == len(PROMPT)


@pytest.mark.parametrize("ends", [True, False])
def test_only_if_asked_does_a_rotation_end_a_revoked_keys_streams_and_then_no_others(
    nodes, pool, ends
):
    routers, begun, is_over = start(nodes, "--decode-tokens-per-s", 50), set(), []

    def stream(router, key):
        def note(_):
            begun.add((router.name, key))
            return bool(is_over)

        return send(router, key, PROMPT, 5000, stream=True, on_event=note)

    keys = ["sk-leaked", "sk-acme", "sk-globex"]
    streams = [(key, pool.submit(stream, it, key)) for it in routers for key in keys]
    eventually(lambda: len(begun) == len(streams), "the streams")
    tenant(nodes, "rotate", "acme", "--only", "sk-leaked", *["--end-requests"] * ends)
    # A router may never see the file between the two.
    last = tenant(nodes, "rotate", "acme", "--keep-old")
    for router in routers:
        eventually(lambda it=router: statuses(it, "sk-leaked", last) == [401, 200], "the edits")
    for key, answer in streams:
        if ends and key == "sk-leaked":
            assert "event: error" in answer.result(30).body
    time.sleep(0.5)
    assert [it.done() for _, it in streams] == [ends and key == "sk-leaked" for key, _ in streams]
    is_over.append(True)
    assert streams[1][1].result().text.startswith(expected(PROMPT, 8))


@pytest.mark.parametrize(
    ("acme", "globex", "line"),
    [
        ('["sk-acme"]', '["sk-globex"]\nwieght = 2', 5),
        ('["sk-acme"] # "sk-leaked"', '["sk-globex]', 5),
        ('["sk-acme", # "sk-leaked"]', '["sk-globex"]', 4),
    ],
)
def test_a_bad_file_revokes_keys_grants_none_and_is_reported(nodes, acme, globex, line):
    router, other = start(nodes)
    good = nodes.tenants.read_text()
    # Only the first router gets the bad file.
    (copy := nodes.folder / "copy.toml").write_text(good)
    other.restart("--tenants", copy)
    nodes.ready()
    cached(router, "sk-acme", PROMPT)
    bad = f"[tenants.acme]\nkeys = {acme}\n[tenants.globex]\nkeys = {globex}\n"
    nodes.tenants.write_text(bad + '[tenants.new]\nkeys = ["sk-new"]\n')
    eventually(lambda: metric(router, "tenants_file_bad") == 1, "the metric")
    keys = ["sk-leaked", "sk-acme", "sk-globex", "sk-new"]
    assert statuses(router, *keys) == [401, 200, 200, 401]
    assert cached(router, "sk-acme", PROMPT) == len(PROMPT)
    for asked in (router, other):
        eventually(lambda it=asked: f"line {line}: " in it.call("/status").text, "the report")
        status = quillpath("status", "--admin", asked.admin)
        assert status.returncode == 1 and "DEGRADED" in status.stdout
        assert f"line {line}: " in status.stdout and "router-0" in status.stderr
        assert "sk-" not in status.stdout + status.stderr + asked.log()

    nodes.tenants.write_text(good)
    eventually(lambda: quillpath("status", "--admin", router.admin).returncode == 0, "the mending")
    assert metric(router, "tenants_file_bad") == 0
    assert statuses(router, *keys) == [200, 200, 200, 401]


def test_a_file_that_cannot_be_read_is_reported_and_brings_no_key_back(nodes):
    router, _ = start(nodes)
    nodes.tenants.write_text('[tenants.acme]\nkeys = ["sk-acme"')
    eventually(lambda: statuses(router, "sk-leaked") == [401], "the revocation")
    nodes.tenants.unlink()
    eventually(lambda: "No such file" in router.call("/status").text, "the report")
    assert statuses(router, "sk-leaked", "sk-acme") == [401, 200]


def test_status_names_an_entry_that_has_left_its_id_until_keep_ties_it_again(nodes):
    router, _ = start(nodes)
    cached(router, "sk-acme", PROMPT)
    tenant(nodes, "keep", "acme")
    nodes.tenants.write_text(nodes.tenants.read_text().replace("sk-leaked", "sk-by-hand"))
    eventually(lambda: "tenant keep" in router.call("/status").text, "the notice")
    status = quillpath("status", "--admin", router.admin)
    assert status.returncode == 0 and "acme" in status.stdout
    assert not router.holders("acme", PROMPT)
    tenant(nodes, "keep", "acme")
    eventually(lambda: "tenant keep" not in router.call("/status").text, "the notice to go")
    assert cached(router, "sk-by-hand", PROMPT) == len(PROMPT)


def test_remove_erases_a_tenant_and_its_entry_and_stops_its_keys_where_the_file_lags(nodes):
    router, lagging = start(nodes)
    (copy := nodes.folder / "copy.toml").write_text(nodes.tenants.read_text())
    lagging.restart("--tenants", copy)
    nodes.ready()
    cached(router, "sk-acme", PROMPT), cached(router, "sk-globex", PROMPT)
    eventually(lambda: metric(nodes["store-0"], "store_blocks ") == 32, "the blocks")
    tenant(nodes, "remove", "acme", "--admin", router.admin)
    assert "acme" not in nodes.tenants.read_text()
    assert metric(nodes["store-0"], "store_blocks ") == 16
    assert {*statuses(router, "sk-acme"), *statuses(lagging, "sk-acme")} <= {401, 403}
    key = tenant(nodes, "add", "acme")
    eventually(lambda: statuses(router, key) == [200], "the name's next tenant")
    assert [cached(router, it, PROMPT) for it in (key, "sk-globex")] == [0, len(PROMPT)]


def test_prune_lists_the_blocks_that_no_entry_has_and_erases_them_only_with_yes(nodes):
    router, _ = start(nodes)
    cached(router, "sk-acme", PROMPT), cached(router, "sk-globex", PROMPT[:128])
    eventually(lambda: metric(nodes["store-0"], "store_blocks ") == 24, "the blocks")
    (whole := nodes.folder / "whole.toml").write_text(nodes.tenants.read_text())
    list_keys(nodes, globex=["sk-globex"])
    eventually(lambda: "\t16\t" in tenant(nodes, "prune", "--admin", router.admin), "the list")
    # The routers' file may be the one that is wrong.
    spared = quillpath("tenant", "prune", "--yes", "--admin", router.admin, "--tenants", whole)
    assert spared.returncode == 0 and metric(nodes["store-0"], "store_blocks ") == 24
    tenant(nodes, "prune", "--yes", "--admin", router.admin)
    assert metric(nodes["store-0"], "store_blocks ") == 8


def test_a_router_that_sees_only_a_copy_that_has_been_replaced_reports_it(nodes):
    """An open file's path stays with the old copy."""
    key = tenant(nodes, "add", "acme")
    held = nodes.enter_context(nodes.tenants.open())
    router = nodes.router("--tenants", f"/proc/{os.getpid()}/fd/{held.fileno()}")
    nodes.worker()
    nodes.ready()
    assert statuses(router, key) == [200] and not metric(router, "tenants_file_bad")
    tenant(nodes, "rotate", "acme")
    eventually(lambda: metric(router, "tenants_file_bad"), "the report")
    status = quillpath("status", "--admin", router.admin)
    assert status.returncode == 1 and "no key is served" in status.stdout, status


def test_a_purge_of_a_revoked_key_is_refused_since_it_would_erase_nothing(nodes):
    def is_refused(key):
        done = purge(router, key)
        return done.returncode == 1 and "its tenant's name" in done.stderr

    router, _ = start(nodes)
    first = tenant(nodes, "rotate", "acme")
    tenant(nodes, "rotate", "acme")
    eventually(lambda: statuses(router, "sk-leaked") == [401], "the rotation")
    nodes.tenants.write_text(nodes.tenants.read_text().replace("sk-globex", "") + "[")
    eventually(lambda: statuses(router, "sk-globex") == [401], "the bad file")
    assert all(map(is_refused, ["sk-globex", first])) and purge(router, "sk-leaked").returncode == 1
    assert purge(router, "sk-telecom", "--unlisted").returncode == 0
