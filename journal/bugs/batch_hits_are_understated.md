# vLLM gives the hits of only one prompt of a batch (partly open)

**Found by** [a reading of the source](leads_on_live_vllm.md) (by a model).

**How it showed.** Two cached prompts of 161 tokens were logged with 128 cached tokens, where each had 128. The rest is charged as computed. Hits are never overstated.

**Cause.** vLLM 0.32.0 reports the last prompt's hits in a whole response, and those of the first to begin in a stream.

**Tried.** A bridge sent each prompt of an unstreamed batch by itself, and joined the responses. On live vLLM:

| | As it is | Prompts apart |
|---|---|---|
| Cached tokens of that batch | 128 | 256 |
| The same, streamed | 128 | 128, since streams were not joined |
| A batch whose last prompt is too long | 400 at once | 400 after 6.7 s of decoding the first |
| 1,000 prompts of one token | 1.1 s, in one request | 2.1 s, in 1,000 requests at once |

It was not kept. vLLM checks a whole batch before it computes any, and apart the others run until a refusal cancels them. A safe version also needs a bound on connections that does not starve the engine's batches, and joined streams that cannot begin before a sibling is refused.
The response would no longer be the engine's own, either. Routers' predictions cannot stand in, as they key a batch by its prompts joined, and so know only the first.

**Fix, with events.** The bridge keys each prompt itself, and looks it up in its mirror as the batch is sent. The engine tokenises the texts, for at most 0.25 s. The sum replaces the engine's count in the log and the limits, unless that count is below what the mirror gave every prompt. The response is still the engine's own.

**Cost.** A batch of long texts is tokenised twice, and waits for that. A block that is evicted between the sending and the engine's look-up counts as a hit.

**Given up** for the rest, since sending the prompts apart failed as above. Without events nothing shows the other prompts' blocks. Nor do hits on blocks that the same batch computes.

**Test.** `test_every_cached_prompt_of_a_batch_is_logged_as_cached`, whose case without events is expected to fail.
