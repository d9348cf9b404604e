"""What surrounds a node's process: its variables, its folder and whoever reads its log."""

import fcntl
import os
import signal
import subprocess

from clients import expected, prompt_of
from cluster import binary, eventually, request, up
from fleet import ask, live_at, status_of

PROMPT = prompt_of(1, 100)


def test_a_nodes_argv_brings_it_back_with_what_variables_and_relative_paths_meant(
    nodes, tmp_path, monkeypatch
):
    nodes.list_tenants("acme")
    program = binary()
    with monkeypatch.context() as launch:
        launch.chdir(tmp_path)
        launch.setenv("QUILLPATH_REQUEST_LOG", "requests.jsonl")
        launch.setenv("QUILLPATH_LOG_FORMAT", "json")
        flags = ["--workers=1", "--stores=0", "--profile=light", "--router-arg=--tenants"]
        cluster = nodes.enter_context(up(*flags, "--router-arg=tenants.toml", program=program))
    router = cluster.routers[0]
    os.kill(router.pid, signal.SIGKILL)
    eventually(lambda: status_of(f"{router.admin}/live") is None, "the router to die")

    elsewhere = tmp_path / "elsewhere"
    elsewhere.mkdir()
    with (elsewhere / "log").open("w") as log:
        again = subprocess.Popen(router.argv, cwd=elsewhere, stderr=log)
    nodes.callback(nodes.enter_context(again).kill)
    eventually(lambda: status_of(f"{router.url}/health") == 200, "the router to serve")
    assert ask(router, PROMPT, "acme").text == expected(PROMPT)
    eventually(lambda: "acme" in (tmp_path / "requests.jsonl").read_text(), "the request's line")
    assert (elsewhere / "log").read_text().startswith("{")


def restart_on_a_full_pipe(nodes, node):
    """Returns the end from which the node's output can be read."""
    node.kill()
    reading, writing = os.pipe()
    os.write(writing, b"\n" * fcntl.fcntl(writing, fcntl.F_GETPIPE_SZ))
    node.process = subprocess.Popen(
        [*node.argv, "--expect-model=stand-in=light"], stdout=writing, stderr=writing
    )
    os.close(writing)
    return nodes.enter_context(os.fdopen(reading, "rb", buffering=0))


def overflow_log(router):
    """Each response is a line at the level `debug`."""
    for _ in range(4200):
        request(f"{router.url}/v1/models")


def test_a_router_whose_log_nobody_reads_still_stops(nodes):
    router, _ = nodes.router("--log=debug"), nodes.worker()
    restart_on_a_full_pipe(nodes, router)
    nodes.ready()
    overflow_log(router)
    assert router.stop() == 0


def test_a_router_whose_log_nobody_reads_serves_on_and_then_says_what_it_dropped(nodes):
    nodes.list_tenants("acme", "globex")
    router, doomed, _ = nodes.router("--log=trace"), nodes.worker(), nodes.worker()
    log = restart_on_a_full_pipe(nodes, router)
    nodes.ready()

    doomed.kill()
    eventually(lambda: doomed.name not in live_at(router), "the death to be seen")
    nodes.list_tenants("acme", "initech")
    eventually(lambda: ask(router, PROMPT, "initech").status == 200, "the edit to be seen")
    assert ask(router, PROMPT, "acme").text == expected(PROMPT)

    overflow_log(router)
    os.set_blocking(log.fileno(), False)
    read = bytearray()

    def tells_of_loss():
        read.extend(log.read() or b"")
        return b"were dropped" in read

    eventually(tells_of_loss, "word of the loss")
