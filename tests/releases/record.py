"""Records what a release leaves in a cluster's folder, for test_upgrade.py.

Run it with that release's binary as QUILLPATH_BIN, and with the rigs in its source folder, OLD:

    PYTHONPATH=OLD/bench:OLD/tests .venv/bin/python tests/releases/record.py KIND ARCHIVE

KIND is `tenants`, `keyless`, `edits`, `engine`, `history` or `cells`. The last two need 0.2.0.
For `engine`, give 0.2.0 the fake_vllm.py of c50942ea, whose blocks' names fit any machine.
From 0.3.0 on, record `tenants` with each release, and add it to `STAMPED` in test_upgrade.py.
"""

import hashlib
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from clients import KEYS, complete, prompt_of, quillpath, text_of
from cluster import ROOT, eventually, up
from fleet import Fleet, ask, metric, status_of
from live.fleet import free_port
from tenancy import cached, list_keys, send, takes, tenant

FLAGS = ["--workers", 1, "--stores", 2, "--store-blocks", 10_000, "--profile", "light"]
TRUNK = list(range(6 * 1024))
# Whole chunks on both stores, a branch within a chunk, and another tenant with a salt.
REQUESTS = [
    (TRUNK, {}),
    (TRUNK[:1504] + [7] * 320, {}),
    (TRUNK[:480], {"tenant": "globex", "cache_salt": "pepper"}),
]
# What tenants sent before and after they were edited, purged or handed over.
BEFORE, AFTER = prompt_of("before", 1024), prompt_of("after", 1024)
CELL_PROMPTS = [prompt_of(f"cell {it}", 1024) for it in range(8)]
LIMIT = "requests_per_minute = 3"
SECRETS = ["cluster.secret", "block.secret"]
# Sixteen of the fake engine's blocks.
ENGINE_PROMPT = list(range(300, 2400))


def pack(folder, archive):
    with tarfile.open(archive, "w:gz") as tar:
        for path in sorted(folder.iterdir()):
            folders = ("router", "store", "bridge", "backup", "home")
            is_state = path.is_dir() and path.name.startswith(folders)
            if is_state or path.name in SECRETS or path.suffix in (".toml", ".id"):
                tar.add(path, path.name)


def stop_and_pack(cluster, archive):
    """One store ends cleanly. The other is killed, which leaves its blocks in its log."""
    time.sleep(2)
    for store, ending in zip(cluster.stores, [signal.SIGKILL, signal.SIGTERM], strict=True):
        os.kill(store.pid, ending)
        time.sleep(2)
    pack(cluster.folder, archive)


def purge(cluster, name, *flags):
    assert quillpath("purge", name, *flags, "--dir", cluster.folder).returncode == 0


def tenants(archive):
    with up(*FLAGS, tenants=KEYS) as cluster:
        if (cluster.folder / "routers").exists():
            # Its blocks are then found only with what the ledger says of that.
            purge(cluster, "globex")
        for prompt, fields in REQUESTS:
            text_of(complete(cluster.routers[0], prompt, **fields))
        stop_and_pack(cluster, archive)


def keyless(archive):
    with up(*FLAGS) as cluster:
        router = cluster.routers[0]
        cached(router, "purged", BEFORE)
        purge(cluster, hashlib.sha256(b"purged").hexdigest()[:16])
        cached(router, "plain", AFTER), cached(router, "purged", AFTER)
        assert ask(router, AFTER, max_tokens=1).status == 200
        stop_and_pack(cluster, archive)


def edits(archive):
    """The second store is down for the edits, and so still has what they erased."""
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder)) as nodes:
        keys = {it: [f"{it}-1"] for it in ["rotated", "purged", "handed", "back", "shut", "idle"]}
        list_keys(nodes, **keys)
        router, late, _ = nodes.router(), nodes.store(), nodes.worker()
        nodes.ready()
        for name in keys.keys() - {"idle"}:
            cached(router, f"{name}-1", BEFORE)
        eventually(lambda: metric(late, "store_blocks ") == 5 * 64, "the first blocks")
        late.stop()
        store = nodes.store()
        nodes.ready()
        assert quillpath("purge", "purged", "--admin", router.admin).returncode == 0
        rest = {it: keys[it] for it in ["purged", "shut", "idle"]}
        list_keys(nodes, **rest, rotated=["rotated-1", "rotated-2"])
        time.sleep(12)
        keys |= {"rotated": ["rotated-2"], "handed": ["handed-2"]}
        list_keys(nodes, **keys)
        time.sleep(2)
        for name in keys.keys() - {"idle"}:
            cached(router, keys[name][0], AFTER)
        eventually(lambda: metric(store, "store_blocks ") >= 5 * 64, "the later blocks")
        list_keys(nodes, **keys | {"shut": []})
        time.sleep(2)
        router.stop(), store.stop()
        pack(nodes.folder, archive)


def add_engine(nodes):
    """Starts a fake vLLM with the real plug-in, and its bridge."""
    weights, socket, port = nodes.folder / "weights", nodes.folder / "plugin", free_port()
    weights.mkdir()
    (weights / "model.safetensors").write_text("weights")
    flags = [f"--port={port}", f"--socket={socket}", f"--weights={weights}", "--tokens=4096"]
    argv = [sys.executable, ROOT / "tests/fake_vllm.py", "--name=engine", *flags]
    nodes.callback(nodes.enter_context(subprocess.Popen(argv)).kill)
    eventually(lambda: status_of(f"http://127.0.0.1:{port}/health") == 200, "the engine")
    flags = [f"--engine=http://127.0.0.1:{port}", f"--engine-socket={socket}"]
    bridge = nodes.node("bridge", [*flags, "--block-secret-file", nodes.block_secret], [])
    nodes.ready()
    eventually(lambda: metric(bridge, "bridge_moves_blocks"), "the plug-in")


