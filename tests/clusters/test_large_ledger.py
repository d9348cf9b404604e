"""The ledger of a cluster with very many tenants."""

import json
import re
import shutil
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from clients import prompt_of
from cluster import eventually
from fleet import ask, status_of
from tenancy import cached, change, list_keys, purge, send

TENANTS = 600_000


def with_purged_names(nodes, copies, closed=0):
    """Gives a stopped router and worker, the router's ledger of so many names, and its length."""
    list_keys(nodes, acme=["a"])
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    assert purge(router, "gone", "--unlisted").returncode == 0
    router.kill(), worker.kill()
    path = nodes.folder / router.name / "ledger.json"
    ledger = json.loads(path.read_text())["contents"]
    book = ledger["book"]
    (entry,) = (it for shard in book["tenures"].values() for it in shard.values())
    entry["barred"] = list(range(2**63, 2**63 + closed))
    for tag in range(2**63, 2**63 + copies):
        book["tenures"].setdefault(str(tag % 256), {})[str(tag)] = "ENTRY"
    text, entry = (json.dumps(it, separators=(",", ":")) for it in (ledger, entry))
    text = text.replace('"ENTRY"', entry)
    path.write_text(f'{{"crc32":{zlib.crc32(text.encode())},"contents":{text}}}')
    return router, worker, path, len(text)


@pytest.mark.alone
def test_nodes_link_when_600_000_names_have_been_purged(nodes):
    router, worker, path, length = with_purged_names(nodes, TENANTS)
    router.start().answers("/live")
    assert "damaged" not in router.log()
    path.unlink()
    worker.start()
    deadline = time.monotonic() + 8
    while status_of(worker.admin + "/ready") != 200:
        assert time.monotonic() < deadline, worker.log()[-500:]
        time.sleep(0.1)
    # Only the worker has it now.
    router.kill()
    router.start("--data", nodes.folder / "empty")
    nodes.ready()
    assert [cached(router, "a", prompt_of(2, 65)) for _ in range(2)] == [0, 64]
    path = nodes.folder / "empty/ledger.json"
    eventually(lambda: path.exists() and path.stat().st_size > length * 0.9, "the whole ledger")


def test_a_router_reads_its_ledger_once_at_its_start(nodes):
    router, _, _, length = with_purged_names(nodes, 100_000)
    router.start().answers("/live")
    # It looks at the file every second.
    time.sleep(3)
    counts = Path(f"/proc/{router.process.pid}/io").read_text().split()
    assert length <= int(counts[counts.index("rchar:") + 1]) < 1.5 * length


@pytest.mark.parametrize("has_file", [True, False])
def test_first_requests_and_edits_leave_the_ledger_as_it_is(nodes, has_file):
    names = [f"t{number}" for number in range(200)]
    if has_file:
        list_keys(nodes, **{it: [it] for it in names})
    router, _, store = nodes.router(), nodes.worker(), nodes.store()
    nodes.ready()

    def others_than(purged):
        """A confirmed purge shows that all before it is on the disks."""
        assert purge(router, purged, "--unlisted").returncode == 0
        paths = [nodes.folder / it.name / "ledger.json" for it in (router, store)]
        facts = [json.loads(it.read_text())["contents"]["book"] for it in paths]
        return [re.sub(r'"purges": [\[\]\d, ]*', "", json.dumps(it)) for it in facts]

    before = others_than("nobody")
    assert {cached(router, it, prompt_of(it, 65)) for it in names} == {0}
    if has_file:
        change(nodes, router, **{it: [f"new-{it}"] for it in names[:100]})
        assert cached(router, "new-t0", prompt_of("t0", 65)) == 0
    assert others_than("nobody") == before


