# A canary that stalled looked as good as the stable version

**Found by** an independent test (by a model).

**How it showed.** A canary's engine slept for 6 s on half of its requests, and clients left after 2 s. Its row equalled the good version's. A slow canary with unstreamed traffic showed no wait at all.

**Cause.** A version's only time was that to a first token, which neither an abandoned request nor an engine's unstreamed answer has. Cancelled requests had no column.

**Fix.** Each version counts the requests whose clients left before the answer began, and the whole time of its unstreamed answers. The page and `status` have a column for each.
Those times are not mixed into the first tokens', since a long answer would then look like a stall.

**Tests.** `test_status_shows_a_version_that_keeps_its_clients_waiting`, and in a browser `test_a_canary_that_stalls_or_is_slow_unstreamed_looks_worse`. They replace an expected failure that guessed other names for the fields.

**Cost.** Two more fields in what routers tell each other. Requests through a router of 0.2.0 are missing from both.
