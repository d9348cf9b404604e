"""Each API's requests and answers, and how they map to the one form that a record keeps."""

import json

from record import Row

PATHS = {
    "ids": "/v1/completions",
    "text": "/v1/completions",
    "chat": "/v1/chat/completions",
    "messages": "/v1/messages",
    "responses": "/v1/responses",
}
CHATS = ("chat", "messages", "responses")
SYSTEM_OPENING = b'{"role":"system","content":'
# Anthropic's reasons, and a response's status, in the words of a completion.
FINISHES = {"max_tokens": "length", "stop_sequence": "stop", "incomplete": "length"}
# Anthropic's errors have a type and no code.
ERROR_TYPES = {"rate_limit_error": "overloaded", "overloaded_error": "no_worker"}


def prompt_members(form: str, prompt: bytes) -> bytes:
    """`prompt` is ids, text or a chat's messages, without the brackets or quotes around it."""
    if form == "messages":
        system, _, rest = prompt.removeprefix(SYSTEM_OPENING).partition(b"},")
        return b'"system":%s,"messages":[%s]' % (system, rest)
    shapes = {"ids": b'"prompt":[%s]', "text": b'"prompt":"%s"', "chat": b'"messages":[%s]'}
    return shapes.get(form, b'"input":[%s]') % prompt


def other_members(request: Row) -> Row:
    form = request["form"]
    fields = {"max_output_tokens" if form == "responses" else "max_tokens": request["max_tokens"]}
    fields |= {"stream": request["stream"], "cache_salt": request["salt"]}
    if request["stream"] and form not in ("messages", "responses"):
        fields["stream_options"] = {"include_usage": True}
    if "stop" in request:
        fields["stop_sequences" if form == "messages" else "stop"] = request["stop"]
    return fields | dict(request.get("fields", {}))


def credentials(form: str, key: str) -> dict[str, str]:
    if form == "messages":
        return {"x-api-key": key, "anthropic-version": "2023-06-01"}
    return {"authorization": f"Bearer {key}"}


def note_error(form: str, body: Row, attempt: Row) -> None:
    error = body.get("error") or body.get("response", {}).get("error") or body
    # An engine's own errors may have no code.
    code = (
        ERROR_TYPES.get(error["type"], error["type"]) if form == "messages" else error.get("code")
    )
    attempt |= {"error": code, "message": error["message"]}


def note_whole(form: str, body: Row, attempt: Row) -> None:
    if form == "messages":
        attempt["text"] += "".join(block["text"] for block in body["content"])
        note_ending_of_message(body["stop_reason"], body["usage"], attempt)
    elif form == "responses":
        attempt["text"] += text_of_response(body)
        note_ending_of_response(body, attempt)
    else:
        note_completion(body, attempt)


def note_event(form: str, name: str, data: str, attempt: Row) -> str:
    """Adds a stream's event to the attempt. Says if it was a `token`, which has no text if a `stop`
    string cut it, or ended the stream `whole` or in an `error`."""
    if data == "[DONE]":
        return "whole"
    event = json.loads(data)
    if name in ("error", "response.failed"):
        note_error(form, event, attempt)
        return "error"
    if form not in ("messages", "responses"):
        return "token" if note_completion(event, attempt) else ""
    if event["type"] != name:
        raise ValueError(f"an event named {name} has the type {event['type']}")
    match name:
        case "message_start":
            attempt["opening_usage"] = event["message"]["usage"]
        case "content_block_delta":
            attempt["text"] += event["delta"]["text"]
            return "token"
        case "message_delta":
            usage = attempt.pop("opening_usage", {}) | event["usage"]
            note_ending_of_message(event["delta"]["stop_reason"], usage, attempt)
        case "message_stop":
            return "whole"
        case "response.output_text.delta":
            attempt["text"] += event["delta"]
            return "token"
        case "response.completed" | "response.incomplete":
            attempt["summary"] = text_of_response(event["response"])
            note_ending_of_response(event["response"], attempt)
            return "whole"
    return ""


def note_ending_of_message(reason: str, usage: Row, attempt: Row) -> None:
    cached = usage["cache_read_input_tokens"]
    prompt = usage["input_tokens"] + cached + (usage.get("cache_creation_input_tokens") or 0)
    attempt["usage"] = [prompt, usage["output_tokens"], cached]
    attempt.setdefault("finish", []).append(FINISHES.get(reason, reason))


def text_of_response(response: Row) -> str:
    return "".join(part["text"] for item in response["output"] for part in item["content"])


def note_ending_of_response(response: Row, attempt: Row) -> None:
    usage = response["usage"]
    cached = usage["input_tokens_details"]["cached_tokens"]
    attempt["usage"] = [usage["input_tokens"], usage["output_tokens"], cached]
    attempt.setdefault("finish", []).append(FINISHES.get(response["status"], response["status"]))


def note_completion(completion: Row, attempt: Row) -> bool:
    """Adds a completion, or a chunk of one. Returns whether it stood for a token."""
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
