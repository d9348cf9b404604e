"""The run at full size, as one command for each host: docs/benchmarks/scale.md."""

import argparse
import contextlib
import dataclasses
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import network
import phases
import plan
import report
from board import FAILURES, Board, Failed, serving
from figures import print_table, recovery_seconds
from host import Host, derive
from watch import survey

#: A host that has frozen must not cost the others' results.
STRAGGLERS_S = 5
#: Nor must a node that stays silent. Routers get this long to credit all, and longer after a start.
SETTLE_S, SETTLE_STARTED_S = 8, 40


def rehearse(args: argparse.Namespace) -> int:
    hosts = [network.address(number) for number in range(1, args.rehearse + 1)]
    common = [*sys.orig_argv, f"--hosts={','.join(hosts)}", f"--secret={os.urandom(16).hex()}"]
    with network.Network() as switch:
        runs = []
        for number, host in enumerate(hosts, 1):
            own = [f"--me={host}", f"--out={args.out / host}", f"--dir={args.dir / host}"]
            runs.append(
                switch.enter_context(subprocess.Popen(switch.plug_in(number) + common + own))
            )
            switch.callback(runs[-1].terminate)
        return max(abs(it.wait()) for it in runs)


def few(names: list[str]) -> str:
    return ", ".join(names[:5]) + f" and {len(names) - 5} more" * (len(names) > 5)


class Lead:
    """What the first host does besides its own part."""

    def __init__(
        self, args: argparse.Namespace, board: Board, cast: plan.Cast, surveys: dict[str, Any]
    ) -> None:
        self.args, self.board, self.began = args, board, time.monotonic()
        self.cast, self.surveys = cast, surveys
        self.phases: dict[str, Any] = {}
        self.seconds: dict[str, int] = {}
        self.settings: list[dict[str, str]] = []
        self.missing: dict[str, list[str]] = {}
        losses = {it: f"{surveys[it]['stolen_share']:.0%} stolen" for it in cast.left_out}
        self.reach("surveyed", f"left out: {losses}")

    def reach(self, stage: str, news: object = "") -> None:
        self.seconds[stage] = round(time.monotonic() - self.began)
        print(f"{self.seconds[stage]:>5} s  {stage}  {news}", flush=True)
        (self.args.out / "phases.json").write_text(json.dumps(self.so_far()))

    def so_far(self) -> dict[str, Any]:
        hosts = {"cast": dataclasses.asdict(self.cast), "surveys": self.surveys}
        course = {"stages_s": self.seconds, "settings": self.settings, "missing": self.missing}
        return hosts | course | {"phases": self.phases}

    def settle_on(self, number: int, step: plan.Step) -> None:
        amend = self.args.amend
        amended = plan.settings(amend.read_text()) if amend and amend.exists() else {}
        self.settings.append(step.settings | amended)
        self.board.post(f"settings-{number}", self.settings[-1])

    def note_phase(self, name: str, began: float, news: str = "") -> None:
        notes = self.board.read(f"phase-{name}", len(self.cast.playing), STRAGGLERS_S)
        phase = phases.summary(notes, self.cast, began, name.startswith("step"))
        self.phases[name] = phase | {"silent": sorted(self.cast.playing - {*notes})}
        self.reach(name, news)
        phases.show(phase, self.cast, self.surveys)

    def conclude(self) -> int:
        self.board.read("checked", len(self.cast.generators))
        self.reach("checked")
        args = self.args
        whole = report.merged(sorted((args.dir / "board/records").glob("*.note")), args.out)
        whole |= self.so_far()
        costs_of_steps = [it for name, it in self.phases.items() if name.startswith("step")]
        played = list(zip(args.steps, whole["steps"], costs_of_steps, strict=False))
        for planned, step, costs in played:
            step["costs"] = costs
            if planned.faults:
                step["recovery_s"] = recovery_seconds(step["timeline"], planned.fault_second)
        (args.out / "report.json").write_text(json.dumps(whole))
        print_table(report.HEADINGS + [report.row(planned, step) for planned, step, _ in played])
        for planned, step, _ in played:
            if planned.faults:
                print_table(report.recovery(planned, step))
        for line in [
            *(f"not credited at `{when}`: {few(it)}" for when, it in self.missing.items()),
            *whole["warnings"],
            *(f"{n} failed: {it}" for it, n in whole["failures"].items()),
        ]:
            print(line)
        names = ("rate", "sustained", "answered", "refused", "failed", "recovery_s")
        steps = [{name: it.get(name) for name in names} for it in whole["steps"]]
        names_of_all = ("sustained_rate", "fast_tiers", "checked", "wrong")
        print(json.dumps({it: whole[it] for it in names_of_all} | {"steps": steps}), flush=True)
        return int(whole["wrong"] > 0)


