"""One timing of a list, with each kind of thread's CPU-µs and wake-ups for a chat."""
import collections, json, os, subprocess, sys, time
from pathlib import Path
sys.path[:0] = ["bench", "bench/fleet"]
import cluster, costs

def snap(roles):
    out = collections.defaultdict(lambda: [0, 0])
    for role, pids in roles.items():
        for pid in pids:
            for t in [Path(f"/proc/{pid}")] if role == "worker" else Path(f"/proc/{pid}/task").iterdir():
                try:
                    s = (t / "schedstat").read_text().split()
                    key = role[0] if role != "router" else "R" if (t / "comm").read_text() == "clients\n" else "r"
                    out[key][0] += int(s[0]) / 1e3; out[key][1] += int(s[2])
                except OSError: pass
    faults = sum(int(Path(f"/proc/{p}/stat").read_text().rsplit(")", 1)[1].split()[7]) for p in roles["router"])
    out["pk/flt"] = [int([l for l in open("/proc/net/snmp") if l.startswith("Tcp:")][1].split()[11]), faults]
    out["open"] = [100 * int([l for l in open("/proc/net/snmp") if l.startswith("Tcp:")][1].split()[5]), 0]
    cpu = open("/proc/stat").readline().split()
    out["idle/steal"] = [int(cpu[4]) * 1e4, int(cpu[8]) * 1e4]
    return out, time.time()

def show(name, a, b, rate):
    n = (b[1] - a[1]) * rate
    print(name, *(f"{(b[0][k][0]-a[0][k][0])/n:.0f}/{(b[0][k][1]-a[0][k][1])/n:.1f}" for k in ("R", "r", "w", "s", "c", "pk/flt", "idle/steal", "open")), flush=True)

def fleet(steps, routers=4):
    began = time.time()
    flags = f"--routers {routers} --workers 2400 --stores 4 --log=error --profile=light --blocks-per-worker=20000 --decode-tokens-per-s=50 --store-blocks 50000000 --ready-timeout=300"
    with cluster.up(*flags.split()) as up:
        roles = collections.defaultdict(list)
        for node in up.nodes: roles[node.role].append(node.pid)
        load = [cluster.binary(), "load", f"--cluster={up.folder}", "--json", "--format=chat", "--workload=long-answers", "--seed=77", "--no-fill", "--rate=" + ",".join(str(r) for r, _ in steps), f"--duration={steps[0][1]}"]
        def clients(*more): return [subprocess.Popen([*load, f"--shard={n}/2", *more], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for n in range(2)]
        for c in clients("--only-step=0"): c.communicate()
        print("warm", round(time.time() - began))
        for number, (rate, seconds) in enumerate(steps, 1):
            start, before = int(time.time()) + 4, costs.refusals(up)
            cs = clients(f"--only-step={number}", f"--start-at={start}")
            roles["client"] = [c.pid for c in cs]
            time.sleep(start + 6 - time.time())
            sets = os.environ.get("TRIAL", "").split(",")
            if len(sets) == 1:
                a = snap(roles); time.sleep(seconds - 7); show(rate, a, snap(roles), rate)
            while len(sets) > 1 and (slot := int(time.time()) // 4 + 1) * 4 + 4 <= start + seconds:
                time.sleep(slot * 4 + 0.2 - time.time()); a = snap(roles)
                time.sleep(max(0, slot * 4 + 3.7 - time.time())); show(sets[slot % len(sets)] or "-", a, snap(roles), rate)
            r = [json.loads(c.communicate()[0]) for c in cs][0]; s = r["steps"][0]; w = s["answered_waits"]["extra_wait"]
            print(dict(costs.refusals(up) - before), "fail", str(r["failures"])[:150], "wrong", r["wrong"], "wait", [round(w[k] * 1e3, 1) for k in ("p50", "p90", "p99")], "age", s["token_age"]["p99"], "copied", round(s["tokens"]["peer"] + s["tokens"]["store"]), "computed", round(s["tokens"]["computed"]), "late", round(s["lateness"]["p99"], 3), flush=True)

def tokens(flags, **env):
    out = subprocess.run([sys.executable, "bench/tokens/tokens.py", "--quick", *flags.split()], env={**os.environ, "PYTHONPATH": "bench", **env}, capture_output=True, text=True)
    try:
        for name, row in json.loads(out.stdout.splitlines()[-1]).items():
            print(name, *env.values(), *(f"{v:.0f}" if v > 50 or v == 0 else f"{v:.1f}" for k, v in row.items() if k != "bridges_us"), flush=True)
    except Exception: print(flags, out.stdout[-200:], out.stderr[-200:])

turn = Path("/tmp/trial-turn"); n = int(turn.read_text()) if turn.exists() else 0; turn.write_text(str(n + 1))
os.environ.update(QUILLPATH_BIN=os.path.abspath("target/release/quillpath"), TOKENS_BENCH=os.path.abspath("target/release/examples/tokens-bench"))
env = os.environ.update
exec(sys.argv[1 + n])
