"""The request log and tenants' limits match the work done, however a request ends."""

import contextlib
import json
import os
import signal
import socket
from urllib.parse import urlsplit

from clients import KEYS, complete, prompt_of, text_of
from cluster import eventually, up

LIMIT = 1_000_000


@contextlib.contextmanager
def metered(folder, *flags):
    """A cluster of one limited tenant, and a function that gives the lines of its log."""
    log, tenants = folder / "requests.log", folder / "tenants.toml"
    limits = f"computed_tokens_per_minute = {LIMIT}\noutput_tokens_per_minute = {LIMIT}"
    tenants.write_text(f'[tenants.acme]\nkeys = ["{KEYS["acme"]}"]\n{limits}\n')
    flags = ["--tenants", tenants, f"--router-arg=--request-log={log}", *flags]
    with up("--workers", 1, "--stores", 0, "--profile", "light", *flags) as cluster:
        yield cluster, lambda: [json.loads(line) for line in log.read_text().split("\n")[:-1]]


def send(router, path, **body):
    """Sends a request, and gives its socket."""
    url, data = urlsplit(router.url), json.dumps(body)
    connection = socket.create_connection((url.hostname, url.port))
    head = f"host: localhost\r\nx-api-key: {KEYS['acme']}\r\ncontent-length: {len(data)}"
    connection.sendall(f"POST {path} HTTP/1.1\r\n{head}\r\n\r\n{data}".encode())
    return connection


def computed(cluster):
    series = 'quillpath_worker_tokens_total{source="computed"} '
    lines = "\n".join(worker.call("/metrics").text for worker in cluster.workers).splitlines()
    return sum(int(line.removeprefix(series)) for line in lines if line.startswith(series))


def charged(router):
    """The computed and output tokens that count against the limits. Asking costs one of each."""
    headers = complete(router, [1], max_tokens=1).headers
    left = (headers[f"x-ratelimit-remaining-{noun}"] for noun in ["tokens", "output-tokens"])
    return [LIMIT - int(tokens) - 1 for tokens in left]


def test_a_request_that_is_cancelled_before_its_first_token_pays_for_what_was_computed(tmp_path):
    with metered(tmp_path) as (cluster, log):
        (router,) = cluster.routers
        with send(router, "/v1/completions", prompt=prompt_of(1, 200_000), max_tokens=5000):
            eventually(lambda: computed(cluster) > 2000, "the worker to begin")
        (line,) = eventually(log, "the request's line")
        tokens = line["prompt_tokens"]["computed"]
        # The worker throws away the 128 tokens that it is in the middle of.
        assert line["outcome"] == "cancelled" and computed(cluster) - tokens in (0, 128)
        assert charged(router) == [tokens, 0]


def test_a_prompt_that_a_second_worker_computes_again_counts_twice(tmp_path):
    with metered(tmp_path, "--workers", 2, "--decode-tokens-per-s", 50) as (cluster, log):
        body = {"prompt": prompt_of(2, 4096), "max_tokens": 100, "stream": True}
        with send(cluster.routers[0], "/v1/completions", **body) as connection:
            head = connection.recv(4096).decode()
            os.kill(next(it.pid for it in cluster.workers if it.name in head), signal.SIGKILL)
            (line,) = eventually(log, "the request's line")
        assert (line["outcome"], line["output_tokens"]) == ("answered", 100)
        assert line["prompt_tokens"]["computed"] == charged(cluster.routers[0])[0] == 2 * 4096


