# Checks at each change of tenant overloaded engines, and hid waits

**Found by** the project's fault check through bridges. [The check for a swapped engine](swap_without_start_time.md) caused it, so no release has it.

**How it showed.** After a cold start, as few as 90% of requests were answered, and the median wait stayed near 0.6 s where it had been 0.15 s. In a third of the runs of a slowed fleet, an unstreamed request waited for 10 to 11.2 s.

**Cause.** An engine that names no process gets two prompts at each change of tenant. They were short only if its gauges gave the size of its blocks, and otherwise had 600 tokens each, against 1,600 for a client's average request.
Also, a request waited for that check during its turn. The queue took an unstreamed one to be in the engine, so it could pass for begun before it had been sent.

**Fix.** The size of blocks also comes from the engine's events, so the prompts usually have 33 tokens. An unstreamed request's turn is timed from when it really is sent, and it is handed back if its deadline comes first.

**Tests.** `tests/tenants/test_tenant_changes.py`, and `test_requests_in_a_slowed_fleet_of_engines_hit_only_what_others_sent`.

**Tried.** These are the refusals in a `--quick --bridged --only slow-fleet` run, on a crowded machine.

| | Runs | Refused |
|---|---|---|
| Before | 12 | 292 to 431 |
| With no check | 3 | 110 to 184 |
| With short prompts | 3 | 62 to 199 |
| And turns timed from their sending | 3 | 98 to 203 |

**Cost.** None was measured. An engine that names no process, and shows the size of its blocks in neither gauges nor events, still gets the long prompts.
