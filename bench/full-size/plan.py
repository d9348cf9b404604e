"""What a run is to do, and which host does what. Every host works that out for itself."""

import argparse
import re
import shlex
from dataclasses import dataclass
from pathlib import Path

FAULTS = ("freeze", "router", "store")
FAULT_AT_SECOND = 20
FROZEN_SHARE = 0.08
#: Eight workers on five hosts, one of which is left out.
QUICK = (
    "--rehearse=5 --routers=2 --worker-hosts=1 --store-hosts=1 --workers=8 --survey-s=1 "
    "--blocks-per-worker=20000 --warm-up-speed=10 --steps=60/10,60/30/freeze+router+store"
)


@dataclass
class Step:
    rate: int
    seconds: int
    faults: list[str]
    settings: dict[str, str]

    @property
    def fault_second(self) -> int:
        return min(FAULT_AT_SECOND, self.seconds // 3)


def settings(text: str) -> dict[str, str]:
    return dict(re.findall(r"(\w+)=([\w.]+)", text))


def steps(text: str) -> list[Step]:
    def step(rate: str, seconds: str, more: str = "") -> Step:
        faults = [it for it in more.split("+") if it and "=" not in it]
        return Step(int(rate), int(seconds), faults, settings(more))

    plan = [step(*it.split("/")) for it in text.split(",")]
    if any(fault not in FAULTS for it in plan for fault in it.faults):
        raise argparse.ArgumentTypeError(f"the faults are {', '.join(FAULTS)}")
    return plan


def parse(argv: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/run full-size",
        description="Streamed chats through a fleet on many hosts. Run it on each of them, with "
        "the same flags but for --me. The first host prints the report.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--hosts", type=lambda it: it.split(","), help="all hosts' names, separated by commas")
    add("--me", help="this host's name among them")
    add("--secret", help="any text, from which the fleet's secrets and keys follow")
    add("--rehearse", type=int, metavar="HOSTS", help="play so many hosts in network namespaces")
    add("--is-apart", action="store_true", help=argparse.SUPPRESS)
    add("--quick", action="store_true", help=f"short for {QUICK}")
    add("--dir", type=Path, help="a new folder for the nodes' data, or else a temporary one")
    add("--out", type=Path, default="target/full-size", help="where the results go")
    add("--workers", type=int, default=2400, help="in all")
    add("--blocks-per-worker", type=int, default=200_000, help="each worker's fast memory")
    add("--routers", type=int, default=24, help="each has a host of its own")
    add("--worker-hosts", type=int, default=40, help="they share the workers equally")
    add("--store-hosts", type=int, default=8, help="each has two stores")
    add("--generator-hosts", type=int, default=0, help="with none, each router has one beside it")
    add(
        "--steps",
        type=steps,
        default="40000/180,40000/180,40000/180,40000/60/freeze+router+store",
        help=f"each is RATE/SECONDS, and may end in /FAULT+FAULT. {FAULT_AT_SECOND} s in, `freeze` "
        f"stops {FROZEN_SHARE * 100:.0f}%% of the workers, and `router` and `store` kill one. "
        "Among the faults, `awake=HOSTS` takes the place of --keep-awake",
    )
    add(
        "--amend",
        type=Path,
        help="a file that the first host reads before each step. `awake=HOSTS` there outranks the "
        "step's own, and `last=N` ends the run after step N",
    )
    add("--seed", type=int, default=1, help="decides the requests")
    add("--warm-up-speed", type=float, default=3, help="of the workers, while they are filled")
    add("--give-up", type=float, default=0.2, help="end after a step with this share unanswered")
    add("--survey-s", type=float, default=10, help="for how long the hosts are timed at first")
    add("--limit-s", type=float, default=3000, help="end with an error after this long")
    add("--traced-share", type=float, default=0.01, help="of requests, whose stages are timed")
    add(
        "--keep-awake",
        choices=["none", "nodes", "all"],
        nargs="?",
        default="none",
        const="nodes",
        help="the hosts on which only one core may halt. `nodes` is those of workers and stores. "
        "It helps only where idle machines lose much time: journal/where-the-time-goes.md",
    )
    add("--perf", help="the path of `perf`, to profile one host of each role in each step")
    add("--up", type=shlex.split, default="", help="more flags for `up`, as in --up='--log=warn'")
    add("--load", type=shlex.split, default="", help="more flags for `load`")
    args = parser.parse_args(QUICK.split() + argv if "--quick" in argv else argv)
    if not (args.hosts and args.me in args.hosts and args.secret or args.rehearse and not args.me):
        parser.error("give --hosts, --me and --secret, or else --rehearse")
    needed = args.routers + args.generator_hosts + args.worker_hosts + args.store_hosts
    if (len(args.hosts) if args.me else args.rehearse) < needed:
        parser.error(f"this fleet needs {needed} hosts")
    if args.routers < 2 and any("router" in it.faults for it in args.steps):
        parser.error("a fleet that loses a router needs two")
    return args


@dataclass
class Cast:
    """Hosts by their role."""

    routers: list[str]
    generators: list[str]
    workers: list[str]
    stores: list[str]
    left_out: list[str]

    @classmethod
    def of(cls, args: argparse.Namespace, surveys: dict[str, dict[str, float]]) -> "Cast":
        """Leaves out those that lose the most time. The fastest of the rest become routers."""
        counts = [args.routers, args.generator_hosts, args.worker_hosts, args.store_hosts]
        by_loss = sorted(args.hosts, key=lambda it: surveys[it]["stolen_share"])
        by_speed = iter(sorted(by_loss[: sum(counts)], key=lambda it: -surveys[it]["speed"]))
        routers, generators, workers, stores = ([next(by_speed) for _ in range(n)] for n in counts)
        return cls(routers, generators or routers, workers, stores, by_loss[sum(counts) :])

    @property
    def playing(self) -> set[str]:
        return {*self.routers, *self.generators, *self.workers, *self.stores}

    def hosts_of(self) -> dict[str, list[str]]:
        roles = ("router", "generator", "worker", "store")
        return {role: getattr(self, f"{role}s") for role in roles}

    def role_of(self, host: str) -> str:
        return next(role for role, hosts in self.hosts_of().items() if host in hosts)

    def workers_on(self, host: str, total: int) -> range:
        """Their numbers in the whole fleet."""
        if host not in self.workers:
            return range(0)
        place, count = self.workers.index(host), len(self.workers)
        return range(total * place // count, total * (place + 1) // count)
