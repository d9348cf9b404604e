# A patient tenant's oldest requests were passed until they were refused

**Found by** an independent test of the fixes to waits (by a model).

**How it showed.** A tenant with `max_wait_s = 30` sent 24 s of work at once, and then 95% of what the fleet computes.
Some requests were refused after 29.3 s while others, sent 20 s later, were answered. The last release answered all.

**Cause.** [An earlier fix](patient_tenant_starves_quiet.md) capped what being held gains a request at 2 s. All that had
waited so long were equal, and whichever looked first got the place. When the gain grew again near the deadline, the
queue that newer requests kept up was already too long to join.

**Fix.** The gain never stops growing. After its first 2 s it adds 3 s more, evenly over the rest of the tenant's limit.
So an older request always accepts a longer queue than a newer one like it, at any router, and most of a backlog still
stays at the door. Nothing changes under the usual limit. All were then answered within about 26 s.

Letting the gain grow earlier before the deadline was not tried. A burst shares one deadline, so it would be too late for
most of it.

**Tests.** `the_longer_a_patient_tenants_request_is_held_the_longer_a_queue_it_joins` in `routing/tests/waits.rs`. The
earlier fix's test now expects a queue of 4 s to be joined after 48 s and not 103 s, and one of 5.5 s after 102 s.

**Cost.** Up to 3 s more of a patient tenant's backlog queues at each worker. The order is not exact among requests that
came close together, or that differ in length.
