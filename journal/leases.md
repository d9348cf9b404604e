# Credit is a lease

**The problem.** Within 5 s of a node dying or evicting a block, no router may credit it with that block.
The two event-fed routers that we tried both still credited a lost eviction after 6 s, because an idle
worker sends nothing that could reveal the gap. Heartbeats with a sequence number fix that case, and leave
another. A heartbeat proves the past: a router that wakes from a pause reads ten seconds of them from its
socket, and each looks new.

## Options

| Credit lasts from | Fails when |
|---|---|
| A heartbeat's arrival | It sat in a buffer or a queue |
| The node's timestamp in the heartbeat | Clocks disagree |
| **The router's own clock reading, echoed by the node** | The router's clock runs at under half speed |

The router sends a reading every 0.75 s. The node publishes its pending events, and then echoes the reading
with its sequence number. Once that number is applied, the index shows the node as it was at some moment
after the reading, and credit lasts until 2.5 s after it. A node reads no clock for this at all.

We checked the first option instead of assuming it. With `self.echoed = Some(now)` in `subscriber.rs`,
the simulation (`cargo test -p quillpath-core stream::simulation`) fails at its second seed, with credit
6.6 s stale. As
built, its 3,000 schedules of loss, repeats, reordering, delay, pauses, restarts and 10% clock drift see at
most 2.6 s, and each ends with an index equal to the nodes' contents.

The lease's end is one atomic number that routing compares with its own clock. No sweeper has to run, so
a router whose indexing thread is stuck gives no credit instead of old credit. A second number says whether
the node answers at all. It is written by the thread that reads the link, so a worker with a gap still gets
requests, and a closed link ends credit before the index has forgotten anything.

## Repairs without timeouts

A repair that is asked for again too soon becomes a resync that never ends, and any timeout is too soon for
some snapshot. Here a node answers in order. So an echo of a probe that was sent *after* the request proves
that the repair has all been sent, and only that makes the router ask again. One gap causes one repair,
however slow. The price is that echoes wait behind a snapshot, so a store has no lease while it sends one.
It has no credit then either.

A new link always begins with a snapshot, even for the same incarnation. Replay across links would save 1.6 MB
a worker after a short break, and need the index to keep state for nodes that may never return. A restarted
router [asks others](partitions.md) until it has its snapshots, so we left it out.

## Silence is counted, not timed

A router that wakes from a 20 s pause has heard from nobody for 20 s. If it judged by its clock it would
close every link and unlist every store. Both ends therefore count the probes or checks that they really
made: three unanswered probes unlist a store, and thirteen close a link. Only credit goes by the clock,
because there the safe error is the other one.

For the same reason, a worker lets a router *remove* a store from its list only once their link is 3 s old.
Placement hashes over that list, so one partial list from a router that has just started would send the
whole fleet's reads to the wrong stores.

## A wrong guess: shedding would limit itself

A batch that has waited 1 s shows that the router cannot follow every stream, and the first version gave up
that batch's stream. The reasoning was that each one dropped shortens the queue, so only the excess would go.
But the batches behind it arrived in the same moment, and are just as late. In `bench/run streams` one stall
gave up 2,394 of 2,400 streams within a second, their snapshots caused the next stall, and the router had
not caught up after two minutes (before 7f956bc). Now streams are given up at a pace that would take 4 s for all,
repairs begin only while the queue is under 25 ms long, and a node whose snapshots recur waits twice as long
each time.

## A newcomer that never gets there

A restarted router waited for every node that answered. The independent check restarted one while a worker's events were delayed: the worker
still sent loads, so it held readiness back, and the router began to answer under its 10 s rule while `/ready` said 503.

My first fix (90e7356) waited for a node only while it sent snapshot parts or timely echoes. The check then lost the events instead of delaying
them, and echoes still came. Echoes cannot be ignored, since most of a large fleet sends nothing else while it waits for its turn. So the rule
is now about the whole start: the router stops waiting when no newcomer at all has got anywhere for 3 s.

## The longest that credit can last

Credit usually ends much sooner, because a crash closes the node's links and an eviction goes out with the node's next report. The lease matters
only when a node fails silently. In a large fleet a router may [ask another router](../docs/architecture.md#the-index-in-a-large-fleet), whose answer it trusts for up to 1.5 s more.
For an engine, [its bridge's proof](../docs/engines.md#credit) of 2 s comes first. An answer names an engine only while 1.1 s of its lease is left, so the three come to 4.9 s at most.
