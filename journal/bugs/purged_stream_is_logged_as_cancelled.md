# A purged stream was logged as cancelled

**Found by** an independent test (by a model).

**How it showed.** In a fleet, 2 or 3 of 8 streams that a purge ended were logged as `cancelled`.

**Cause.** The first router let go of the request before the home had acted on the purge.

**Fix.** The purge is sent ahead of the cancellation, and a request that is dropped after its tenant's purge is logged as failed.

**Test.** `test_streams_that_a_purge_ends_are_logged_as_failed_in_every_cell`.

**Cost.** None.
