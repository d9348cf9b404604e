# HTTP/2 refusals became resets

**Found by** an independent test of the formats (by a model).

**How it showed.** A client with a 64 KiB window, 50 ms away, sent 100 requests past its limit. Many got a reset and no 429.

**Cause.** Only 16 responses that no tenant is charged for could wait for the window on a connection.

**Fix.** Further ones share 8,192 places across the router.

**Test.** `unread_errors_wait_for_their_window_but_do_not_pile_up_without_end`. It replaces a test that demanded a reset within 100 on one connection, and still demands a bound.

**Cost.** Some tens of MB at worst. Past those places a stream is still reset.
