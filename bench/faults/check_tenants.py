"""Promise 3, as far as clients can see it: the owner must hit, and the stranger must miss."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator

from check_answers import BAD_LINKS, SETTLING
from prompts import BLOCK, length
from record import Record, Row, Verdict

Opening = tuple[str, ...]


def check(record: Record, verdict: Verdict) -> None:
    check_hits(record, verdict)
    if record.setup["bridged"]:
        check_salts(record, verdict)


def openings(request: Row) -> Iterator[tuple[Opening, int]]:
    """The request's tenant, salt and era with ever more of its segments, and their tokens."""
    opening: Opening = (request["tenant"], request["salt"], str(request.get("era")))
    for count, (id, _) in enumerate(request["segments"], 1):
        opening += (id,)
        yield opening, length(request["segments"][:count])


def check_hits(record: Record, verdict: Verdict) -> None:
    """No request finds more in a cache than its own tenant and salt had sent, and owners do hit."""
    senders: dict[Opening, list[Row]] = defaultdict(list)
    for request in record.requests:
        for opening, _ in openings(request):
            senders[opening] += [request] if len(senders[opening]) < 2 else []
    losses: dict[str, list[Row]] = defaultdict(list)
    for row in sorted(record.rows["losses"], key=lambda row: row["asked"]):
        losses[row["node"]].append(row)

    for request in record.requests:
        attempt, prompt = request["attempts"][0], length(request["segments"])
        if "sources" not in attempt:
            continue
        for source, tokens in attempt["sources"].items():
            verdict.count(f"tokens_{source}", tokens)
        # Through a bridge, the header has the router's credit and the usage the engine's hit.
        cached = max([prompt - attempt["sources"]["computed"], *attempt.get("usage", [])[2:]])
        if "repeat" in request:
            verdict.count("owner_repeats")
            verdict.count("owner_hits", cached > prompt - BLOCK)
        own = 0
        for opening, tokens in openings(request):
            if not any(r is not request and r["at"] < attempt["head"] for r in senders[opening]):
                break
            own = tokens
        # Two fresh segments share no block, but for a chance of 50 to the power of -10.
        if cached <= own:
            continue
        # Blocks depend on the tenant and the salt, so another's would have made the answer wrong.
        if "is_wrong" not in request and has_moved(record, attempt, losses[attempt["router"]]):
            verdict.count("hits_on_own_first_try")
        else:
            what = f"{cached} tokens hit, of which {own} were its own"
            where = f"{record.when(attempt['sent'])}: {request['segments']} {attempt}"
            verdict.breach("tenants", f"{what}, {where}")
    if 2 * verdict.figures.get("owner_hits", 0) < verdict.figures.get("owner_repeats", 0):
        verdict.breach("tenants", "most owners missed, so it proves nothing that strangers did")


def has_moved(record: Record, attempt: Row, losses: list[Row]) -> bool:
    """Whether the request may have lost a worker, and so found the blocks of its own first try.

    That takes a fault, and its router must have counted a lost attempt while it waited. A bad link
    goes on losing attempts while TCP backs off. A hit is excused then only if the client got some
    text, which shows whose blocks they were.
    """
    sent, head = attempt["sent"], attempt["head"]

    def effects(since: float) -> set[str]:
        faults = record.faults_between(since, head)
        return {f.effect for f in faults if f.effect and not all("store" in n for n in f.nodes)}

    # Links with little to spare are a fault that lasts the whole run.
    met_fault = not record.knows_faults or record.setup.get("congested") or effects(sent - 1)
    met_backoff = bool(BAD_LINKS & effects(sent - SETTLING) and attempt["text"])
    before = bisect_right(losses, sent, key=lambda row: row["answered"]) - 1
    after = bisect_left(losses, head, key=lambda row: row["asked"])
    if before >= 0 and after < len(losses):
        faults = record.faults_between(losses[before]["asked"], losses[after]["answered"])
        if not any(f.effect == "starting" and attempt["router"] in f.nodes for f in faults):
            has_lost = losses[before]["count"] != losses[after]["count"]
            return has_lost and bool(met_fault or met_backoff)
    # The router's count began again, or ended, before it could be read.
    return bool(met_fault)


def check_salts(record: Record, verdict: Verdict) -> None:
    """An engine keeps tenants apart only by the salt that its bridge gives it."""
    users: dict[str, set[tuple[str, str]]] = defaultdict(set)
    for request in record.requests:
        for attempt in (attempt for attempt in request["attempts"] if attempt["text"]):
            users[attempt.get("engine_salt", "")].add((request["tenant"], request["salt"]))
    for salt, sharers in users.items():
        if len(sharers) > 1:
            verdict.breach("tenants", f"engines got the salt {salt!r} for {sorted(sharers)}")
