"""Cuts live vLLM's streams at every token, and compares each moved answer with the unbroken one.

    python bench/live/moves.py -- vllm serve FOLDER --port {port} --dtype float32

FOLDER has the model from `parrot.py`. The command runs once for each tool parser. Two bridges
reach that engine through a proxy, which closes a stream after as many tokens as its `user` says.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import re
import sys
import tempfile
import threading
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import ClassVar

sys.path.append(str(Path(__file__).resolve().parent.parent))

from cluster import binary, found, new_id, request
from fleet import Program, free_port
from parrot import CITIES, NOTES
from traffic import Json

PARSERS = {
    "hermes": ["--reasoning-parser=qwen3"],
    "qwen3_coder": ["--reasoning-parser=qwen3"],
    "pythonic": [],
}
#: vLLM leaves parts of characters out of its count of reasoning, unless its events happen to merge
#: them. So unbroken answers differ by up to so many.
UNCOUNTED_THOUGHTS = 12
FIELDS = {"weather": {"city": "string", "days": "integer"}, "note": {"text": "string"}}
SCHEMAS = {
    name: {"type": "object", "properties": {it: {"type": kind} for it, kind in fields.items()}}
    for name, fields in FIELDS.items()
}
TOOLS = [{"type": "function", "function": {"name": n, "parameters": s}} for n, s in SCHEMAS.items()]


class Cutter(BaseHTTPRequestHandler):
    """A `user` is a name, and then the tokens of the answer after which it is to be cut."""

    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    engine = ""
    #: Each user's responses, as the bridges got them.
    heard: ClassVar[dict[str, list[bytearray]]] = {}

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"] or 0))
        user = json.loads(body).get("user", "") if "completions" in self.path else ""
        left = int(user.split()[1]) if user and user not in self.heard else sys.maxsize
        self.heard.setdefault(user, []).append(heard := bytearray())
        self.close_connection = True
        link = http.client.HTTPConnection(self.engine)
        with contextlib.closing(link), contextlib.suppress(OSError):
            link.request(self.command, self.path, body, {"content-type": "application/json"})
            response = link.getresponse()
            self.send_response(response.status)
            self.send_header("content-type", response.getheader("content-type", ""))
            self.send_header("connection", "close")
            self.end_headers()
            for line in response:
                self.wfile.write(line)
                heard += line if user else b""
                if ids := re.search(rb'"token_ids":\[(.+?)]', line):
                    left -= len(ids[1].split(b","))
                if left <= 0 and line == b"\n":
                    return

    do_GET = do_POST

    def log_message(self, *_: object) -> None:
        pass


def events(address: str, body: Json) -> Iterator[str]:
    path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
    body = {"stream": True, "stream_options": {"include_usage": True}} | body
    with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as link:
        link.request("POST", path, json.dumps(body), {"content-type": "application/json"})
        lines = (line.decode().strip() for line in link.getresponse())
        yield from (line.removeprefix("data: ") for line in lines if "{" in line)


def answer(address: str, body: Json) -> Json:
    """All that a client makes of a stream, but for the ids that an engine draws."""
    said: Json = {"content": "", "reasoning": "", "calls": {}, "endings": [], "tokens": []}
    names, call_ids = set(), []
    for event in map(json.loads, events(address, body)):
        if "error" in event:
            return {"error": event["error"]}
        names.add((event["id"], event["created"]))
        if usage := event.get("usage"):
            said["usage"] = {name: it for name, it in usage.items() if "details" not in name}
            said["thoughts"] = usage.get("completion_tokens_details", {}).get("reasoning_tokens", 0)
        for choice in event["choices"]:
            delta = choice.get("delta", {"content": choice.get("text")})
            for part in ("content", "reasoning"):
                said[part] += delta.get(part) or ""
            for call in delta.get("tool_calls") or []:
                whole = said["calls"].setdefault(call["index"], {"name": "", "arguments": ""})
                call_ids += [call["id"]] if call.get("id") else []
                for part in whole:
                    whole[part] += call.get("function", {}).get(part) or ""
            said["tokens"] += [it["bytes"] for it in (choice["logprobs"] or {}).get("content", [])]
            if choice["finish_reason"]:
                said["endings"].append([choice["finish_reason"], choice.get("stop_reason")])
    return said | {"ids": [len(names), len(call_ids), len(set(call_ids))]}


def outline(said: Json) -> str:
    """A sampled answer, without the words that the model draws."""
    text = json.dumps(said | {"usage": None, "thoughts": None}, ensure_ascii=False)
    for word in CITIES + NOTES:
        text = text.replace(word, "*").replace(json.dumps(json.dumps(word))[3:-3], "*")
    # The model is unsure of this blank line.
    return text.replace(r"\n\n{", r"\n{")


def cases(parser: str) -> Iterator[tuple[str, Json]]:
    def chat(question: str, **fields: object) -> Json:
        return {"messages": [{"role": "user", "content": question}], "tools": TOOLS, **fields}

    plain = "thought" if PARSERS[parser] else "text"
    yield "text", chat(plain)
    yield "calls", chat(parser)
    yield "stop strings", chat(plain, stop=["END now", "zzz"])
    yield "calls beside a stop string", chat(parser, stop=["zzzzz"])
    yield "a limit", chat(plain, max_tokens=25)
    yield "sampled text", chat(plain, temperature=1, min_p=0.15)
    yield "sampled calls", chat(parser, temperature=1, min_p=0.15)
    if PARSERS[parser]:
        yield "calls after text", chat(f"{parser} after text")
        version = request(f"http://{Cutter.engine}/version").json()["version"]
        # A bridge gives an earlier release no budget.
        if [*map(int, version.split(".")[:2])] >= [0, 34]:
            yield "a budget", chat(plain, thinking_token_budget=12, max_tokens=20)
        yield "one call", chat(parser, parallel_tool_calls=False, max_tokens=120)
    else:
        prompt = "<|im_start|>user\ntext<|im_end|>\n<|im_start|>assistant\n"
        yield "a completion", {"prompt": prompt, "max_tokens": 200, "stop": "END now"}
        yield "log probabilities", chat(plain, logprobs=True)


def check(router: str, name: str, body: Json, stride: int) -> Counter[str]:
    # The engine's own streamed chats are garbled beside a stop string.
    source = router if {"stop", "messages"} <= body.keys() else Cutter.engine
    whole, is_sampled = answer(source, body), body["temperature"] > 0
    count: Counter[str] = Counter()
    repeated: list[int] = []

    def cut_after(tokens: int) -> tuple[Json, list[bytearray]]:
        said = answer(router, body | {"user": (user := f"{uuid.uuid4()} {tokens}")})
        if abs(said.get("thoughts", 0) - whole["thoughts"]) <= UNCOUNTED_THOUGHTS:
            said["thoughts"] = whole["thoughts"]
        return said, Cutter.heard.pop(user)

    places = [*range(1, whole["usage"]["completion_tokens"] + 1, stride), sys.maxsize]
    with ThreadPoolExecutor(12) as pool:
        for place, (said, tries) in zip(places, pool.map(cut_after, places), strict=True):
            is_same = outline(said) == outline(whole) if is_sampled else said == whole
            verdict = "error" if "error" in said else "same" if is_same else "wrong"
            count[verdict] += 1
            prompts = [re.findall(rb'"prompt_token_ids":\[(.+?)]', it)[0] for it in tries]
            kept = prompts[-1].count(b",") - prompts[0].count(b",")
            repeated += [place - kept] if tries[1:] else []
            if verdict != "same" and count[verdict] <= 3:
                differences = {k: (v, whole.get(k)) for k, v in said.items() if v != whole.get(k)}
                print(f"  after {place} tokens: {differences}")
                for heard in tries:
                    print("    ", *re.findall(r'"(?:delta|text)":(.*?),"logprobs', heard.decode()))
    again = f"mean {sum(repeated) / len(repeated):.1f}, most {max(repeated)}"
    print(f"{name}: {dict(count)}, tokens written again: {again}", flush=True)
    return count


def check_parser(parser: str, args: argparse.Namespace, logs: Path) -> Counter[str]:
    with contextlib.ExitStack() as stack:

        def run(name: str, argv: list[object], ready: str) -> Program:
            stack.callback((program := Program(argv, logs / f"{name}.log", ready)).kill)
            return program

        Cutter.engine = args.running or f"127.0.0.1:{free_port()}"
        if not args.running:
            argv = [it.replace("{port}", Cutter.engine.split(":")[1]) for it in args.command]
            argv += ["--enable-auto-tool-choice", f"--tool-call-parser={parser}", *PARSERS[parser]]
            run(parser, argv, f"http://{Cutter.engine}/health").await_ready()
        ThreadingHTTPServer.request_queue_size = 128
        proxy = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Cutter))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        stack.callback(proxy.shutdown)
        router, listen, *admins = (f"127.0.0.1:{free_port()}" for _ in range(5))
        flags = [f"--http={router}", f"--listen={listen}", f"--admin={admins.pop()}"]
        flags += ["--name=router", *found(Path(tempfile.mkdtemp(dir=logs)), new_id())]
        nodes = [run("router", [binary(), "router", *flags], f"http://{router}/health")]
        for name, admin in zip("ab", admins, strict=True):
            flags = [f"--name={name}", f"--routers={listen}", f"--admin={admin}"]
            flags += [f"--engine=http://127.0.0.1:{proxy.server_port}", "--trust-engine-cache"]
            flags += ["--weights-version=parrot"]
            nodes.append(run(name, [binary(), "bridge", *flags], f"http://{admin}/ready"))
        for node in nodes:
            node.await_ready()
        model = request(f"http://{Cutter.engine}/v1/models").json()["data"][0]["id"]
        usual, each = {"model": model, "temperature": 0}, partial(check, router, stride=args.stride)
        chosen = (case for case in cases(parser) if re.search(args.only, case[0]))
        return sum((each(f"{parser}, {name}", usual | body) for name, body in chosen), Counter())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parsers", default=",".join(PARSERS))
    parser.add_argument("--only", default="", help="a pattern for the cases' names")
    parser.add_argument("--stride", type=int, default=1, help="cut only at every Nth token")
    parser.add_argument("--running", metavar="HOST:PORT", help="an engine with the one parser")
    parser.add_argument("command", nargs="*")
    args, began = parser.parse_args(), time.monotonic()
    with tempfile.TemporaryDirectory() as logs:
        counts = [check_parser(it, args, Path(logs)) for it in args.parsers.split(",")]
    total = Counter(itertools.chain.from_iterable(it.elements() for it in counts))
    print(json.dumps({**total, "seconds": round(time.monotonic() - began)}))
    sys.exit(set(total) != {"same"})


if __name__ == "__main__":
    main()
