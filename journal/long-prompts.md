# Long prompts on engines that let hits pass

## The problem

At 800 to 960 agents' sessions on eight `chunked-2x-store` engines, a few requests were refused, and twice the client gave up on one after 20 s plus its compute at 15,000 tokens/s.
We looked at the late turns in the router's request log, beside what else their engine had in hand.

A later run of the old build, on 720 sessions of a new seed, caught such a request in the log. It was a cold prompt of 261,659 tokens, which needs 25 s on an idle engine. The session's next turn was sent
in beside it for its last 20 s, and the client left after 37 s. Its blocks were being computed all along, so it broke no promise, and Dynamo's runs have such requests too. But the hits behind the pair were refused, and that did.

| What we saw | Why |
|---|---|
| Hits waited 4 to 9 s, and five were refused in one run, while other engines had room | Two long prompts take 1,024 tokens each, which is the whole step. The bridge sent the second because it was shorter, or because the first was predicted to be over |
| A prompt of 232,000 tokens was refused after 22 s, nearly done | Its own time was capped at ten times the prediction, which came from the accelerated warm-up |
| Loads ended after 37,000 tokens, and the rest was computed | A load gets as long as computing would take, by the same stale rate. Turns that begin with a load teach no rate, so it stayed stale for 45 s |
| 1.6% of turns moved with their whole context, and were late | A path that has not been measured for a minute is guessed at 10 Gbit/s, which is nearly free for the benchmark's tiny blocks |

## Options

These are single runs of 800 sessions of one trace, on pinned cores that builds shared. The ideal router of the [ceiling](results/peers.md#what-a-perfect-router-would-hold) has 5.2% late.

| Design | Late turns | Extra wait at p99 | Refused |
|---|--:|--:|--:|
| Before | 15.2% | 4.7 s | 1 |
| Follow a prompt's blocks, price a copy and a pairing higher, and let turns of up to 6,144 tokens pass | 13.4% | 4.2 s | 0 |
| That, and the longest prompts in slices of 1 s, so that others take turns with them | 15.1% | 5.6 s | 2 |
| That, but the *second* prompt in slices, and a move after 3 s. **Chosen** | 14.0% | 4.2 s | 0 |

We expected most from slicing the longest prompts. But they then wait between slices, which is not their own time, and one was refused half done. Each slice also
resends a context of up to a megabyte, and the warm-up took over twice as long. It was not kept, and is not in the history.

The last row is no better than the second by these numbers. It is there for the refusals: without it, nothing ends a wait behind two long prompts. Its first form asked for a
prompt's tokens only if the other was already running, and so missed pairs that came together. The parts of the second row were not measured apart.

A move after 3 s at first applied to any job behind a long turn. In the fault check a prompt then missed its deadline, most likely because it left between two slices and lost its place. A job that has no turn now
moves only if the engine is taken for 3 s more.

At 960 sessions the last row was at first worse than before: 7.0 s at p99 against 5.6, and 1.30 times the never-seen tokens against 1.08. Seventeen loads had been cut short in the first 45 s.
Once a prompt's pace also bounded the rate, it gave 4.3 s and 1.09 times, with 16.6% late against 18.3%. One request was refused there, and none timed out in any of these runs.

On the new seed, all changes together took 720 sessions from 13.6 to 12.3% late, from 7.7 to 5.0 s at p99, and from seven refusals and one timeout to none. The prompt above took 30 s.

Without a store, 480 sessions went from 5.5 to 3.4 s at p99, and from 1.42 to 1.30 times the never-seen tokens. The limit is 3 s, so no step of any ladder was gained.

In a flash crowd, hits that had waited for the crowd's prefix were then passed by newer and shorter ones for another 2.5 s, since that wait counted as their own time. It now counts towards their
age. Past the fleet's limit, p99 fell from 5.4 and 3.8 s to 5.0 and 3.3 s, in one pair of runs on busy cores. With all changes, seed 102 held 83, 98 and 113 requests/s, where the old build held only the last.

## What is left

Sessions over a store have the most headroom, 640 of 1,090. At 800, about 7% of turns wait for the store where one pooled cache would have 5.2%, and most of the other late ones share their steps with a long prompt.

- Placing a context on the engine whose oldest blocks are oldest would approach the pooled cache. It was not built.
- A context that is partly evicted is next in line for eviction, and seems to lose more blocks while the rest loads. The plug-in then drops the load. We saw four such recomputes in 1,883 turns, and did not trace them.
- Steady traffic has little to give. At 141 requests/s, 44% of hits meet a cold prompt and a fifth of those are late. Slices cure that, and then cold prompts miss their own limit.
