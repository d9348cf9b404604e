# A retried removal spared its key under an id that had come before it

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** One router's file gave an entry a new `id` and the same key. That router was paused during the tenant's removal, which failed. The retry exited with 0, and the router went on serving the removed key.

**Cause.** [An earlier fix](retried_removal_closes_new_id.md) had a retry spare any `id` that a router had read after the removed one, even before the first try.

**Fix.** That fix is taken back.

**Test.** `test_a_retried_removal_bars_its_key_under_an_id_that_came_before_the_first_try`.

**Cost.** The earlier bug is back. It gives a 401, which another `id` cures.
