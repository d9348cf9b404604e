# The middle of a hybrid model's chain stayed credited after its state was evicted

**Found by** reading the source (by a model), and then reproduced.

**How it showed.** An engine held states at 32 and 96 tokens of a prompt, and evicted the first. A prompt of 32 tokens stayed credited, and would have missed.

**Cause.** The index held one length for each chain, so credit for 96 was credit for 32.

**Fix.** After each replay that follows new events, a bridge works out the blocks with which no hit can end, and reports the changes as *gaps*. A lookup takes each
worker's overlap back to the last block that is no gap. If the index has no room for a worker's gaps, it drops that worker's credit until it has.

Cutting the chain at an evicted state would need no new event. It was not built: sliding windows leave such states behind in every long prompt, so all sessions would lose their credit.

**Test.** `test_credit_within_a_hybrid_models_chain_ends_with_the_state_there`, `a_hybrid_model_is_never_credited_where_it_cannot_hit`,
`a_prompt_that_ends_where_a_hybrid_model_has_evicted_its_state_has_no_credit` and `a_worker_whose_gaps_find_no_room_has_no_credit`.
Two earlier tests expected credit for blocks past the last state, where the engine misses. They now expect none.

**Cost.** Two new kinds of event on the wire. For hybrid models only: a second pass over the bridge's blocks a few times a second, and an entry of 8 bytes for each gap at every router,
whatever partitions it follows. Once a router has heard of a gap, each lookup reads one more entry for each holder, and one for each gap that it steps back over. None of this was measured.

**Live.** vLLM 0.32 on a CPU ran four layers, two with a window of 256 tokens, and served 50 prefixes of six prompts from a cache too small for them, once with each build.
Requests that were credited with a block or more too much fell from 9 to 3. Those credited with too little were 6 before and 7 after. The runs' evictions differed a little.

**What is left.** Credit for a *served* prompt has no gaps, because the bridge does not know which of the engine's blocks it stands for. The lengths of those three suggest that they were of this kind: the bridge
doubts a chain that was computed again from its root, and then credits it as served. Crediting served prompts only at their ends was not built, since a chat's next turn may part just before that, and its session would move.
`a_served_prompt_has_no_credit_where_a_hybrid_model_has_evicted_its_state` is expected to fail.