def test_requests_that_a_drain_cuts_off_are_logged_and_charged_for_what_they_got(tmp_path):
    flags = ["--routers", 2, "--decode-tokens-per-s", 50, "--router-arg=--drain-s=1"]
    with metered(tmp_path, *flags) as (cluster, log):
        stopped, other = cluster.routers
        stream = send(stopped, "/v1/completions", prompt=[1], max_tokens=50_000, stream=True)
        stream.recv(1)
        with stream, send(stopped, "/v1/completions", prompt=prompt_of(3, 200_000)):
            eventually(lambda: computed(cluster) > 2000, "the long prompt to begin")
            os.kill(stopped.pid, signal.SIGTERM)
            lines = eventually(lambda: len(log()) == 2 and log(), "a line for each request")
        assert {(line["outcome"], line["cause"]) for line in lines} == {
            ("failed", "router_stopped")
        }
        tokens = sum(line["prompt_tokens"]["computed"] for line in lines)
        output = sum(line["output_tokens"] for line in lines)
        assert tokens > 2000 and output > 0 and charged(other) == [tokens, output]


def test_a_notice_is_acted_on_though_its_client_leaves_at_once(tmp_path):
    with metered(tmp_path) as (cluster, log):
        # The longest is tokenised on another thread, and the shortest comes in one packet.
        for words in [20, 2000, 6000]:
            text = " ".join(map(str, prompt_of(words, words)))
            send(cluster.routers[0], "/v1/completions/prefetch", prompt=text).close()
        lines = eventually(lambda: len(log()) == 3 and log(), "a line for each notice")
        assert {line["outcome"] for line in lines} == {"answered"}
        assert sum(line["prompt_tokens"]["computed"] for line in lines) > 8000


def test_so_is_a_notice_that_comes_with_the_end_of_an_http2_connection(tmp_path):
    def frame(kind, flags, stream, payload):
        return len(payload).to_bytes(3) + bytes([kind, flags, 0, 0, 0, stream]) + payload

    fields = {":method": "POST", ":scheme": "http", ":path": "/v1/completions/prefetch"}
    fields |= {":authority": "localhost", "x-api-key": KEYS["acme"]}
    head = "".join(f"\0{len(name):c}{name}{len(text):c}{text}" for name, text in fields.items())
    opening = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"")
    notice = frame(1, 4, 1, head.encode()) + frame(0, 1, 1, b'{"prompt": "a"}')
    with metered(tmp_path) as (cluster, log):
        url = urlsplit(cluster.routers[0].url)
        with socket.create_connection((url.hostname, url.port)) as connection:
            connection.sendall(opening)
            connection.recv(1)
            # Paused, so that it reads the notice and the end together.
            os.kill(cluster.routers[0].pid, signal.SIGSTOP)
            connection.sendall(notice)
        os.kill(cluster.routers[0].pid, signal.SIGCONT)
        assert [line["outcome"] for line in eventually(log, "its line")] == ["answered"]

        # This client has gone before the router can acknowledge its settings.
        os.kill(cluster.routers[0].pid, signal.SIGSTOP)
        with socket.create_connection((url.hostname, url.port)) as connection:
            connection.sendall(opening + notice)
        os.kill(cluster.routers[0].pid, signal.SIGCONT)
        assert eventually(lambda: log()[1:], "a second line")[0]["outcome"] == "answered"


def test_a_log_that_hangs_is_reported_at_once_and_its_lines_are_kept_at_a_stop(tmp_path):
    os.mkfifo(tmp_path / "requests.log")
    with contextlib.ExitStack() as stack:
        pipe = os.open(tmp_path / "requests.log", os.O_RDONLY | os.O_NONBLOCK)
        stack.callback(os.close, pipe)
        cluster, _ = stack.enter_context(metered(tmp_path))
        (router,) = cluster.routers
        # A pipe takes 64 KiB.
        for _ in range(100):
            text_of(complete(router, [1], headers={"x-request-id": "x" * 500}))
        said = (cluster.folder / "logs" / f"{router.name}.log").read_text
        eventually(lambda: "a write hangs" in said(), "the router to say that its log hangs")
        os.kill(router.pid, signal.SIGTERM)
        eventually(lambda: "the lines that wait are kept" in said(), "it to say what it keeps")
        (spool,) = cluster.folder.rglob("unlogged.jsonl")
        piped = os.read(pipe, 1 << 16).decode().split("\n")[:-1]
        lines = piped + spool.read_text().split()
        assert len(lines) == len(set(lines)) == 100
