# A drain bills a long prompt at every engine, and never moves it (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A stream with a prompt of 30,000 tokens was sent to each of four idle engines, and called back each time. It ended where it began, and was billed for 150,000 computed tokens. With 3,000 tokens it moved once.

**Cause.** `Request::waits_needlessly` goes back after half a second with no head and no rise in the job's own time. A bridge reports no own time for a prompt of under 4 s, so computing looks like queueing. Each try has already been billed.

**Proposed fix,** not tried. Let the first engine's events flow until the next has caught up, and bill no try that the router gave up for its own convenience.

**Test.** `test_a_drain_moves_a_stream_with_a_long_prompt_and_bills_two_engines_at_most`, which is expected to fail.
