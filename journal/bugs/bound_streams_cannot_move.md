# Streams with a seed, a penalty or a grammar ended with their engine

**Found by** review.

**How it showed.** Such a stream ended in an error when its engine died, beside an idle one.

**Cause.** A longer prompt does not restore the sampler's state, so these streams had no trail at all.

**Fix, in part.** Writing the answer again from its start does restore it. A greedy or seeded stream is sent to the new engine unchanged, and goes on once that has repeated all that the client has.
On vLLM a sampled one with a penalty is forced to repeat it, as under an engine's default penalties.

**Given up.** An answer that was sampled without a seed comes out otherwise. Forcing it takes a grammar, and an engine applies only one, so the client's own would no longer bind the rest. SGLang and llama.cpp give no ids of a chat to force.
A seed of the bridge's own would make such answers repeatable, but vLLM then samples each such request by itself, with or without a fault.

**Still open.** Several answers need a digest and a seam each. That was not tried.
Streams with `logprobs` cannot move either, if they are completions, whose probabilities come with offsets into the text, or chats without token ids, where the same text may come in other tokens. An independent test (by a model) saw both end in an error on live SGLang 1.0.1. No fix was tried.

**Tests.** `test_a_greedy_or_seeded_stream_with_a_state_is_written_again_by_the_same_request` and the two after it. `test_a_sampled_stream_with_a_grammar_outlives_its_bridge` is expected to fail.

**Cost.** These streams now carry a trail. A moved one pauses for as long as its repeat takes.
