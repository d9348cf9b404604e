# A live worker stayed silent at every router

**Found by** a run of 2,400 workers and 32 routers on many machines.

**How it showed.** One worker had no credit for 265 s, until it was restarted. Routers listed it and kept its links, but had no echo or load from it.
It had given up one router four times as silent, and had linked again. That router saw each parting within 11 ms, so it was not stalled then.

**The run's cause is not established.** One defect with these signs was found and fixed.

**That defect.** Two workers could have one incarnation. It came from `fastrand`, whose seed is only the time since boot and the thread's number.
Routers keep one path for each incarnation, so one worker's relayed echoes let both sessions rest, and renewed only one lease. That lease could also rest on the other worker's echoes.
The relay probes only the last to join. The other hears nothing, gives the relay up after 12 s, and links again, which makes it the last.

**Fix.** Every incarnation comes from the kernel's random bytes.

**Test.** `workers_that_start_at_the_same_uptime_both_stay_credited_through_a_relay`. Before the fix, one of its workers was listed but silent at all four routers. Each lost only its relay, every 26 s. Two of the run's losses were 27 s apart.

**Against it.** No log names an incarnation, so nothing shows that the run had such a pair. With a clock that counts nanoseconds, one is expected in under a thousandth of such runs.
The test's workers also kept taking turns, whereas the run's logged nothing for 265 s.
Only that worker's own host logged silent routers, up to 132 a minute, and none did in the stuck minutes. So the other worker would have been on the same host, with the same clock reading, and quiet too.
If it recurs, keep all of that host's logs, and compare the workers' incarnations and each router's path for the stuck one.

**Ruled out, by reading.**

| Guess | Why not |
|---|---|
| The worker never dialled again | That router logged its leaving once more when it was killed |
| Its reporter had stopped | Routers would have ended its links after 13 probes, and it would have logged that |
| A snapshot held its echoes back | Loads pass a snapshot, and its last load was stale too |

Otherwise a session goes without probing only while fresh echoes come for its incarnation, and those renew the lease of the slot that last joined with it.
