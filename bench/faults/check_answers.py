"""Promises 1, 2, 3 and 5, as far as clients can see them."""

import os
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from model import BLOCK, Model, length
from record import Record, Row, Verdict

WAIT_LIMIT = 10
SMALL_PROMPT = 45_000
COMPUTE_PACE = 15_000
SETTLING = 10
"""How long a fault's effects may outlast it: links notice a healed network only on a retry."""
TOKEN_CHARACTERS = 9


def check(record: Record, verdict: Verdict) -> None:
    for request, answer in zip(record.requests, recompute(record), strict=True):
        verdict.count("requests")
        verdict.count(outcome(request))
        # If this is large, the machine is short of CPU, and the clients' clock readings are late.
        verdict.worst("client_lag_s", request["at"] - request.get("due", request["at"]))
        verdict.count("resumed_streams", any(a["ids"] for a in request["attempts"][:-1]))
        check_text(record, request, answer, verdict)
        for attempt in request["attempts"]:
            check_ending(record, request, attempt, verdict)
            check_wait(record, request, attempt, verdict)
    check_hits(record, verdict)
    if not verdict.figures.get("answered"):
        verdict.breach("service", "no request was answered")


def outcome(request: Row) -> str:
    end = request["attempts"][-1]["end"]
    names = {"whole": "answered", "refused": "refused", "left": "abandoned"}
    return "invalid" if "invalid" in request else names.get(end, "unfinished")


def recompute(record: Record) -> list[str]:
    """Each request's true answer, if its client saw any of it."""
    asked = [
        (r["tenant"], r["salt"], r["segments"], r["max_tokens"])
        if any(attempt["text"] for attempt in r["attempts"])
        else ()
        for r in record.requests
    ]
    processes = min(8, len(os.sched_getaffinity(0)))
    size = len(asked) // processes + 1
    parts = [asked[start : start + size] for start in range(0, len(asked), size)]
    with ProcessPoolExecutor(processes) as pool:
        return [text for part in pool.map(answers, repeat(record.setup), parts) for text in part]


def answers(setup: Row, asked: list[tuple[str, str, list[tuple[str, int]], int]]) -> list[str]:
    model = Model(setup["model"], setup["profile"], setup["alphabet"])
    return ["".join(model.answer(*request)) if request else "" for request in asked]


