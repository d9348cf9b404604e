# A connector's events told one tenant of another's prompt

**Found by** an earlier check of field reports.

**How it showed.** LMCache announces its copies in vLLM's events with their tokens and no salt. The tenant `default` then saw `fast=4096` for a prompt that only another tenant had sent.

**Cause.** A chain with no salt was taken for `default`'s, whose requests carry none.

**Fix.** An event about CPU memory describes new blocks only if it has a salt, and otherwise only adds a copy to blocks that are known. That also covers one which goes on from an opening
that both tenants have sent. An event that names no medium is not the engine's own, so its lack of a salt says nothing.

**Tests.** `a_connectors_event_without_a_salt_gives_the_open_tenant_no_credit` in the mirror's tests, and `tests/tenants/test_isolation.py`.

**Cost.** A connector's own chunks earn `default` no credit, as they never did other tenants.

**Rejected.** Giving `default` a salt too is simpler, but it would lose what the engine had cached before it was bridged, which the manual promises.
