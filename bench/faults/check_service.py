"""Whether the fleet kept serving. One that refused everything would keep every promise."""

import math
from collections import Counter
from itertools import groupby
from statistics import median

from check_answers import SETTLING, outcome
from prompts import length
from record import Fault, Record, Row, Verdict

OVERLOAD_GOODPUT = 0.9
FAIR_SHARE_ANSWERED = 0.9
RECOVERY_SECONDS = 2
BACK_IN_SERVICE = 0.95
WINDOW_SECONDS = 4
MOST_ATTEMPTS = 1.1


def check(record: Record, verdict: Verdict) -> None:
    requests = [r for r in record.requests if outcome(r) not in ("invalid", "abandoned")]
    # These are over their tenant's share, or otherwise meant to be refused.
    requests = [r for r in requests if not {"is_hog", "is_doomed"} & r.keys()]
    note_load(record, verdict)
    if record.knows_faults:
        check_refusals(record, requests, verdict)
    for fault in record.faults:
        if fault.name == "overload":
            check_overload(record, fault, requests, verdict)
            check_back(record, "overload", fault.end + RECOVERY_SECONDS, requests, verdict)
        elif fault.name == "burst":
            check_waking(record, fault.end + RECOVERY_SECONDS, requests, verdict)
        elif fault.name == "cold start":
            check_back(record, "cold_start", fault.end - WINDOW_SECONDS, requests, verdict)
        elif fault.name == "kill all stores":
            share = answered(between(requests, fault.start, fault.end))
            at_least(record, "answered_with_no_store", share, BACK_IN_SERVICE, fault.start, verdict)
    for jobs in record.rows["jobs"]:
        check_attempts(record, jobs, verdict)
    for unready in record.rows["unready"]:
        check_unready(record, unready, verdict)
    for audit in record.rows["audit"]:
        verdict.count("audits")
        if not audit["ok"]:
            where = record.when(audit["at"])
            verdict.breach(audit["topic"], f"untrue: {audit['what']} {where} {audit['detail']}")


def between(requests: list[Row], start: float, end: float) -> list[Row]:
    return [request for request in requests if start <= request["at"] < end]


def answered(requests: list[Row]) -> float:
    return sum(outcome(request) == "answered" for request in requests) / max(1, len(requests))


