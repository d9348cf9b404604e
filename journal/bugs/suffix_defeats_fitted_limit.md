# A `suffix` defeats the fitted limit (open)

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** On SGLang with `--completion-template`, a completion with a `suffix` near the window's end was called too long, although it left room for an answer.

**Cause.** `Fields::prompts` in `crates/bridge/src/relay/window.rs` counts only `prompt`, so the limit is not lowered.

**Proposed fix.** Lower the limit by the length that SGLang names when it refuses, as in [the wider fix](fitting_prompt_tours_while_counted.md).

**Test.** `test_a_limit_is_lowered_to_the_room_that_a_suffix_leaves`, in `tests/bridges/test_open_counts.py`, is expected to fail.
