"""`quillpath up`: what it starts, what it refuses, and what it leaves behind."""

import contextlib
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest
from clients import complete, expected, prompt_of, quillpath, sources, text_of
from cluster import binary, eventually, request, up
from fleet import promise

SMALL = ["--profile", "light", "--workers", 2, "--store-blocks", 10_000]


def command(folder, *flags):
    return [binary(), "up", "--dir", str(folder), "--port", "0", *map(str, [*SMALL, *flags])]


def refusal(argv, **options):
    ended = subprocess.run(argv, capture_output=True, text=True, timeout=60, **options)
    assert ended.returncode != 0
    return ended.stderr


@contextlib.contextmanager
def launched(argv, **options):
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def nodes_in(folder):
    manifest = Path(folder) / "cluster.json"
    eventually(manifest.exists, manifest, 60)
    return json.loads(manifest.read_text())["nodes"]


def is_running(pid):
    with contextlib.suppress(OSError):
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
    return False


def is_ready(admin):
    with contextlib.suppress(OSError):
        return request(f"{admin}/ready").status == 200
    return False


def test_every_router_credits_every_node_as_soon_as_the_cluster_is_listed():
    with up(*SMALL, "--routers", 2, "--stores", 2) as cluster:
        for router in cluster.routers:
            known = router.call("/status").json()["nodes"]
            credited = {node["name"] for node in known if node["credited"]}
            assert credited == {"worker-0", "worker-1", "store-0", "store-1"}


def test_secrets_are_private_and_lasting_and_only_workers_get_the_block_secret(tmp_path):
    seen = []
    for _ in range(2):
        with launched(command(tmp_path)):
            for node in nodes_in(tmp_path):
                assert ("--block-secret-file" in node["argv"]) == (node["role"] == "worker")
        files = [tmp_path / "cluster.secret", tmp_path / "block.secret"]
        assert [file.stat().st_mode & 0o777 for file in files] == [0o600, 0o600]
        seen.append([file.read_text() for file in files])
    assert seen[0] == seen[1] and seen[0][0] != seen[0][1]


def test_a_second_copy_of_a_node_says_only_that_it_cannot_bind():
    with up("--workers", 1, "--stores", 0, "--profile", "light") as cluster:
        for _ in range(10):
            said = subprocess.run(cluster.workers[0].argv, capture_output=True, text=True).stderr
            assert "cannot bind" in said and "is gone" not in said


def test_a_dead_node_stays_down_until_its_argv_is_run_from_any_folder(tmp_path):
    (tmp_path / "tenants.toml").write_text('[tenants.acme]\nkeys = ["sk-acme-1"]\n')
    relative = command("cluster", "--workers", 1, "--tenants", "tenants.toml")
    with launched(relative, cwd=tmp_path) as launcher, contextlib.ExitStack() as restarted:
        for node in nodes_in(tmp_path / "cluster"):
            os.kill(node["pid"], signal.SIGKILL)
            eventually(lambda n=node: not Path(f"/proc/{n['pid']}").exists(), "it to be reaped")
            assert not is_ready(node["admin"]) and launcher.poll() is None
            restarted.enter_context(launched(node["argv"], cwd="/"))
            eventually(lambda n=node: is_ready(n["admin"]), node["name"])


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_node_outlives_up_even_a_paused_one(tmp_path, ending):
    with launched(command(tmp_path)) as launcher:
        pids = [node["pid"] for node in nodes_in(tmp_path)]
        os.kill(pids[-1], signal.SIGSTOP)
        launcher.send_signal(ending)
        assert launcher.wait(30) == (-ending if ending == signal.SIGKILL else 0)
        eventually(lambda: not any(map(is_running, pids)), "the nodes to end", 10)


def test_a_node_that_cannot_start_is_quoted_and_takes_the_others_with_it(tmp_path):
    (tmp_path / "stores").mkdir()
    (tmp_path / "stores/store-0").write_text("a file where the store's folder belongs")
    message = refusal(command(tmp_path))
    assert "store-0 ended while starting" in message and "stores/store-0" in message
    assert not (tmp_path / "cluster.json").exists()
    assert str(tmp_path) not in subprocess.check_output(["ps", "-eww", "-o", "args"], text=True)


@pytest.mark.parametrize(
    ("flags", "cause"),
    [
        (["--speed", "0"], "--speed"),
        (["--speed", "1e38"], "--speed"),
        (["--profile", "heavy"], "--profile"),
        (["--tenants", "broken.toml"], "line 2"),
        (["--tenants", "missing.toml"], "missing.toml"),
        (["--tokenizer", "nowhere"], "nowhere"),
        (["--store-blocks", 10**14], "cannot fit"),
        (["--routers", 0], "--join"),
        (["--port-range", "9000-9001"], "--port-range"),
        (["--worker-arg=--no-such-flag"], "--no-such-flag"),
    ],
)
def test_a_bad_flag_is_named_before_any_node_starts(tmp_path, flags, cause):
    (tmp_path / "broken.toml").write_text("[tenants.acme]\nkeys = sk-acme-1\n")
    assert cause in refusal(command(tmp_path, *flags), cwd=tmp_path)
    assert not list(tmp_path.glob("logs/*"))


