# An independent test (by a model) of overloads, relays and cuts

## The changed tests

Every existing test that had changed since c23b8d98 was read again, apart from those of hashed keys. [Their reasons](steady-tests.md) held for all but one.

| Change | Verdict |
|---|---|
| The mark `patient` | Sound. With a patience of 0, no marked test failed among the nine tenths that ran within the time allowed. None times a read from a paused holder. Unit tests and the fault checks still have the default race |
| An overload is found after 2 s, where it was 4 | It follows a change of design, and is still the 2 s that are promised |
| A cell that only forwards | Stricter about its first answer. It no longer has refusals before that |
| `World.ready`, the load report's outage, the alerts | As strict as before |
| A returning cell's worker starts after its routers | **It avoided a bug.** A cell that hears no other for 2.5 s fills at once. That now has an expected failure |

## The record

A client recorded every request and polled `/explain`, and the reference model checked the answers. Each node had a network namespace, on eight cores of a busy machine.
*Small* is 3 routers and 8 workers. *Large* is 8 routers and 26 workers, with relays and a divided index. Each figure is from one run. **No answer was wrong, of over 40,000.**

| Promise | Trial | Result |
|---|---|---|
| No refusal with room | Nine rounds of overlapping faults at three workers, a router and a store. Small at up to half of its capacity, and large | None in 20,800 requests |
| A quiet tenant is served | Small: floods at one router or at all, and a router that runs a tenth of the time | Only the flood was refused. A flood of one second was not |
| Credit ends within 5 s | Large, with one or two routers frozen | 0.34 s after an eviction, 2.3 s after a freeze or a cut, and 4.53 s after a cut from one router |
| Credit begins within 1 s | Large, with a frozen router, and turns 0 to 0.3 s apart | Of 3,000 samples, all whose worker was sound |
| A stream outlasts a cut | Large: cuts of 7 to 12 s at two workers | No stream was silent for over 2.1 s |
| | A router is cut from all workers | All outlast 8.2 s in the small fleet and 8.4 s in the large. From 8.8 s on they end in errors after 9.4 s, which is a known breach |
| All five | Nine routers, and 60 random faults in 100 s | One block lacked credit for 1.2 s, while five routers were down, frozen or draining |

Engines, TLS and skewed clocks were not in this record.

## Floods that claim to resume

A stream that resumes is never shed. One tenant sent cold prompts at over twice the small fleet's capacity.

| The flood | Its refusals, at the median | Another tenant's cold prompts, at worst |
|---|--:|--:|
| Plain | 0.26 s | 0.25 s |
| Made-up ids | A 400 at once | 0.13 s |
| Real ids, after the caches were emptied | 9.3 s | 0.21 s |
| Notices with made-up ids | **9.3 s** | 0.78 s |
| The same, after the fix | 0.29 s | 0.23 s |

A notice's id was never checked, so it ranked as a turn and was never shed. Only the endpoints that check an id now keep it.
Made-up ids on more text than a router could tokenise took it to 276 MiB, against 213 without them, with `--request-mib 256`. No other tenant waited for over 0.3 s.

## A bridge that stalls beside a frozen engine

A stall of 1.5 s, which began 3.5 s after the engine froze, left a stream silent for 14.1 s. `Pulse::is_lost` counts its 9 s from the bridge's waking, and meanwhile the bridge reports progress, so the router waits too.
It has an expected failure. A shorter wait after a stall would cut the streams of an engine that was paused with its bridge and wakes last. A fix could keep the silence that the bridge saw before it stalled.

## A prompt that was never copied

One run of `bench/run faults --cells` had a prompt with both copies in its own cell and no whole one elsewhere, 3 s after a store of its cell had woken from a pause. **Its cause was not found.** The same faults, four times over, did not bring it back.

A router orders such a copy once, and nothing repairs it before the next turn. Of 254 prompts around two pauses of a store, nine were whole in their own cell and not in the other. All nine came within 0.7 s of a pause's start or end, and none later after a waking.
