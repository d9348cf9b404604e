"""Starts real clusters with `quillpath up`, for the tests and the benchmarks."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parent.parent
T = TypeVar("T")


def binary() -> str:
    """The program to run: $QUILLPATH_BIN, or else the release build."""
    path = Path(os.environ.get("QUILLPATH_BIN", ROOT / "target/release/quillpath")).resolve()
    if not path.is_file():
        raise FileNotFoundError(f"no {path}: run `cargo build --release` or set QUILLPATH_BIN")
    return str(path)


def eventually(attempt: Callable[[], T | None], what: str, seconds: float = 30) -> T:
    """Repeats `attempt` until its result is true."""
    deadline = time.monotonic() + seconds
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.05)
    return result


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str

    def json(self) -> Any:
        return json.loads(self.text)


def request(url: str, body: Any = None, headers: Mapping[str, str] | None = None) -> Response:
    """GETs, or POSTs a `body` given as bytes or as JSON. No status raises an error."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    parts = urlsplit(url)
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=120)) as connection:
        headers = {"content-type": "application/json", **(headers or {})}
        connection.request("GET" if body is None else "POST", parts.path, body, headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read().decode())


@dataclass
class Node:
    """An entry of cluster.json."""

    role: str
    name: str
    pid: int
    argv: list[str]
    admin: str
    url: str = ""
    data: str = ""

    def call(self, path: str, body: Any = None) -> Response:
        """Calls the admin API, which must succeed."""
        response = request(self.admin + path, body)
        if response.status >= 300:
            raise RuntimeError(f"{self.name} answered {path} with {response}")
        return response

    def holders(self, tenant: str, prompt: Any, **fields: Any) -> list[dict[str, Any]]:
        body = {"tenant": tenant, "prompt": prompt, **fields}
        return list(self.call("/explain", body).json()["holders"])


@dataclass
class Cluster:
    folder: Path
    nodes: list[Node]
    launcher: subprocess.Popen[bytes] | None = None

    def __getitem__(self, name: str) -> Node:
        return next(node for node in self.nodes if node.name == name)

    @property
    def routers(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "router"]

    @property
    def workers(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "worker"]

    @property
    def stores(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "store"]


@contextlib.contextmanager
def up(
    *flags: object,
    tenants: Mapping[str, str] | None = None,
    program: str | None = None,
    unpack: Path | None = None,
    parent: str | None = None,
) -> Iterator[Cluster]:
    """Runs a cluster on free ports in a temporary folder, which starts as the archive `unpack`.

    `tenants` maps names to keys, and `parent` is where the folder is made.
    """
    with tempfile.TemporaryDirectory(prefix="quillpath-", dir=parent) as name:
        folder = Path(name)
        if unpack:
            shutil.unpack_archive(unpack, folder)
        argv = [program or binary(), "up", "--dir", name, "--port", "0", *map(str, flags)]
        if tenants:
            entries = (f'[tenants.{name}]\nkeys = ["{key}"]\n' for name, key in tenants.items())
            (folder / "tenants.toml").write_text("".join(entries))
            argv += ["--tenants", str(folder / "tenants.toml")]
        manifest = folder / "cluster.json"
        with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as process:
            try:
                eventually(lambda: manifest.exists() or process.poll() is not None, "up", 300)
                if process.returncode is not None:
                    raise subprocess.CalledProcessError(process.returncode, argv)
                nodes = [
                    Node(**{key: node[key] for key in Node.__annotations__ if key in node})
                    for node in json.loads(manifest.read_text())["nodes"]
                ]
                yield Cluster(folder, nodes, process)
            finally:
                process.terminate()
