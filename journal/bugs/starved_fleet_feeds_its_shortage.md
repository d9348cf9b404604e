# Moves and races fed a shortage of CPU

**Found by** [the run of three regions](../three-regions.md). An independent test (by a model) repeated it on four cores.

**How it showed.** 900 stand-ins shared one core, and got 6 s of answers that take 4 s. Nearly all that were accepted were still open 40 s later, and each had cost 12 to 19 jobs.

**Cause.** Moves for silence had no budget, and each read its prompt again. The races' budget counted workers, and priced a try at the pace of an idle one, which cannot tell that it is short too. The door let requests in until its pings queued, which took 3 s.
The streams that were cut were [another bug's](stale_racer_cancels_live_worker.md).

**Fix.** Ten times a second, a router takes the median pace of its busy workers (`crates/routing/src/retries.rs`).

- A second try is charged at that pace, for both ends of its copy.
- Below half of the full pace, moves for silence draw on the same budget. A request with half of its deadline left still leaves workers that miss their probes.
- While most of all workers are that slow, new requests wait at the door, and are shed as in any overload.

Workers that miss probes do not count, or the loss of many would keep their jobs from moving. None of this applies with fewer than 100 busy workers, where a few slow ones could pass for all, or to engines.

| One run each | Offered a second | Accepted | Open 40 s later | Moves for silence | Races |
|---|--:|--:|--:|--:|--:|
| With only the racer's fix | 1,500 | 3,202 | 3,194 | over 28,000 | over 13,000 |
| With this | 1,500 | 1,509 | 0, after 25 s | 0 | 646 |
| With this | 3,000 | 2,105 | 0, after 25 s | 0 | 659 |

**Tests.** The last four of `crates/routing/src/tests/starved.rs`.

**Cost.** Half as much of such a burst is accepted. While most of the fleet is starved, a quiet tenant's new requests wait too.
