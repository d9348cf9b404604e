"""Splits requests between live engines under load and kills, and checks each answer and each block.

    python bench/live/split.py --tokenizer DIR -- env VLLM_NIXL_SIDE_CHANNEL_PORT={side} \\
        vllm serve DIR --port {port} --dtype float32 --enable-prompt-tokens-details \\
        --kv-transfer-config '{"kv_connector": "NixlConnector", "kv_role": "kv_both"}'

The command runs for two prefillers and two decoders, and at the end for one unsplit engine. {role}
is `prefill`, `decode` and then `null`, as SGLang takes it. {side} is a free port.
With SGLang, set QUILLPATH_WEIGHTS_VERSION to any name.
"""

import argparse
import contextlib
import itertools
import json
import random
import re
import signal
import socket
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

from cluster import eventually, request
from fleet import KEYS, Fleet, free_port
from traffic import Json, words

ROLES = ["prefill", "prefill", "decode", "decode"]
PATH = "/v1/chat/completions"
HEADERS = {"authorization": f"Bearer {KEYS['acme']}"}
#: The text, and the tokens of the prompt and of the answer.
Answer = tuple[str, int, int]


def filled(command: list[str], role: str) -> list[str]:
    side = str(free_port())
    return [word.replace("{role}", role).replace("{side}", side) for word in command]


def answer(url: str, body: Json) -> Answer | str:
    response = request(url + PATH, body, HEADERS)
    if response.status != 200 or "event: error" in response.text:
        return f"{response.status}: {response.text[-200:]}"
    lines = re.findall(r"^data: (\{.*)", response.text, re.MULTILINE) or [response.text]
    events = [json.loads(line) for line in lines]
    said = (it.get("delta") or it.get("message", {}) for event in events for it in event["choices"])
    text, usage = "".join(it.get("content") or "" for it in said), events[-1]["usage"]
    return text, usage["prompt_tokens"], usage["completion_tokens"]


class Clients:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.are_done = fleet, threading.Event()
        self.record: list[tuple[Json, Answer | str]] = []

    def chat(self, text: str) -> Json:
        body = {"model": self.fleet.model, "messages": [{"role": "user", "content": text}]}
        stream = {"stream": True, "stream_options": {"include_usage": True}}
        return {**body, "max_tokens": 12, "temperature": 0, **random.choice([stream, {}])}

    def converse(self) -> None:
        """The second prompt is split and hits in part. The third stays on a decoder of vLLM's."""
        while not self.are_done.is_set():
            for text in itertools.accumulate([words(60), words(60), " Go on."]):
                if not self.are_done.is_set():
                    body = self.chat(text)
                    self.record.append((body, answer(self.fleet.url, body)))

    def hang_up(self) -> None:
        host, port = self.fleet.url.removeprefix("http://").split(":")
        while not self.are_done.wait(2):
            body = json.dumps(self.chat(words(60)))
            headers = HEADERS | {"host": host, "content-length": str(len(body))}
            head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
            with socket.create_connection((host, int(port))) as link:
                link.sendall(f"POST {PATH} HTTP/1.1\r\n{head}\r\n{body}".encode())
                time.sleep(random.uniform(0, 8))

    def during(self, fault: Callable[[], None], seconds: float) -> None:
        self.are_done.clear()
        with ThreadPoolExecutor(5) as pool:
            running = [pool.submit(it) for it in [self.converse] * 4 + [self.hang_up]]
            time.sleep(seconds / 2)
            fault()
            time.sleep(seconds / 2)
            self.are_done.set()
        for client in running:
            client.result()


def pinned(url: str) -> float:
    """The share of an engine's memory that is in use."""
    if shares := re.findall(r"^vllm:kv_cache_usage_perc\S* (.+)", page(f"{url}/metrics"), re.M):
        return sum(map(float, shares))
    return float(sum(it["token_usage"] for it in json.loads(page(f"{url}/v1/loads"))["loads"]))


def page(url: str) -> str:
    return request(url).text


def tickets(fleet: Fleet) -> Counter[str]:
    counts: Counter[str] = Counter()
    for bridge in fleet.bridges.values():
        metrics = page(bridge.ready.replace("/ready", "/metrics"))
        for outcome, count in re.findall(r'tickets_total\{outcome="(\w+)"\} (\d+)', metrics):
            counts[outcome] += int(count)
    return counts


def try_faults(fleet: Fleet, clients: Clients, seconds: float) -> int:
    """Returns how many tickets were used while nothing failed."""
    engines, bridges, used = list(fleet.engines.values()), list(fleet.bridges.values()), []
    faults: dict[str, Callable[[], None]] = {
        "no fault": lambda: None,
        "a prefiller is killed": engines[0].kill,
        "a decoder is killed": engines[2].kill,
        "a prefiller freezes": lambda: engines[1].signal(signal.SIGSTOP),
        "a prefiller's bridge is killed": bridges[0].kill,
        "a decoder's bridge freezes": lambda: bridges[3].signal(signal.SIGSTOP),
    }
    for name, fault in faults.items():
        before = len(clients.record)
        clients.during(fault, seconds)
        for program in engines + bridges:
            program.signal(signal.SIGCONT)
            if program.process.poll() is not None:
                program.start()
        fleet.await_ready()
        idle = time.monotonic()
        eventually(lambda: not any(map(pinned, fleet.direct)), "every block to be free", 60)
        print(f"{name}: {len(clients.record) - before} answers, all blocks free after", end=" ")
        print(f"{time.monotonic() - idle:.0f} s, tickets {dict(tickets(fleet))}", flush=True)
        used.append(tickets(fleet)["used"])
    return used[0]


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--tokenizer", type=Path)
    parser.add_argument("--seconds", type=float, default=30, help="of load around each fault")
    parser.add_argument("command", nargs="+")
    args = parser.parse_args()
    logs = Path(tempfile.mkdtemp(prefix="quillpath-split-"))
    print(f"Logs are in {logs}", flush=True)
    with contextlib.ExitStack() as stack:
        flags = [[f"--engine-role={role}", "--trust-engine-cache"] for role in ROLES]
        fleet = Fleet([filled(args.command, role) for role in ROLES], logs, stack, flags=flags)
        with fleet.routed(args.tokenizer, "--max-wait-s=50"):
            used = try_faults(fleet, clients := Clients(fleet), args.seconds)
    (logs / "record.json").write_text(json.dumps(clients.record))
    failures = [it for _, it in clients.record if isinstance(it, str)]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        (logs / "unsplit").mkdir()
        (url,) = Fleet([filled(args.command, "null")], logs / "unsplit", stack).direct
        right = pool.map(lambda it: answer(url, it[0]), clients.record)
        pairs = zip((it for _, it in clients.record), right, strict=True)
        wrong = [pair for pair in pairs if pair[0] not in (pair[1], *failures)]
    print(*failures, *wrong, sep="\n")
    counts = {"answers": len(clients.record), "failed": len(failures), "wrong": len(wrong)}
    print(json.dumps(counts))
    sys.exit(bool(failures or wrong or not used))


if __name__ == "__main__":
    main()
