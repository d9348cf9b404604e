# A killed home leaves part of an answer unbilled

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** A home's router was killed after 90 of 100 tokens. The client got all 100, and `quillpath usage` counted 10.

**Cause.** That router never writes its line, and the next try logs only its own tokens.

**Fix.** The first router tells each try how many tokens of the response its client has had, and that is the line's `from_token`. It was a place in the answer before, which a client's own `Last-Event-ID` also moves. `quillpath usage` now takes the output from the last line alone, so a missing line costs none.

Two more faults came from taking everything else from that line. A begun stream whose last try got a 503 counted as refused, with no hits. And a refusal that never read the body moved the request to a row with no user or model. Hits and names now come from the last try that has them.

**Tests.** `test_a_stream_whose_homes_router_is_killed_is_billed_in_full`, and `test_a_last_try_that_was_refused_unread_keeps_a_requests_user_hits_and_output`.

**Cost.** What the killed router's try computed is not billed, though the next try's prompt is. Adding up separate bills of each cell counts the start of a moved stream twice.
