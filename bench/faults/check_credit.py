"""Promise 4, and promise 3 as far as /explain shows it.

Credit is stale by the time from when its holder is known to have lost the blocks until the router
was asked. Both ends are taken in the router's favour, so a figure may be too low by two sampling
periods. A fault's start is known exactly.
"""

import math
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from functools import reduce
from itertools import chain, pairwise
from operator import or_

from check_answers import SETTLING
from record import Fault, Record, Row, Verdict

STALE_LIMIT = 5
CREDIT_DELAY = 1
STORE_SLACK = 64
LOSSES = {"dead": "crash", "frozen": "silence", "cut": "silence"}
ABSENCES = ("dead", "draining", "starting")


def blocks(ranges: list[list[int]] | None, slack: int = 0) -> int:
    """A set of blocks, as bits."""
    bits = 0
    for *_, start, end in ranges or []:
        if end - start > 2 * slack:
            bits |= (1 << (end - slack)) - (1 << (start + slack))
    return bits


class Holding:
    """What one node was seen to hold of one marker, in order of time."""

    def __init__(self, rows: list[Row], answers: list[float], evictions: list[Fault]) -> None:
        """`answers` are the times, in order, at which the node was asked anything and answered."""
        self.answers, self.evictions = answers, evictions
        self.by_router: dict[str, list[tuple[float, int]]] = defaultdict(list)
        """When each router credited the node with which blocks."""
        self.rows = sorted(rows, key=lambda row: row["asked"])
        self.asked = [row["asked"] for row in self.rows]
        self.blocks = [blocks(row["ranges"]) for row in self.rows]
        self.salt_retired = math.inf
        """When a bridge had changed its salts, so that no request could hit these blocks again."""

    def lacking_since(self, credited: int, credit: Row) -> Row | None:
        """The first of the samples that all lack one of these blocks, up to one after `credit`."""
        after = bisect_left(self.asked, credit["answered"])
        earliest = None
        for index in range(after, -1, -1) if after < len(self.rows) else ():
            credited &= ~self.blocks[index]
            if earliest and earliest["ranges"] is None and self.rows[index]["ranges"] is not None:
                # It may have got blocks between its last answer and its silence, unless they were
                # credited before that answer.
                credited &= self.credited_before(self.rows[index]["answered"])
                # Or it had lost them, this router knew, and it proved to have them again.
                last = self.last_credit(credit["node"], self.rows[index]["answered"])
                credited &= last | ~self.next_answer(index)
            if earliest and self.was_emptied(self.rows[index], earliest):
                # It may have got blocks and lost them again between the two samples, unless this
                # router's credit for them is older.
                credited &= self.last_credit(credit["node"], self.rows[index]["answered"])
            if self.spoke_again(self.rows[index], credit["asked"]):
                # Credit that was never withdrawn is as old as the loss.
                for when, bits in self.by_router[credit["node"]]:
                    if self.asked[index] <= when <= credit["asked"]:
                        credited &= bits
            if not credited:
                break
            earliest = self.rows[index]
        return earliest

    def credited_before(self, at: float) -> int:
        credits = chain.from_iterable(self.by_router.values())
        return reduce(or_, (bits for when, bits in credits if when <= at), 0)

    def last_credit(self, router: str, at: float) -> int:
        earlier = [(when, bits) for when, bits in self.by_router[router] if when <= at]
        return max(earlier)[1] if earlier else -1

    def next_answer(self, index: int) -> int:
        later = range(index + 1, len(self.rows))
        return next((self.blocks[i] for i in later if self.rows[i]["ranges"] is not None), 0)

    def was_emptied(self, before: Row, after: Row) -> bool:
        """Only a hot marker is sent again, so no other can have come back between two samples."""
        return before["nature"] == "hot" and any(
            before["asked"] < fault.end and fault.start < after["answered"]
            for fault in self.evictions
        )

    def spoke_again(self, row: Row, before: float) -> bool:
        """Whether `row` went unanswered in a silence that was over by `before`. A marker that is
        seldom sampled can meet two silences, and nothing between them."""
        spoke = bisect_right(self.answers, row["answered"]) < bisect_left(self.answers, before)
        return row["ranges"] is None and spoke

    def spills(self, wanted: int, at: float) -> bool:
        """Whether this is a worker that lost some of these blocks within a second of `at`."""
        near = self.blocks[bisect_left(self.asked, at - 1) : bisect_right(self.asked, at + 1)]
        return self.rows[0]["role"] == "worker" and any(a & ~b & wanted for a, b in pairwise(near))

    def stored_near(self, at: float) -> int:
        """What this node, if it is a store, was seen to hold within a second of `at`."""
        near = self.blocks[bisect_left(self.asked, at - 1) : bisect_right(self.asked, at + 1)]
        return reduce(or_, near, 0) if self.rows[0]["role"] == "store" else 0

    def held_throughout(self, start: float, end: float) -> int:
        first, last = bisect_right(self.asked, start) - 1, bisect_left(self.asked, end)
        first -= first >= 0 and self.rows[first]["answered"] > start
        held = -1 if first >= 0 and last < len(self.rows) else 0
        for row in self.rows[first : last + 1]:
            held &= blocks(row["ranges"], STORE_SLACK if row["role"] == "store" else 0)
        return held


