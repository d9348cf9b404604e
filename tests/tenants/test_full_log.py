"""A request log whose disk fails loses no line of a request that was answered."""

import json
import os
import resource
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from cluster import binary, eventually
from fleet import ask, known_bug, metric, promise, promise_soon, status_of
from test_usage import usage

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


@pytest.mark.parametrize("fault", ["fails", "hangs", "both fail"])
def test_lines_that_waited_for_the_disk_are_written_once_after_a_kill(nodes, fault):
    log, spool = nodes.folder / "log", nodes.folder / "own" / "unlogged.jsonl"
    router, _ = nodes.router("--request-log", log, "--data", spool.parent), nodes.worker()
    nodes.ready()
    log.unlink()
    os.mkfifo(log) if fault == "hangs" else log.symlink_to("gone/log")
    if fault == "both fail":
        spool.symlink_to("gone/spool")
    assert {ask(router, [1], max_tokens=1).status for _ in range(3)} == {200}
    if fault == "both fail":
        router.kill()
        assert spool.is_symlink()
        spool.unlink()
        first = ""
    else:
        eventually(lambda: spool.exists() and spool.read_text().count("answered") == 3, "copies")
        router.kill()
        first = spool.read_text().split()[0] + "\n"
    log.unlink()
    log.write_text(first)
    router.start()
    eventually(lambda: not spool.exists(), "the copies to go")
    try:
        promise_soon(lambda: log.read_text().count('"answered"') == 3, "three lines")
    finally:
        assert log.read_text().count('"answered"') in (0, 3) and router.answers("/ready")


@pytest.fixture
def small_disk(tmp_path):
    """The path of 16 MiB that another process has mounted."""
    (folder := tmp_path / "small").mkdir()
    script = f"mount -t tmpfs -o size=16m none {folder} && echo && exec cat"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "-rm", "sh", "-c", script], **pipes) as keeper:
        assert keeper.stdout.readline()
        yield Path(f"/proc/{keeper.pid}/root{folder}")


def test_a_full_disk_with_both_the_log_and_the_spool_loses_no_line(small_disk, nodes):
    def send():
        return ask(router, [1], max_tokens=1, headers={"x-api-key": "sk-key"}).status

    (file := nodes.folder / "long.toml").write_text(f'tenants.{TENANT}.keys = ["sk-key"]')
    log, filler = small_disk / "log", small_disk / "filler"
    router = nodes.router("--request-log", log, "--data", small_disk / "own", "--tenants", file)
    nodes.worker("--speed", 100)
    nodes.ready()
    with pytest.raises(OSError, match="No space"):
        filler.write_bytes(bytes(16 << 20))
    statuses = [send() for _ in range(100)]
    assert statuses[:50] == [200] * 50 and statuses[-1] == 503
    router.kill(), filler.unlink(), router.start()
    eventually(lambda: log.read_text().count('"answered"') == statuses.count(200), "every line")
    eventually(lambda: send() == 200, "the recovery")


