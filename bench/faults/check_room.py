"""Refusals that the promises rule out, whatever faults are near."""

from collections import Counter

from check_answers import REFUSALS, SETTLING
from check_credit import STALE_LIMIT
from check_service import between
from record import Fault, Record, Row, Verdict

LASTING_OVERLOAD = 2


def check(record: Record, verdict: Verdict) -> None:
    # The others are over their tenant's share, or otherwise meant to be refused.
    requests = [r for r in record.requests if not {"is_hog", "is_doomed", "invalid"} & r.keys()]
    for span in record.rows["room"]:
        check_span(record, span, between(requests, span["start"], span["end"]), verdict)
    for fault in (fault for fault in record.faults if fault.name == "overload"):
        check_onset(record, fault, between(requests, fault.start, fault.end), verdict)
    if record.knows_faults:
        check_statuses(record, [a for request in requests for a in request["attempts"]], verdict)


def check_span(record: Record, span: Row, requests: list[Row], verdict: Verdict) -> None:
    """The harness kept the load so low that there was room throughout. So nothing is excused: not
    a fault of the request's own router, a shortage just before, or an answer at the next try."""
    verdict.count("requests_with_certain_room", len(requests))
    if not requests:
        verdict.breach("harness", f"no request was sent in {span['name']}")
    ends = {"refused", "error"}
    failed = [a for request in requests for a in request["attempts"] if a["end"] in ends]
    if failed:
        kinds = dict(Counter(a["status"] if a["end"] == "refused" else a["end"] for a in failed))
        first = failed[0]
        what = f"{span['name']} had room for its {len(requests)} requests, which got {kinds}"
        how = f"after {first['ended'] - first['sent']:.1f} s: {first.get('message')}"
        verdict.breach("service", f"{what}, first {record.when(first['sent'])} {how}")


def check_onset(record: Record, overload: Fault, requests: list[Row], verdict: Verdict) -> None:
    """Until an overload has lasted, only the tenant that causes it may be refused."""
    early = [
        attempt
        for request in requests
        for attempt in request["attempts"]
        if request["tenant"] != record.setup["tenants"][0]
        and attempt.get("status") in REFUSALS
        and attempt["ended"] < overload.start + LASTING_OVERLOAD
    ]
    if early:
        what = f"{len(early)} requests of quiet tenants were refused as an overload began"
        where = f"{record.when(early[0]['ended'])}: {early[0].get('message')}"
        verdict.breach("service", f"{what}, first {where}")


def check_statuses(record: Record, attempts: list[Row], verdict: Verdict) -> None:
    """A 503 sends clients to another router, and a 429 has them wait for this one. So a router
    that is cut off must give the first, and one that can reach a worker with room gives neither."""
    wrong: dict[tuple[str, int], list[Row]] = {}
    for attempt in (attempt for attempt in attempts if attempt.get("status") in REFUSALS):
        router, ended = attempt["router"], attempt["ended"]
        faults = record.faults_between(attempt["sent"] - SETTLING, ended)
        has_room = all(fault.room for fault in faults)
        own = [fault for fault in faults if fault.effect and router in fault.nodes]
        cut_for = [ended - f.start for f in own if f.effect == "cut" and ended < f.end]
        verdict.count("refusals_while_cut_off", bool(cut_for))
        # Until it can know that it is cut off, it may pass on a real shortage.
        if attempt["status"] == 429 and cut_for and (has_room or max(cut_for) > STALE_LIMIT):
            what = f"{router} was cut off, and answered 429 and not 503"
        elif attempt["status"] == 503 and has_room and not own:
            what = f"{router} had no fault, and answered 503 while there was room"
        else:
            continue
        wrong.setdefault((what, int(ended // 10)), []).append(attempt)
    for (what, _), (first, *others) in wrong.items():
        where = f"{record.when(first['ended'])}: {first.get('message')}"
        verdict.breach("service", f"{what}, {1 + len(others)} times, first {where}")