def check(record: Record, verdict: Verdict) -> None:
    grouped: dict[str, dict[str, list[Row]]] = defaultdict(lambda: defaultdict(list))
    answers: dict[str, list[float]] = defaultdict(list)
    for row in sorted(record.rows["holding"], key=lambda row: row["asked"]):
        grouped[row["marker"]][row["node"]].append(row)
        if row["ranges"] is not None:
            answers[row["node"]].append(row["asked"])
    # A node that starts again can report to routers before it is next sampled.
    for fault in (fault for fault in record.faults if fault.effect == "starting"):
        for node in fault.nodes:
            insort(answers[node], fault.start)
    evictions: dict[str, list[Fault]] = defaultdict(list)
    for fault in (fault for fault in record.faults if fault.name == "evict"):
        evictions[fault.nodes[0]].append(fault)
    # A kill empties a worker as a reset does, and costs a store its latest writes.
    for fault in (fault for fault in record.faults if fault.effect == "dead"):
        for node in fault.nodes:
            evictions[node].append(replace(fault, end=fault.start))
    markers = {
        marker: {node: Holding(rows, answers[node], evictions[node]) for node, rows in by.items()}
        for marker, by in grouped.items()
    }

    if record.setup["bridged"]:
        retire_salts(record, markers)

    for row in record.rows["credit"]:
        for node, holding in markers.get(row["marker"], {}).items():
            bits = blocks([range for range in row["ranges"] if range[0] == node])
            holding.by_router[row["node"]].append((row["asked"], bits))

    for row in record.rows["holding"] + record.rows["credit"]:
        if row["nature"] == "stranger":
            verdict.count("stranger_samples")
            if row["ranges"] or row["coming"]:
                where = record.when(row["asked"])
                verdict.breach("tenants", f"{row['node']} gave a stranger {row['ranges']} {where}")

    first_sampled: dict[str, float] = {}
    for credit in record.rows["credit"]:
        verdict.count("credit_samples")
        holdings = markers.get(credit["marker"], {})
        credited: dict[str, int] = defaultdict(int)
        for range in credit["ranges"]:
            credited[range[0]] |= blocks([range])
        for node, cause, age in staleness(record, credit, credited, holdings, verdict):
            verdict.worst(f"stale_after_{cause}_s", age)
            if age > STALE_LIMIT:
                what = f"{credit['node']} credited {node} {age:.2f} s after its {cause}"
                verdict.breach("staleness", f"{what} {record.when(credit['asked'])}")
        if credit["nature"] == "planted":
            check_given(record, credit, credited, holdings, verdict)
            # A marker is first sampled once its only request has ended.
            ended = first_sampled.setdefault(credit["marker"], credit["asked"])
            if credit["coming"] and credit["asked"] - ended > STALE_LIMIT:
                what = f"{credit['node']} counted on work that had ended, {credit['coming']}"
                verdict.breach("staleness", f"{what} {record.when(credit['asked'])}")

    due, given = (verdict.figures.get(f"credit_{name}", 0) for name in ("due", "given"))
    if 2 * given <= due:
        verdict.breach("staleness", f"only {given} of {due} samples credited what was held")


