# A chat killed a decoder whose prefiller rendered it shorter

**Found by** an independent test (by a model), on live vLLM 0.32 with NIXL.

**How it showed.** Only the prefiller had `--exclude-tools-when-tool-choice-none`. A chat with tools and a `tool_choice` of `none` killed the decoder at an assertion, since its copy had too few blocks.

**Cause.** [The check before a copy](split_pair_with_other_templates.md) compares what `/tokenize` gives, and that ignores `tool_choice` and `documents`. The tokens that were computed are compared only after the copy.

**Fix.** vLLM splits no chat with `documents`, or with tools that are not to be called. Having the prefiller compare its count with its reply would miss a decoder that alone renders more than it counts.

**Cost.** Decoders compute those chats themselves.

**Not covered.** By reading only, a decoder could still die if a template prints some other field that `/tokenize` ignores and the two sides' templates differ only there, or if they differ and a gateway hides `/tokenize` on both. No answer would use that copy.

**Test.** `vllm_splits_no_chat_with_parts_that_its_count_may_miss`.
