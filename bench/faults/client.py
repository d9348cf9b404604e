"""A client that sends again and resumes as the documents advise, and notes all that it gets.

Run as a program, it reads its settings and then one request a line from standard input.
"""

import asyncio
import gc
import json
import sys
import time
from functools import lru_cache
from pathlib import Path

import web
from prompts import Segment, Spelling
from record import Recorder, Row

# Far past every promise, so that a request that hangs is seen to.
GIVE_UP_SECONDS = 40
ATTEMPTS = 6
# Each form's endpoint, and the member of the body that holds the prompt.
FORMS = {
    "ids": ("/v1/completions", b'"prompt":[%s]'),
    "text": ("/v1/completions", b'"prompt":"%s"'),
    "chat": ("/v1/chat/completions", b'"messages":[%s]'),
}


class Client:
    def __init__(self, recorder: Recorder, settings: Row) -> None:
        self.recorder = recorder
        self.settings = settings
        self.routers: dict[str, str] = settings["routers"]
        self.spellings = {
            "ids": Spelling.of_ids(settings, lambda token: b"%d," % token),
            "text": Spelling.of_words(settings, is_chat=False),
            "chat": Spelling.of_words(settings, is_chat=True),
        }
        self.spell = lru_cache(maxsize=3000)(lambda segment, form: self.spellings[form](segment))

    def body(
        self, segments: list[Segment], form: str, fields: Row, ends_with_prompt: bool = False
    ) -> bytes:
        """If the prompt comes first, bodies of other salts or tools differ only at their end."""
        *shared, last = ((id, tokens) for id, tokens in segments)
        prompt = b"".join([*(self.spell(s, form) for s in shared), self.spellings[form](last)])
        members = [FORMS[form][1] % prompt.removesuffix(b","), json.dumps(fields)[1:-1].encode()]
        return b"{%s}" % b",".join(members[::-1] if ends_with_prompt else members)

    async def send(self, request: Row) -> Row:
        """Takes a request to its end, and records it."""
        fields = {"model": self.settings["model"], "max_tokens": request["max_tokens"]}
        fields |= {"stream": request["stream"], "cache_salt": request["salt"]}
        if request["stream"]:
            fields["stream_options"] = {"include_usage": True}
        fields |= request.get("fields", {})
        if "stop" in request:
            fields["stop"] = request["stop"]
        headers = {"authorization": f"Bearer {self.settings['keys'][request['tenant']]}"}
        routers = request.get("via") or self.routers
        request |= {"at": time.time(), "attempts": []}
        for number in range(ATTEMPTS):
            name = list(routers)[(request["spin"] + number) % len(routers)]
            # A resumed request is spelt differently, which must not change its digest.
            ends_with_prompt = (request["spin"] // 6 + number) % 3 == 0
            body = self.body(request["segments"], request["form"], fields, ends_with_prompt)
            attempt: Row = {"router": name, "sent": time.time(), "text": "", "gap": 0}
            attempt |= {"events": 0, "ids": []}
            request["attempts"].append(attempt)
            leave = request.get("leave") if number == 0 else None
            patience = leave and leave.get("seconds")
            try:
                async with asyncio.timeout(patience or GIVE_UP_SECONDS):
                    url = routers[name] + FORMS[request["form"]][0]
                    async with web.send(url, body, headers) as response:
                        attempt["end"] = await read(response, attempt, leave)
            except TimeoutError:
                attempt["end"] = "left" if patience else "hung"
            except web.BROKEN:
                attempt["end"] = "broken"
            except (ValueError, LookupError, TypeError) as error:
                attempt |= {"end": "garbled", "error": repr(error)}
            attempt["ended"] = time.time()
            if "latest" in attempt:
                attempt["gap"] = max(attempt["gap"], attempt["ended"] - attempt.pop("latest"))
            if attempt["ids"]:
                headers["last-event-id"] = f"{attempt['digest']}:{attempt['ids'][-1]}"
            resumes = attempt["end"] == "left" and leave and leave.get("resume")
            if not (
                resumes or attempt["end"] in ("broken", "error") or attempt.get("status") == 503
            ):
                break
            await asyncio.sleep(0.1 * (number + 1 >= len(routers)))
        self.recorder.write("request", **request)
        return request


async def read(response: web.Response, attempt: Row, leave: Row | None) -> str:
    """Notes a response in `attempt`, and says how it ended."""
    headers = response.headers
    attempt |= {"sent": response.sent, "status": response.status, "head": time.time()}
    if response.status != 200:
        attempt["retry"] = [headers.get("retry-after"), headers.get("retry-after-ms")]
        attempt["error"] = json.loads(await response.read())["error"]["code"]
        return "refused"
    pairs = (pair.split("=") for pair in headers["x-quillpath-tokens"].split(","))
    attempt["sources"] = {source: int(count) for source, count in pairs}
    attempt["worker"] = headers["x-quillpath-worker"]
    if not headers["content-type"].startswith("text/event-stream"):
        note(json.loads(await response.read()), attempt)
        return "whole"

    if leave and not leave.get("reads", True):
        await asyncio.Event().wait()
    end, unread, attempt["latest"] = "short", b"", attempt["head"]
    async for chunk in response.chunks():
        now = time.time()
        attempt["gap"], attempt["latest"] = max(attempt["gap"], now - attempt["latest"]), now
        attempt.setdefault("first", now)
        *events, unread = (unread + chunk).split(b"\n\n")
        for event in events:
            fields = dict(line.split(": ", 1) for line in event.decode().split("\n"))
            if end != "short":
                raise ValueError("an event follows the stream's end")
            if fields.get("event") == "error":
                end = "error"
            elif fields["data"] == "[DONE]":
                end = "whole"
            elif note(json.loads(fields["data"]), attempt):
                attempt["events"] += 1
                if "id" in fields:
                    attempt["digest"], sent = fields["id"].rsplit(":", 1)
                    attempt["ids"].append(int(sent))
                if leave and attempt["events"] == leave.get("tokens"):
                    return "left"
    return end


def note(completion: Row, attempt: Row) -> bool:
    """Adds a completion, or a chunk of one, to the attempt. Returns whether it stood for a token,
    which has no text if a `stop` string cut it."""
    if usage := completion.get("usage"):
        cached = usage["prompt_tokens_details"]["cached_tokens"]
        attempt["usage"] = [usage["prompt_tokens"], usage["completion_tokens"], cached]
    # A stand-in engine says here which salt its bridge gave it.
    if salt := completion.get("system_fingerprint"):
        attempt["engine_salt"] = salt
    is_token = False
    for choice in completion["choices"]:
        if completion["object"].startswith("chat"):
            text = choice["delta" if "chunk" in completion["object"] else "message"].get("content")
        else:
            text = choice["text"]
        attempt["text"] += text or ""
        if choice["finish_reason"]:
            attempt.setdefault("finish", []).append(choice["finish_reason"])
        is_token = bool(text) or not choice["finish_reason"]
    return is_token


async def main() -> None:
    lines = asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    settings = json.loads(await lines.readline())
    client = Client(Recorder(Path(settings["folder"])), settings)
    gc.freeze()
    async with asyncio.TaskGroup() as requests:
        async for line in lines:
            requests.create_task(client.send(json.loads(line)))


if __name__ == "__main__":
    asyncio.run(main())
