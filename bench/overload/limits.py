"""What each case measures, and the limits on it."""

import math
from collections.abc import Iterable, Iterator

from cases import RUN_S, SHOCK_FROM, SHOCK_TO
from play import Run, Try
from traffic import COMPUTE_PACE

SETTLING_S = 5
"""The time that admission has to notice a shock, or its end."""
SETTLED = SHOCK_FROM + SETTLING_S
Figure = tuple[str, float, bool]
"""A name, a value, and whether that keeps its limits."""


def at_most(name: str, value: float, most: float) -> Figure:
    return name, value, value <= most


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values) or [0.0]
    return ordered[math.ceil(share * len(ordered)) - 1]


def extra_wait(it: Try) -> float:
    return math.inf if it.computed is None else it.took - it.new_tokens / COMPUTE_PACE


def sustained(tries: list[Try], p90: float = 0.5) -> Iterator[Figure]:
    waits = list(map(extra_wait, tries))
    yield at_most("p90 s", quantile(waits, 0.9), p90)
    yield at_most("p99 s", quantile(waits, 0.99), 3)
    yield at_most("refused %", 100 * waits.count(math.inf) / max(1, len(waits)), 0.1)
    if cold := [extra_wait(it) for it in tries if it.new_tokens > 4_000]:
        yield at_most("cold p90 s", quantile(cold, 0.9), 3)


def figures(run: Run) -> Iterator[Figure]:
    aim, first, pace = run.case.aim, run.case.crowds[0], run.case.workers * COMPUTE_PACE
    others = [it for it in run.tries if it.crowd != first]

    def sent_in(start: float, end: float, tries: list[Try] = run.tries) -> list[Try]:
        return [it for it in tries if start <= it.sent < end]

    def used(tries: list[Try]) -> float:
        ended = (it.computed or 0 for it in tries if SETTLED <= it.sent + it.took < SHOCK_TO)
        return 100 * sum(ended) / pace / (SHOCK_TO - SETTLED)

    if aim == "sustained":
        yield from sustained(sent_in(SHOCK_FROM, SHOCK_TO))
    elif aim == "flood":
        p90 = 0.1 if first.tenants == 1 else 0.5
        yield from sustained(sent_in(SHOCK_FROM, SHOCK_TO, others), p90)
    elif aim == "weights":
        ratio = used(run.tries) / used(others) - 1 if used(others) else math.inf
        yield "ratio", ratio, 2.5 <= ratio <= 3.5
    else:
        end = SHOCK_FROM if aim == "restart" else SHOCK_TO
        span = (end + SETTLING_S, end + 4 * SETTLING_S)
        if aim == "overload":
            span = (SETTLED, end + 2 * SETTLING_S)
            yield "used %", used(run.tries), used(run.tries) >= 90
        yield from sustained([it for it in sent_in(*span) if it.is_cached])
        answered = sum(it.computed or 0 for it in run.tries)
        yield at_most("wasted %", 100 * (1 - answered / run.computed), 2)
        refused = [it for it in run.tries if it.computed is None]
        times = (it.took for it in sent_in(SETTLED, SHOCK_TO, refused))
        yield at_most("refusal s", quantile(times, 0.5), 1)
        last = max((it.sent - end for it in sent_in(end, RUN_S, refused)), default=0)
        backlog_s = run.lost_tokens / pace / (1 - first.loads[0])
        yield at_most("refusing for s", last, max(SETTLING_S, 1.25 * backlog_s))
