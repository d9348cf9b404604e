# A hang that begins a moment late holds an unstreamed request (open)

**Found by** the project's checks: `test_a_hang_in_an_unstreamed_prompt_beside_an_answer_holds_it_no_longer` failed once on a crowded machine.

**How it showed.** The only engine decodes a stream, and hangs in the prompt of an unstreamed request. If the hang begins 0.3 s after the request came, that gets 429 in time. At 0.6 s or 1 s it had no answer after 15 s, in 8 of 8 runs with scripted vLLM and SGLang engines.

**Cause.** By reading, `review` in `crates/engine/src/queue/progress.rs` takes any step that shows `LATER_STEP` (0.5 s) after a first token was due for the request's own. Here the steps are the stream's. The request then counts as a begun answer, and those are kept through a stall.

**Fix.** None has been tried. A longer `LATER_STEP` would only move the edge. To demand the prompt's blocks would [cut running answers](unstreamed_request_waits_unseen.md) when events are late or lost.

**Test.** `test_an_unstreamed_request_is_refused_in_time_if_its_prompt_hangs_a_moment_later` in `tests/test_open_stalls.py` is expected to fail. The test that found the bug leaves its rig 0.2 s, so it now runs `alone`, which costs the suite about 45 s.
