"""What a key may do is decided as it is checked, and goes with the request."""

import contextlib
import http.client
import json
import os

import pytest
from cluster import eventually
from fleet import ask, key, repeating
from tenancy import show, takes
from world import prompt_at

KEPT = 'models = ["another"]'


def test_requests_that_wait_as_their_entry_is_deleted_reach_no_forbidden_model(nodes):
    nodes.list_tenants("globex", acme=KEPT)
    router, _ = nodes.router(), nodes.worker()
    nodes.ready()
    # With one core, bodies wait for each other to be parsed.
    for thread in os.listdir(f"/proc/{router.pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), [max(os.sched_getaffinity(0))])
    chat = {"model": "stand-in", "max_tokens": 1, "messages": [{"role": "user", "content": "hi"}]}
    body, seen = json.dumps(chat | {"metadata": {"list": [{"a": 1}] * 60_000}}), []

    def send():
        link = http.client.HTTPConnection(router.url.removeprefix("http://"), timeout=60)
        with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException):
            link.request("POST", "/v1/chat/completions", body, key("acme"))
            seen.append(link.getresponse().status)

    with repeating(*[send] * 16):
        for _ in range(4):
            enough = seen.count(403) + 16
            eventually(lambda it=enough: seen.count(403) > it, "refusals", 60)
            nodes.list_tenants("globex")
            eventually(lambda: not takes(router, "sk-acme-1"), "the deletion", 60)
            nodes.list_tenants("globex", acme=KEPT)
    assert 200 not in seen


@pytest.mark.parametrize("stricter", "ab")
@pytest.mark.parametrize(("setting", "status"), [(KEPT, 403), ("requests_per_minute = 1", 429)])
def test_a_request_is_kept_to_the_entries_of_both_its_cells(world, stricter, setting, status):
    world.start("ab")
    prompt, file = prompt_at(world["a"], "b"), world.cells[stricter].tenants
    show(world[stricter], file, file.read_text().replace("keys", f"{setting}\nkeys", 1))
    assert status in [ask(world["a"], prompt, "acme", max_tokens=1).status for _ in range(5)]
