# A router that woke threw away a stopped router's last changes

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** One router stood still for a second while another stopped cleanly. Refunds were lost and tenants locked out, or usage was lost and they got a second minute.

**Cause.** The fix of `paused_router_forgets_limits` had a woken router close its callers' links unread, so that they would send everything again. A caller that has stopped never does.

**Fix.** Links stay open and are read to their end. A greeting names the time at which its router last woke, and a caller that sees a new one sends its replicas and echoes the time. A time-out on a link does not count if the router itself stood still meanwhile.

**Test.** `test_a_router_that_wakes_reads_the_last_news_of_one_that_has_stopped` in `tests/tenants/test_accounts.py`.

**Cost.** None. After a short stall, being informed takes one round trip in place of four.
