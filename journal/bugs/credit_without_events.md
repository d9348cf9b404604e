# Credit outlasts five seconds where nothing tells of an eviction

**Given up.** An engine without events sends the same bytes whether or not it has evicted a prompt, and asking for the prompt caches it again. So credit can end in time only by ending for held prompts too. Its test in `tests/storage/test_open_stores.py` is expected to fail.

**Found by** reading the source (by a model), and then reproduced. One case is fixed, and three are open. Each costs a recompute, and never a wrong answer.

**How it showed.** An engine without events was emptied, and kept all its credit until a client's prompt missed.

**Fix, in part.** An idle engine is sent a request each second anyway. Without events, that is now a trial's prompt which it is known to have cached. A miss ends all its credit, unless half its memory's worth of prompts
has come since the last time. Then only the credit from before that time ends.
The request costs a hit of 600 tokens or more in place of one token. A busy engine is not asked, and shows a reset by its clients' misses.

**Tests.** `test_credit_ends_when_an_idle_engine_without_events_is_emptied`, and the first case of `test_credit_ends_when_an_engine_empties_its_cache_and_does_not_say`.

**What is left.** The promise has two halves: no credit 5 s after an eviction, and credit for a block that is held. In each case below, one half can be had only by giving up the other.

| Where | Why | Test that is expected to fail |
|---|---|---|
| An engine without events evicts some prompts | Only asking for a prompt shows whether it is held, and asking caches it again. Asking for every credited prompt every 5 s would compute each evicted one again, and evict another for it | `test_credit_ends_when_an_engine_without_events_evicts_one_prompt` |
| `--let-engine-idle` | vLLM publishes a reset, and updates its gauges, only after a step, and the flag forbids causing one. An engine that was reset and one that was not send the same bytes | `test_credit_ends_when_an_engine_is_emptied_and_then_left_idle` |
| The middle of a hybrid model's chain | The engine hits at 96 tokens and not at 32. The index holds one length for each chain, so credit for 96 is credit for 32. Cutting the chain at each evicted state takes the credit of every long prompt, since sliding windows always leave such states behind | `a_prompt_that_ends_where_a_hybrid_model_has_evicted_its_state_has_no_credit` |

The last is not impossible. It needs each block to say whether a hit may end there, in the events, the index and every lookup. [One attempt](credit_in_a_hybrid_chain.md) was undone.
