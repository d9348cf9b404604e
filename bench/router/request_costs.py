"""What requests and refusals cost at a fixed rate, and what a router answers in an overload."""

import argparse
import ctypes
import os
import re
import time
from collections import defaultdict
from statistics import median

import cluster
import routers
from routers import ADMIN_PORT, LINK_PORT, PORT, ROOT, Rig

SEEN = ["--form=own-message", "--vary", "--repositories=20", "--warm-up=60"]
TURN = ["--repositories=16", "--warm-up=64"]
LOADS = {
    "seen chat": [*SEEN, "--rate=800"],
    "turn, Messages": ["--form=turn-messages", *TURN, "--rate=150"],
    "turn, chat": ["--form=turn-chat", *TURN, "--rate=150"],
    "turn, Responses": ["--form=turn-responses", *TURN, "--rate=150"],
    "long chat": [*SEEN, "--tokens=160000", "--rate=150"],
    "long turn": ["--form=turn-messages", *TURN, "--calls=700", "--rate=100"],
    "refusal": [*SEEN, "--rate=1500"],
    # What the first and the last would cost if a body's bytes cost nothing.
    "short chat": [*SEEN, "--rate=800", "--tokens=200"],
    "short refusal": [*SEEN, "--rate=1500", "--tokens=200"],
}
SET_UPS = {
    "embedded": list(LOADS),
    "model": ["seen chat", "turn, Messages", "turn, chat"],
    "TLS": ["seen chat", "turn, Messages", "refusal"],
    "bridged": ["seen chat", "turn, Messages"],
}
#: Each with the connections that keep a thread busy.
FLOODS = {
    "seen chat": (SEEN, 32),
    "turn": (["--form=turn-messages", *TURN], 32),
    "stream": (["--form=stream", *SEEN[1:]], 1500),
}
SETTLING_S = 7
TENANTS = """
[tenants.free]
keys = ["free"]
[tenants.over]
keys = ["over"]
requests_per_minute = 1
"""


def cpu_seconds(pid: int) -> float:
    clock = ctypes.c_int()
    ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock))
    return time.clock_gettime(clock.value)


def start(rig: Rig, binary: str, set_up: str) -> tuple[list[int], list[object]]:
    """The build's own workers or bridges, so that any release can be timed. Gives their processes,
    and the client's flags."""
    rig.environment |= {"QUILLPATH_TRUST_TEMPLATE": "true"}
    (tenants := rig.folder / "tenants.toml").write_text(TENANTS)
    (secret := rig.folder / "secret").write_text(os.urandom(32).hex())
    ports = {"--http": PORT, "--admin": ADMIN_PORT, "--listen": LINK_PORT}
    own: list[object] = [f"{flag}=127.0.0.1:{port}" for flag, port in ports.items()]
    client: list[object] = []
    if set_up != "model":
        rig.tokenizer = ROOT / "crates/prompt/vocabulary"
    if set_up == "TLS":
        certificate, flags = rig.certify()
        own, client = own + flags, ["--certificate", certificate]
    roles: list[list[object]]
    if set_up == "bridged":
        rig.start_engines()
        roles = [["bridge", f"--engine={url}", "--tenant=default"] for url in rig.urls]
    else:
        own += ["--tenants", tenants, "--expect-model=stand-in=light"]
        worker = ["worker", "--profile=light", "--speed=1000", "--block-secret-file", secret]
        roles = [worker] * rig.workers
    own += cluster.found(rig.folder / "router", cluster.new_id(), binary)
    rig.start_router(binary, "router", "--name=router", "--tokenizer", rig.tokenizer, *own)
    node = [f"--routers=127.0.0.1:{LINK_PORT}", "--listen=127.0.0.1:0"]
    pids = []
    for port, role in enumerate(roles, 7000):
        pids.append(
            rig.spawn(binary, *role, *node, f"--name=w{port}", f"--admin=127.0.0.1:{port}").pid
        )
    for port in [*range(7000, 7000 + rig.workers), ADMIN_PORT]:
        rig.await_router("/ready", bool, port)
    return pids, client


def request_costs(args: argparse.Namespace) -> dict[str, float]:
    """CPU-µs a request."""
    builds = [str(cluster.binary()), *args.against]
    runs: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for set_up, names in SET_UPS.items():
        names = [it for it in names if re.search(args.rows, f"{set_up}: {it}")]
        for build in builds * args.repeats if names else []:
            with Rig(2) as rig:
                pids, client = start(rig, build, set_up)
                for name in names:
                    key = ["--key", "over" if "refusal" in name else "free"] * (set_up != "bridged")
                    flags = [*client, *key, *LOADS[name], "--count-refusals", "--connections=64"]
                    before = sum(map(cpu_seconds, pids))
                    report = rig.send(*flags, f"--seconds={args.seconds}")
                    assert report["refusals"] == report["requests"] * ("refusal" in name), report
                    runs[f"{set_up}: {name}"][build].append(1000 * report["cpu_ms"])
                    if set_up == "bridged":
                        # This includes the warm-up.
                        cost = (sum(map(cpu_seconds, pids)) - before) / (report["requests"] + 60)
                        runs[f"bridge: {name}"][build].append(1e6 * cost)
    for row, costs in runs.items():
        cells = (f"{median(it):7.0f} ({min(it):.0f}-{max(it):.0f})" for it in costs.values())
        print(f"{row:28}", *(f"{it:22}" for it in cells), flush=True)
    return {row: median(costs[builds[0]]) for row, costs in runs.items()}


def outcomes() -> list[float]:
    """The time, and the requests that have been answered and refused so far."""
    text = cluster.request(f"http://127.0.0.1:{ADMIN_PORT}/metrics").text
    series = (rf'^quillpath_requests_total{{outcome="{it}"}} (.*)' for it in ("answered", "busy"))
    return [time.monotonic(), *(sum(map(float, re.findall(it, text, re.M))) for it in series)]


def overload(args: argparse.Namespace) -> dict[str, float]:
    """Checked answers a second from one thread: at its most, and once it has been offered twice
    that for some seconds. Another tenant meanwhile sends ten a second."""
    results: dict[str, float] = {}
    for name in (it for it in FLOODS if re.search(args.rows, it)):
        with Rig(16, tokens_per_s=400) as rig:
            routers.quillpath(rig, threads=1)
            load, connections = FLOODS[name]
            timed = [f"--connections={connections}", f"--seconds={2 * args.seconds}"]
            full = rig.send(*load, *timed, "--count-refusals")
            most = full["rate"] * (1 - full["refusals"] / full["requests"])
            lasting = ["--count-refusals", f"--seconds={SETTLING_S + 3 * args.seconds}"]
            flood = rig.start_client(
                *load,
                *lasting,
                f"--rate={2 * most}",
                f"--connections={min(12_000, round(5 * most))}",
            )
            # By then the flood has opened its connections.
            time.sleep(SETTLING_S - 2)
            # The client's check knows only the tenant that has no key.
            rig.has_own_workers = False
            quiet = rig.start_client(
                *SEEN[:2],
                "--repositories=1",
                "--count-refusals",
                timed[1],
                "--rate=10",
                "--key=quiet",
            )
            time.sleep(2)
            before = outcomes()
            time.sleep(3 * args.seconds)
            span, answered, refused = (b - a for a, b in zip(before, outcomes(), strict=True))
            _, beside = rig.report(flood), rig.report(quiet)
        figures = {"most": most, "answered": answered / span, "refused": refused / span}
        figures |= {f"quiet {it}": beside[it] for it in ("refusals", "p99_ms")}
        results |= {f"{name}: {key}": it for key, it in figures.items()}
    return results
