# Measuring real engines with `load`

The measures need three facts that a stand-in's flags give: the compute pace, the size of fast memory, and that it is full.

| Option | Why not |
|---|---|
| Flags for all three | Few people know their engine's pace, and nobody can say that a cache is full. The first two remain as overrides |
| Ask the bridges | Only our router has them, and the point is to compare routers |
| Ask the engines' `/metrics` | vLLM's gauge counts pinned blocks and not cached ones, and the client may not reach the engines |
| **Measure through the router** (chosen) | It needs a router that sends a repeated prompt to its blocks |

The pace is the median of five cold prompts of the workload's usual cold length, since attention makes it depend on the length.
Each is then repeated. If all five hit, `load` sends fresh prompts, a fifth more in each round, and tries the oldest after each. When
several in a row miss, the caches have been seen to evict, and the tokens sent so far give their size roughly: 5,889 for a live vLLM with room for 5,120.
A hit is the engine's own count if it gives one, and otherwise a first token in under half of the cold time.

On two mock engines of 480,000 tokens each, the pace was right (14,972 for 15,000) and the size read 1,152,000. The workload then overflows the caches, and the rate
reads low. The guess was that their eviction favours the prompts that have been tried before. But trying only the others had not ended after a minute either, so the cause is open.

Behind a router that ignores prefixes, a miss shows nothing. The run goes on with a given size, and reports the highest rate that kept
the limits without calling it sustained.

The workloads' prompts reach 44,000 tokens and more. Dropping those that do not fit would leave none for a window of 8,192, and cutting their
ends would remove just the new tokens. So every segment shrinks by one factor, and the populations grow by it. The share of hits and
the pressure on memory then stay as they were.
