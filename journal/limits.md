# Tenants' limits across routers

A limit must hold to within 10% over any number of routers, with no outside service, and clients do not spread evenly.

| Option | Outcome |
|---|---|
| Each router allows its fraction | A client with one connection gets a quarter of its limit at four routers. Not built |
| Routers tell each other their use a few times a second | A burst at four routers gets four times `open_requests` before any hears of it, and small limits are the usual ones. Not built |
| Count at the workers | A tenant spreads over thousands of them. Not built |
| One router decides for each tenant, by rendezvous hashing | Exact, for one round trip. Built |
| The same, with a copy at the next router in rank | Kept |

Each router keeps its own part of the usage and sends it whole to a new arbiter, so there is no election and no state to recover. With one copy (aa3aafb),
killing a router lost what it had served itself for the tenants that it also decided for.

| The most in any minute, as a share of the limit | No fault | A router with a fifth of the traffic killed |
|---|--:|--:|
| One copy | 100% | 119%, for two of three tenants |
| Two copies | 100% | 100% |

That is `bench/run api --only limits`: four routers, 16 greedy clients for each limit, and 125 s. The mean was 100% of each limit by the minute,
and 94% of `open_requests`. Our first figure for that limit, 120%, came from the clients' own clocks on a busy machine. By the routers' log it is 100%.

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
