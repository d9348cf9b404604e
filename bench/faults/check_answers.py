"""Promises 1, 2 and 5, as far as clients can see them."""

import math
import os
from bisect import bisect_left
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from typing import NamedTuple

from model import Model, cut
from prompts import Segment, length
from record import Record, Row, Verdict

WAIT_LIMIT = 10
SMALL_PROMPT = 45_000
COMPUTE_PACE = 15_000
SETTLING = 10
"""How long a fault's effects may outlast it: links notice a healed network only on a retry."""
BAD_LINKS = {"cut", "slowed"}
NOTICING = 3
"""How long a router may take to notice that a stream's worker is silent."""
HEARING = 0.5
"""How much later than another a router may hear that a worker is back."""
STALL = 2
"""The longest pause of a router that counts as waiting, since the limit can still be kept."""
TOKEN_CHARACTERS = 9
REFUSALS = {429: "overloaded", 503: "no_worker"}
BRIDGED_SECONDS_PER_TOKEN = 0.2
"""What a bridge allows an unstreamed answer on top, since it cannot see the first token."""


class Question(NamedTuple):
    tenant: str
    salt: str
    segments: list[Segment]
    max_tokens: int


def check(record: Record, verdict: Verdict) -> None:
    hints = []
    for request in record.requests:
        verdict.count("requests")
        verdict.count(outcome(request))
        if outcome(request) == "answered":
            verdict.count(f"answered_as_{request['form']}")
        # If this is large, the machine is short of CPU, and the clients' clock readings are late.
        verdict.worst("client_lag_s", request["at"] - request.get("due", request["at"]))
        verdict.count("resumed_streams", any(a["ids"] for a in request["attempts"][:-1]))
        for attempt in request["attempts"]:
            check_ending(record, request, attempt, verdict)
            check_wait(record, request, attempt, verdict)
            hints += [attempt["retry"][1]] if attempt.get("status") in REFUSALS else []
    if len(hints) > 50 and len(set(hints)) < 10:
        verdict.breach("waits", f"{len(hints)} hints of when to retry had no jitter: {set(hints)}")

    if not record.setup["bridged"]:
        check_precedence(record, verdict)
    answers = [(r, attempts) for r in record.requests for attempts in split_answers(record, r)]
    truths = recompute(record.setup, [question(record, *answer) for answer in answers])
    for (request, attempts), tokens in zip(answers, truths, strict=True):
        check_text(record, request, attempts, tokens, verdict)
    if not verdict.figures.get("answered"):
        verdict.breach("service", "no request was answered")


def outcome(request: Row) -> str:
    end = request["attempts"][-1]["end"]
    names = {"whole": "answered", "refused": "refused", "left": "abandoned"}
    return "invalid" if "invalid" in request else names.get(end, "unfinished")


def split_answers(record: Record, request: Row) -> list[list[Row]]:
    """The attempts that make up each answer that was begun. An engine's cannot be resumed."""
    attempts = request["attempts"]
    answers = [[attempt] for attempt in attempts] if record.setup["bridged"] else [attempts]
    return [answer for answer in answers if any(a["events"] or a["end"] == "whole" for a in answer)]


def question(record: Record, request: Row, attempts: list[Row]) -> Question:
    tenant, salt = request["tenant"], request["salt"]
    if record.setup["bridged"]:
        tenant, salt = "default", attempts[0].get("engine_salt", "")
    tokens = request["max_tokens"]
    if "stop" not in request and attempts[-1]["end"] != "whole":
        # The rest of a long answer was never read.
        tokens = min(tokens, sum(attempt["events"] for attempt in attempts) + 1)
    return Question(tenant, salt, request["segments"], tokens)


def recompute(setup: Row, asked: list[Question]) -> list[list[str]]:
    """Each question's true tokens. Those with the same opening go to the same process."""
    order = sorted(range(len(asked)), key=asked.__getitem__)
    processes = min(8, len(os.sched_getaffinity(0)))
    size = len(asked) // (3 * processes) + 1
    parts = [
        [asked[i] for i in order[start : start + size]] for start in range(0, len(asked), size)
    ]
    with ProcessPoolExecutor(processes) as pool:
        found = [tokens for part in pool.map(answer_all, repeat(setup), parts) for tokens in part]
    return [tokens for _, tokens in sorted(zip(order, found, strict=True))]


