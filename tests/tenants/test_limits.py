"""Tenants' limits across routers, and what happens when a router's own resources run out."""

import contextlib
import http.client
import json
import os
import resource
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from clients import KEYS, complete, expected, prompt_of, text_of
from cluster import binary, eventually, request, up

FILES = 400


def test_idle_connections_past_the_limit_on_open_files_hang_nothing(tmp_path):
    limited = tmp_path / "quillpath"
    limited.write_text(f'#!/bin/sh\nulimit -n {FILES}\nexec "{binary()}" "$@"\n')
    os.chmod(limited, 0o700)
    flags = ["--workers", 1, "--profile", "light"]
    with up(*flags, tenants=KEYS, program=str(limited)) as cluster, contextlib.ExitStack() as idle:
        router = cluster.routers[0]
        assert resource.prlimit(router.pid, resource.RLIMIT_NOFILE) == (FILES, FILES)
        for url in map(urlsplit, [router.url, router.admin]):
            for count in range(FILES + 20):
                connection = idle.enter_context(socket.create_connection((url.hostname, url.port)))
                if count % 2:
                    connection.sendall(b"POST /explain HTTP/1.1\r\ncontent-length: 9\r\n\r\n")

        prompt = prompt_of("idle", 40)
        assert text_of(complete(router, prompt)) == expected(prompt)
        assert request(f"{router.admin}/live").status == 200
        with open(cluster.folder / "tenants.toml", "a") as tenants:
            tenants.write('[tenants.late]\nkeys = ["sk-late"]\n')
        late = {"authorization": "Bearer sk-late"}
        eventually(lambda: complete(router, prompt, headers=late).status == 200, "a reload")


def test_a_router_of_many_threads_leaves_room_under_a_limit_on_address_space(monkeypatch):
    monkeypatch.setenv("TOKIO_WORKER_THREADS", "32")
    with up("--workers", 1, "--profile", "light") as cluster:
        pages = Path(f"/proc/{cluster.routers[0].pid}/statm").read_text().split()[0]
        assert int(pages) * resource.getpagesize() < 1800 << 20


LIMITS = {
    "requests": "requests_per_minute = 20",
    "computed": "computed_tokens_per_minute = 2000",
    "output": "output_tokens_per_minute = 200",
    "open": "open_requests = 4",
    "dying": "open_requests = 2",
    "frozen": "open_requests = 2",
    # So many, that the router which a test kills is the arbiter of some.
    **{f"once-{n}": "requests_per_minute = 1" for n in range(20)},
}


@pytest.fixture(scope="module")
def limited(tmp_path_factory):
    """Three routers, and a tenant for each of LIMITS whose key is its name."""
    file = tmp_path_factory.mktemp("limits") / "tenants.toml"
    entries = (f'[tenants.{name}]\nkeys = ["{name}"]\n{limit}\n' for name, limit in LIMITS.items())
    file.write_text("".join(entries))
    flags = ["--routers", 3, "--workers", 2, "--profile", "light", "--decode-tokens-per-s", 100]
    with up(*flags, "--tenants", file) as cluster:
        yield cluster


def key(tenant):
    return {"authorization": f"Bearer {tenant}"}


def open_stream(stack, router, tenant):
    """Begins an answer that lasts for minutes, and gives its status."""
    connection = http.client.HTTPConnection(urlsplit(router.url).netloc)
    stack.callback(connection.close)
    body = json.dumps({"prompt": "a", "stream": True, "max_tokens": 30_000})
    connection.request("POST", "/v1/completions", body, key(tenant))
    return stack.enter_context(connection.getresponse()).status


