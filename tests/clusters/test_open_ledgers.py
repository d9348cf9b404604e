"""Known bugs of removals whose ledgers are lost or put back, and of orders that come late."""

import json
import shutil
import socket
import time

from cluster import eventually, new_id
from fleet import known_bug, pair, promise
from tenancy import takes, tenant
from test_identity import PATIENCE, empty, start
from test_removals import remove


def promise_to_refuse(router, key):
    """Even once the nodes that run have dialled it."""
    router.answers("/live"), time.sleep(PATIENCE)
    for _ in range(100):
        promise(not takes(router, key))
        time.sleep(0.1)


@known_bug("restored_members_serve_together")
def test_two_members_on_backups_take_no_removed_key_while_a_third_is_down(nodes):
    router, _, store = start(nodes)
    nodes.store(), nodes.ready()
    restored = [router, store]
    for node in restored:
        node.stop(), shutil.copytree(nodes.folder / node.name, nodes.folder / f"{node.name}.old")
    router.start(), store.start(), nodes.ready()
    remove(nodes, router, "acme")
    for node in nodes.nodes:
        node.stop()
    for node in restored:
        empty(nodes, node), (nodes.folder / f"{node.name}.old").rename(nodes.folder / node.name)
    router.start(), store.start()
    promise_to_refuse(router, "a")


@known_bug("rebuilt_router_serves_beside_rivals")
def test_a_router_that_is_founded_anew_takes_no_removed_key_once_the_old_nodes_dial_it(nodes):
    router, *_ = start(nodes)
    remove(nodes, router, "acme")
    router.kill(), empty(nodes, router)
    old, nodes.cluster_id = nodes.cluster_id, new_id()
    nodes.begin_again(router), router.start("--cluster-id", nodes.cluster_id).answers("/live")
    eventually(lambda: old in router.call("/status").text, "the old nodes to dial")
    promise_to_refuse(router, "a")


@known_bug("lost_ledgers_revive_keys")
def test_a_removed_key_stays_closed_if_only_the_tenants_files_folder_is_left(nodes):
    """That folder has the command's note of the removal, so this much could be fixed."""
    router, _, store = start(nodes)
    tenant(nodes, "remove", "acme", "--keep-entry", "--admin", router.admin)
    for node in nodes.nodes:
        node.stop()
    empty(nodes, router), empty(nodes, store)
    nodes.begin_again(router), router.start(), store.start()
    promise_to_refuse(router, "a")


@known_bug("order_without_ticket_comes_late")
def test_an_order_without_a_ticket_is_not_carried_out_after_a_long_pause(nodes):
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    body = json.dumps({"name": worker.name})
    head = f"POST /drain HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n\r\n"
    with socket.create_connection(pair(router.admin.removeprefix("http://"))) as link:
        with router.paused():
            link.sendall(f"{head}{body}".encode())
            # A command gives up after 10 s.
            time.sleep(11)
        with link.makefile() as reply:
            status = reply.readline()
    promise(" 200 " not in status, status)
