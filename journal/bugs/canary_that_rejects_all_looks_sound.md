# `status` hid a canary that rejected everything

**Found by** an independent test (by a model).

**How it showed.** v2 answered 25 of 25 requests with 400, and its row had 0% failed and 0% refused.

**Cause.** The table had no column for rejections.

**Fix.** It has one, as the page does.

**Test.** `test_status_shows_a_canary_that_rejects_every_request`.

**Cost.** A script that reads the table by position must allow for it.
