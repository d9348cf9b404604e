# The bridge misjudged vLLM's end token

**Found by** an independent test of clients (by a model), on live vLLM. Both came with [the check of ids](call_cut_at_engines_own_limit.md), and no release has that.

| How it showed | Cause | Fix |
|---|---|---|
| `busy_engine_hides_cut_call`: on a full engine, Gemma's call that ran out at a quote looked whole, and went on doing so | The trial had no reply, `<\|"\|>` was spelt like an end, and that guess was remembered | No guess is remembered, or made at the request's limit or the window. An end has letters |
| `older_vllm_fails_every_call`: on vLLM 0.11.0, every unstreamed call got 503 | It looks at the limit first, so the trial of one token said `length` of the real end | The trial has room for two. A reply with another token proves nothing |

**Tests.** `test_a_full_engines_token_is_not_taken_for_the_end_by_its_spelling_alone` and `test_a_whole_call_is_finished_whatever_the_trial_of_its_end_token_runs_into`. Both cases then held on live vLLM.

**Cost.** Until one trial has had a reply, each call on a full engine waits a second. A cut call's trial takes two steps.
