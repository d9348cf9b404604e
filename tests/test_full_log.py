"""A request log whose disk fails loses no line of a request that was answered."""

import shutil

from cluster import eventually
from fleet import ask

#: So that about a thousand lines fill the log's memory.
TENANT = "t" * 60_000


def test_requests_are_refused_while_too_many_lines_wait(nodes):
    def send():
        return ask(router, [1], max_tokens=1, headers={"x-api-key": "sk-key"})

    (disk := nodes.folder / "disk").mkdir()
    (file := nodes.folder / "long.toml").write_text(f'tenants.{TENANT}.keys = ["sk-key"]')
    router = nodes.router("--request-log", disk / "log", "--tenants", file)
    nodes.worker("--speed", 100)
    nodes.ready()
    shutil.rmtree(disk)
    answers = [send() for _ in range(1_200)]
    answered = sum(it.status == 200 for it in answers)
    assert answered > 1_000 and answers[-1].status == 503 and "retry-after" in answers[-1].headers
    disk.mkdir()
    eventually(lambda: send().status == 200, "the recovery")
    eventually(lambda: (disk / "log").read_text().count('"answered"') == answered + 1, "the lines")
