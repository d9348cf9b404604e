"""What a few routers credit, move and refuse in each second."""

import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import cluster
from gauges import busy_s

# Scraping all would load the machine that is being measured.
WATCHED = 2
LEVELS = {
    "linked": "streams",
    "owned": "index_partitions",
    "relayed": "streams_relayed",
    "credited": "streams_credited",
    "open": "requests_in_flight",
    "held": "requests_held",
}
RATES = {
    "ok": 'requests_total{outcome="answered"}',
    "refused": "refusals_total",
    "silent": 'setbacks_total{cause="silent"}',
    "slow": 'setbacks_total{cause="slow"}',
    "back": 'setbacks_total{cause="refused"}',
    "unheard": "lookups_unanswered_total",
    "snaps": "stream_snapshots_total",
}
# In thousands.
TOKENS = {it: f'prompt_tokens_total{{source="{it}"}}' for it in ("peer", "store", "computed")}


def scrape(router: cluster.Node) -> Counter[str]:
    figures: Counter[str] = Counter()
    with suppress(OSError):
        text = cluster.request(f"{router.admin}/metrics").text
        for column, series in (LEVELS | RATES | TOKENS).items():
            pattern = rf"^quillpath_{re.escape(series)}(?:{{.*}})? (\d+)"
            figures[column] = sum(map(int, re.findall(pattern, text, re.MULTILINE)))
    return figures


@contextmanager
def show_timeline(routers: list[cluster.Node]) -> Iterator[None]:
    """Prints a line a second, with the mean of the watched routers, until the block ends."""
    watched, done = routers[:WATCHED], threading.Event()

    def watch() -> None:
        print(*(f"{it:>8}" for it in ("second", "cores", *LEVELS, *RATES, *TOKENS)), sep="")
        began = then = time.monotonic()
        last, last_busy_s = sum(map(scrape, watched), Counter()), busy_s()
        while not done.wait(1 - (time.monotonic() - began) % 1):
            new, new_busy_s, now = sum(map(scrape, watched), Counter()), busy_s(), time.monotonic()
            grown, seconds = new - last, now - then
            row = [new[it] for it in LEVELS] + [grown[it] / seconds for it in RATES]
            row += [grown[it] / seconds / 1000 for it in TOKENS]
            cells = "".join(f"{it / len(watched):8.0f}" for it in row)
            print(
                f"{now - began:8.1f}{(new_busy_s - last_busy_s) / seconds:8.1f}{cells}", flush=True
            )
            last, last_busy_s, then = new, new_busy_s, now

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()
