# The middle of a hybrid model's chain stays credited after its state is evicted (open)

**Given up.** One attempt was built and undone, since it caused three worse bugs. A second would need all that the table below lists, and none was made.

**Found by** reading the source (by a model), and then reproduced. It costs a recompute, and never a wrong answer.

**How it shows.** An engine holds states at 32 and 96 tokens of a prompt, and evicts the first. A prompt of 32 tokens stays credited, and misses.

**Cause.** The index holds one length for each chain, so credit for 96 is credit for 32.

**Tried and undone** (9ac2d1b). Bridges reported the blocks with which no hit can end as *gaps*, and lookups stepped back over them. On live vLLM 0.32 with sliding windows,
requests with too much credit fell from 9 of 50 to 3. An independent test (by a model) then found three new bugs, each worse than this one:

| Bug | What happened | What another attempt needs |
|---|---|---|
| `gap_pass_freezes_bridge` | The pass over all blocks held the bridge's lock. With a million blocks, a healthy engine gave 503 to 20 requests of 40 | Work that is in proportion to the events |
| `hybrid_shared_opening_is_scattered` | vLLM keeps a shared opening's state only once a second such prompt reaches it, and that one had no credit. Hits fell from 64 of 96 to 20 on 16 scripted engines | The overlap before gaps, as an affinity |
| `gaps_overflow_index` | Gaps made the index three to four times as large. Past its limit the engine lost all credit, and was resynchronised without end | Ranges of gaps, divided by partition |

The eight deepest holders were also chosen before gaps were left out, and prompts that are credited as served had no gaps at all.

**Not built.** Cutting the chain at an evicted state. Sliding windows leave such states behind in every long prompt, so all sessions would lose their credit.
No change to the bridge alone can pass the test: its events name chains of blocks, so whatever credits 96 tokens credits 32. A fix needs a new kind of event.

**Test.** `a_prompt_that_ends_where_a_hybrid_model_has_evicted_its_state_has_no_credit`, which is expected to fail.
