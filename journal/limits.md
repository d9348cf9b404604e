# Tenants' limits across routers

A limit must hold to within 10% over any number of routers, with no outside service, and clients do not spread evenly.

| Option | Outcome |
|---|---|
| Each router allows its fraction | A client with one connection gets a quarter of its limit at four routers. Not built |
| Routers tell each other their use a few times a second | A burst at four routers gets four times `open_requests` before any hears of it, and small limits are the usual ones. Not built |
| Count at the workers | A tenant spreads over thousands of them. Not built |
| One router decides for each tenant, by rendezvous hashing | Exact, for one round trip. Built |
| The same, with a copy at the next router in rank | Kept |

Each router keeps its own part of the usage and sends it whole to a new arbiter, so there is no election. With one copy (aa3aafb),
killing a router lost what it had served itself for the tenants that it also decided for.

| The most in any minute, as a share of the limit | No fault | A router with a fifth of the traffic killed |
|---|--:|--:|
| One copy | 100% | 119%, for two of three tenants |
| Two copies | 100% | 100% |

That is `bench/run api --only limits`: four routers, 16 greedy clients for each limit, and 125 s. The mean was 100% of each limit by the minute,
and 94% of `open_requests`. Our first figure for that limit, 120%, came from the clients' own clocks on a busy machine. By the routers' log it is 100%.

## Restarts

Two copies survive a death, and we wrongly concluded that they survive a restart. The restarted router has a new rank, and becomes the arbiter of a share of
the tenants. Only the router that served a request would tell a new arbiter of it, and that one was gone. Those tenants got their limit twice.

| Option | Outcome |
|---|---|
| Rank routers by name | The arbiter is the same again, but empty. Not built |
| The holders adopt a dead router's usage as their own | Both would, and so would any router that only lost its link. It counts twice. Not built |
| Pass on replicas, still under the router that served them | Kept. They count once, and the fuller of two wins. One that its router keeps up to date is never replaced |

Replicas go over each new link, and to every peer when their router leaves. The same replicas go to disk each second, which covers a lone router.
A new router would be its own, empty arbiter until its links opened, so it waits for every peer's replicas, for 3 s at most.

## Work that no answer reports

Only the start of an answer said what had been computed. A client that gave up after 1.8 s of a 2 s prompt and asked again was logged for a tenth of the work,
while its limit kept the whole estimate, of output too.

| Option | Outcome |
|---|---|
| Log the estimate | It bills a prompt that only queued, and bills the retry's part twice. Not built |
| Put the count in the worker's progress reports | They come every 0.5 s, so that request would show 83%. Not built |
| The worker answers each cancellation, and the line waits for that | Kept. The log had 90,000 of 90,384 tokens |

The rest is the slice of 128 tokens that a worker is computing when it is cancelled, and throws away. A request's `Meter` is shared by all its jobs, and the last
to report settles it. So the same mechanism counts a move to another worker, and the second job of a resumed Responses stream. `open_requests` is given back at once.
A request without limits or a log has no meter.

At the end of a drain the log was written while the requests that had outlasted it were still open, so they had no lines. They are now cut off first.

A notice was spawned only after tokenising, and was lost if its client left before. It has to be spawned when its head arrives, outside the
handler's future: hyper can read a short request and the end of its connection without polling that future once.

## A window, not a bucket

A token bucket of the limit's size lets twice the limit through in the minute after a quiet one, and a smaller bucket refuses bursts that fit the limit.
So usage is kept by the second for 61 s. Seconds are on the clock of the router that served them, and the arbiter keeps each router's offset.
The cost is that a greedy tenant gets its minute's worth at once, and then waits.

## Tokens are charged before they are known

Charging afterwards would let 100 cold prompts in at once, whatever the limit. The index already knows nearly what will be computed, and counts a prefix
that another request is computing as held. For output, `max_tokens` is exact on stand-ins and useless on engines, where agents ask for thousands and use
hundreds. There the estimate is the tenant's recent mean, starting from 2,048. A refund goes to the second of its estimate, or it would outlive it and raise the limit.

## Not done

A flood of refused requests is still read, tokenised and asked about. Remembering a refusal for a moment would save that.
