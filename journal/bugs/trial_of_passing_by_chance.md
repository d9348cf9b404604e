# A bridge's test failed one time in ten under load

**Found by** running the bridge's tests on a busy machine (by a model).

**How it showed.** `a_hit_passes_a_cold_prompt_whose_usage_stays_true` waited in vain to be asked for its tokens.

**Cause.** The rig's engine answered both prompts of the trial of passing at once. When the tiny one happened to take under half as long, the bridge concluded that hits pass, and sliced nothing.

**Fix.** That engine takes 0.25 s over the tiny prompt, as one does that makes hits wait. The test then passed 96 times of 96, where it had failed 10 of 60.

**Cost.** 0.25 s for each such trial in the bridge's tests. Only the rig changed.