def take_part(args: argparse.Namespace, board: Board) -> int:
    board.post("present")
    board.read("present", len(args.hosts))
    board.post("survey", survey(args.survey_s))
    surveys = board.read("survey", len(args.hosts))
    cast = plan.Cast.of(args, surveys)
    lead = Lead(args, board, cast, surveys) if args.me == args.hosts[0] else None
    with Host(args, cast, board) as host:

        def end_phase(name: str, began: float) -> None:
            host.end_phase(name, began)
            if lead:
                lead.note_phase(name, began)

        def settle(topic: str, at_most_s: float) -> None:
            if (missing := host.settle(topic, at_most_s)) and lead:
                lead.missing[topic] = missing
                lead.reach(topic, f"not credited: {few(missing)}")

        def play_steps(began: float) -> None:
            for number, step in enumerate(args.steps, 1):
                if lead:
                    lead.settle_on(number, step)
                [settings] = board.read(f"settings-{number}", 1).values()
                if number > int(settings.get("last", number)):
                    return
                host.apply(settings)
                start = host.warm(number)
                if number == 1:
                    end_phase("warm-up", began)
                unanswered = host.play(number, step, start)
                if lead:
                    news = f"{step.rate} a second, {settings}: {unanswered:.3%} unanswered"
                    lead.note_phase(f"step-{number}", start, news)
                if unanswered > args.give_up or number == len(args.steps):
                    return
                settle(f"settled-{number}", SETTLE_STARTED_S if step.faults else SETTLE_S)

        began = time.time()
        host.start_fleet()
        settle("started", SETTLE_STARTED_S)
        end_phase("start", began)
        if args.me in cast.generators:
            host.start_generator()
        try:
            play_steps(time.time())
        except Failed:
            # A generator that has played a step still checks its answers, and reports on its share.
            if any(it.startswith("step 1:") for it in getattr(host.generator, "said", [])):
                host.finish()
            raise
        host.finish()
    return lead.conclude() if lead else 0


def main() -> int:
    args = plan.parse(sys.argv[1:])
    if not args.me and not args.is_apart:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *sys.orig_argv, "--is-apart"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        if args.dir:
            args.dir.mkdir(parents=True, exist_ok=not args.me)
        else:
            args.dir = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="quillpath-")))
        if not args.me:
            return rehearse(args)
        args.out.mkdir(parents=True, exist_ok=True)
        # Hosts whose plans differ would wait for each other in vain.
        common = {name: it for name, it in vars(args).items() if name not in ("me", "dir", "out")}
        token, first = derive(args.secret, repr(common)), args.hosts[0]
        board = Board(first, args.me, token, time.monotonic() + args.limit_s)
        if args.me == first:
            stack.enter_context(serving(first, args.dir / "board", token))
        try:
            return take_part(args, board)
        except (Exception, KeyboardInterrupt) as error:
            with contextlib.suppress(Failed):
                board.patience_s = 0
                board.post(FAILURES, repr(error)[:1000])
                # So that the others hear of it while the board is still there.
                time.sleep(1)
            if not isinstance(error, Failed):
                raise
            print(f"{args.me}: {error}", file=sys.stderr)
            return 1


if __name__ == "__main__":
    sys.exit(main())