def check_text(record: Record, request: Row, answer: str, verdict: Verdict) -> None:
    """What the attempts got, joined, is the answer: no token wrong, lost or repeated."""
    attempts, last = request["attempts"], request["attempts"][-1]
    text = "".join(attempt["text"] for attempt in attempts)
    ids = [sent for attempt in attempts for sent in attempt["ids"]]
    prompt, where = length(request["segments"]), record.when(request["at"])
    if not answer.startswith(text) or (last["end"] == "whole" and text != answer):
        verdict.count("wrong")
        verdict.breach(
            "answers", f"a wrong answer {where}: {text[-27:]!r} ends {len(text)} characters"
        )
        # Only the blocks decide an answer's first token, so a wrong one was made of wrong blocks.
        cached = [a["sources"] for a in attempts if a["text"] and a["sources"]["computed"] < prompt]
        if cached and text[:TOKEN_CHARACTERS] != answer[:TOKEN_CHARACTERS]:
            verdict.breach("blocks", f"an answer was made of wrong blocks {where}: {cached[0]}")
    if request["stream"] and ids != list(range(1, len(text) // TOKEN_CHARACTERS + 1)):
        verdict.breach("answers", f"a stream's event ids were {ids} {where}")
    if last["end"] == "whole":
        sources = last["sources"]
        usage = [prompt, request["max_tokens"], prompt - sources["computed"]]
        got = (last.get("finish"), last.get("usage"), sum(sources.values()))
        if got != (["length"], usage, prompt):
            verdict.breach("answers", f"finish, usage and sources were {got}, not {usage} {where}")


def check_ending(record: Record, request: Row, attempt: Row, verdict: Verdict) -> None:
    end, status = attempt["end"], attempt.get("status")
    where = f"from {attempt['router']} {record.when(attempt['ended'])}"
    if end in ("short", "garbled", "hung"):
        verdict.breach("answers", f"a response was {end} {where} {attempt.get('error', '')}")
    elif status in (429, 503):
        if end == "refused" and not all(hint and hint.isdigit() for hint in attempt["retry"]):
            verdict.breach("waits", f"a {status} had no hint of when to retry {where}")
    elif status and status != (400 if "invalid" in request else 200):
        verdict.breach("answers", f"status {status} {attempt.get('error')} {where}")
    if end not in ("broken", "error"):
        return
    verdict.count({"broken": "broken_connections", "error": "streams_ended_in_error"}[end])
    faults = record.faults_between(attempt["sent"] - SETTLING, attempt["ended"] + 0.5)
    own = {fault.effect for fault in faults if attempt["router"] in fault.nodes}
    if end == "broken":
        has_cause = "dead" in own or ("draining" in own and not status)
    else:
        has_cause = "cut" in own or any(not f.room and f.effect for f in faults)
    if record.knows_faults and not has_cause:
        verdict.breach("answers", f"an attempt ended {end} with no cause {where}")


def check_wait(record: Record, request: Row, attempt: Row, verdict: Verdict) -> None:
    sent, ended = attempt["sent"], attempt["ended"]
    first = attempt.get("first", attempt.get("head", ended))
    waits = {"first_token": first - sent, "next_token": attempt["gap"]}
    if attempt["end"] == "refused":
        waits = {"refusal": first - sent}
    faults = record.faults_between(sent, ended)
    if not request["stream"]:
        # Nothing shows until the last token, so one wait cannot be told from two.
        decoding = request["max_tokens"] / record.setup["decode"] if record.setup["decode"] else 0
        waits = {"unstreamed": first - sent - decoding}
    frozen = [f for f in faults if attempt["router"] in f.nodes and f.effect == "frozen"]
    aside = sum(min(fault.end, ended) - max(fault.start, sent) for fault in frozen)
    speed = record.setup["speed"] * min([1, *(fault.speed for fault in faults)])
    if length(request["segments"]) > SMALL_PROMPT * min(1, speed):
        aside += length(request["segments"]) / (COMPUTE_PACE * speed)
    for name, wait in waits.items():
        verdict.worst(f"wait_{name}_s", wait - aside)
        could_be_two = name == "unstreamed" and request["max_tokens"] > 1 and record.setup["decode"]
        has_failed = not record.knows_faults or any(fault.effect for fault in faults)
        if wait - aside > WAIT_LIMIT * (2 if could_be_two and has_failed else 1):
            verdict.breach("waits", f"{name} took {wait:.2f} s, sent {record.when(sent)}")


def check_hits(record: Record, verdict: Verdict) -> None:
    """No request finds more in a cache than its own tenant and salt had sent, and owners do hit."""
    senders: dict[tuple[str, str, str], list[Row]] = {}
    for request in record.requests:
        for id, _ in request["segments"]:
            earliest = senders.setdefault((request["tenant"], request["salt"], id), [])
            earliest += [request] if len(earliest) < 2 else []
    for request in record.requests:
        attempt = request["attempts"][0]
        if "sources" not in attempt:
            continue
        for source, tokens in attempt["sources"].items():
            verdict.count(f"tokens_{source}", tokens)
        cached = length(request["segments"]) - attempt["sources"]["computed"]
        # A request that lost a worker may find the blocks of its own first try.
        faults = record.faults_between(attempt["sent"] - 1, attempt["head"])
        may_have_moved = not record.knows_faults or any(
            fault.effect and not all("store" in node for node in fault.nodes) for fault in faults
        )
        if "repeat" in request:
            verdict.count("owner_repeats")
            verdict.count("owner_hits", cached > length(request["segments"]) - BLOCK)
        own = 0
        for id, tokens in request["segments"]:
            earliest = senders[request["tenant"], request["salt"], id]
            if not any(r is not request and r["at"] < attempt["head"] for r in earliest):
                break
            own += tokens
        # Two fresh segments share no block, but for a chance of 50 to the power of -16.
        if cached > own and not may_have_moved:
            where = record.when(attempt["sent"])
            verdict.breach("tenants", f"{cached} tokens hit, of which {own} were its own, {where}")
    if 2 * verdict.figures.get("owner_hits", 0) < verdict.figures.get("owner_repeats", 0):
        verdict.breach("tenants", "most owners missed, so it proves nothing that strangers did")
