"""One file for `up` or a node, with `--config`."""

import json
import os
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from cluster import Node, binary, eventually, up
from fleet import ask, repeating


def run(*argv, **variables):
    argv, env = [binary(), *map(str, argv)], {**os.environ, **variables}
    return subprocess.run(argv, capture_output=True, text=True, timeout=60, env=env)


def value(node, flag):
    """The last that its command line gives."""
    words = [word for it in node.argv for word in it.split("=", 1)]
    return words[len(words) - words[::-1].index(flag)]


def listing(*engines):
    return f"engines = {json.dumps([f'http://{it.address}' for it in engines])}\n"


def live_ports(router):
    nodes = router.call("/status").json()["nodes"]
    return {it["name"].rsplit("-", 1)[1] for it in nodes if it["state"] == "live"}


def ports(*engines):
    return {it.address.rsplit(":", 1)[1] for it in engines}


def test_a_flag_wins_over_a_variable_and_both_over_the_file(tmp_path, monkeypatch):
    file = tmp_path / "quillpath.toml"
    file.write_text("""\ufeff
        profile = "light"
        routers = 2
        workers = 5
        stores = 3
        speed = 2.5
        test-hooks = true
        store-bytes = "1GB"
        model-alias = ["a=stand-in", "b=stand-in"]
        [router]
        request-log = "requests.log"
        drain-s = 7
        memo-mib = 40
        request-mib = 400
    """)
    for name, text in {"CONFIG": file, "WORKERS": 3, "STORES": 1, "DRAIN_S": 9}.items():
        monkeypatch.setenv(f"QUILLPATH_{name}", str(text))
    with up("--workers=2", "--store-blocks=9000", "--router-arg=--memo-mib=50") as cluster:
        assert [len(it) for it in (cluster.routers, cluster.workers, cluster.stores)] == [2, 2, 1]
        router, worker = cluster.routers[0], cluster.workers[0]
        assert value(worker, "--speed") == "2.5" and "--test-hooks" in worker.argv
        assert value(cluster.stores[0], "--store-blocks") == "9000"
        flags = ["--drain-s", "--memo-mib", "--request-mib"]
        assert [value(router, it) for it in flags] == ["9", "50", "400"]
        assert ask(router, [1], model="b").status == 200
        assert len((tmp_path / "requests.log").read_text().splitlines()) == 1


def test_nodes_of_every_role_share_a_file(nodes, tmp_path):
    file = tmp_path / "nodes.toml"
    file.write_text("""
        log-format = "json"
        router.model-alias = "other=stand-in"
        worker.test-hooks = true
        store.store-blocks = 1_000
    """)
    router, worker, _ = (it("--config", file) for it in (nodes.router, nodes.worker, nodes.store))
    nodes.ready()
    assert ask(router, [1], model="other").status == 200
    worker.call("/test/spill", {})
    assert all(it.says("{") and json.loads(it.log().splitlines()[0]) for it in nodes.nodes)


@pytest.mark.parametrize(
    ("text", "line", "words"),
    [
        ("store_blocks = 5", 3, "--store-blocks"),
        ("workers = 'many'", 3, "'many'"),
        ("workers = -1", 3, "'-1'"),
        ("workers = [1, 2]", 3, "one value"),
        ("workers = 1\nworkers = 2", 4, "duplicate"),
        ("test-hooks = 'no'", 3, "true or false"),
        ("model = true", 3, "text or a number"),
        ("engines = [\n'http://a',\n'b:1',\n]", 5, "'b:1'"),
        ("engine-owner = sk-secret", 3, "quote"),
        ("tenants = '~/tenants.toml'", 3, "~"),
        ("config = 'other.toml'", 3, "no flag --config"),
        ("store-blocks = 5\nstore-bytes = '1GB'", 3, "cannot be used with"),
        ("[routers]\ndrain-s = 1", 3, "[router]"),
        ("[router]\ntls-crt = 'a'", 4, "--tls-cert"),
        ("[worker]\nspeed = 2", 4, "above the tables"),
    ],
)
def test_a_mistake_names_its_line_and_starts_nothing(tmp_path, text, line, words):
    file = tmp_path / "quillpath.toml"
    file.write_text(f"# A cluster\r\ndir = 'cluster'\r\n{text}\r\n")
    for command in (["check", "up"], ["up"]):
        ended = run(*command, "--config", file)
        assert ended.returncode and f"{file}, line {line}" in ended.stderr, ended.stderr
        assert words in ended.stderr and "sk-secret" not in ended.stderr, ended.stderr
    assert not (tmp_path / "cluster").exists()


