"""A router on cores of its own, with what is behind it and a client on the others."""

import ctypes
import json
import os
import signal
import subprocess
import sysconfig
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from select import select
from typing import Any

import peers
from cluster import eventually, found, new_id, request

CORES = sorted(os.sched_getaffinity(0))
# The benchmark has a network namespace to itself, so these are free.
PORT, ADMIN_PORT, LINK_PORT, FIRST_ENGINE_PORT, FIRST_NODE_PORT = 8000, 8001, 8002, 4000, 7000
ENGINES = [f"http://127.0.0.1:{FIRST_ENGINE_PORT + number}" for number in range(24)]


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


def await_page(port: int, path: str, is_ready: Callable[[str], bool] = lambda _: True) -> None:
    def attempt() -> bool:
        with suppress(OSError):
            response = request(f"http://127.0.0.1:{port}{path}")
            return response.status == 200 and is_ready(response.text)
        return False

    eventually(attempt, f"{path} on port {port}")


def read_line(process: Any) -> str:
    if not select([process.stdout], [], [], 30)[0]:
        raise TimeoutError(f"no word from {process.args}")
    return str(process.stdout.readline())


def end(process: subprocess.Popen[str]) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()


class Stage(ExitStack):
    """Leaving the block ends all that was started."""

    def __init__(self, cores: int) -> None:
        super().__init__()
        self.own, self.others = CORES[:cores], CORES[cores:]
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="quillpath-")))
        self.pids: defaultdict[str, list[int]] = defaultdict(list)
        self.certificate, self.corpus = self.folder / "cert.pem", self.folder / "corpus"
        sources = sorted(Path(sysconfig.get_path("stdlib")).glob("*.py"))
        self.corpus.write_text("".join(it.read_text(errors="ignore") for it in sources))

    def spawn(self, role: str, *argv: object, output: int = subprocess.DEVNULL) -> Any:
        cores = ",".join(map(str, self.own if role == "router" else self.others))
        variables = {**os.environ, "HOME": str(self.folder)}
        pinned = ["taskset", "--cpu-list", cores, *map(str, argv)]
        process = subprocess.Popen(
            pinned, stdin=subprocess.PIPE, stdout=output, text=True, env=variables, process_group=0
        )
        self.callback(end, process)
        self.pids[role].append(process.pid)
        return process

    def helper(self, role: str, *flags: object) -> Any:
        return self.spawn(role, os.environ["TOKENS_BENCH"], role, *flags, output=subprocess.PIPE)

    def tls_flags(self) -> list[str]:
        key = self.folder / "key.pem"
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=r"
        command += " -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE"
        files = ["-out", str(self.certificate), "-keyout", str(key)]
        subprocess.run(command.split() + files, check=True, capture_output=True)
        return [f"--tls-cert={self.certificate}", f"--tls-key={key}"]

    def start_router(self, program: str, *flags: str) -> None:
        ports = {"http": PORT, "admin": ADMIN_PORT, "listen": LINK_PORT}
        addresses = [f"--{flag}=127.0.0.1:{port}" for flag, port in ports.items()]
        settings = ["--name=router", "--log=error", "--request-mib=100000", *flags]
        settings += found(self.folder / "router", new_id(), program)
        self.spawn("router", program, "router", *addresses, *settings)
        await_page(ADMIN_PORT, "/metrics")

    def start_workers(self, count: int) -> None:
        read_line(self.helper("workers", f"--router=127.0.0.1:{LINK_PORT}", "--count", count))
        await_page(ADMIN_PORT, "/ready")

    def start_engines(self) -> None:
        half = len(ENGINES) // 2
        for first in (FIRST_ENGINE_PORT, FIRST_ENGINE_PORT + half):
            read_line(self.helper("engines", "--first-port", first, "--count", half))

    def start_nodes(self, program: str, role: str, each_ones_flags: list[list[str]]) -> None:
        for port, flags in enumerate(each_ones_flags, FIRST_NODE_PORT):
            node = [f"--name={role}-{port}", f"--admin=127.0.0.1:{port}", "--listen=127.0.0.1:0"]
            node += [f"--routers=127.0.0.1:{LINK_PORT}", "--log=error"]
            self.spawn(role, program, role, *node, *flags)
        for port, _ in enumerate(each_ones_flags, FIRST_NODE_PORT):
            await_page(port, "/ready")
        await_page(ADMIN_PORT, "/ready")

    def start_bridges(self, program: str) -> None:
        # These engines show no hits, so they need an owner, in releases that know of owners.
        has_owners = b"--engine-owner" in subprocess.check_output([program, "bridge", "--help"])
        flags = ["--trust-template", *["--engine-owner=default"] * has_owners]
        self.start_nodes(program, "bridge", [[f"--engine={it}", *flags] for it in ENGINES])

    def start_stand_ins(self, program: str, count: int) -> None:
        (secret := self.folder / "secret").write_text(os.urandom(32).hex())
        # The speed multiplies the pace of decoding too.
        flags = ["--profile=light", "--speed=50", "--decode-tokens-per-s=1"]
        self.start_nodes(program, "worker", count * [[*flags, f"--block-secret-file={secret}"]])

    def start_smg(self) -> None:
        flags = (
            f"--host=127.0.0.1 --port={PORT} --prometheus-host=127.0.0.1 --log-level=error "
            f"--prometheus-port={ADMIN_PORT} --policy=cache_aware --disable-tokenizer-autoload "
            "--worker-startup-check-interval=1 --worker-urls"
        )
        self.spawn(
            "router", peers.python("smg"), "-m", "smg.launch_router", *flags.split(), *ENGINES
        )
        await_page(PORT, "/workers", lambda it: it.count('"is_healthy":true') == len(ENGINES))

    def router_kb(self) -> float:
        pages = int(Path(f"/proc/{self.pids['router'][0]}/statm").read_text().split()[1])
        return pages * os.sysconf("SC_PAGE_SIZE") / 1000

    def measure(
        self, settle: float, seconds: float, *flags: object, during: str = ""
    ) -> dict[str, Any]:
        """What a client sees in so many `seconds`, once it has run for the time to `settle`."""
        client = self.helper("client", f"--port={PORT}", "--corpus", self.corpus, *flags)

        def mark() -> tuple[Any, dict[str, float]]:
            print(file=client.stdin, flush=True)
            seen = json.loads(read_line(client))
            used = {role: sum(map(cpu_seconds, pids)) for role, pids in self.pids.items()}
            return seen, {**used, "wall": time.monotonic()}

        mark()
        time.sleep(settle)
        _, before = mark()
        pids = {f"{role.upper()}S": ",".join(map(str, its)) for role, its in self.pids.items()}
        with subprocess.Popen(during, shell=True, env=os.environ | pids):
            time.sleep(seconds)
            seen, after = mark()
        seen.update(seconds={it: after[it] - before[it] for it in after}, kb=self.router_kb())
        client.communicate()
        del self.pids["client"]
        return dict(seen)
