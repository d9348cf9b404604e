# SGLang refuses a batch whose limit was lowered (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** Prompts of 3,000 and 2,990 tokens were each answered alone, and refused together. The engine was scripted from SGLang's source.

**Cause.** `fit_to_window` lowers a batch's limit to the shortest prompt's room, which SGLang refuses for the longest.

**Proposed fix,** not tried. Send no limit, if SGLang then fills each prompt's room.

**Test.** `test_sglang_answers_a_batch_of_two_lengths_whose_limit_does_not_fit`, which is expected to fail.