def answer_all(setup: Row, asked: list[Question]) -> list[list[str]]:
    model = Model(setup)
    return [model.answer(*question) for question in asked]


def check_text(
    record: Record, request: Row, attempts: list[Row], tokens: list[str], verdict: Verdict
) -> None:
    """What the attempts got, joined, is the answer: no token wrong, lost or repeated."""
    answer, finish, count = cut(tokens, request.get("stop", []))
    last, is_bridged = attempts[-1], record.setup["bridged"]
    text = "".join(attempt["text"] for attempt in attempts)
    ids = [sent for attempt in attempts for sent in attempt["ids"]]
    prompt, where = length(request["segments"]), record.when(request["at"])
    if not answer.startswith(text) or (last["end"] == "whole" and text != answer):
        # The check of tenants excuses no hit that came with a wrong answer.
        request["is_wrong"] = True
        verdict.count("wrong")
        what = f"{text[-27:]!r} ends {len(text)} characters, asked as {request['form']}"
        verdict.breach("answers", f"a wrong answer {where}: {what}")
        # Only the blocks decide an answer's first token, so a wrong one was made of wrong blocks.
        cached = [a["sources"] for a in attempts if a["text"] and a["sources"]["computed"] < prompt]
        if cached and not tokens[0].startswith(text[:TOKEN_CHARACTERS]):
            verdict.breach("blocks", f"an answer was made of wrong blocks {where}: {cached[0]}")
    if request["stream"] and not is_bridged:
        events = count if last["end"] == "whole" else sum(a["events"] for a in attempts)
        has_all_text = len(text) == min(len(answer), events * TOKEN_CHARACTERS)
        if ids != list(range(1, events + 1)) or events > count or not has_all_text:
            verdict.breach("answers", f"a stream of {text!r} had the event ids {ids} {where}")
        if len({attempt["digest"] for attempt in attempts if attempt["ids"]}) > 1:
            verdict.breach("answers", f"a request's digest changed between attempts {where}")
    if last["end"] == "whole":
        verdict.count("stopped_answers", finish == "stop")
        if last.get("summary", answer) != answer:
            verdict.breach("answers", f"a response's last event had another text {where}")
        sources, usage = last["sources"], last.get("usage", [])
        expected = [prompt, count, prompt - sources["computed"]]
        if is_bridged and request["stream"]:
            # The header is only a prediction.
            expected[2:] = usage[2:]
        got = (last.get("finish"), usage, sum(sources.values()))
        if got != ([finish], expected, prompt):
            what = f"{got}, not {finish} and {expected}"
            verdict.breach("answers", f"finish, usage and sources were {what} {where}")


def is_explicit(refusal: Row, is_limited: bool) -> bool:
    seconds, ms = (int(hint) if hint and hint.isdigit() else -1 for hint in refusal["retry"])
    is_named = refusal["error"] in (
        REFUSALS[refusal["status"]],
        is_limited and "rate_limit_exceeded",
    )
    return is_named and ms >= 0 and seconds == math.ceil(ms / 1000)


def check_ending(record: Record, request: Row, attempt: Row, verdict: Verdict) -> None:
    end, status = attempt["end"], attempt.get("status")
    where = f"from {attempt['router']} {record.when(attempt['ended'])}"
    if end in ("refused", "error") and not (attempt["error"] or record.setup["bridged"]):
        verdict.breach("answers", f"an error had no code {where}: {attempt['message']}")
    if "is_doomed" in request and (end == "error" or status == 401):
        verdict.count("ended_with_their_tenant")
        return
    if end in ("short", "garbled", "hung"):
        verdict.breach("answers", f"a response was {end} {where} {attempt.get('error', '')}")
    elif status in REFUSALS:
        if end == "refused" and not is_explicit(attempt, "is_limited" in request):
            what = f"{attempt['error']} had the hints {attempt['retry']}"
            verdict.breach("waits", f"a {status} {what} {where}")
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
        has_cause = bool(own & BAD_LINKS) or any(not f.room and f.effect for f in faults)
        if attempt is request["attempts"][0] and not attempt["events"]:
            verdict.breach("answers", f"a request was accepted with no token ready {where}")
    if record.knows_faults and not has_cause:
        verdict.breach("answers", f"an attempt ended {end} with no cause {where}")


