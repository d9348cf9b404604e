"""Damage to a node's saved records never reads as nothing."""

import json

import pytest
from cluster import eventually
from test_engine_owners import LLAMA
from test_isolation import owner, serve, statuses


def flip_a_bit(data):
    return data[: len(data) // 2] + bytes([data[len(data) // 2] ^ 1]) + data[len(data) // 2 + 1 :]


def indent(data):
    return json.dumps(json.loads(data), indent=2).encode()


@pytest.mark.parametrize("damage", [flip_a_bit, indent])
def test_a_router_keeps_a_damaged_record_and_does_not_start_without_it(nodes, damage):
    router, bridge = serve(nodes, nodes.engine(**LLAMA), owned_by="acme")
    assert statuses(router) == [200, 403]
    router.kill(), bridge.kill()
    [path] = nodes.folder.rglob("ledger.json")
    sound = path.read_bytes()
    path.write_bytes(damage(sound))
    assert router.start().process.wait(30) == 1
    assert router.says(path.name, "is damaged") and path.read_bytes() == damage(sound)
    path.write_bytes(sound)
    router.start(), bridge.start(*owner(nodes, "globex")), nodes.ready()
    eventually(lambda: statuses(router) == [403, 403], "the record to bar another owner")


def test_a_store_sets_a_damaged_ledger_aside_and_saves_its_routers(nodes):
    _, _, store = nodes.router(), nodes.worker(), nodes.store()
    path = nodes.folder / store.name / "ledger.json"
    eventually(path.exists, "its ledger")
    store.kill()
    path.write_bytes(damaged := flip_a_bit(path.read_bytes()))
    store.start(), nodes.ready()
    assert path.with_suffix(".damaged").read_bytes() == damaged
    eventually(path.exists, "a sound ledger")
