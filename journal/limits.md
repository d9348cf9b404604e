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

## The rules in detail

`max_wait_s` is at most 600, because OpenAI's and Anthropic's SDKs give up after ten minutes. An answer that `max_tokens` cut short cannot lower a tenant's mean.

One router, the tenant's *arbiter*, adds up its usage. The other routers ask the arbiter before each request, over their `--listen`
ports, which adds one round trip for tenants that have limits. A request that makes room under a limit, by ending or by using less than its estimate,
waits for another before its last byte: up to 1.25 s, or 0.3 s once it has lasted for 4.3 s, and not once the arbiter has been silent for 1.25 s. Every router has a copy of the counts, and the next takes
over if the arbiter dies or is silent for 1.25 s. A router that has had no verdict for 3 s judges by its own copy.

Each router saves the counts every second as `usage.json` in its `--data` folder, so a restart gives no tenant a fresh minute.
One that has just started, or has stood still for 0.5 s, waits up to 3 s for the others' counts before it starts
a request that has limits, or up to 6 s for routers that show life. A request's waits for its limits end after 7 s in all, with a 503
if its router still lacks the counts. The others wait up to 1.75 s for such a router, for the tenants whose arbiter it is. If a router is killed, the requests that it had open remain charged at their estimates. While routers cannot reach each other, each group of them allows
the whole limit rather than refuse requests, so a tenant can then exceed it. It can also get its limit once at each router if the round trip between them suddenly grows by over a second.

The request log has these rules.

`computed` adds up every worker that the request was sent to, so it can exceed the prompt if an answer moved to another worker.
For a request that ends before its first token, it is what a stand-in had computed by then, or the uncached tokens that an engine had been
sent. Such a request's line is written only once the worker has reported that count, so lines may be out of order. A stand-in that dies or is cut off counts with its last report, which it makes every 1,024 tokens. A bridge that does counts with what it had sent its engine.

The log never holds a prompt or a key, and requests without a valid key are left out. An answer's line is written before its last
byte is sent, unless the disk fails or hangs. So a router that is killed loses only the lines of requests that had no whole answer. To rotate the file, rename it. If a write fails, or hangs for a second,
the router logs an error at once and every five seconds after. Up to 64 MiB of lines wait in memory meanwhile, and the error counts those that are dropped.
A write that a full disk cuts short leaves spaces at the end of the last whole line. A kill can leave half a line at the file's end, which the next write turns into spaces.
