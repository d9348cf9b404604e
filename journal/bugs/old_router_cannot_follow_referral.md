# A router of 0.2.0 was referred to cells that it never asked

**Found by** an independent test (by a model).

**How it showed.** Of four cells, one ran 0.2.0 and another had a canary. With no fault, 20 of 300 sessions at the old router got a 503, and no log had a line for them.

**Cause.** A home refused a request and named a better cell, whoever had sent it. 0.2.0 does not read that name, and gives up after two refusals.

**Fix.** `Forwarded.follows_referrals` says that the first router reads it. Without that, a home chooses among its own engines.

**Test.** The tester's script, with a build of 0.2.0. The project's own tests have no such build, and do not cover this.

**Cost.** Until a router is upgraded, its requests get their versions cell by cell, as in 0.2.0.
