# A killed home leaves part of an answer unbilled

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** A home's router was killed after 90 of 100 tokens. The client got all 100, and `quillpath usage` counted 10.

**Cause.** That router never writes its line, and the next try logs only its own tokens.

**Open.** The next line's `from_token` has what is missing, but cannot be told from a client's own `Last-Event-ID`. Lines would have to say where the client began. That has not been tried.

**Test.** `test_a_stream_whose_homes_router_is_killed_is_billed_in_full`, which is expected to fail.
