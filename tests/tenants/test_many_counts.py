"""Routers that hold many counts pass each other only those that the other lacks."""

import json
import time
from zlib import crc32

import pytest
from cluster import eventually
from test_accounts import proxied, statuses
from test_people import noon  # noqa: F401

PEOPLE = 20_000
ACCOUNTS = [f"day @{number:016x} 0000000000 crowd" for number in range(PEOPLE)]


def add_a_departed_routers_day(file, says_what_it_lacks):
    saved = json.loads(file.read_text())["contents"]
    day = {"seconds": [[3600, [1, 0, 0]]], "total": [1, 0, 0], "open": []}
    counts = {account: day | {"version": at + 1} for at, account in enumerate(ACCOUNTS)}
    saved["replicas"].append({"router": 1, "clock": 0, "tenants": counts})
    wants = saved.pop("wants", {}) | {"1": PEOPLE + 1}
    write(file, saved | ({"wants": wants} if says_what_it_lacks else {}))


def write(file, saved):
    text = json.dumps(saved)
    file.write_text(f'{{"crc32":{crc32(text.encode())},"contents":{text}}}')


def saved_accounts(file):
    replicas = json.loads(file.read_text())["contents"]["replicas"] if file.exists() else []
    return {account for it in replicas for account in it["tenants"]}


def crowded(nodes, says_what_it_lacks=True):
    """Three routers that have all saved the counts of many people, which one of them brought."""
    routers, proxies = proxied(nodes, 3, "requests_per_day = 1")
    files = [nodes.folder / it.name / "usage.json" for it in routers]
    routers[0].stop()
    add_a_departed_routers_day(files[0], says_what_it_lacks)
    routers[0].start()
    nodes.ready()
    for file in files:
        eventually(lambda it=file: saved_accounts(it) >= set(ACCOUNTS), "all to have all", 90)
    return routers, proxies


@pytest.mark.usefixtures("noon")
@pytest.mark.parametrize("fault", ["short pause", "long pause", "restart"])
def test_a_router_that_returns_is_sent_what_it_missed_and_not_every_count(nodes, fault):
    (awake, _, absent), proxies = crowded(nodes)
    before = sum(it.carried for it in proxies)
    if fault == "restart":
        absent.stop()
        assert statuses(awake) == {200}
        absent.start().answers("/ready")
    else:
        with absent.paused():
            time.sleep(0.7 if fault == "short pause" else 3)
            assert statuses(awake) == {200}
    assert statuses(absent) == {429}
    assert sum(it.carried for it in proxies) - before < len("".join(ACCOUNTS))


@pytest.mark.usefixtures("noon")
def test_counts_that_0_3_0_saved_reach_every_router(nodes):
    (first, _, last), _ = crowded(nodes, says_what_it_lacks=False)
    assert (statuses(first), statuses(last)) == ({200}, {429})


@pytest.mark.usefixtures("noon")
def test_a_router_whose_host_boots_with_a_fast_clock_gets_the_days_counts_again(nodes):
    (other, rebooted), _ = proxied(nodes, 2, "requests_per_day = 1")
    assert statuses(other) == {200}
    rebooted.stop()
    file = nodes.folder / rebooted.name / "usage.json"
    saved = json.loads(file.read_text())["contents"]
    saved["boot"][0] = "an earlier boot"
    saved["unix_time"]["secs"] -= 24 * 60 * 60
    write(file, saved)
    rebooted.start().answers("/ready")
    assert statuses(rebooted) == {429}
