# An engine that is listed again serves nobody until its open answers end (open)

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** A slip in the only engine's port was mended after 2 s. Requests got 503 for 40 s, until its stream had ended.

**Cause.** In `Crew::serve`, a dismissal cannot be taken back.

**Next step.** No fix has been tried. Let a removed engine yield, which can be undone, and dismiss it once it is idle or `--drain-s` has passed.

**Test.** `test_an_engine_that_is_listed_again_serves_while_its_stream_is_open` is an expected failure in `tests/operations/test_orders.py`.
