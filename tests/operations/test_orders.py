"""Orders that come late, reach the wrong cluster, or must reach more than the stores."""

import contextlib
import socket
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from clients import prompt_of, quillpath
from cluster import binary, eventually, nodes_of, request, up
from fleet import ask, in_background, known_bug, pair, promise, promise_soon
from tenancy import cached, change, list_keys, purge, takes, tenant
from test_full_log import small_disk  # noqa: F401
from test_up import launched
from test_up_engines import urls

PROMPT = prompt_of(1, 1025)
ORDERS = ["purge", "remove", "prune", "redefine", "drain", "shares", "node/forget"]
ORDERS += ["cell/drain", "cell/fill", "cell/forget"]


def state_of(router, name):
    return next(it["state"] for it in router.call("/status").json()["nodes"] if it["name"] == name)


def test_an_order_that_is_held_up_until_its_command_has_failed_is_not_carried_out(nodes):
    """The way to the router delivers all that the command sends, but its order late."""

    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    held = []

    class Way(BaseHTTPRequestHandler):
        def do_GET(self):
            reply = request(router.admin + self.path)
            self.send_response(reply.status), self.end_headers()
            self.wfile.write(reply.text.encode())

        def do_POST(self):
            held.append((self.path, self.rfile.read(int(self.headers["content-length"]))))
            self.rfile.read()

    with ThreadingHTTPServer(pair(address := nodes.address()), Way) as way:
        in_background(way.serve_forever)
        failed = quillpath("drain", worker.name, "--admin", address)
        way.shutdown()
    assert "no answer in time" in failed.stderr
    ((path, body),) = held
    with socket.create_connection(pair(router.admin.removeprefix("http://"))) as link:
        head = f"POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(body)}\r\n\r\n"
        link.sendall(head.encode() + body)
        assert link.makefile().readline().split()[1] == "408"
    assert state_of(router, worker.name) == "live"


def test_every_order_lapses_with_its_ticket(nodes):
    router = nodes.router().answers("/ready")
    until = router.call("/ticket").json()["until"]
    for order in ORDERS:
        for ticket, status in [(until - 10_001, 408), ("soon", 400)]:
            link = HTTPConnection(router.admin.removeprefix("http://"), timeout=30)
            with contextlib.closing(link):
                link.request("POST", f"/{order}?until={ticket}", "{}")
                assert link.getresponse().status == status, order


