"""The overloads, floods and losses of `quillpath-sim pressure`, for real processes."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import product

SHOCK_FROM, SHOCK_TO, RUN_S = 60, 180, 210


@dataclass(frozen=True)
class Crowd:
    """Some tenants whose conversations are alike. Lengths are ranges of tokens."""

    name: str
    opening: tuple[int, int]
    loads: tuple[float, float]
    """Shares of the fleet's compute, outside the shock and in it."""
    tenants: int = 1
    prefix: int = 0
    """What all of a tenant's prompts begin with. It is cached before the run."""
    turns: int = 0
    step: tuple[int, int] = (0, 0)
    answer: int = 1
    tries: int = 1
    entry: str = ""
    """More lines for each tenant's entry."""


@dataclass(frozen=True)
class Case:
    aim: str
    crowds: list[Crowd]
    workers: int = 4
    blocks: int = 200_000
    decode: int = 50
    """Each answer's tokens a second."""


def fresh(name: str, tokens: int, usual: float, shock: float) -> Crowd:
    return Crowd(name, (tokens * 4 // 5, tokens * 6 // 5), (usual, shock))


def overloads() -> Iterator[tuple[str, Case]]:
    editors = replace(fresh("editors", 12_000, 0, 0), turns=20, step=(100, 500), tries=3)
    agents = replace(editors, name="agents", opening=(15_000, 60_000), turns=30, step=(200, 2_600))
    shocks = {"120": 1.2, "150": 1.5, "500": 5.0, "restart": 0.7, "half": 0.7}
    for (kind, workers), tenants, shock in product(
        [(editors, 4), (agents, 12)], [1, 7, 600], shocks
    ):
        crowd = replace(kind, tenants=tenants, loads=(0.7, shocks[shock]))
        aim = "overload" if shock.isdigit() else shock
        yield f"overload-{kind.name}-{shock}-from-{tenants}", Case(aim, [crowd], workers)


def floods() -> Iterator[tuple[str, Case]]:
    kinds = {
        "short": fresh("flood", 1_000, 0, 4),
        "mild": fresh("flood", 1_500, 0, 1.2),
        "turns": replace(fresh("flood", 500, 0, 4), prefix=6_000),
        "long": fresh("flood", 30_000, 0, 4),
        "huge": fresh("flood", 200_000, 0, 4),
        "patient": replace(fresh("flood", 8_000, 0, 2), entry="max_wait_s = 60"),
    }
    for kind, tenants in product(kinds, [1, 5, 50]):
        # The quiet tenant asks for about half of a fair share, at most.
        part = 0.125 if tenants == 50 else 1
        turns = Crowd("quiet", (16, 840), (0.05 * part,) * 2, prefix=14_000)
        cold = fresh("quiet", 20_000, 0.03 * part, 0.03 * part)
        crowds = [replace(kinds[kind], tenants=tenants), turns, cold]
        yield f"flood-{kind}-from-{tenants}", Case("flood", crowds)


def weights() -> Iterator[tuple[str, Case]]:
    lengths = {"short": 1_000, "long": 24_000}
    for first, second in product(lengths, lengths):
        three = replace(fresh("three", lengths[first], 0, 1.5), entry="weight = 3")
        crowds = [three, fresh("one", lengths[second], 0, 1.5)]
        yield f"weights-{first}-{second}", Case("weights", crowds)


def pinned() -> Iterator[tuple[str, Case]]:
    """A worker holds 32 contexts, each for its compute and 40 s of answer, paced for one client."""
    tokens, blocks, pace = 12_500, 25_000, 15_000
    for percent in (80, 85):
        load = percent / 100 * 16 * blocks / (tokens / pace + 40) / pace
        long = replace(fresh("agent", tokens, load, load), tenants=7, answer=200)
        small = replace(fresh("agent", 1_000, 0.03, 0.03), tenants=7, answer=2)
        yield f"pinned-{percent}", Case("sustained", [long, small], 24, blocks, decode=5)


CASES = dict([*overloads(), *floods(), *weights(), *pinned()])
