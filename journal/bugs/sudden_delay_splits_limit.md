# A sudden delay between routers let tenants pass their limit

**Found by** an independent test of the earlier fixes to accounts (by a model).

**How it showed.** The test of distant routers had been given a wait between its rounds, which hid an overshoot. Its requests came one at a time, so it needed no arbiter either.

**Cause.** A round trip that suddenly grows by 0.6 s is a silence of up to 0.85 s, and an arbiter was passed over after 0.5 s. Each router then judged alone.

**Fix.** Partial. An arbiter is passed over after 1.25 s, which covers a sudden round trip of 0.8 s, and a router waits 3 s for a verdict. A longer delay cannot be told from a cut, in which routers serve and do not refuse. Only a majority's consent to each request would close that, and a lone survivor could then serve nobody.

**Given up** for longer delays. A router that hears nothing must decide within 10 s. Either the others are paused and the tenant has used nothing, or their news is still on its way and they have served it. The router sees the same in both cases. If it serves, the second case passes the limit. If it refuses, the first refuses a tenant that is under its limit. Dividing a limit among the routers beforehand refuses that tenant too, if it asks only one.

**Tried.** Waiting 6.5 s for a silent arbiter, and keeping silent links for 7 s. With 5 s each way, tenants still passed their limit, since a question and its verdict take 10 s. And a paused arbiter then held its tenants' requests for 6.5 s.

**Test.** `test_far_routers_hold_no_request_for_long_and_still_share_one_limit` in `tests/tenants/test_accounts.py` now sends three requests of each tenant at once, with no wait between rounds. `test_a_sudden_delay_of_seconds_gives_no_tenant_more_than_its_limit` is expected to fail. The next test is the case with paused routers, which any fix must still serve.

**Cost.** When an arbiter is paused or cut off, its tenants' first requests wait 1.25 s in place of 0.5 s.
