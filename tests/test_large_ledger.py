"""The ledger of a cluster with very many tenants."""

import json
import time
import zlib

from clients import prompt_of
from cluster import eventually
from fleet import known_bug, promise, status_of
from tenancy import cached, list_keys

TENANTS = 600_000


@known_bug("large_ledger_stops_cluster")
def test_nodes_link_when_600_000_tenants_have_sent_a_request(nodes):
    list_keys(nodes, acme=["a"])
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    cached(router, "a", prompt_of(1, 64))
    path = nodes.folder / router.name / "ledger.json"
    eventually(lambda: "holders" in path.read_text(), "the tenant's entry")
    router.kill()
    worker.kill()
    ledger = json.loads(path.read_text())["contents"]
    (book,) = ledger["books"].values()
    (entry,) = (it for shard in book["tenures"].values() for it in shard.values())
    for tag in range(2**63, 2**63 + TENANTS):
        book["tenures"].setdefault(str(tag % 256), {})[str(tag)] = entry
    text = json.dumps(ledger, separators=(",", ":"))
    path.write_text(f'{{"crc32":{zlib.crc32(text.encode())},"contents":{text}}}')
    router.start().answers("/live")
    assert "damaged" not in router.log()
    path.unlink()
    worker.start()
    deadline = time.monotonic() + 8
    while status_of(worker.admin + "/ready") != 200:
        promise(time.monotonic() < deadline, worker.log()[-500:])
        time.sleep(0.1)