def test_many_tenants_first_requests_get_nobody_refused(nodes):
    """Each of 20,000 tenants sends one token, 800 a second in all, as after a cluster's start."""
    tenants = [f"t{number}" for number in range(20_000)]
    nodes.list_tenants("quiet", *tenants)
    routers, _, _ = [nodes.router(), nodes.router()], nodes.worker(), nodes.store()
    nodes.ready()
    assert ask(routers[0], [1], "quiet", max_tokens=1).status == 200
    pool = nodes.enter_context(ThreadPoolExecutor(800))
    began, sent, bad = time.monotonic(), [], []

    def send(router, tenant):
        if not bad:
            answer = ask(router, [1], tenant, max_tokens=1, timeout=15)
            if answer.status != 200 or answer.ended > 10:
                bad.append((answer.status, round(answer.ended), answer.body[:90]))

    for number in range(len(tenants)):
        time.sleep(max(0, began + number / 800 - time.monotonic()))
        tenant = tenants[number]
        sent.append(pool.submit(send, routers[number % 2], tenant if number % 50 else "quiet"))
        if bad:
            break
    for request in sent:
        request.result()
    assert not bad, f"after {len(sent)} requests: {Counter(bad).most_common(3)}"


@pytest.mark.parametrize("idle_s", [0, 5])
def test_one_tenants_first_request_holds_up_no_other_beside_a_large_file(nodes, idle_s):
    nodes.list_tenants("quiet", *(f"t{number}" for number in range(300_000)))
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert ask(router, [1], "quiet", max_tokens=1).status == 200
    time.sleep(idle_s)
    waits = []
    for number in range(20):
        tenant = f"t{number}" if number % 2 else "quiet"
        waits.append(ask(router, [1], tenant, max_tokens=1).ended)
        time.sleep(0.1)
    assert max(waits) < 0.3, [round(it, 2) for it in waits]


@pytest.mark.alone
def test_a_ledger_that_is_larger_than_a_links_backlog_travels_both_ways(nodes):
    """It takes 160 MB on the wire, in few entries."""
    router, worker, path, length = with_purged_names(nodes, 16_000, closed=1000)
    folder = path.parent
    router.start().answers("/live"), worker.start()
    nodes.ready()
    assert cached(router, "a", prompt_of(2, 65)) == 0
    router.kill()
    shutil.rmtree(folder)
    router.start()
    nodes.ready()
    assert cached(router, "a", prompt_of(2, 65)) == 64
    eventually(lambda: path.exists() and path.stat().st_size > length * 0.99, "all of it", 60)
    router.kill()
    shutil.rmtree(folder)


@pytest.mark.alone
@pytest.mark.parametrize("edited", [1, 300_000])
def test_an_edit_of_a_large_file_revokes_keys_at_once_and_holds_up_no_other(nodes, pool, edited):
    keys = {f"t{number}": [f"old-{number}"] for number in range(300_000)} | {"quiet": ["quiet"]}
    list_keys(nodes, **keys)
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert [send(router, key, [1]).status for key in ["quiet", "old-0"]] == [200, 200]
    list_keys(nodes, **keys | {f"t{number}": [f"new-{number}"] for number in range(edited)})
    began, quiet, revoked = time.monotonic(), [], []
    while len(revoked) < 20 or "reloaded" not in router.log():
        assert time.monotonic() < began + 60
        quiet.append(send(router, "quiet", [1]))
        if time.monotonic() > began + 0.5 and len(revoked) < 100:
            revoked.append(pool.submit(send, router, "old-0", [1]))
        time.sleep(0.05)
    assert {it.result().status for it in revoked} == {401}
    assert {it.status for it in quiet} == {200} and max(it.ended for it in quiet) < 0.8
    assert send(router, "new-0", [1]).status == 200


def test_keys_that_a_large_edit_moves_to_other_names_are_never_refused(nodes, pool):
    def rename(edit):
        list_keys(nodes, **{f"t{edit}-{number}": [f"sk-{number}"] for number in range(5000)})

    def statuses(key):
        deadline, seen = time.monotonic() + 60, set()
        while router.log().count("reloaded") < edit:
            assert time.monotonic() < deadline
            seen.add(send(router, key, "x", path="/tokenize").status)
        return seen

    rename(0)
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    for edit in range(1, 6):
        clients = [pool.submit(statuses, f"sk-{number}") for number in range(4)]
        rename(edit)
        assert set().union(*(it.result() for it in clients)) == {200}
