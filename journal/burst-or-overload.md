# A router's backlog is no overload

This goes on from [the line's order](order.md).

## The problem

The quick fault check failed twice with refusals while there was room, once on a quiet machine. An independent test (by a model) traced both from the clients' records.

| Fault | The backlog, in seconds of the fleet's work | Shed |
|---|--:|---|
| One router paused for 6.5 s | About 2.5 | 32 requests, from 2.7 s after it woke |
| One router took 3.5 s to start | About 1.3 | 2, 3.2 s after it was ready |

Each time it was the *other* router that shed. Its line grew while the backlog took the workers, and part of that backlog waited unseen at the first router's door.
So all that it could see stayed near its peak. The first failure had been put down to a busy machine, but its clients were at most 0.03 s late then.

## What was built

- **Depth.** No overload begins until 3 s of the fleet's work waits in the line and at the workers. The line alone is enough if it holds 4 s of what it is served, or has held a request for 5 s.
  Those cover many routers, and shortages of memory or seats. Lines for the network or a router's CPU are as before.
- **Being told.** A request that its router kept from the door for a second is *belated*, and workers report that they have such jobs. No overload then begins for 10 s, unless one line holds 5 s of the fleet's work.
  The next 5 s excuse nothing, or a router that keeps stalling would stop all shedding. [The old door](door.md) had such a mark, and the new admission had dropped it.

## What each part gains

These are simulated, with the fault check's traffic (`sim/src/waking.rs`). They count runs in which a request was shed that came 3 s or more after the waking.

| | A pause of 3.5 s | Of 6.5 s |
|---|--:|--:|
| Before | 2 of 60 | Not counted |
| The mark alone | 0 of 60 | 1 of 60, once the 10 s were over |
| Depth alone | 0 of 60 | 3 of 60 |
| Both | Not run on all seeds | 0 of 100 |

In one of the last hundred, a request was still refused at its deadline. Requests that came during the long pause or just after it are often refused so in the simulator, with or without either part.

No one number tells the two apart. False overloads began with 1.4 to 3.2 s of work in sight, and those of a fleet that had lost half of its pace with 3.0 to 5.1 s.

## Cost

A mild overload of an idle fleet is found later, since it must first gather 3 s of work. One that begins as a router wakes is found up to 10 s later. Jobs and each flow in a report have one more byte.
