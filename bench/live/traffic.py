"""A streaming client, and the conversations that it holds."""

import contextlib
import http.client
import json
import random
import time
from dataclasses import dataclass, field
from typing import Any

from fleet import KEYS

Json = dict[str, Any]
SCHEMA = {"type": "object", "properties": {"path": {"type": "string"}}, "required": ["path"]}
TOOLS = [{"type": "function", "function": {"name": "read", "parameters": SCHEMA, "strict": False}}]


@dataclass
class Reply:
    """`ending` is `whole`, `error` (an event), `broken` (the connection), or the status."""

    ending: str = "broken"
    worker: str = ""
    usage: Json = field(default_factory=dict)
    # The seconds from sending to each event, and to the end.
    times: list[float] = field(default_factory=list)
    took: float = 0

    @property
    def cached(self) -> int:
        return int((self.usage.get("prompt_tokens_details") or {}).get("cached_tokens") or 0)


def stream(url: str, body: Json, tenant: str = "acme") -> Reply:
    path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
    body = {"stream": True, "stream_options": {"include_usage": True}, "ignore_eos": True, **body}
    headers = {"content-type": "application/json", "authorization": f"Bearer {KEYS[tenant]}"}
    connection = http.client.HTTPConnection(url.removeprefix("http://"), timeout=300)
    reply, sent = Reply(), time.monotonic()
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        connection.request("POST", path, json.dumps(body), headers)
        response = connection.getresponse()
        reply.worker = response.headers.get("x-quillpath-worker", "")
        if response.status != 200:
            reply.ending = str(response.status)
        for line in response:
            if line.startswith(b"event: error"):
                reply.ending = "error"
            elif line.startswith(b"data: [DONE]"):
                is_whole = reply.usage.get("completion_tokens") == body["max_tokens"]
                reply.ending = "whole" if is_whole else "short"
            elif line.startswith(b"data: {"):
                reply.times.append(time.monotonic() - sent)
                reply.usage = json.loads(line[6:]).get("usage") or reply.usage
    reply.took = time.monotonic() - sent
    return reply


def token_ids(count: int) -> list[int]:
    return [random.randrange(300, 8000) for _ in range(count)]


def words(count: int) -> str:
    return " ".join(f"v{random.randrange(10**4)}" for _ in range(count))


def conversation(url: str, model: str, turns: int) -> list[Reply]:
    """An agent that reads a file in each turn."""
    messages: list[Json] = [
        {"role": "system", "content": "You edit code."},
        {"role": "user", "content": words(200)},
    ]
    replies = []
    for turn in range(turns):
        body = {"model": model, "messages": messages, "tools": TOOLS, "max_tokens": 12}
        replies.append(stream(url, body))
        function = {"name": "read", "arguments": json.dumps({"path": f"{turn}.rs"})}
        call = {"id": f"call{turn:05}", "type": "function", "function": function}
        messages += [
            {"role": "assistant", "content": "", "tool_calls": [call]},
            {"role": "tool", "tool_call_id": call["id"], "content": words(25)},
        ]
        time.sleep(random.uniform(0, 1))
    return replies
