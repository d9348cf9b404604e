"""A client that sends again and resumes as the documents advise, and notes all that it gets.

Run as a program, it reads its settings and then one request a line from standard input.
"""

import asyncio
import gc
import gzip
import json
import random
import sys
import time
from functools import lru_cache
from pathlib import Path

import formats
import web
from prompts import Segment, Spelling
from record import Recorder, Row

# Far past every promise, so that a request that hangs is seen to.
GIVE_UP_SECONDS = 40
ATTEMPTS = 6
KEEP_ALIVE = b":\n\n"
# The OpenAI SDK's defaults.
SDK_RETRIES, SDK_FIRST_WAIT, SDK_LONGEST_HINT = 2, 0.5, 60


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
        how = "chat" if form in formats.CHATS else form
        prompt = b"".join([*(self.spell(s, how) for s in shared), self.spellings[how](last)])
        members = [formats.prompt_members(form, prompt.removesuffix(b","))]
        members.append(json.dumps(fields)[1:-1].encode())
        return b"{%s}" % b",".join(members[::-1] if ends_with_prompt else members)

    async def send(self, request: Row) -> Row:
        """Takes a request to its end, and records it."""
        form, key = request["form"], request.get("key") or self.settings["keys"][request["tenant"]]
        fields = {"model": self.settings["model"]} | formats.other_members(request)
        headers = formats.credentials(form, key)
        routers = request.get("via") or self.routers
        request |= {"at": time.time(), "attempts": []}
        for number in range(ATTEMPTS):
            name = list(routers)[(request["spin"] + number) % len(routers)]
            # A resumed request is spelt differently, which must not change its digest.
            ends_with_prompt = (request["spin"] // 6 + number) % 3 == 0
            body = self.body(request["segments"], form, fields, ends_with_prompt)
            # The agents that speak these APIs may compress their bodies.
            if form in ("messages", "responses") and request["spin"] % 5 == 0:
                body, headers["content-encoding"] = gzip.compress(body, 1), "gzip"
            attempt: Row = {"router": name, "sent": time.time(), "text": "", "gap": 0}
            attempt |= {"events": 0, "ids": []}
            request["attempts"].append(attempt)
            leave = request.get("leave") if number == 0 else None
            patience = leave and leave.get("seconds")
            try:
                async with asyncio.timeout(patience or GIVE_UP_SECONDS):
                    url = routers[name] + formats.PATHS[form]
                    async with web.send(url, body, headers) as response:
                        attempt["end"] = await read(form, response, attempt, leave)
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
            if self.settings.get("retries_as_sdk") and attempt["end"] == "refused":
                if number >= SDK_RETRIES or attempt["status"] not in (429, 503):
                    break
                await asyncio.sleep(sdk_wait(attempt["retry"][1], number))
                continue
            resumes = attempt["end"] == "left" and leave and leave.get("resume")
            if not (
                resumes or attempt["end"] in ("broken", "error") or attempt.get("status") == 503
            ):
                break
            await asyncio.sleep(0.1 * (number + 1 >= len(routers)))
        request.pop("key", None)
        self.recorder.write("request", **request)
        return request


def sdk_wait(hint_ms: str | None, retries: int) -> float:
    if hint_ms and 0 < (seconds := float(hint_ms) / 1000) <= SDK_LONGEST_HINT:
        return seconds
    return float(SDK_FIRST_WAIT * 2**retries * random.uniform(0.75, 1))


async def read(form: str, response: web.Response, attempt: Row, leave: Row | None) -> str:
    """Notes a response in `attempt`, and says how it ended."""
    headers = response.headers
    attempt |= {"sent": response.sent, "status": response.status, "head": time.time()}
    if response.status != 200:
        attempt["retry"] = [headers.get("retry-after"), headers.get("retry-after-ms")]
        formats.note_error(form, json.loads(await response.read()), attempt)
        return "refused"
    pairs = (pair.split("=") for pair in headers["x-quillpath-tokens"].split(","))
    attempt["sources"] = {source: int(count) for source, count in pairs}
    attempt["worker"] = headers["x-quillpath-worker"]
    if not headers["content-type"].startswith("text/event-stream"):
        formats.note_whole(form, json.loads(await response.read()), attempt)
        return "whole"

    if leave and not leave.get("reads", True):
        await asyncio.Event().wait()
    end, unread, attempt["latest"] = "short", b"", attempt["head"]
    async for chunk in response.chunks():
        is_engines = "engine_salt" in attempt
        if is_engines and not unread and end == "short" and not chunk.replace(KEEP_ALIVE, b""):
            # It has no token, so it ends no wait.
            continue
        now = time.time()
        attempt["gap"], attempt["latest"] = max(attempt["gap"], now - attempt["latest"]), now
        attempt.setdefault("first", now)
        *events, unread = (unread + chunk).split(b"\n\n")
        for event in events:
            if end != "short":
                raise ValueError("an event follows the stream's end")
            if event == KEEP_ALIVE.strip() and "engine_salt" in attempt:
                continue
            fields = dict(line.split(": ", 1) for line in event.decode().split("\n"))
            meaning = formats.note_event(form, fields.get("event", ""), fields["data"], attempt)
            if meaning in ("whole", "error"):
                end = meaning
            elif meaning == "token":
                attempt["events"] += 1
                attempt["last"] = now
                if "id" in fields:
                    attempt["digest"], sent = fields["id"].rsplit(":", 1)
                    attempt["ids"].append(int(sent))
                if leave and attempt["events"] == leave.get("tokens"):
                    return "left"
    return end


async def main() -> None:
    lines = asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    settings = json.loads(await lines.readline())
    client = Client(Recorder(Path(settings["folder"])), settings)
    # By default the collector searches thousands of open requests again and again in a flood.
    gc.freeze()
    gc.set_threshold(200_000)
    async with asyncio.TaskGroup() as requests:
        async for line in lines:
            requests.create_task(client.send(json.loads(line)))


if __name__ == "__main__":
    asyncio.run(main())