def retire_salts(record: Record, markers: dict[str, dict[str, Holding]]) -> None:
    """A bridge that starts after its engine's replay buffer has wrapped gives out a new era's."""
    eras: dict[str, list[tuple[float, str]]] = defaultdict(list)
    for attempt in (a for r in record.requests for a in r["attempts"] if "engine_salt" in a):
        eras[attempt["worker"]].append((attempt["sent"], attempt["engine_salt"].rpartition(":")[0]))
    # The first era comes back with each new engine, so only the next answer tells of a change.
    starts: dict[str, list[tuple[float, str]]] = defaultdict(list)
    for fault in (fault for fault in record.faults if fault.effect == "starting"):
        for node in set(fault.nodes):
            if later := [use for use in eras[node] if use[0] > fault.start]:
                starts[node].append((fault.start, min(later)[1]))
    for node, holding in (item for holdings in markers.values() for item in holdings.items()):
        if salt := holding.rows[0].get("engine_salt"):
            changes = (at for at, era in starts[node] if era != salt.rpartition(":")[0])
            holding.salt_retired = next((at for at in changes if at > holding.asked[0]), math.inf)


def staleness(
    record: Record,
    credit: Row,
    credited: dict[str, int],
    holdings: dict[str, Holding],
    verdict: Verdict,
) -> Iterator[tuple[str, str, float]]:
    router, asked = credit["node"], credit["asked"]
    faults = record.faults_between(asked - STALE_LIMIT, asked)
    # Work in flight is not held yet, but is no more to be counted on from a node that is gone.
    named = credited.keys() | {node for node, _, _ in credit["coming"]}
    for fault in faults:
        if fault.effect in LOSSES and credit["answered"] < fault.end and fault.start < asked:
            if fault.effect == "cut" and router in fault.nodes:
                lost = list(named)
            else:
                is_this_router = router in fault.routers or not fault.routers
                lost = [node for node in fault.nodes if node in named and is_this_router]
            # To a router that is cut off, a crash is as silent as any other failure.
            is_deaf = any(f.effect == "cut" and router in f.nodes for f in faults)
            cause = "silence" if is_deaf else LOSSES[fault.effect]
            yield from ((node, cause, asked - fault.start) for node in lost)
    for node in credited.keys() & holdings.keys():
        if since := holdings[node].lacking_since(credited[node], credit):
            # A full store may take a spill and drop it between two samples. Its credit is then new.
            if since["role"] == "store" and any(
                h.spills(credited[node], asked) for h in holdings.values()
            ):
                verdict.count("credit_samples_passed_over")
                continue
            is_hindered = any(f.effect and {node, router} & set(f.nodes) for f in faults)
            cause = "unreported_eviction" if is_hindered else "eviction"
            if since["ranges"] is None:
                yield node, "silence", asked - since["asked"]
            else:
                yield node, cause, asked - since["answered"]


def check_given(
    record: Record,
    credit: Row,
    credited: dict[str, int],
    holdings: dict[str, Holding],
    verdict: Verdict,
) -> None:
    """Crediting nothing is no way out: without faults, what is held for a second is credited.
    A router that has started again owes that credit from the moment that it is ready."""
    router, asked, answered = credit["node"], credit["asked"], credit["answered"]
    faults = record.faults_between(asked - SETTLING, answered + 0.5)
    over = [f for f in faults if f.effect in ABSENCES and f.nodes == [router] and f.end < asked]
    troubled = {node for f in faults if f.effect and f not in over for node in f.nodes}
    cells = record.setup.get("cells", {})
    # A store that drains gives back what was moved to it, perhaps between two samples.
    leavers = {node for f in faults if f.effect == "draining" for node in f.nodes} & set(holdings)
    returning = reduce(or_, (holdings[node].stored_near(asked) for node in leavers), 0)
    for node, holding in holdings.items():
        if cells.get(node) != cells.get(router):
            if node in credited:
                verdict.breach("staleness", f"{router} credited {node}, which is in another cell")
            continue
        held = holding.held_throughout(asked - CREDIT_DELAY, answered)
        held &= ~(returning & holding.stored_near(asked))
        if held and not {node, router} & troubled and asked < holding.salt_retired:
            verdict.count("credit_due")
            verdict.count("credit_due_on_return", any(asked < fault.end + 1 for fault in over))
            verdict.count("credit_given", not held & ~credited.get(node, 0))
            if held & ~credited.get(node, 0) and record.knows_faults:
                what = f"{router} did not credit all that {node} had held for a second"
                verdict.breach("staleness", f"{what} {record.when(asked)}")
