# Three leads on live vLLM

**Found by** a reading of the source (by a model). Each ran on vLLM 0.32.0 on a CPU, with four layers.

**Asynchronous scheduling.** vLLM turns it off on CPUs whatever the flag says, so that line was skipped as the engine loaded. Six sessions at a time ran on a small engine, with answers that ended
around a block's end, and their next turns on another. In 24 turns, 14,976 tokens came from the peer and 4,736 from the store, and log-probabilities were within 0.00002 of a cold compute.
Nothing confirmed from inside the engine that steps overlapped, and no GPU was tried. Unpatched, the figures were 9,088, 10,624 and the same.

**Sleep.** Its routes exist only in development mode, which the plug-in declines. A request to the sleeping engine got 429 after 9.3 s. After the waking it was computed afresh, and equalled a cold compute.

**`cached_tokens` of a batch.** vLLM gives only the last prompt's: 608 or 288 of 960, by their order, when both were cached. The router passes that on, so a batch's hits are understated and never overstated.
The engine tells nothing from which to correct it, so the others are logged and charged as computed. Sending each prompt by itself [was tried](batch_hits_are_understated.md).
`test_every_cached_prompt_of_a_batch_is_logged_as_cached` is expected to fail, as `batch_hits_are_understated`.
