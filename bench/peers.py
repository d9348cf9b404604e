"""Installs other routers and caches from their registries, under target/peers."""

import shutil
import subprocess
import sys
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent / "target/peers"
DYNAMO_NEEDS = "aiohttp pyyaml prometheus_client msgspec pyzmq typing_extensions orjson packaging"
# The arguments of each `pip install` that an environment needs.
PYTHON_PEERS = {
    "sglang-router": ["sglang-router==0.3.2"],
    "smg": ["smg==1.13.0"],
    "vllm-router": ["vllm-router==0.1.17"],
    "vllm-router-0.2": ["vllm-router==0.2.0"],
    # Its full dependencies include whole engines.
    "dynamo": [f"ai-dynamo-runtime==1.6.1 {DYNAMO_NEEDS}", "--no-deps ai-dynamo==1.6.1"],
    "mooncake": ["mooncake-transfer-engine-non-cuda==0.3.13.post1"],
    "lmcache": ["--no-deps lmcache==0.5.7.post1"],
    "hub": ["huggingface_hub"],
    "uv": ["uv"],
}
DEBIAN_PEERS = {
    "nginx": ("nginx", "usr/sbin/nginx"),
    "etcd": ("etcd-server", "usr/bin/etcd"),
    "redis-server": ("redis-server redis-tools", "usr/bin/redis-server"),
}
DEBIAN_LIBRARIES = {
    "mooncake": "libibverbs1 libnl-3-200 libnl-route-3-200",
    "redis": "libatomic1 libjemalloc2 liblzf1",
}


def python(name: str) -> Path:
    """The interpreter of an environment that holds one of PYTHON_PEERS."""
    folder, wanted = FOLDER / name, str(PYTHON_PEERS[name])
    stamp = folder / "installed"
    if not stamp.exists() or stamp.read_text() != wanted:
        print(f"Installing {name}", file=sys.stderr)
        subprocess.run([sys.executable, "-m", "venv", "--clear", folder], check=True)
        pip = [str(folder / "bin/pip"), "install", "--quiet", "--disable-pip-version-check"]
        for arguments in PYTHON_PEERS[name]:
            subprocess.run(pip + arguments.split(), check=True)
        stamp.write_text(wanted)
    return folder / "bin/python"


def program(name: str) -> Path:
    """One of DEBIAN_PEERS: from the PATH, or else unpacked from its package without installing."""
    if found := shutil.which(name):
        return Path(found)
    package, path = DEBIAN_PEERS[name]
    folder = FOLDER / name
    if not (folder / path).exists():
        unpack(package, folder)
    return folder / path


def libraries(name: str) -> str:
    """An LD_LIBRARY_PATH with one set of DEBIAN_LIBRARIES."""
    folder = FOLDER / f"{name}-libraries"
    if not (folder / "usr").exists():
        unpack(DEBIAN_LIBRARIES[name], folder)
    return ":".join(map(str, folder.glob("**/lib/*-linux-gnu")))


def unpack(packages: str, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["apt-get", "download", "-qq", *packages.split()], cwd=folder, check=True)
    for package in folder.glob("*.deb"):
        subprocess.run(["dpkg", "--extract", package, folder], check=True)


def tokenizer(model: str) -> Path:
    """A folder with a Hugging Face model's tokeniser and settings, but not its weights."""
    folder = FOLDER / "models" / model.split("/")[1]
    if not (folder / "tokenizer.json").exists():
        download = [str(python("hub").with_name("hf")), "download", "--quiet", model]
        files = ["config.json", "generation_config.json", "tokenizer_config.json", "tokenizer.json"]
        subprocess.run([*download, *files, "--local-dir", folder], check=True, stdout=sys.stderr)
    return folder