def note_load(record: Record, verdict: Verdict) -> None:
    """Never-seen tokens offered, over the fleet's pace: "room" rests on this being under 1."""
    seen, offered = set(), Counter[int]()
    for request in (
        request for request in record.requests if not {"invalid", "is_hog"} & request.keys()
    ):
        for id, tokens in request["segments"]:
            key = (request["tenant"], request["salt"], id)
            offered[int(request["at"] // 10) * 10] += 0 if key in seen else tokens
            seen.add(key)
    shares = [
        tokens / 10 / record.setup["compute_pace"]
        for start, tokens in offered.items()
        if all(fault.room for fault in record.faults_between(start, start + 10))
    ]
    if shares:
        verdict.figures["offered_of_ceiling_median"] = round(median(shares), 2)
        verdict.figures["offered_of_ceiling_busiest_10_s"] = round(max(shares), 2)


def check_refusals(record: Record, requests: list[Row], verdict: Verdict) -> None:
    """While the fleet has room, no request is refused, whatever fails."""
    refused = []
    for request in requests:
        last = request["attempts"][-1]
        faults = record.faults_between(request["at"] - SETTLING, last["ended"])
        faults = [
            f for f in faults if f.name != "burst" or request["at"] < f.end + RECOVERY_SECONDS
        ]
        if all(f.room and not (f.effect and last["router"] in f.nodes) for f in faults):
            verdict.count("requests_with_room")
            refused += [request] if outcome(request) != "answered" or met_429(request) else []
    verdict.count("refused_with_room", len(refused))
    for _, group in groupby(refused, key=lambda request: int(request["at"] // 5)):
        first, *others = group
        last = next(a for a in reversed(first["attempts"]) if a["end"] != "whole")
        what = f"{1 + len(others)} were refused while there was room {record.when(first['at'])}"
        which = f"{first['tenant']}'s {length(first['segments'])} tokens"
        how = f"after {last['ended'] - last['sent']:.1f} s at {last['router']}"
        verdict.breach(
            "service", f"{what}, first {which} {how}: {last.get('message', last['end'])}"
        )


def met_429(request: Row) -> bool:
    return any(attempt.get("status") == 429 for attempt in request["attempts"])


def check_overload(record: Record, fault: Fault, requests: list[Row], verdict: Verdict) -> None:
    sustained, seconds = record.setup["sustained_rate"], fault.end - fault.start
    offered = between(requests, fault.start, fault.end)
    # Answers that come after the burst do not count, or a long queue would pass for throughput.
    ended = (r["attempts"][-1]["ended"] for r in requests if outcome(r) == "answered")
    goodput = sum(fault.start <= at < fault.end for at in ended) / seconds / sustained
    quiet = {r["tenant"] for r in offered} - {record.setup["tenants"][0]}
    fairness = min(answered([r for r in offered if r["tenant"] == tenant]) for tenant in quiet)
    for name, value, least in [
        ("overload_offered", len(offered) / seconds / sustained, 4.5),
        ("overload_goodput", goodput, OVERLOAD_GOODPUT),
        ("overload_quiet_tenant_answered", fairness, FAIR_SHARE_ANSWERED),
    ]:
        at_least(record, name, value, least, fault.start, verdict)


def check_attempts(record: Record, jobs: Row, verdict: Verdict) -> None:
    """A slow fleet must not multiply its work. Requests refused at once reached no worker."""
    attempts = (
        a for r in between(record.requests, jobs["start"], jobs["end"]) for a in r["attempts"]
    )
    taken = sum(a["end"] != "refused" or a["ended"] - a["sent"] > 1 for a in attempts)
    verdict.worst("slow_fleet_jobs_a_request", each := jobs["taken"] / taken)
    if each > MOST_ATTEMPTS:
        verdict.breach("service", f"a slow fleet took {each:.2f} jobs for each request")


def check_unready(record: Record, unready: Row, verdict: Verdict) -> None:
    """A router catches up before it answers, or it would route by a part of the index."""
    early = sum(
        attempt["router"] == unready["node"]
        and attempt.get("status") == 200
        and unready["start"] < attempt["sent"] <= attempt["head"] < unready["end"]
        for request in record.requests
        for attempt in request["attempts"]
    )
    if early:
        what = f"{unready['node']} answered {early} requests before it was ready"
        verdict.breach("service", f"{what} {record.when(unready['start'])}")


def check_waking(record: Record, at: float, requests: list[Row], verdict: Verdict) -> None:
    """A fault of the whole fleet may come next, and then answers for the requests that it meets."""
    window = between(requests, at, at + WINDOW_SECONDS)
    starts = (f.start for f in record.faults if not f.room and f.name != "burst")
    until = next((start for start in starts if start > at - RECOVERY_SECONDS), math.inf)
    judged = [request for request in window if request["attempts"][-1]["ended"] < until]
    verdict.count("requests_after_waking_passed_over", len(window) - len(judged))
    if judged or not window:
        check_back(record, "waking", at, judged, verdict)


def check_back(record: Record, name: str, at: float, requests: list[Row], verdict: Verdict) -> None:
    share = answered(between(requests, at, at + WINDOW_SECONDS))
    at_least(record, f"answered_after_{name}", share, BACK_IN_SERVICE, at, verdict)


def at_least(
    record: Record, name: str, value: float, least: float, at: float, verdict: Verdict
) -> None:
    verdict.figures[name] = round(min(verdict.figures.get(name, value), value), 3)
    if value < least:
        verdict.breach("service", f"{name} was {value:.3f}, under {least}, {record.when(at)}")
