# An idle fleet refused long prompts and videos

**Found by** earlier independent checks (by a model), two of them on live vLLM.

| How it showed | Cause | Fix |
|---|---|---|
| A lone long prompt was refused while it was computed | The bridge's probes waited behind it, so the engine looked full and the time counted as waiting | Probes are taken off the engine's count. An engine whose counter of tokens stands still is not full |
| A video of 60,000 tokens was refused | Routers count it as a few tokens, so no time was set aside | A prompt that the engine is seen to compute for over 4 s counts as large |
| One of two long prompts was refused beside an idle engine | That engine's rate was learnt deep in a context, so it never seemed the better place | A job that has lost half its time to others may move to any engine that can begin it |

**Test.** `test_keep_alives_pass_once_a_prompt_has_been_computed_for_ten_seconds`, and the queue's `a_slow_step_is_not_taken_for_a_lack_of_seats` and `a_job_that_has_lost_half_its_time_may_move_to_an_engine_that_is_thought_far_slower`.

**Cost.** A job that moves at its last chance loses the slices that it had. A bridge still keeps one rate, so the second long prompt first waits 5 s at the wrong engine.

**The last fix held only now and then.** Two sliced prompts take turns, and each always has a slice in the engine, while only a job with none could move. Now one whose slice waits behind another's can too: `a_job_that_loses_its_time_in_slices_behind_those_of_another_may_move`.

**Not rerun.** The slow live llama.cpp that refused what round robin served.
