"""How closely tenants' limits hold across routers."""

import contextlib
import http.client
import json
import os
import random
import signal
import tempfile
import threading
import time
from datetime import datetime
from pathlib import Path

from cluster import Node, request, up

LIMITS = {
    "requests_per_minute": 600,
    "computed_tokens_per_minute": 200_000,
    "output_tokens_per_minute": 20_000,
    "open_requests": 10,
}
CLIENTS = 16
# When an answer was asked for, when it ended, and how much it used.
Use = tuple[float, float, int]


def client(routers: list[Node], setting: str, seed: int, until: float, uses: list[Use]) -> None:
    """Sends uneven requests, most of them to the first router, and ignores hints to wait."""
    draw = random.Random(f"{setting} {seed}")
    opening = random.Random(setting).choices(range(50_000), k=4000)
    while (began := time.monotonic()) < until:
        [router] = draw.choices(routers, [6, 2, 1, 1])
        new = draw.choices(range(50_000), k=int(draw.lognormvariate(5.5, 1)) + 1)
        body = {"prompt": opening + new, "max_tokens": draw.randint(5, 100)}
        headers = {"authorization": f"Bearer {setting}"}
        with contextlib.suppress(OSError, http.client.HTTPException):
            response = request(f"{router.url}/v1/completions", json.dumps(body).encode(), headers)
            if response.status == 200:
                usage = response.json()["usage"]
                computed = usage["prompt_tokens"] - usage["prompt_tokens_details"]["cached_tokens"]
                amounts = {"computed": computed, "output": usage["completion_tokens"]}
                uses.append((began, time.monotonic(), amounts.get(setting.split("_")[0], 1)))
                continue
        time.sleep(0.1)


def logged_answers(log: Path, tenant: str) -> list[Use]:
    """From first token to end. A busy client's own clock would make answers seem to overlap."""
    lines = map(json.loads, log.read_text().splitlines())
    own = (it for it in lines if it["tenant"] == tenant and it["outcome"] == "answered")
    ends = ((datetime.fromisoformat(it["time"]).timestamp(), it) for it in own)
    return [(end - (it["total_ms"] - it["first_token_ms"]) / 1000, end, 1) for end, it in ends]


def figures(setting: str, uses: list[Use], start: float, seconds: float) -> dict[str, float]:
    """The most in any minute or at any moment, and the mean, as percentages of the limit."""
    if setting == "open_requests":
        most = max(sum(a <= at < b for a, b, _ in uses) for at, *_ in uses)
        mean = sum(b - a for a, b, _ in uses) / seconds
    else:
        most = max(sum(n for a, _, n in uses if at <= a < at + 60) for at, *_ in uses)
        minutes = seconds // 60
        mean = sum(n for a, _, n in uses if a < start + 60 * minutes) / minutes
    return {"most_%": 100 * most / LIMITS[setting], "mean_%": 100 * mean / LIMITS[setting]}


def measure(seconds: float, kill: bool) -> dict[str, dict[str, float]]:
    """With `kill`, the router with a fifth of the traffic dies after 30 s."""
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "tenants.toml")
        entry = '[tenants.{0}]\nkeys = ["{0}"]\n{0} = {1}\n'
        file.write_text("".join(entry.format(*limit) for limit in LIMITS.items()))
        flags = ["--routers", 4, "--workers", 8, "--stores", 0, "--profile", "light"]
        flags += ["--decode-tokens-per-s", 100, "--log", "error", "--tenants", file]
        log = Path(folder, "requests.jsonl")
        with up(*flags, f"--router-arg=--request-log={log}") as cluster:
            start = time.monotonic()
            uses: dict[str, list[Use]] = {setting: [] for setting in LIMITS}
            threads = [
                threading.Thread(target=client, args=(cluster.routers, it, n, start + seconds, got))
                for it, got in uses.items()
                for n in range(CLIENTS)
            ]
            for thread in threads:
                thread.start()
            if kill:
                time.sleep(30)
                os.kill(cluster.routers[1].pid, signal.SIGKILL)
            for thread in threads:
                thread.join()
        uses["open_requests"] = logged_answers(log, "open_requests")
    return {setting: figures(setting, got, start, seconds) for setting, got in uses.items()}
