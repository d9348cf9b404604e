# Measuring real engines with `load`

The measures need three facts that a stand-in's flags give: the compute pace, the size of fast memory, and that it is full.

| Option | Why not |
|---|---|
| Flags for all three | Few people know their engine's pace, and nobody can say that a cache is full. The first two remain as overrides |
| Ask the bridges | Only our router has them, and the point is to compare routers |
| Ask the engines' `/metrics` | vLLM's gauge counts pinned blocks and not cached ones, and the client may not reach the engines |
| **Measure through the router** (chosen) | It needs a router that sends a repeated prompt to its blocks |

The pace is the median of five cold prompts of the workload's usual cold length, since attention makes it depend on the length.
Each is then repeated. If all five hit, `load` sends fresh prompts, a fifth more in each round, and repeats 24 of all ages after each. Once a quarter
of those miss, the share that hit gives the caches' size.
A hit is the engine's own count if it gives one, and otherwise a first token in under half of the cold time.

At first it repeated only the oldest, and stopped when several in a row missed. That read 5,889 tokens for a live vLLM with room for 5,120, but 1,152,000 for mock engines with 480,000.
Those evict as stand-ins do, and keep some old prompts however many follow. Trying only prompts that had been sent once had not ended after a minute.
On two such engines of 128,000 tokens, the old rule read 276,000 and the sample 108,000. On two that evict their oldest, they read 144,000 and 120,000. Each is one run, and none was on a live engine.

Behind a router that ignores prefixes, a miss shows nothing. The run goes on with a given size, and reports the highest rate that kept
the limits without calling it sustained.

The workloads' prompts reach 44,000 tokens and more. Dropping those that do not fit would leave none for a window of 8,192, and cutting their
ends would remove just the new tokens. So every segment shrinks by one factor, and the populations grow by it. The share of hits and
the pressure on memory then stay as they were.
