"""Batching engines from bench/stock, each behind a bridge."""

import contextlib
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import cluster
from traffic import COMPUTE_PACE


def free_addresses(count: int) -> list[str]:
    with contextlib.ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [f"127.0.0.1:{it.getsockname()[1]}" for it in sockets]


@contextlib.contextmanager
def bridged(
    up: cluster.Cluster, program: str, count: int, blocks: int, seats: int, more_flags: list[str]
) -> Iterator[None]:
    """Joins them to a cluster's routers. The engine's program lies beside `program`."""
    stock = str(Path(program).with_name("quillpath-stock"))
    limits = ["--profile=light", f"--blocks={blocks}", f"--max-num-seqs={seats}"]
    # Extra wait is reckoned at one pace, whatever a prompt's length.
    limits += [f"--tokens-per-s={COMPUTE_PACE}", "--attention-ns=0"]
    routers = ",".join(it.argv[it.argv.index("--listen") + 1] for it in up.routers)
    joining = [f"--routers={routers}", f"--cluster-secret-file={up.folder}/cluster.secret"]
    with contextlib.ExitStack() as stack:

        def start(argv: list[str], url: str) -> None:
            stack.callback(stack.enter_context(subprocess.Popen(argv)).kill)

            def is_ready() -> bool:
                with contextlib.suppress(OSError):
                    return cluster.request(url).status == 200
                return False

            cluster.eventually(is_ready, url)

        for number in range(count):
            http, events, replay, listen, admin = free_addresses(5)
            sockets = [f"--http={http}", f"--events=tcp://{events}", f"--replay=tcp://{replay}"]
            start([stock, "batching", *limits, *sockets], f"http://{http}/health")
            flags = [f"--name=bridge-{number}", f"--listen={listen}", f"--admin={admin}"]
            flags += [f"--engine=http://{http}", f"--engine-events=tcp://{events}"]
            flags += [f"--engine-replay=tcp://{replay}", "--log=warn", *joining, *more_flags]
            start([program, "bridge", *flags], f"http://{admin}/ready")
        yield
