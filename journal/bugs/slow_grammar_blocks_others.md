# Slow grammars held up others at an idle engine

**Found by** an earlier independent check of engines (by a model).

**How it showed.** Twelve requests whose schemas took 5 s to compile kept another tenant's tiny prompt waiting, and some were refused.

**Cause.** The bridge gives its engine 0.2 s of short prompts at a time. Those that waited beside the scheduler went on filling that window.

**Fix.** An overdue turn leaves the window if the engine says that it runs nothing.

**Test.** `requests_that_wait_in_an_idle_engine_for_their_grammars_hold_up_no_others`.

**Cost.** None.

**Still open.** While the engine decodes other answers, such requests look like a lack of seats. vLLM's `num_requests_waiting_by_reason` may tell them apart. And requests that cannot hit, such as those with `prompt_logprobs`, still go to the holder of their opening: `test_requests_that_cannot_hit_are_not_sent_to_the_holder_of_their_opening`. Routers would have to know that before they look the prompt up.