@pytest.mark.parametrize("tenant", ["requests", "computed", "output"])
def test_a_burst_at_all_routers_gets_one_limit_between_them(limited, tenant):
    def send(turn):
        prompt = prompt_of(f"{tenant} {turn}", 100)
        return complete(limited.routers[turn % 3], prompt, headers=key(tenant), max_tokens=10)

    with ThreadPoolExecutor(60) as pool:
        responses = list(pool.map(send, range(60)))
    assert sorted(response.status for response in responses) == [200] * 20 + [429] * 40
    refusal = next(response for response in responses if response.status == 429)
    noun = {"requests": "requests", "computed": "tokens", "output": "output-tokens"}[tenant]
    assert LIMITS[tenant] in refusal.json()["error"]["message"]
    assert LIMITS[tenant].endswith(refusal.headers[f"x-ratelimit-limit-{noun}"])
    assert refusal.headers[f"x-ratelimit-remaining-{noun}"] == "0"
    assert 1 <= int(refusal.headers["retry-after"]) <= 66
    body = {"max_tokens": 10, "messages": [{"role": "user", "content": "Hello"}]}
    message = request(f"{limited.routers[0].url}/v1/messages", body, key(tenant))
    assert message.json()["error"]["type"] == "rate_limit_error"
    assert any(name.startswith("anthropic-ratelimit-") for name in message.headers)


def test_open_requests_are_counted_across_routers_until_they_end(limited):
    with contextlib.ExitStack() as stack:
        statuses = [open_stream(stack, router, "open") for router in limited.routers * 2]
        assert statuses == [200] * 4 + [429] * 2
    router = limited.routers[2]
    eventually(lambda: complete(router, "a", headers=key("open")).status == 200, "room")


def test_a_dead_routers_requests_still_count_but_are_no_longer_open(limited):
    survivor, _, doomed = limited.routers
    once = [key(tenant) for tenant in LIMITS if tenant.startswith("once")]
    assert {complete(doomed, "a", headers=it).status for it in once} == {200}
    with contextlib.ExitStack() as stack:
        statuses = [open_stream(stack, router, "dying") for router in (doomed, doomed, survivor)]
        assert statuses == [200, 200, 429]
        os.kill(doomed.pid, signal.SIGKILL)
        eventually(lambda: open_stream(stack, survivor, "dying") == 200, "the dead one's room")
    assert {complete(survivor, "a", headers=it).status for it in once} == {429}


def test_a_frozen_router_holds_up_no_tenant_and_loosens_no_limit(limited):
    awake, frozen, _ = limited.routers
    with contextlib.ExitStack() as stack:
        assert [open_stream(stack, awake, "frozen") for _ in range(2)] == [200, 200]
        os.kill(frozen.pid, signal.SIGSTOP)
        stack.callback(os.kill, frozen.pid, signal.SIGCONT)
        assert open_stream(stack, awake, "frozen") == 429


@pytest.mark.parametrize(("routers", "ending"), [(1, signal.SIGTERM), (3, signal.SIGKILL)])
def test_usage_outlasts_a_restart_of_every_router_in_turn(routers, ending, tmp_path):
    tenants = [f"once-{n}" for n in range(20)]
    entries = (f'[tenants.{it}]\nkeys = ["{it}"]\nrequests_per_minute = 1\n' for it in tenants)
    (tmp_path / "tenants.toml").write_text("".join(entries))
    flags = ["--routers", routers, "--workers", 1, "--tenants", tmp_path / "tenants.toml"]

    def statuses(router):
        return {complete(router, "a", headers=key(tenant)).status for tenant in tenants}

    def health(router):
        with contextlib.suppress(OSError):
            return request(f"{router.url}/health").status

    with (
        up(*flags, "--stores", 0, "--profile", "light") as cluster,
        contextlib.ExitStack() as stack,
    ):
        assert statuses(cluster.routers[0]) == {200}
        for router in cluster.routers:
            os.kill(router.pid, ending)
            eventually(lambda it=router: not Path(f"/proc/{it.pid}").exists(), "its end")
            # A lone router has only its disk, and the others must do without theirs.
            folder = router.argv[router.argv.index("--data") + 1]
            argv = [*router.argv, "--data", tmp_path / router.name if routers > 1 else folder]
            stack.callback(stack.enter_context(subprocess.Popen(argv)).kill)
            eventually(lambda it=router: health(it) == 200, "its return")
            assert statuses(router) == {429}
