# A short pause ended an engine's stream

**Found by** an independent test of the formats (by a model), and others of field reports and of the core.

**How it showed.** A client that paused for 15 s, or a router that paused for 0.9 s with `n` of 128, got an error that blamed the engine. A stand-in's job that was dropped as unread kept its seat and its blocks.

**Cause.** A job was dropped at 4,096 unread updates, under 1 MB here, and an engine's cannot begin again. The cancellation was sent only once the client had read them all.

**Fix.** An engine's unread events are bounded by bytes: first what the request set aside, and then its tenant's share of memory. Past that the error names the router's memory. A stand-in keeps the count, since it loses nothing by beginning again. Both are cancelled at once.

**Tried.** The first test of this took seven minutes, because its client added each line of 30 MB to one string.

**Test.** `test_an_engines_unread_events_are_kept_while_there_is_memory` and `test_a_job_is_cancelled_as_soon_as_too_much_is_unread`.

**Cost.** A lock for each of an engine's events, and 16 KiB more set aside for its stream.
