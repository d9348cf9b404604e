"""Runs the trials, and prints what a restarted router has at each moment, and who uses the cores."""
import os, re, subprocess, sys, threading, time
from contextlib import suppress
import cluster, gauges, trials

KEYS = "streams|streams_credited|index_partitions|stream_snapshots_total|index_fast_blocks|index_store_blocks|ledger_messages_total"
real = trials.Trials.restart

def restart(self, routers):
    def watch():
        old = routers[-1].pid
        while not trials.has_ended(old) and routers[-1].pid == old:
            time.sleep(0.01)
        began, busy, last, opened = time.monotonic(), gauges.busy_s(), 0, gauges.kernel_counts()["PassiveOpens"]
        length = 12 if len(routers) > 1 else 4
        scope = os.environ.get("PERF") and ["-a"]
        perf = scope and subprocess.Popen(["perf", "record", "-q", "-F99", "-o", "/tmp/links.perf", *scope, "sleep", str(length - 1)])
        print("t cores opened | ready ledger snapshots streams credited parts fast store")
        while (now := time.monotonic() - began) < length:
            time.sleep(length / 12)
            row = []
            with suppress(OSError):
                row = [cluster.request(f"{routers[-1].admin}/ready").status]
                text = cluster.request(f"{routers[-1].admin}/metrics").text
                row += [f"{float(v):.3g}" if float(v) > 1e5 else int(float(v)) for _, v in re.findall(rf"^quillpath_({KEYS}) (\S+)", text, re.M)]
            now, b = time.monotonic() - began, gauges.busy_s()
            print(f"{now:.1f} {(b - busy) / (now - last):.0f} {gauges.kernel_counts()['PassiveOpens'] - opened} |", *row, flush=True)
            busy, last = b, now
        if perf:
            perf.wait()
            os.rename("/tmp/links.perf", f"/tmp/links{len(routers)}.perf")
    thread = threading.Thread(target=watch)
    thread.start()
    try:
        return real(self, routers)
    finally:
        thread.join()

trials.Trials.restart = restart
plain = trials.Trials.generators
trials.Trials.generators = lambda self, seeds, *flags: plain(self, seeds, *flags, "--warm-up-speed=" + os.environ.get("HASTE", "5"))
if os.environ.get("BARE"):
    def step(self, rate, fault=None, **_):
        time.sleep(4)
        gauge = gauges.Gauge(self.roles())
        tracer = os.environ.get("STRACE") and subprocess.Popen(["strace", "-f", "-tt", "-s", "12", "-o", "/tmp/links_strace", "-p", str(self.fleet.nodes[-5].pid)])
        figures = fault()
        time.sleep(3)
        if tracer:
            tracer.terminate()
        return figures | gauge.read()
    trials.Trials.step = step
    trials.Trials.warm_up = lambda self: {}
trials.main()
