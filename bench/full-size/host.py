"""One host's part in a run: its nodes, its generator and its share of the faults."""

import argparse
import contextlib
import functools
import gzip
import hashlib
import json
import math
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import IO, Any

from board import Board, Failed
from cluster import binary, request
from generator import Generator
from plan import FROZEN_SHARE, Cast, Step
from probes import Probes
from stages import receiving
from watch import Watch, keep_awake

STORES_A_HOST = 2
STORED_BLOCK_BYTES = 132
#: Every generator must have read the start time by then.
NOTICE_S = 3
#: Before the first step, one generator also asks every worker how full it is.
WORKERS_ASKED_A_SECOND = 300
PROFILE_S = 10
KEPT_LOG_BYTES = 2 << 20


def derive(secret: str, purpose: str) -> str:
    return hashlib.sha256(f"{purpose} {secret}".encode()).hexdigest()[:32]


class Host(contextlib.ExitStack):
    def __init__(self, args: argparse.Namespace, cast: Cast, board: Board) -> None:
        super().__init__()
        self.args, self.cast, self.board = args, cast, board
        self.me: str = args.me
        self.dir: Path = args.dir
        self.workers = cast.workers_on(self.me, args.workers)
        self.watch = Watch()
        self.nodes: list[dict[str, Any]] = []
        self.generator: Generator | None = None
        self.ups: list[subprocess.Popen[bytes]] = []
        self.spans = self.enter_context(receiving())
        is_traced = self.me in cast.routers and args.traced_share > 0
        self.variables = os.environ | (self.spans.variables(args.traced_share) if is_traced else {})
        self.variables["TRIAL_SETTINGS"] = str(self.dir / "settings")
        #: When this host finished its part in the present phase, if it has one.
        self.ended: float | None = None
        self.counted = Counter[str]()
        self.callback(self.stop_nodes)
        self.spinners = self.enter_context(contextlib.ExitStack())
        self.is_awake = False
        self.apply({})
        peers = cast.workers if self.me in cast.routers + cast.generators else cast.routers
        self.probes = self.enter_context(Probes(self.me, peers))
        for name in ("cluster", "block", "admin"):
            (self.dir / name).write_text(derive(args.secret, name))
        names = (f"tenant-{number}" for number in range(args.workers))
        entries = (f'[tenants.{it}]\nkeys = ["sk-{derive(args.secret, it)}"]\n' for it in names)
        (self.dir / "tenants").write_text("".join(entries))

    def apply(self, settings: dict[str, str]) -> None:
        (self.dir / "settings").write_text("".join(f"{n}={it}\n" for n, it in settings.items()))
        cast = self.cast
        hosts = {"nodes": cast.workers + cast.stores, "all": [*cast.playing]}
        is_awake = self.me in hosts.get(settings.get("awake", self.args.keep_awake), [])
        if not is_awake:
            self.spinners.close()
        # A virtual machine that uses every core passes its quota, and is stopped for 10 ms in 100.
        for core in sorted(os.sched_getaffinity(0))[1:] if is_awake and not self.is_awake else []:
            spinner = multiprocessing.get_context("spawn").Process(target=keep_awake, args=[core])
            spinner.start()
            self.spinners.callback(spinner.kill)
        self.is_awake = is_awake

    def up_flags(self) -> list[str]:
        args, cast, is_store = self.args, self.cast, self.me in self.cast.stores
        flags = {
            "dir": self.dir / "up",
            "advertise": self.me,
            "port-range": "10000-15999",
            "routers": int(self.me in cast.routers),
            "workers": len(self.workers),
            "stores": STORES_A_HOST * is_store,
            "profile": "light",
            "blocks-per-worker": args.blocks_per_worker,
            "decode-tokens-per-s": 50,
            "cluster-secret-file": self.dir / "cluster",
            "block-secret-file": self.dir / "block",
            "admin-token-file": self.dir / "admin",
            "ready-timeout": 300,
        }
        if self.me in cast.routers:
            flags |= {
                "tenants": self.dir / "tenants",
                "router-arg": "--expect-model=stand-in=light",
            }
        if self.me != cast.routers[0]:
            flags["join"] = ",".join(f"{it}:8002" for it in cast.routers[:2] if it != self.me)
        if is_store:
            wanted = 4 * args.workers * args.blocks_per_worker // len(cast.stores)
            fitting = shutil.disk_usage(self.dir).free // (2 * STORED_BLOCK_BYTES)
            flags["store-blocks"] = min(wanted, fitting)
        return [*(f"--{name}={value}" for name, value in flags.items()), "--test-hooks", *args.up]

    def spawn(self, argv: list[str], log: IO[str]) -> subprocess.Popen[bytes]:
        self.ups.append(subprocess.Popen(argv, stdout=log, stderr=log, env=self.variables))
        return self.ups[-1]

    def start_nodes(self) -> None:
        with (self.args.out / "up.log").open("w") as log:
            up = self.spawn([binary(), "up", *self.up_flags()], log)
        while not (manifest := self.dir / "up/cluster.json").exists():
            if up.poll() is not None:
                raise Failed((self.args.out / "up.log").read_text()[-1000:])
            # This raises an error if another host has failed, for which `up` may be waiting.
            self.board.read("nodes", 0)
            time.sleep(0.25)
        self.nodes = json.loads(manifest.read_text())["nodes"]
        self.watch.pids += [(it["role"], it["pid"]) for it in self.nodes]
        self.ended = time.time()

    def stop_nodes(self) -> None:
        """No node outlives `up`. Stores would otherwise hand their blocks to each other."""
        for process in self.ups:
            process.kill()
            process.wait()

    def start_fleet(self) -> None:
        """The first router comes first, then the others, and then all that dials them."""
        cast, board = self.cast, self.board
        if self.me != cast.routers[0]:
            board.read("routers", 1 if self.me in cast.routers else len(cast.routers))
        if self.me in cast.routers + cast.workers + cast.stores:
            self.start_nodes()
        if self.me in cast.routers:
            board.post("routers")
        if self.me in cast.playing:
            board.post("nodes", self.nodes)
        if self.me in cast.generators:
            (self.dir / "cluster.json").write_text(json.dumps({"nodes": self.fleet}))

    @functools.cached_property
    def fleet(self) -> list[dict[str, Any]]:
        parts = self.board.read("nodes", len(self.cast.playing)).values()
        return [it for part in parts for it in part]

    def admin(self, node: dict[str, Any], path: str) -> str:
        token = {"authorization": f"Bearer {derive(self.args.secret, 'admin')}"}
        return request(node["admin"] + path, headers=token).text

    def settle(self, topic: str, at_most_s: float) -> list[str]:
        """Waits until every router credits every worker and store. Gives those that some do not."""
        if self.me in self.cast.routers:
            missing = wanted = {it["name"] for it in self.fleet if it["role"] != "router"}
            enough = time.monotonic() + at_most_s
            while missing and time.monotonic() < enough:
                time.sleep(0.5)
                # This raises an error if another host has failed.
                self.board.read(topic, 0)
                with contextlib.suppress(OSError, ValueError, KeyError):
                    nodes = json.loads(self.admin(self.nodes[0], "/status"))["nodes"]
                    missing = wanted - {it["name"] for it in nodes if it["state"] == "live"}
            self.ended = time.time()
            self.board.post(topic, sorted(missing))
        notes = self.board.read(topic, len(self.cast.routers))
        lacked = Counter(it for names in notes.values() for it in names)
        for node in self.nodes:
            if 2 * lacked[node["name"]] > len(notes):
                self.keep_log(node, topic)
        return [f"{name} at {count} routers" for name, count in lacked.most_common()]

    def keep_log(self, node: dict[str, Any], when: str) -> None:
        kept = Path(node["log"]).read_bytes()[-KEPT_LOG_BYTES:]
        (self.args.out / f"{node['name']}-{when}.log.gz").write_bytes(gzip.compress(kept))

    def end_phase(self, name: str, began: float, until: float = math.inf, **more: object) -> None:
        """Posts when this host finished its part, and what it did and used meanwhile."""
        counts, samples = self.counts(), self.watch.between(began, until)
        note = {"ended": self.ended, "samples": samples, "counts": counts - self.counted}
        if self.me in self.cast.playing:
            self.board.post(f"phase-{name}", note | {"stages": self.spans.take(began)} | more)
        self.ended, self.counted = None, counts

    def start_generator(self) -> None:
        args, cast = self.args, self.cast
        urls = {it: f"http://{it}:8000" for it in cast.routers}
        if self.me in urls:
            # On loopback it calls from many addresses, and so finds free ports quickly.
            urls[self.me] = "http://127.0.0.1:8000"
        own = [urls[it] for it in ([self.me] if self.me in urls else cast.routers)]
        # The first few take what its own passes on, so each has other ones first.
        place = cast.routers.index(self.me) if self.me in urls else 0
        spares = [urls[it] for it in cast.routers[place:] + cast.routers[:place]]
        flags = {
            "cluster": self.dir / "cluster.json",
            "url": ",".join(own),
            "tenants": self.dir / "tenants",
            "admin-token-file": self.dir / "admin",
            "workload": "long-answers",
            "format": "chat",
            "seed": args.seed,
            "rate": ",".join(str(it.rate) for it in args.steps),
            "duration": ",".join(str(it.seconds) for it in args.steps),
            "warm-up-speed": args.warm_up_speed,
            "shard": f"{cast.generators.index(self.me)}/{len(cast.generators)}",
            "records": self.dir / "records",
        }
        words = [f"--{name}={value}" for name, value in flags.items()]
        words += [f"--spare-url={it}" for it in spares if it not in own] + args.load
        self.generator = Generator(words, args.out / "load.log", self.board.deadline)
        self.callback(self.generator.process.kill)
        self.watch.pids.append(("generator", self.generator.process.pid))

    def victims(self, step: Step) -> tuple[list[dict[str, Any]], list[dict[str, Any]]]:
        """This host's nodes that the step freezes, and those that it kills."""
        count = math.ceil(FROZEN_SHARE * self.args.workers) * ("freeze" in step.faults)
        frozen = [
            it for it, number in zip(self.nodes, self.workers, strict=False) if number < count
        ]
        hosts = {"router": self.cast.routers[-1:], "store": self.cast.stores[-1:]}
        is_hit = any(self.me in hosts.get(fault, []) for fault in step.faults)
        return frozen, self.nodes[-1:] * is_hit

    def counts(self) -> Counter[str]:
        """Its router's counters, but for tenants'. A router that is down has none."""
        with contextlib.suppress(OSError):
            if self.me in self.cast.routers:
                pattern = r"^quillpath_(?!tenant)(\w+_total\S*) (\d+)"
                counts = re.findall(pattern, self.admin(self.nodes[0], "/metrics"), re.MULTILINE)
                return Counter({name: int(count) for name, count in counts})
        return Counter()

    def warm(self, number: int) -> int:
        """Sends the warm-up, or what the last step left unanswered. Gives the step's start."""
        if self.generator:
            self.generator.warm()
            # To make the later steps' requests beside this one would take CPU from it.
            self.generator.wait_for(f"step {len(self.args.steps)} is ready")
            self.ended = time.time()
            self.board.post(f"warm-{number}", self.ended)
        notice_s = NOTICE_S + self.args.workers / WORKERS_ASKED_A_SECOND * (number == 1)
        ready = self.board.read(f"warm-{number}", len(self.cast.generators))
        start = math.ceil(max(ready.values()) + notice_s)
        if self.generator:
            self.generator.tell(start)
        return int(start)

    def play(self, number: int, step: Step, start: int) -> float:
        """Gives the share of the fleet's requests that got no answer."""
        self.counted, self.ended = self.counts(), None
        (frozen, killed), seen = self.victims(step), None
        time.sleep(max(0, start - time.time()))
        self.probes.take()
        time.sleep(max(0, start + step.fault_second - time.time()))
        for nodes, how in [(frozen, signal.SIGSTOP), (killed, signal.SIGKILL)]:
            for node in nodes:
                os.kill(node["pid"], how)
        self.profile(number)
        while self.me in self.cast.routers and time.time() < start + step.seconds - 10:
            time.sleep(
                10 if time.time() < start + 40 else min(40, start + step.seconds - 5 - time.time())
            )
            with contextlib.suppress(OSError), (self.args.out / "gauges.log").open("a") as log:
                text = self.admin(self.nodes[0], "/metrics")
                found = re.findall(
                    r"^quillpath_(\w*(?:streams_|weight_p)\S* \S+)", text, re.MULTILINE
                )
                print(number, round(time.time() - start), *found, file=log)
        time.sleep(max(0, start + step.seconds + 0.2 - time.time()))
        probes = self.probes.take()
        if self.generator:
            seen, self.ended = self.generator.seen(number), time.time()
            counts = {it: seen[it] for it in ("answered", "refused", "failed")}
            self.board.post(f"ended-{number}", counts)
        notes = self.board.read(f"ended-{number}", len(self.cast.generators))
        endings = sum(map(Counter, notes.values()), Counter[str]())
        self.end_phase(f"step-{number}", start, start + step.seconds, seen=seen, probes=probes)
        self.revive(frozen, killed)
        return 1 - endings["answered"] / max(1, endings.total())

    def profile(self, number: int) -> None:
        """Of each role that this is the middle host of, in the background."""
        for role, hosts in self.cast.hosts_of().items():
            if self.args.perf and hosts and self.me == hosts[len(hosts) // 2]:
                pids = ",".join(str(pid) for it, pid in self.watch.pids if it == role)
                data = self.dir / f"{role}-{number}.perf"
                # It spins once a thread that it follows has ended.
                perf = ["chrt", "--idle", "0", self.args.perf]
                record = ["record", "-N", "-m32", "-F499", f"-o{data}", f"-p{pids}"]
                with (self.args.out / "perf.log").open("a") as log:
                    self.spawn([*perf, *record, "sleep", str(PROFILE_S)], log)

    def revive(self, frozen: list[dict[str, Any]], killed: list[dict[str, Any]]) -> None:
        for node in frozen:
            os.kill(node["pid"], signal.SIGCONT)
        for node in killed:
            with open(node["log"], "a") as log:
                node["pid"] = self.spawn(node["argv"], log).pid
            self.watch.pids.append((node["role"], node["pid"]))

    def finish(self) -> None:
        """The nodes go first, so that the check of the answers has every core."""
        for node in self.nodes * (self.me in self.cast.routers):
            self.keep_log(node, "end")
        self.stop_nodes()
        self.spinners.close()
        samples = json.dumps(self.watch.samples).encode()
        (self.args.out / "samples.json.gz").write_bytes(gzip.compress(samples))
        for data in self.dir.glob("*.perf"):
            with (self.args.out / f"{data.stem}.profile").open("w") as text:
                argv = [self.args.perf, "report", "--stdio", "--sort=comm,sym", f"-i{data}"]
                subprocess.run(argv, stdout=text, stderr=subprocess.DEVNULL)
        if self.generator:
            self.generator.finish()
            if not (records := self.dir / "records").exists():
                raise Failed(f"the generator saved no records: {self.generator.last_words()}")
            self.board.post_file("records", records)
            self.board.post("checked")
