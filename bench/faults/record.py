"""A record is a folder of JSON Lines files. Each row has a `kind`, and times are Unix seconds.

setup    the fleet's model and paces, and the token ids that prompts are made of
request  one prompt, and every attempt that its client made
credit   a router's /explain for a marker prompt
holding  a worker's or store's /explain for it; `ranges` is null if the node did not answer
losses   how many attempts a router has lost to a failed or silent worker, so far
unready  a time in which a router had started and did not yet say that it was ready
fault    something that was done to the fleet, as `Fault` describes
progress how long the blocks of a large prompt were really being computed
room     a time in which the harness kept the load so low that nothing may be refused
jobs     how many jobs the workers took while they were slow
audit    a check that only the harness can make, such as a search of the logs
"""

import contextlib
import json
import os
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

Row = dict[str, Any]


@dataclass
class Fault:
    name: str
    nodes: list[str] = field(default_factory=list)
    """The nodes that it is done to."""
    effect: str = ""
    """`dead`, `frozen` and `cut` nodes must lose their credit. Other effects only let them."""
    routers: list[str] = field(default_factory=list)
    """If the nodes are cut off from only some routers, those."""
    room: bool = True
    """Whether the fleet can still carry its load, so that nothing should be refused."""
    speed: float = 1.0
    """The factor by which workers were slowed."""
    carries: float = 0.0
    """In a lasting shortage, the requests a second that the scarce resource could carry."""
    recovery: float = 0.0
    """For how long after its end, or if there is room its start, recovery is judged."""
    start: float = 0.0
    end: float = 0.0


class Recorder:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.faults: list[Fault] = []
        self.folder = folder
        self.file = (folder / f"{os.getpid()}-{os.urandom(3).hex()}.jsonl").open("w", buffering=1)

    def write(self, kind: str, **fields: Any) -> None:
        self.file.write(json.dumps({"kind": kind, **fields}, separators=(",", ":")) + "\n")

    def audit(self, topic: str, what: str, ok: bool, detail: object = "") -> None:
        self.write("audit", topic=topic, what=what, ok=ok, detail=str(detail), at=time.time())

    @contextlib.contextmanager
    def during(self, fault: Fault) -> Iterator[None]:
        self.faults.append(fault)
        fault.start = time.time()
        try:
            yield
        finally:
            fault.end = time.time()
            self.write("fault", **asdict(fault))


class Record:
    def __init__(self, folders: Iterable[Path]) -> None:
        self.rows: dict[str, list[Row]] = defaultdict(list)
        for path in (path for folder in folders for path in sorted(folder.rglob("*.jsonl"))):
            with path.open() as lines:
                for row in map(json.loads, filter(str.strip, lines)):
                    self.rows[row.pop("kind")].append(row)
        if not self.rows["setup"]:
            raise SystemExit("that is not a record: it has no setup row")
        self.setup = self.rows["setup"][0]
        self.requests = sorted(self.rows["request"], key=lambda request: request["at"])
        self.faults = sorted((Fault(**row) for row in self.rows["fault"]), key=lambda f: f.start)
        # Without a list of the faults, nobody can say whether a refusal or a miss had a cause.
        self.knows_faults = bool(self.faults) or self.setup["own_fleet"]
        self.progress = {row["segment"]: row["seconds"] for row in self.rows["progress"]}
        self._lag: dict[int, float] = defaultdict(float)
        for request in (request for request in self.requests if "due" in request):
            second = int(request["at"])
            self._lag[second] = max(self._lag[second], request["at"] - request["due"])
        self._by_second: dict[int, list[Fault]] = defaultdict(list)
        for fault in self.faults:
            for second in range(int(fault.start), int(fault.end) + 1):
                self._by_second[second].append(fault)

    def faults_between(self, start: float, end: float) -> list[Fault]:
        seconds = range(int(start), int(end) + 1)
        near = {id(f): f for second in seconds for f in self._by_second.get(second, ())}
        return [fault for fault in near.values() if fault.start <= end and start <= fault.end]

    def when(self, at: float) -> str:
        """A time in the run, the faults around it, and how late the clients ran if they did."""
        faults = (" ".join([f.name, *f.nodes[:2]]) for f in self.faults_between(at - 3, at + 1))
        lag = max(self._lag[int(at) + second] for second in range(-3, 11))
        late = f" with clients {lag:.1f} s behind" if lag > 0.25 else ""
        return f"at {at - self.setup['at']:.1f} s [{', '.join(faults)}]{late}"


@dataclass
class Verdict:
    breaches: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))
    """By topic: answers, blocks, tenants, staleness, waits, service, storage and a few more."""
    figures: Row = field(default_factory=dict)

    def breach(self, topic: str, detail: str) -> None:
        self.breaches[topic].append(detail)

    def count(self, figure: str, amount: int = 1) -> None:
        self.figures[figure] = self.figures.get(figure, 0) + amount

    def worst(self, figure: str, seconds: float) -> None:
        self.figures[figure] = max(self.figures.get(figure, 0), round(seconds, 3))
