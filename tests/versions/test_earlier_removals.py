"""A removal from before names had terms bars ids, and shares term 0 with the name's next holder."""

import json
import zlib

import pytest
from clients import prompt_of, quillpath
from tenancy import cached, change, list_keys, purge, takes, tenant, with_id, write

pytestmark = pytest.mark.patient

PROMPT = prompt_of("barred", 256)
BARRED = 7


def test_a_repeat_of_such_a_removal_spares_the_next_holder_whom_its_own_removes(nodes):
    dead = with_id(f"{BARRED:016x}", "sk-old")
    list_keys(nodes, acme=dead)
    router, worker = nodes.router(), nodes.worker()
    nodes.ready()
    assert purge(router, "acme").returncode == 0
    router.stop(), worker.stop()
    path = nodes.folder / router.name / "ledger.json"
    text = json.dumps(json.loads(path.read_text())["contents"], separators=(",", ":"))
    text = text.replace('"barred":[]', f'"barred":[{BARRED}]')
    path.write_text(f'{{"crc32":{zlib.crc32(text.encode())},"contents":{text}}}')
    router.start(), worker.start(), nodes.ready()
    assert not takes(router, "sk-old")

    change(nodes, router, acme=["sk-next"])
    cached(router, "sk-next", PROMPT)
    write(copy := nodes.folder / "copy.toml", acme=dead)
    again = quillpath("tenant", "remove", "acme", "--tenants", copy, "--admin", router.admin)
    assert again.returncode == 1 and "another holder" in again.stderr, again
    assert cached(router, "sk-next", PROMPT) == len(PROMPT)

    tenant(nodes, "remove", "acme", "--admin", router.admin)
    change(nodes, router, acme=["sk-never-seen"])
    assert not takes(router, "sk-never-seen")