@pytest.mark.parametrize("has_file", [False, True])
def test_a_removal_is_refused_by_a_cluster_that_never_had_the_name(nodes, has_file):
    if has_file:
        list_keys(nodes, other=["o"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    file = ["--tenants", nodes.folder / "elsewhere.toml"]
    assert quillpath("tenant", "add", "acme", *file).returncode == 0
    words = ["tenant", "remove", "acme", *file, "--admin", router.admin]
    refused = quillpath(*words)
    assert refused.returncode == 1 and "--unlisted" in refused.stderr, refused
    assert quillpath("tenant", "rotate", "acme", *file).returncode == 0
    assert quillpath(*words, "--unlisted").returncode == 0


def test_a_tenant_can_be_removed_as_soon_as_it_is_added(nodes):
    list_keys(nodes, other=["o"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    for name in "abc":
        tenant(nodes, "add", name), tenant(nodes, "remove", name, "--admin", router.admin)
    assert "nothing to prune" in tenant(nodes, "prune", "--admin", router.admin)


def test_a_removal_that_reached_no_router_does_not_prevent_a_rotation(nodes):
    list_keys(nodes, acme=["a"])
    flags = ["--tenants", nodes.tenants, "--admin", f"{nodes.host}:80001"]
    assert quillpath("tenant", "remove", "acme", *flags).returncode == 1
    assert tenant(nodes, "rotate", "acme")


@pytest.mark.parametrize("leaves", ["while the router runs", "while it is down"])
def test_a_prune_erases_what_only_workers_hold(nodes, leaves):
    list_keys(nodes, acme=["a"], other=["o"])
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    assert [cached(router, key, PROMPT) for key in "aoao"] == [0, 0, 1024, 1024]
    if "down" in leaves:
        router.stop(), list_keys(nodes, other=["o"]), router.start(), nodes.ready()
    else:
        # An earlier purge does not stand for what was cached after it.
        assert purge(router, "acme").returncode == 0 and cached(router, "a", PROMPT) == 0
        change(nodes, router, other=["o"])
    assert "Purged 1 name" in tenant(nodes, "prune", "--yes", "--admin", router.admin)
    assert "nothing to prune" in tenant(nodes, "prune", "--admin", router.admin)
    change(nodes, router, acme=["a"], other=["o"])
    assert [cached(router, key, PROMPT) for key in "ao"] == [0, 1024]


def test_a_name_that_was_pruned_at_one_router_is_not_listed_at_another(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    first = nodes.router()
    second, _ = nodes.router("--join", first.listen), nodes.worker()
    nodes.ready()
    cached(second, "a", PROMPT), change(nodes, first, other=["o"])
    eventually(lambda: not takes(second, "a"), "the edit to be read by both")
    assert "Purged 1 name" in tenant(nodes, "prune", "--yes", "--admin", first.admin)
    assert "nothing to prune" in tenant(nodes, "prune", "--admin", second.admin)


@known_bug("prune_leaves_workers_caches")
def test_a_prune_erases_a_name_that_left_the_file_before_its_router_had_a_folder(nodes):
    list_keys(nodes, acme=["a"], other=["o"])
    old, _ = nodes.router(), nodes.worker()
    nodes.ready()
    cached(old, "a", PROMPT), change(nodes, old, other=["o"])
    new = nodes.router("--join", old.listen)
    nodes.ready()
    pruned = quillpath("tenant", "prune", "--yes", "--tenants", nodes.tenants, "--admin", new.admin)
    change(nodes, old, acme=["a"], other=["o"])
    promise(pruned.returncode == 1 or cached(old, "a", PROMPT) == 0)


def test_the_engines_can_be_edited_after_their_owners_key_is_rotated(nodes, monkeypatch):
    monkeypatch.setenv("QUILLPATH_ENGINE_OWNER", tenant(nodes, "add", "acme"))
    old, new, file = nodes.engine(), nodes.engine(), nodes.folder / "up.toml"
    file.write_text(f'engines = ["{urls(old)}"]')
    with up("--config", file, "--tenants", nodes.tenants) as cluster:
        headers = {"x-api-key": tenant(nodes, "rotate", "acme")}
        file.write_text(f'engines = ["{urls(new)}"]')
        router = cluster.routers[0]
        eventually(lambda: ask(router, [1], headers=headers, max_tokens=1) and new.seen, "the edit")


@known_bug("relisted_engine_stays_out")
def test_an_engine_that_is_listed_again_serves_while_its_stream_is_open(nodes, pool):
    def is_served():
        return ask(router, [1], max_tokens=1, timeout=2).status == 200

    engine, file, over = nodes.engine(token_time=0.1), nodes.folder / "up.toml", threading.Event()
    file.write_text(good := f'engines = ["{urls(engine)}"]')
    with up("--config", file) as cluster:
        router = cluster.routers[0]
        pool.submit(
            ask, router, [2], max_tokens=2000, stream=True, on_event=lambda _: over.is_set()
        )
        try:
            eventually(lambda: engine.seen, "the stream")
            file.write_text(f'engines = ["http://{nodes.address()}"]')
            eventually(lambda: not is_served(), "the slip")
            file.write_text(good)
            promise_soon(is_served, "the engine's return")
        finally:
            over.set()


@known_bug("drain_lost_with_new_ranks")
def test_a_drained_engine_stays_drained_when_it_returns_with_more_ranks(nodes):
    engine, router = nodes.engine(has_events=False), nodes.router()
    bridge = nodes.bridge(engine)
    nodes.tried()
    assert quillpath("drain", bridge.name, "--admin", router.admin).returncode == 0
    bridge.stop(), engine.stop()
    engine.rank_count = 2
    engine.start(), bridge.start().answers("/live")

    def ranks():
        known = router.call("/status").json()["nodes"]
        states = [it["state"] for it in known if it["name"].startswith(f"{bridge.name}.")]
        return len(states) == 2 and {*states} <= {"live", "draining"} and states

    promise("live" not in eventually(ranks, "both ranks"))


@known_bug("status_forgets_dead_store")
def test_status_names_a_dead_store_after_the_router_has_restarted(nodes):
    list_keys(nodes, acme=["a"])
    router, _, dead, _ = nodes.router(), nodes.worker(), nodes.store(), nodes.store()
    nodes.ready()
    assert purge(router, "acme").returncode == 0
    dead.kill(), router.restart(), nodes.ready()
    promise(dead.name in quillpath("status", "--admin", router.admin).stdout)


@known_bug("new_key_is_refused_at_first")
def test_a_key_works_as_soon_as_it_is_printed(nodes):
    list_keys(nodes, acme=["a"])
    router = nodes.router().answers("/ready")
    for _ in range(30):
        promise(takes(router, tenant(nodes, "rotate", "acme")))


def test_the_waiting_log_lines_of_a_router_that_is_left_out_reach_the_log(small_disk, tmp_path):  # noqa: F811
    def run(routers):
        flags = ["--dir", tmp_path / "up", "--profile", "light", "--workers", 1, "--stores", 0]
        flags += ["--routers", routers, f"--router-arg=--request-log={log}"]
        return launched([binary(), "up", "--port", "0", *map(str, flags)])

    log, filler = small_disk / "log", small_disk / "filler"
    with run(2) as launcher:
        second = nodes_of(tmp_path / "up", launcher)[1]
        with pytest.raises(OSError, match="No space"):
            filler.write_bytes(bytes(17 << 20))
        assert ask(second, [1], max_tokens=1).status == 200
    filler.unlink()
    with run(1) as launcher:
        nodes_of(tmp_path / "up", launcher)
        eventually(lambda: log.exists() and log.read_text(), "the line")