def check_precedence(record: Record, verdict: Verdict) -> None:
    """An accepted answer goes ahead of all new work. So its router may not give it up after having
    accepted requests that came while it was known to be stalled. Nor may it if another router
    accepted them, unless a fault kept it from the same workers."""
    requests = (request for request in record.requests if "is_doomed" not in request)
    attempts = sorted((a for r in requests for a in r["attempts"]), key=lambda a: a["sent"])
    for lost in (attempt for attempt in attempts if attempt["end"] == "error"):
        last, ended = lost.get("last", lost["head"]), lost["ended"]
        # A router that gives up long before the deadline cannot plead that it noticed late.
        stalled = last + NOTICING * (ended - last > WAIT_LIMIT - NOTICING)
        start, end = (bisect_left(attempts, at, key=lambda a: a["sent"]) for at in (stalled, ended))
        router, faults = lost["router"], record.faults_between(last + NOTICING - SETTLING, ended)
        is_apart = not record.knows_faults or any(router in f.nodes + f.routers for f in faults)
        elsewhere = -math.inf if is_apart else ended - HEARING
        ahead = sum(
            new.get("status") == 200
            and new["head"] < (ended if new["router"] == router else elsewhere)
            for new in attempts[start:end]
        )
        if ahead:
            what = f"{router} ended a stream in an error behind {ahead} new requests"
            verdict.breach("answers", f"{what} {record.when(ended)}: {lost.get('message')}")


def decoding(record: Record, request: Row, attempt: Row) -> float:
    """The time from an unstreamed answer's first token to its last, which is no wait."""
    if record.setup["bridged"]:
        return float(request["max_tokens"] * BRIDGED_SECONDS_PER_TOKEN)
    if not record.setup["decode"]:
        return 0
    tokens = attempt["usage"][1] if "usage" in attempt else request["max_tokens"]
    seconds: float = (tokens - 1) / (record.setup["decode"] * record.setup["speed"])
    # A slowed worker decodes slowly too, at the pace that it had at the first token.
    for fault in record.faults_between(attempt["sent"], attempt["ended"]):
        slowed = seconds / fault.speed
        if fault.speed < 1 and "usage" in attempt and fault.start <= attempt["head"] - slowed:
            return slowed if attempt["head"] - slowed <= fault.end else seconds
    return seconds


def check_wait(record: Record, request: Row, attempt: Row, verdict: Verdict) -> None:
    sent, ended = attempt["sent"], attempt["ended"]
    first = attempt.get("first", attempt.get("head", ended))
    waits = {"first_token": first - sent, "next_token": attempt["gap"]}
    if attempt["end"] == "refused":
        waits = {"refusal": first - sent}
    faults = record.faults_between(sent, ended)
    if not request["stream"]:
        # Nothing shows until the last token, so all its waits count as one.
        name = "unstreamed_refusal" if attempt["end"] == "refused" else "unstreamed"
        waits = {name: first - sent - decoding(record, request, attempt)}
    frozen = [f for f in faults if attempt["router"] in f.nodes and f.effect == "frozen"]
    limit = request.get("max_wait", WAIT_LIMIT)
    frozen = [f for f in frozen if f.end - f.start > STALL or f.end > sent + limit - STALL]
    aside = sum(min(fault.end, ended) - max(fault.start, sent) for fault in frozen)
    speed = record.setup["speed"] * min([1, *(fault.speed for fault in faults)])
    prompt, computing = length(request["segments"]), 0.0
    if prompt > SMALL_PROMPT * min(1, speed):
        # Where nobody measured it, this is the most that it can have been.
        computing = record.progress.get(request["segments"][-1][0], prompt / COMPUTE_PACE / speed)
    aside += computing
    for name, wait in waits.items():
        verdict.worst(f"wait_{name}_s" if limit == WAIT_LIMIT else "wait_longer_s", wait - aside)
        if wait - aside > limit:
            what = f"at {attempt['router']}, for {prompt} tokens with {aside:.1f} s aside"
            verdict.breach("waits", f"{name} took {wait:.2f} s {what}, sent {record.when(sent)}")
