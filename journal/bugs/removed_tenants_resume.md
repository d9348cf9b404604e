# A removed tenant's resume once got 400, not 401

**Found by** an earlier check (by a model), once. It did not repeat.

**What we tried.** Eight tenants were removed in turn from three routers, one of which kept the old file. Each tenant resumed a stream at all three in a loop for three seconds. Each of about 14,000 resumes on this release, and 5,000 on 9bb35fe, got 200 or 401.

**The likely cause.** A router that still takes the key has no reason for a 401, and a removal changes the tenant's seed as a purge does. That gave a 400 until the fix in `resume_after_purge.md`.

**Cost.** None, since nothing was changed.
