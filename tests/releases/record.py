"""Records what a release leaves in a cluster's folder, for test_upgrade.py.

Run it with that release's binary as QUILLPATH_BIN:

    PYTHONPATH=bench:tests .venv/bin/python tests/releases/record.py KIND ARCHIVE

KIND is `tenants`, `keyless`, `edits` or `engine`.
"""

import hashlib
import os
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
from tenancy import cached, list_keys, send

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
# Sixteen of the fake engine's blocks.
ENGINE_PROMPT = list(range(300, 2400))


def pack(folder, archive):
    with tarfile.open(archive, "w:gz") as tar:
        for path in sorted(folder.iterdir()):
            is_state = path.is_dir() and path.name.startswith(("router", "store"))
            if is_state or path.name in ["cluster.secret", "block.secret", "tenants.toml"]:
                tar.add(path, path.name)


def stop_and_pack(cluster, archive):
    """One store ends cleanly. The other is killed, which leaves its blocks in its log."""
    time.sleep(2)
    for store, ending in zip(cluster.stores, [signal.SIGKILL, signal.SIGTERM], strict=True):
        os.kill(store.pid, ending)
        time.sleep(2)
    pack(cluster.folder, archive)


def purge(cluster, tenant, *flags):
    assert quillpath("purge", tenant, *flags, "--dir", cluster.folder).returncode == 0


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


if __name__ == "__main__":
    {it.__name__: it for it in [tenants, keyless, edits, engine]}[sys.argv[1]](sys.argv[2])