def without_any_disk(nodes):
    """A router of which every write fails, and the statuses of three requests to it."""
    (program := nodes.folder / "program").write_text(
        f'#!/bin/sh\ntrap "" XFSZ\nexec {binary()} "$@"\n'
    )
    program.chmod(0o755)
    router, _ = nodes.router(program=program), nodes.worker()
    nodes.ready()
    resource.prlimit(router.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    return router, [ask(router, [1], max_tokens=1).status for _ in range(3)]


def test_a_router_that_can_keep_no_line_takes_no_new_request_until_it_can(nodes):
    router, statuses = without_any_disk(nodes)
    assert statuses == [200, 503, 503]
    assert status_of(router.admin + "/ready") == status_of(router.url + "/health") == 503
    resource.prlimit(router.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    eventually(lambda: ask(router, [1], max_tokens=1).status == 200, "the recovery")
    assert [it["outcome"] for it in nodes.logged(router)].count("answered") == 2


@known_bug("log_loses_lines")
def test_a_request_that_was_open_as_every_disk_died_keeps_its_line_through_a_kill(nodes):
    router, statuses = without_any_disk(nodes)
    assert statuses[0] == 200
    router.restart(how=signal.SIGKILL)
    promise_soon(lambda: nodes.logged(router), "its line")


@pytest.mark.parametrize("to", ["log.1", "log-20270105", "own/log"])
def test_a_line_that_was_written_just_before_a_kill_and_rotated_away_is_billed_once(nodes, to):
    log, spool = nodes.folder / "log", nodes.folder / "own" / "unlogged.jsonl"
    router, _ = nodes.router("--request-log", log, "--data", spool.parent), nodes.worker()
    nodes.ready()
    log.unlink(), log.symlink_to("gone/log")
    assert ask(router, [1], max_tokens=1).status == 200
    eventually(lambda: spool.exists() and spool.read_text().endswith("}\n"), "a copy")
    router.kill(), log.unlink()
    rotated = shutil.copy(spool, nodes.folder / to)
    router.start()
    eventually(lambda: not spool.exists(), "the copy to go")
    [(_, requests, *_)], _ = usage("--by=tenant", rotated, log)
    assert requests in ("1", "2")
    promise(requests == "1")


def test_a_line_that_was_written_long_before_the_spools_last_is_billed_once(nodes):
    """These files remain if a write lands and then hangs for an hour, and the log is rotated."""
    log, spool = nodes.folder / "log", nodes.folder / "own" / "unlogged.jsonl"
    now = time.time()
    stamps = (time.strftime("%FT%T.000Z", time.gmtime(it)) for it in (now - 3600, now))
    landed, waiting = (json.dumps({"time": it, "outcome": "answered"}) + "\n" for it in stamps)
    spool.parent.mkdir(), spool.write_text(landed + waiting)
    (rotated := nodes.folder / "log.1").write_text(landed)
    os.utime(rotated, (now - 3600, now - 3600))
    nodes.router("--request-log", log, "--data", spool.parent)
    eventually(lambda: not spool.exists(), "the copies to go")
    assert log.read_text() == waiting


def test_the_spool_is_not_taken_for_a_rotation_of_a_log_beside_it(nodes):
    (data := nodes.folder / "own").mkdir()
    (spool := data / "unlogged.jsonl").write_text(line := '{"outcome":"answered"}\n')
    shutil.copy(spool, data / "unlogged.next")
    nodes.router("--request-log", data / "unlogged", "--data", data)
    eventually(lambda: not spool.exists(), "the copy to go")
    assert (data / "unlogged").read_text() == line


def test_lines_that_a_slow_pipe_has_taken_are_not_written_again_after_a_stop(nodes):
    os.mkfifo(log := nodes.folder / "log")
    users = [f"{it:04}" * 250 for it in range(200)]
    with open(os.open(log, os.O_RDONLY | os.O_NONBLOCK), "rb", buffering=0) as pipe:
        router, _ = nodes.router("--request-log", log), nodes.worker("--speed", 100)
        nodes.ready()
        assert {ask(router, [1], max_tokens=1, user=it).status for it in users} == {200}
        piped = b"".join(eventually(lambda: pipe.read(40_000), "lines") for _ in range(2))
        router.stop()
        piped += pipe.read()
    log.unlink()
    router.start()
    eventually(lambda: log.exists() and log.read_bytes(), "the other lines")
    router.stop()
    logged = [json.loads(it)["user"][:4] for it in (piped + log.read_bytes()).splitlines()]
    assert sorted(logged) == [it[:4] for it in users]


def test_lines_that_come_while_the_spool_is_restored_are_spooled_too(nodes, pool):
    log, spool = nodes.folder / "log", nodes.folder / "own" / "unlogged.jsonl"
    spool.parent.mkdir()
    os.mkfifo(spool)
    router, worker = nodes.router("--request-log", log, "--data", spool.parent), nodes.worker()
    nodes.ready()
    with open(spool, "w") as slow:
        # They must be open already, since no new request is taken while neither disk can be used.
        with worker.paused():
            answers = [pool.submit(ask, router, [1], max_tokens=1) for _ in range(3)]
            eventually(lambda: metric(router, "requests_in_flight") == 3, "the requests")
            log.unlink(), log.symlink_to("gone/log")
        assert {it.result().status for it in answers} == {200}
        spool.unlink()
        slow.write('{"outcome":"answered"}\n')
    eventually(lambda: spool.exists() and spool.read_text().count("answered") == 4, "copies")
    router.kill(), log.unlink(), router.start()
    eventually(lambda: not spool.exists(), "the copies to go")
    assert log.read_text().count('"answered"') == 4
