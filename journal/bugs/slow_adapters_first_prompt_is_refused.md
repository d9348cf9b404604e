# A slow adapter's first prompt is refused (open)

**Found by** a check of the documents (by a model), where it stood as a limit.

**How it shows.** An adapter's first prompt takes 12 s in one step, where the model would take 0.06 s. An idle engine's bridge refuses it with a 429 after 9.3 s.

**Cause.** [An adapter's own rate](slow_adapter_is_refused.md) counts only once two of its prompts have been timed. Until then the silence looks like a hang.

**No fix was tried.** Giving every new adapter's prompt more time would hold it past ten seconds in an engine that has hung. A fix needs the bridge to time a short prompt of the adapter before it judges a long one.

**Test.** `test_an_adapters_first_prompt_is_answered_although_it_is_slow` is expected to fail.
