"""How soon after a shortage every second keeps the limits of the sustained rate again, and how much
is answered while it lasts."""

import math
from collections import defaultdict

from check_answers import COMPUTE_PACE, decoding, outcome
from check_service import at_least, between
from record import Fault, Record, Row, Verdict

RECOVERY_LIMIT = 3
EXTRA_WAIT_LIMITS = {0.9: 0.5, 0.99: 3}
LEAST_CARRIED = 0.8
ADAPTING_SECONDS = 5
"""The start of a shortage, which is left out of what a lasting one carries."""
AT_ONCE = 1


def check(record: Record, verdict: Verdict) -> None:
    faults = [fault for fault in record.faults if fault.recovery]
    waits = extra_waits(record) if faults else []
    for fault in faults:
        name = fault.name.replace(" ", "_")
        start = fault.start if fault.room else fault.end
        seconds: dict[int, list[float]] = defaultdict(list)
        for due, wait in waits:
            if start <= due < start + fault.recovery:
                seconds[int(due - start)].append(wait)
        bad = [second for second in sorted(seconds) if not keeps_limits(seconds[second])]
        recovery = bad[-1] + 1 if bad else 0
        verdict.worst(f"recovery_{name}_s", recovery)
        if recovery > (0 if fault.name == "calm" else RECOVERY_LIMIT):
            shown = (f"{s}: {describe(seconds[s])}" for s in bad[:2] + bad[2:][-3:])
            what = f"{fault.name} took {recovery} s {record.when(start)}"
            verdict.breach("recovery", f"{what}. By second, {'; '.join(shown)}")
        if fault.carries and fault.end - fault.start > 2 * ADAPTING_SECONDS:
            check_shortage(record, fault, name, verdict)


def extra_waits(record: Record) -> list[tuple[float, float]]:
    """When each request was due, and its wait less its never-seen tokens' compute. That is endless
    unless its first attempt was accepted."""
    seen, waits = set[tuple[str, str, str]](), []
    for request in (request for request in record.requests if "invalid" not in request):
        keys = {(request["tenant"], request["salt"], id): n for id, n in request["segments"]}
        own = sum(tokens for key, tokens in keys.items() if key not in seen) / COMPUTE_PACE
        seen.update(keys)
        attempt = request["attempts"][0]
        if "due" not in request or "seconds" in request.get("leave", {}):
            continue
        wait = math.inf
        if attempt.get("status") == 200:
            own += 0 if request["stream"] else decoding(record, request, attempt)
            wait = attempt["head"] - request["due"] - own
        waits.append((request["due"], wait))
    return waits


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[math.ceil(share * len(values)) - 1]


def keeps_limits(waits: list[float]) -> bool:
    is_quick = all(percentile(waits, share) <= most for share, most in EXTRA_WAIT_LIMITS.items())
    return is_quick and waits.count(math.inf) <= len(waits) / 1000


def describe(waits: list[float]) -> str:
    p90, p99 = (percentile(waits, share) for share in EXTRA_WAIT_LIMITS)
    return f"p90 {p90:.2f} p99 {p99:.2f} refused {waits.count(math.inf)}/{len(waits)}"


def check_shortage(record: Record, fault: Fault, name: str, verdict: Verdict) -> None:
    start = fault.start + ADAPTING_SECONDS
    ended = (r["attempts"][-1]["ended"] for r in record.requests if outcome(r) == "answered")
    rate = sum(start <= at < fault.end for at in ended) / (fault.end - start)
    at_least(record, f"carried_{name}", rate / fault.carries, LEAST_CARRIED, start, verdict)
    attempts: list[Row] = [
        a for r in between(record.requests, start, fault.end) for a in r["attempts"]
    ]
    if waits := [a["ended"] - a["sent"] for a in attempts if a.get("status") in (429, 503)]:
        verdict.worst(f"refusal_p90_{name}_s", wait := percentile(waits, 0.9))
        if wait > AT_ONCE:
            what = f"refusals took {wait:.1f} s at p90 in {fault.name}"
            verdict.breach("recovery", f"{what} {record.when(start)}")
