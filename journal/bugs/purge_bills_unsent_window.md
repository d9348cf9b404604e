# A purge billed tokens that were still between cells

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** A client paused in a stream from another cell, and its tenant was purged. It read on to the error event, had 689 tokens, and was billed for 1,336. `tenant remove` and `rotate --end-requests` did the same. One cell billed exactly.

**Cause.** The first router drops what the home has already sent and counted, which is up to 128 KiB. It logged how far a stream had come only if the home was lost.

**Fix.** It writes that line after a purge or removal too, with that cause. `usage` already shortens a home's line by it. A home of 0.2.0 sends no counts and so gets no such line, which would count as a second request.

At first it wrote none for a stream of its own cell. A second independent test (by a model) found those billed one token too high if the client had paused, since the router reads one piece ahead (`purge_bills_own_cells_lookahead`). Beside a router of 0.2.0 the old excess remains.

**Tests.** `test_a_stream_that_a_purge_ends_is_billed_for_what_arrived`, which bills 40 tokens for 21 without the fix. `test_streams_that_a_purge_ends_are_logged_as_failed_in_every_cell` counted all lines, and now counts those of tries. A second reader found that weaker, and wrote its present checks of the cuts and the bill. `test_a_purge_bills_a_paused_client_of_its_routers_own_cell_for_what_arrived` bills 5 tokens for 4 without the second fix.

**Cost.** One more line of the log for each such stream, and [a bill that is too low](purge_drops_last_slice_from_bill.md) on some engines.
