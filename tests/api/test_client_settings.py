"""`--allow-origin`, `--max-wait-s`, and the probe for WebSockets."""

import contextlib
import http.client
import subprocess
import time

import pytest
from cluster import binary, eventually, request, up
from fleet import ask

PAGE = "https://chat.example"


def call(router, method, path, **headers):
    with contextlib.closing(http.client.HTTPConnection(router.url[7:], timeout=30)) as link:
        link.request(method, path, headers={k.replace("_", "-"): v for k, v in headers.items()})
        return link.getresponse()


def preflight(router, origin):
    asked = {"access_control_request_method": "POST"}
    asked["access_control_request_headers"] = "authorization,x-api-key"
    return call(router, "OPTIONS", "/v1/chat/completions", origin=origin, **asked)


@pytest.mark.parametrize("tenants", [None, {"acme": "sk-acme-1"}])
def test_only_a_page_that_is_named_may_call(tenants):
    flags = ["--workers", 1, "--stores", 0, "--profile", "light", "--allow-origin", PAGE + ":443/"]
    with up(*flags, tenants=tenants) as cluster:
        router, allowed = cluster.routers[0], "access-control-allow-origin"
        checked = preflight(router, PAGE)
        assert (checked.status, checked.headers[allowed]) == (200, PAGE)
        assert checked.headers["access-control-allow-headers"] == "authorization,x-api-key"
        for body, status in [({}, 200), ({"stream": True}, 200), ({"n": 2}, 400)]:
            answer = ask(router, [1], "acme", headers={"origin": PAGE}, **body)
            assert (answer.status, answer.headers[allowed]) == (status, PAGE)
        for stranger in [PAGE + ".evil.example", "http://chat.example", "null"]:
            refused = preflight(router, stranger)
            assert refused.status >= 400 and allowed not in refused.headers
            answer = ask(router, [1], "acme", headers={"origin": stranger})
            assert allowed not in answer.headers and answer.status == (200 if tenants else 403)
        if tenants:
            assert ask(router, [1], headers={"origin": PAGE}).status == 401
        else:
            assert ask(router, [1], headers={"origin": PAGE, "host": "a.example"}).status == 403
        assert request(f"{router.admin}/status", headers={"origin": PAGE}).status == 403


def test_a_probe_for_websockets_is_told_to_use_http(router):
    upgrade = {"connection": "Upgrade", "upgrade": "WebSocket", "sec_websocket_version": "13"}
    assert call(router, "GET", "/v1/responses", **upgrade).status == 426
    assert call(router, "GET", "/v1/responses").status == 405


def test_a_longer_wait_needs_no_tenants_file_and_yields_to_a_tenants_own(nodes, pool):
    plain, patient = nodes.router(), nodes.router("--max-wait-s", 60)
    nodes.list_tenants("acme", hasty="max_wait_s = 10")
    listed = nodes.router("--max-wait-s", 60)
    # The blocker's answer takes the only seat until it is released.
    engine = nodes.engine(owner="sglang", seats=1, on_request=lambda it, _: hold(it))
    until = []

    def hold(handler):
        if not until:
            until.append(time.monotonic() + 13)
            handler.rank.running.add("blocker")
            handler.open_stream()
            while time.monotonic() < until[0]:
                handler.rank.step()
                handler.say("w")
            handler.rank.running.discard("blocker")
            handler.say("", "stop")
            return handler.close_stream()
        handler.rank.waiting.add(handler)
        time.sleep(max(0, until[0] - time.monotonic()))
        handler.rank.waiting.discard(handler)

    nodes.bridge(engine)
    nodes.ready()
    pool.submit(ask, plain, [1], stream=True)
    eventually(lambda: until, "the seat to be taken")
    cases = [(plain, None), (patient, None), (listed, "acme"), (listed, "hasty")]
    answers = pool.map(lambda it: ask(it[0], [2], it[1], stream=True).status, cases)
    assert list(answers) == [429, 200, 200, 429]
    eventually(lambda: "--max-wait-s" in plain.call("/status").json()["advice"], "the advice")


@pytest.mark.parametrize(
    "flag",
    ["--max-wait-s=9", "--max-wait-s=nan", "--allow-origin=a.example", f"--allow-origin={PAGE}/a"],
)
def test_a_wrong_value_is_named(flag, tmp_path):
    argv = [binary(), "up", "--dir", tmp_path, "--port=0", flag]
    ended = subprocess.run(argv, capture_output=True, text=True, timeout=30)
    assert ended.returncode == 2 and flag.split("=")[0] in ended.stderr
