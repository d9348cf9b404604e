# A busy engine computed prompts that a store held

**Found by** CI, where `test_no_answer_is_wrong_or_late_under[a second tenant]` failed about once in 30 runs, as it did on c50942ea.

**How it showed.** Repeating that test's steps beside its traffic, 16 of 89 stored prompts of 1,921 tokens were computed whole. The bridge made no load at all for 2 to 25 s at a time.

**A wrong guess.** We suspected the rule that stops loads which lose to computing. But loads took 2 to 7 ms, against 37 to 123 for computing.

**Cause.** A load costs a request one step, so the plug-in computes what takes less than that. The bridge took a step's time from the engine's usual latency, which includes waiting behind others' prompts, and reached its cap of 0.1 s. It also had the engine's rate at 31,000 to 42,000 tokens a second, for a true 10,000. So prompts of under 3,000 tokens were not loaded, and computing them kept the latency high.

**Fix.** A step's time is the least that a tiny prompt has taken. None of 82 prompts then missed. We did not trace the high rate, which may be how the fake engine shares its steps.

**Test.** `waits_behind_other_prompts_do_not_make_a_load_seem_dearer`.