def test_check_covers_the_flags_that_up_would_give_its_nodes(tmp_path):
    file = tmp_path / "quillpath.toml"
    for text, words in [
        ("", ""),
        ("tenants = 'absent.toml'", str(tmp_path / "absent.toml")),
        ("router.tls-cert = 'a.pem'", "--tls-key"),
        ("engines = ['http://a', 'http://a/v1']", "twice"),
    ]:
        file.write_text(f"dir = 'cluster'\n{text}")
        ended = run("check", "up", "--config", file)
        assert bool(ended.returncode) == bool(words) and words in ended.stderr, ended.stderr
    assert not (tmp_path / "cluster").exists()


def test_check_prints_what_the_file_adds_but_no_key(tmp_path):
    file = tmp_path / "quillpath.toml"
    text = "dir='c'\nrouters=2\nengines='http://a'\nweights-version=1.10\nengine-owner='sk-1'"
    file.write_text(text)
    assert run("check", "up", "--config", file, "--routers=1").stdout.splitlines()[:-1] == [
        f"--dir={tmp_path}/c",
        "--engines=http://a",
        "--weights-version=1.10",
        "--engine-owner=...",
    ]


@contextmanager
def of_bridge(nodes, file):
    router, bridge = nodes.router(), nodes.node("bridge", [], ["--config", file])
    yield router, bridge.log


@contextmanager
def of_up(nodes, file):
    folder, log = file.parent / "cluster", file.parent / "up.log"
    argv = [binary(), "up", "--config", file, "--dir", folder, "--port=0"]
    with log.open("w") as errors, subprocess.Popen(argv, stderr=errors) as process:
        try:
            eventually((folder / "cluster.json").exists, "up", 120)
            entry = json.loads((folder / "cluster.json").read_text())["nodes"][0]
            yield (
                Node(**{it: entry[it] for it in Node.__annotations__ if it in entry}),
                log.read_text,
            )
        finally:
            process.terminate()


@pytest.mark.parametrize("start", [of_bridge, of_up])
def test_engines_follow_the_file_and_a_broken_edit_changes_nothing(nodes, tmp_path, start):
    first, second, third = (nodes.engine() for _ in range(3))
    file = tmp_path / "quillpath.toml"

    def describe(*engines):
        """Each has its own endpoints for events, which go by its place in the list."""
        events = ",".join(f"tcp://{it.events}" for it in engines)
        replay = ",".join(f"tcp://{it.replay}" for it in engines)
        return listing(*engines) + f"[bridge]\nengine-events='{events}'\nengine-replay='{replay}'"

    file.write_text(describe(first))
    with start(nodes, file) as (router, log):
        eventually(lambda: ask(router, [1]).status == 200, "an answer")
        answers = []
        with repeating(lambda: answers.append(ask(router, [1, 2], stream=True, max_tokens=8))):
            file.write_text(describe(second, first))
            eventually(lambda: live_ports(router) == ports(first, second), "the second engine")
            for text, words in [
                ("", "keeping the last good"),
                (listing(third) + "sped = 2", "line 2"),
                (describe(third, third), "twice"),
                (listing(first, second) + describe(second, first).split("\n", 1)[1], "endpoints"),
            ]:
                file.write_text(text)
                eventually(lambda it=words: it in log(), words)
                assert live_ports(router) == ports(first, second)
            file.write_text("log-format = 'json'\n" + describe(second, third))
            eventually(lambda: live_ports(router) == ports(second, third), "the exchange")
            eventually(lambda: "log-format needs a restart" in log(), "the warning")
        assert answers and all(it.is_whole for it in answers)


@pytest.mark.parametrize("start", [of_bridge, of_up])
def test_no_engine_joins_under_a_version_that_the_file_no_longer_has(nodes, tmp_path, start):
    old, new = nodes.engine(), nodes.engine(weights="new")
    file = tmp_path / "quillpath.toml"
    file.symlink_to("..data/quillpath.toml")

    def mount(text):
        """As the kubelet replaces a ConfigMap's files."""
        folder = Path(tempfile.mkdtemp(dir=tmp_path))
        (folder / file.name).write_text(text)
        (tmp_path / "..next").symlink_to(folder)
        (tmp_path / "..next").replace(tmp_path / "..data")

    mount(listing(old) + "weights-version = 'v1'")
    with start(nodes, file) as (router, log):
        eventually(lambda: ask(router, [1]).status == 200, "an answer")
        mount(listing(new) + "weights-version = 'v2'")
        eventually(lambda: "weights-version needs a restart" in log(), "the edit to be judged")
        assert "keeping the last good" in log()
        mount(listing(old, new) + "weights-version = 'v1'")
        eventually(lambda: live_ports(router) == ports(old, new), "an edit of the engines alone")
