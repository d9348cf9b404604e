# Bringing a context back in time

## The problem

On recorded agent traffic, 674b11b held about 120 sessions a worker with lanes and links 80% idle. A mean
context takes 1.3 s from the store, so p90 failed as soon as a tenth of the turns missed.

The bound is the receiving link. In 0.5 s it takes 37,000 tokens from the store or 75,000 from peers, and
the lane computes 7,500 more. Each never-seen token buys time for ten more, if it is computed meanwhile.

## The design

A read is a table of chunks, each asked of the store or of a relay and accepted in any order. Blocks that
arrive ahead of the cache's prefix are staged, and count against fast memory.

- **The lane needs one rule:** go on from any staged block whose successor is missing. The read first
  fetches the last block of the stored range, which starts the new tail. If it needs help it also fetches the
  last block of each chunk in the final sixth, so the lane works backwards and meets the link wherever
  that happens to be. A split point fixed in advance would go wrong whenever another job took the lane.
- **Help is decided afresh at every step,** from the time left: read directly, add the lane, add relays,
  or give up and take only idle links. A relayed token costs the fleet's inbound links 1.5 times a direct
  one. Always relaying would fill them, and would make a short read on an idle fleet report recomputed tokens.
- **Relays are pulled,** three chunks at a time, and decline as soon as they have better work. A fixed range for
  each relay was the alternative. It was not built, because a relay's own turn can arrive at any moment.
  Reading everything directly as well and using whichever came first was simplest, but doubles the bytes.
- **Every fetch has a window,** and timeouts follow the measured delay. Before, a merely slow source made a
  job ask the next for everything while the first copy was still in flight, which fed congestion collapse.

Relayed tokens are reported as `peer`, which is the pace that they paid on the receiver's link.

Computing the tail before the prefix is whole uses the stand-in's chain, in which a block needs only the one
before. A real model would get the same overlap layer by layer.

## What it gave

In the simulator, on one seed at 200 sessions a worker with LRU-like eviction, late turns fell from 22.6% to
13.0%, and p99 from 2.2 s to 1.7 s. The lane and the relays were not measured apart on that traffic. Alone
on an idle worker, 71,680 tokens take 0.96 s directly, 0.80 s with the lane and under 0.5 s with relays.

The cost is 35% more computed tokens, on lanes that were idle, and relayed blocks crossing the network twice.
On `working-set` near its limit the lanes compute three times the never-seen tokens.

## Tried at 185 sessions, with no gain

Runs differ by about 0.25 points by chance. The reference had 10.8% late.

| Change | Late |
|---|--:|
| A copy with no time to spare goes before shorter ones | 11.0% |
| One direct read beside the relays, not two | 10.9% |
| Four relays of twelve named, not three of eight | 11.0% |
| Sixteen named, however busy | 10.9% |

## Why not twice the sessions

At 185 sessions, about 7 points of the 10 are turns that lack more than the link can carry in time. Most
return after minutes, and keeping the heads of all such contexts would take more than the whole memory. About 1
point is within a tenth of the bound, 1.3 are collisions on a link, and 0.7 are cold prompts that short jobs
overtake. A calculation with one pooled memory and no collisions needs 70 to 90% of the links to keep 235
sessions at 7.5% late, before those 3 points. Notice removes the bound, and then the links fill near 265.
