"""What the clients saw in one step, and which hosts its old tokens came from."""

import bisect
import itertools
from collections import Counter, defaultdict
from typing import Any

from figures import print_table
from plan import Cast
from probes import NAMES

WORST_SHOWN = 4
QUANTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "p99.9": 0.999, "max": 1}


def quantiles(histograms: list[list[int]]) -> dict[str, int]:
    """Of all of them together, in milliseconds."""
    below = [*itertools.accumulate(map(sum, itertools.zip_longest(*histograms, fillvalue=0)))]
    total = below[-1] if below else 0
    return {name: bisect.bisect_left(below, share * total) for name, share in QUANTILES.items()}


def summary(notes: dict[str, Any], cast: Cast) -> dict[str, Any]:
    """`notes` has each host's."""
    seen = {host: it["seen"] for host, it in notes.items() if it.get("seen")}
    tallies = {
        it: defaultdict[str, Counter[str]](Counter) for it in ("generator", "router", "worker")
    }
    for host, it in seen.items():
        for router, tally in it["origins"]["routers"].items():
            tallies["generator"][host].update(tally)
            tallies["router"][host if router == "127.0.0.1" else router].update(tally)
        for worker, tally in it["origins"]["workers"].items():
            tallies["worker"][worker].update(tally)

    def probed(hosts: list[str]) -> dict[str, dict[str, int]]:
        own = [notes[it]["probes"] for it in hosts if it in notes]
        return {name: quantiles([it[name] for it in own]) for name in NAMES}

    counts = ("answered", "refused", "failed", "passed_on")
    figures = (*counts, "extra_wait", "late_share", "lateness")
    return {
        "counts": {name: sum(it[name] for it in seen.values()) for name in counts},
        "late_share": sum(it["late_share"] for it in seen.values()) / max(1, len(seen)),
        "ages_ms": quantiles([it["ages"] for it in seen.values()]),
        "tokens": sum(tallies["router"].values(), Counter[str]()),
        "tokens_by": tallies,
        "generators": {host: {name: it[name] for name in figures} for host, it in seen.items()},
        "roles_ms": {role: probed(hosts) for role, hosts in cast.hosts_of().items()},
        "hosts_ms": {host: probed([host]) for host in notes},
    }


def show(delays: dict[str, Any], uses: dict[str, dict[str, float]]) -> None:
    counts, tokens = delays["counts"], delays["tokens"]
    sent, all_tokens = counts["answered"] + counts["refused"] + counts["failed"], tokens["tokens"]
    print(
        f"Refused {counts['refused'] / max(1, sent):.3%}, failed {counts['failed']}, passed on "
        f"{counts['passed_on'] / max(1, sent):.1%}, late {delays['late_share']:.1%}; "
        f"ages {delays['ages_ms']}; {tokens['old'] / max(1, all_tokens):.2%} old, and "
        f"{tokens['behind'] / max(1, all_tokens):.2%} by falling behind for good"
    )

    def cells(probed: dict[str, dict[str, int]]) -> list[str]:
        return ["/".join(str(probed[name][it]) for it in ("p50", "p99", "max")) for name in NAMES]

    table = [["ms at p50/p99/max", *NAMES, "stolen, its part of all tokens and of the old ones"]]
    for role, by_host in delays["tokens_by"].items():
        table.append([f"all {role}s", *cells(delays["roles_ms"][role]), ""])
        for host in sorted(by_host.keys() & uses, key=lambda it: -by_host[it]["old"])[:WORST_SHOWN]:
            parts = (f"{by_host[host][it] / max(1, tokens[it]):.1%}" for it in ("tokens", "old"))
            note = f"{uses[host].get('stolen', 0):.1f}, {', '.join(parts)}"
            table.append([f"  {host}", *cells(delays["hosts_ms"][host]), note])
    print_table(table)
