"""Sends load to cells, and sums up what became of it."""

import json
import random
import subprocess
import time
from collections.abc import Iterator
from typing import Any

import cluster
from cluster import Cluster, Node

Figures = dict[str, Any]


def load(cells: list[Cluster], *flags: object) -> list[Figures]:
    """The steps of a run. A wrong answer raises an error."""
    argv = [cluster.binary(), "load", "--json", *(f"--cluster={it.folder}" for it in cells)]
    run = subprocess.run([*argv, *map(str, flags)], stdout=subprocess.PIPE, check=False)
    report = json.loads(run.stdout or "{}")
    if report.get("wrong") or not report.get("failures"):
        run.check_returncode()
    return [step | {"failures": report["failures"]} for step in report.get("steps", [])]


def turn(router: Node, conversation: int, key: str = "any") -> tuple[str | None, float]:
    """The cell that answers a turn of 100 new tokens, and the seconds that it takes."""
    prompt = random.Random(conversation).choices(range(50_000), k=4000)
    body = {"prompt": prompt + random.choices(range(50_000), k=100), "max_tokens": 1}
    headers = {"authorization": f"Bearer {key}"}
    sent = time.monotonic()
    response = cluster.request(router.url + "/v1/completions", body, headers)
    seconds = time.monotonic() - sent if response.status == 200 else float("inf")
    return response.headers["x-quillpath-cell"], seconds


def of_residents(turns: list[tuple[str | None, float]]) -> Figures:
    answered = sorted(seconds for _, seconds in turns if seconds != float("inf"))
    return {
        "residents_refused": len(turns) - len(answered),
        "residents_p90": answered[len(answered) * 90 // 100],
        "residents_p99": answered[len(answered) * 99 // 100],
    }


def aftermath(step: Figures, fault_at: int) -> Figures:
    def last(moments: Iterator[Figures]) -> int:
        return max([0, *(int(it["second"]) + 1 - fault_at for it in moments)])

    def is_bad(moment: Figures) -> bool:
        wait = moment["extra_wait"]
        return bool(moment["unanswered"] or wait["p90"] > 0.5 or wait["p99"] > 3)

    return {
        "refused": step["refused"],
        "failures": step["failures"],
        "refusals_end_s": last(it for it in step["timeline"] if it["unanswered"]),
        "recovery_s": last(filter(is_bad, step["timeline"])),
    }