def ask_engine(router, key):
    """The answer is a checksum of the prompt's blocks."""
    answer = send(router, key, ENGINE_PROMPT, 8, model="small", stream=True, logprobs=1)
    assert answer.is_whole, answer
    return answer


def engine(archive):
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder)) as nodes:
        nodes.list_tenants("acme")
        router, store = nodes.router(), nodes.store()
        add_engine(nodes)
        ask_engine(router, KEYS["acme"])
        eventually(lambda: metric(nodes["bridge-0"], "bridge_saved_blocks") == 16, "the blocks")
        time.sleep(2)
        router.stop(), store.stop()
        pack(nodes.folder, archive)


def history(archive):
    """Nodes started by hand, under two secrets in turn. `before.toml` lags behind every command.

    The first store is down for those of the second secret, and `backup` is of that store. The first
    router is killed with three lines in its spool. The second has its default folder in `home`.
    """
    with tempfile.TemporaryDirectory() as folder, Fleet(Path(folder)) as nodes:
        secret, home = nodes.folder / "cluster.secret", nodes.folder / "home"
        os.environ |= {"QUILLPATH_CLUSTER_SECRET_FILE": str(secret), "XDG_STATE_HOME": str(home)}
        secret.write_text("the secret that this cluster had first")
        names = ["kept", "purged", "removed", "back", "rotated", "former"]
        nodes.list_tenants(*names, limited=LIMIT)
        shutil.copy(nodes.tenants, nodes.folder / "before.toml")
        router, late, _ = nodes.router(), nodes.store(), nodes.worker()
        nodes.ready()
        quillpath("purge", "kept", "--admin", router.admin).check_returncode()
        tenant(nodes, "remove", names.pop(), "--admin", router.admin)

        [node.stop() for node in nodes.nodes]
        secret.write_text("the secret that this cluster has now")
        [node.start() for node in nodes.nodes]
        flags = ["--http", nodes.address(), "--tenants", nodes.tenants, "--join", router.listen]
        second = nodes.node("router", flags, [])
        nodes.ready()
        keys = {it: f"sk-{it}-1" for it in names}
        [cached(router, key, BEFORE) for key in keys.values()]
        eventually(lambda: metric(late, "store_blocks ") == 5 * 64, "the first blocks")
        late.stop()
        backup = ["--data", late.data, "--to", nodes.folder / "backup"]
        quillpath("store", "backup", *backup).check_returncode()

        store = nodes.store()
        nodes.ready()
        # From c50942ea on, these exit with 1 for want of the first store.
        quillpath("purge", "purged", "--admin", router.admin)
        for name in ["removed", "back"]:
            quillpath("tenant", "remove", name, "--tenants", nodes.tenants, "--admin", router.admin)
            del keys[name]
        nodes.list_tenants(*keys, limited=LIMIT)
        # Workers hold blocks back for a store that may be restarting.
        time.sleep(12)
        keys["back"] = tenant(nodes, "add", "back")
        keys["rotated"] = tenant(nodes, "rotate", "rotated")
        eventually(lambda: takes(router, keys["rotated"]), "the new keys")
        [cached(router, key, AFTER) for key in keys.values()]
        eventually(lambda: metric(store, "store_blocks ") >= 4 * 64, "the later blocks")

        nodes.bridge(nodes.engine(owner="llamacpp", model="one"))
        nodes.bridge(nodes.engine(model="two"), "--weights-version", "v1")
        nodes.bridge(nodes.engine(model="two"), "--weights-version", "v2", "--session-percent", 0)
        nodes.ready()
        eventually(lambda: send(router, keys["kept"], BEFORE, model="one").status == 200, "a claim")
        quillpath("share", "v2=30", "--model", "two", "--admin", router.admin)
        assert "v2: 30%" in quillpath("share", "--model", "two", "--admin", router.admin).stdout

        log = nodes.folder / "router-0.requests"
        log.unlink(), log.symlink_to("gone/log")
        assert {send(router, "sk-limited-1", [1], model="stand-in").status for _ in "abc"} == {200}
        time.sleep(3)
        [node.stop() for node in nodes.of("bridge")]
        router.kill(), second.stop(), store.stop()
        pack(nodes.folder, archive)


def cells(archive):
    """Each of two cells has blocks, and then the second is drained."""
    with up(*FLAGS, "--stores", 1, "--cells", "a,b", "--cell-ramp-s", 0, tenants=KEYS) as cluster:
        purge(cluster, "globex")
        for prompt in CELL_PROMPTS:
            text_of(complete(cluster.routers[0], prompt, tenant="globex"))
        time.sleep(2)
        assert all(metric(it, "store_blocks ") for it in cluster.stores)
        quillpath("cell", "drain", "b", "--dir", cluster.folder).check_returncode()
        stop_and_pack(cluster, archive)


if __name__ == "__main__":
    kinds = [tenants, keyless, edits, engine, history, cells]
    {it.__name__: it for it in kinds}[sys.argv[1]](sys.argv[2])
