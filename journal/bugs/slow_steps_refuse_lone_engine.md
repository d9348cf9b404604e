# A salt trial's long prompt gets requests refused at a very slow engine

**Found by** an independent test of the fixes for stalls (by a model). 9bb35fe, whose trial had 600 tokens, does not have it.

**How it shows.** The only engine slows to under 1,000 tokens a second. The bridge sends it a prompt of 9,600 tokens, and the four streams behind that get 429.

**Cause.** An engine that does not say what cache lies behind it is tried again and again with a long prompt. Its length is chosen once, by the engine's speed at the start, and it is sent whole, busy or not.

**Tried, and not kept: slices.** In each repeat the stranger sent 600 more tokens at a time, and the rest whole once that promised to take under a second. A hit beyond its own last slice was a leak.
That passed the test, and the tester's case had nine answers of nine in both runs, against five. But a leak then lasts longer. These are the seconds until an unannounced cache that ignores salts was found, at 300 tokens a second, in one run each:

| Its chunks | Whole | In slices |
|---|---|---|
| 256 tokens | 4.5 | 4.1 |
| 4,096 | 8.8 | 14.8 |
| 8,192 | 8.7 | 14.7 |

A whole prompt skips all that such a cache holds, while slices must be computed up to the end of a chunk. In a full engine each would also wait for a seat.
A leak is worse than a refusal, and shortening the prompt or putting it off has the same fault. An engine that says what lies behind it, as vLLM and SGLang do by default, gets the long prompt only if it has such a cache and that is trusted.

**Fix.** The long prompt is gone. Such an engine now [serves one tenant unless it is vouched for](../sharing-an-engine.md), so there is no hidden cache to look for.

**Test.** `test_a_salt_trial_gets_no_request_refused_at_an_engine_that_has_slowed_down`.
