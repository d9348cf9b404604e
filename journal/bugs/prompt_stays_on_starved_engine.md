# A small prompt stayed on a starved host until it was refused

**Found by** an independent test of clients' records (by a model). It was a regression of [the fix for starved engines](starved_engine_earns_own_time.md): 9bb35fe moved most such prompts, and answered the rest late.

**How it showed.** An engine and its bridge got 10 to 30% of the time. A prompt of 20,000 to 44,000 tokens got 429 at 9.3 s in 19 runs of 19, while another engine idled.

**Cause.** The bridge used its lost time only to deny the prompt time of its own. An engine that steps once a second has not stalled, so nothing advised a move.

**Fix.** Once a small prompt has lost 2 s with its bridge, it asks one other engine and keeps its place, as in a stall. It asks no third, since the whole fleet may be starved.

That first covered only streams, as a second test (by a model, `unstreamed_stays_on_starved_host`) found. An unstreamed request is taken to have begun when its first token is due.
It now asks too, while its [witness](answer_taken_for_the_request_it_passed.md) has not shown. Without events nothing tells it from an answer that runs, and it stays.

**Test.** `test_a_small_prompt_on_a_starved_host_is_answered_by_another_engine`, streamed and not.

**Cost.** Such a prompt may be computed twice, also when only the bridge was starved.
