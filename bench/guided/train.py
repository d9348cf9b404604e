"""The work from which scripts/guided takes its profile. Code that it leaves out is built small."""

import argparse
import contextlib
import json
import socket
import subprocess
import tempfile
from pathlib import Path

from cluster import Cluster, eventually, request, up

LIGHT = ["--profile=light", "--decode-tokens-per-s=50", "--blocks-per-worker=50000"]
#: Each is one run of `quillpath load`.
LOADS = [
    "--workload=long-answers --format=chat --duration=20",
    "--workload=long-answers --format=chat --duration=20 --http2 --affinity",
    "--workload=steady --format=chat --duration=4 --no-stream",
    "--workload=agents --duration=2",
]
ENGINES = 12


def send_loads(program: str, cluster: Cluster, *flags: str) -> None:
    for seed, load in enumerate(LOADS):
        argv = [program, "load", f"--cluster={cluster.folder}", "--no-fill", f"--seed={seed}"]
        # It exits with 1 if the limits did not hold, which a build that counts may well cause.
        argv += [*load.split(), *flags, "--json"]
        report = subprocess.run(argv, stdout=subprocess.PIPE, check=False).stdout
        if not report or json.loads(report)["wrong"]:
            raise RuntimeError(f"{load} failed")


def send_other_formats(cluster: Cluster) -> None:
    """The generator speaks only OpenAI's chats and completions."""
    url, source = cluster.routers[0].url, Path(__file__).read_text()
    model = request(f"{url}/v1/models").json()["data"][0]["id"]
    for turn in range(32):
        said = [{"role": "user", "content": source * (1 + turn) + str(turn)}]
        common = {"model": model, "stream": turn % 4 > 0}
        for path, body in {
            "messages": {"messages": said, "max_tokens": 8},
            "responses": {"input": said, "max_output_tokens": 8},
        }.items():
            if (got := request(f"{url}/v1/{path}", common | body)).status != 200:
                raise RuntimeError(got.text)


def start_engine(stock: str, secret: Path, stack: contextlib.ExitStack) -> str:
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    argv = [stock, "engine", f"--http={address}", f"--block-secret-file={secret}", *LIGHT]
    argv += ["--same-answers"]
    argv += [f"--{it}=ipc://{secret.parent}/{it}-{address}" for it in ("events", "replay")]
    stack.callback(stack.enter_context(subprocess.Popen(argv)).kill)

    def answers() -> bool:
        with contextlib.suppress(ConnectionError):
            return request(f"http://{address}/health").status == 200
        return False

    eventually(answers, "an engine")
    return f"http://{address}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="the build that counts")
    parser.add_argument("stock", help="bench/stock's program")
    args = parser.parse_args()
    # These routers divide the index and hear workers through relays, as a large fleet's do.
    large = ["--routers=4", "--router-arg=--partition-from-workers=1", "--workers=16", "--stores=2"]
    with up(*large, *LIGHT, "--test-hooks", program=args.program) as cluster:
        send_loads(args.program, cluster, "--rate=150")
        send_other_formats(cluster)
    with contextlib.ExitStack() as stack:
        secret = Path(stack.enter_context(tempfile.TemporaryDirectory()), "secret")
        secret.write_text("a secret that only these engines know")
        engines = ",".join(start_engine(args.stock, secret, stack) for _ in range(ENGINES))
        cluster = stack.enter_context(up(f"--engines={engines}", program=args.program))
        send_loads(
            args.program, cluster, *LIGHT, f"--workers={ENGINES}", "--one-tenant", "--rate=50"
        )
        send_other_formats(cluster)


if __name__ == "__main__":
    main()