def test_a_busy_port_or_folder_is_named(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        assert f"port {port} is in use" in refusal(command(tmp_path, "--port", port))
    with launched(command(tmp_path)):
        nodes = nodes_in(tmp_path)
        assert "another `quillpath up`" in refusal(command(tmp_path))
        assert nodes_in(tmp_path) == nodes


def test_a_port_that_another_up_picked_is_refused_while_its_node_is_down(tmp_path):
    with launched(command(tmp_path / "first")):
        node = nodes_in(tmp_path / "first")[-1]
        os.kill(node["pid"], signal.SIGKILL)
        eventually(lambda: not Path(f"/proc/{node['pid']}").exists(), "it to be reaped")
        port = urlsplit(node["admin"]).port
        # The range is too small, so that the second starts no node either way.
        message = refusal(command(tmp_path / "second", "--port", port, "--port-range", "9000-9001"))
    promise(f"port {port} is in use" in message, message)


def test_the_limit_on_open_files_is_raised_or_else_named(tmp_path):
    limited = ["sh", "-c", 'ulimit $0 && exec "$@"']
    assert "ulimit -n" in refusal([*limited, "-n 200", *command(tmp_path)])
    with launched([*limited, "-Sn 16", *command(tmp_path)]):
        assert len(nodes_in(tmp_path)) == 4


def test_variables_stand_in_for_flags_and_flags_win(tmp_path):
    variables = {"QUILLPATH_STORES": "0", "QUILLPATH_WORKERS": "9", "QUILLPATH_TEST_HOOKS": "1"}
    variables["QUILLPATH_TENANTS"] = ""
    with launched(command(tmp_path), env=os.environ | variables | {"QUILLPATH_LOG_FORMAT": "json"}):
        nodes = nodes_in(tmp_path)
    assert [node["role"] for node in nodes] == ["router", "worker", "worker"]
    assert "--test-hooks" in nodes[1]["argv"]
    lines = Path(nodes[0]["log"]).read_text().splitlines()
    assert lines and all("level" in json.loads(line) for line in lines)


def test_a_flag_wins_over_the_variable_of_a_flag_that_it_excludes(cluster):
    admin = cluster.routers[1].admin
    one = quillpath("status", "--json", "--admin", admin, DIR=cluster.folder)
    both = quillpath("status", "--json", "--dir", cluster.folder, ADMIN=admin)
    names = [[json.loads(line)["name"] for line in run.stdout.splitlines()] for run in (one, both)]
    assert names == [["router-1"], ["router-0", "router-1"]]


def test_clusters_started_at_once_share_no_port_and_use_no_ephemeral_one(tmp_path):
    folders = [tmp_path / str(number) for number in range(4)]
    with contextlib.ExitStack() as running:
        for folder in folders:
            running.enter_context(launched(command(folder)))
        nodes = [node for folder in folders for node in nodes_in(folder)]
    ports = [urlsplit(url).port for n in nodes for url in (n["admin"], f"//{n['address']}")]
    ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    assert len(set(ports)) == len(ports) and max(ports) < ephemeral


@pytest.mark.patient
def test_hosts_join_into_one_cluster():
    def host(address, *flags):
        return up(*SMALL, "--advertise", address, "--port-range", "12000-15999", *flags, **keys)

    keys = {"tenants": {"acme": "sk-acme-1"}}
    with host("127.0.0.2", "--workers", 0) as first:
        joining = ["--stores", 0, "--join", nodes_in(first.folder)[0]["address"]]
        joining += ["--cluster-secret-file", first.folder / "cluster.secret"]
        joining += ["--block-secret-file", first.folder / "block.secret"]
        with host("127.0.0.3", "--routers", 0, *joining), host("127.0.0.4", *joining) as third:
            routers = first.routers + third.routers
            names = {f"127.0.0.{host}-worker-{number}" for host in (3, 4) for number in (0, 1)}
            names.add("127.0.0.2-store-0")

            def credited(router):
                return {n["name"] for n in router.call("/status").json()["nodes"] if n["credited"]}

            eventually(lambda: all(credited(router) == names for router in routers), "all nodes")
            prompt = prompt_of("hosts", 2000)
            assert text_of(complete(routers[0], prompt)) == expected(prompt)
            eventually(lambda: routers[1].holders("acme", prompt), "the other router to hear")
            assert sources(complete(routers[1], prompt))["computed"] <= 16


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl")
def test_tls_reaches_every_node_through_variables(tmp_path, monkeypatch):
    cert, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=quillpath -days 1"
    make += " -addext subjectAltName=DNS:quillpath,IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    subprocess.run([*make.split(), "-out", cert, "-keyout", key], check=True)
    files = {"TLS_CERT": cert, "TLS_KEY": key}
    files |= {"CLUSTER_TLS_CERT": cert, "CLUSTER_TLS_KEY": key, "CLUSTER_TLS_CA": cert}
    for name, file in files.items():
        monkeypatch.setenv(f"QUILLPATH_{name}", str(file))
    with up(*SMALL) as cluster:
        url, body = f"{cluster.routers[0].url}/v1/completions", b'{"prompt": [1, 2, 3]}'
        with urlopen(url, body, context=ssl.create_default_context(cafile=cert)) as response:
            assert json.load(response)["choices"][0]["text"] == expected(
                [1, 2, 3], tenant="default"
            )
        assert "TLS" in quillpath("load", "--cluster", cluster.folder).stderr
