# A limit is not lowered for vLLM 0.31 (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** Prompts of 10,000 to 30,000 tokens with a limit of 32,000 got a 400 in a window of 40,960. The engine was scripted from vLLM's source.

**Cause.** `fit_to_window` leaves that to every vLLM, which does it only from 0.32 on.

**Proposed fix,** not tried. Count the prompt first, unless `/version` is 0.32 or later.

**Test.** `test_a_limit_is_lowered_for_a_vllm_that_does_not_lower_it`, which is expected to fail.
