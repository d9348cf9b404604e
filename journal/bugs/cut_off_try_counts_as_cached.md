# A cut-off worker's work was reported as a hit

**Found by** an independent test (by a model).

**How it showed.** A new prompt was logged as 80% cached. Its first stand-in was cut off from the router, and still reached the store.

**Cause.** The router took back only the worker's last report and a margin, but the worker went on computing and saving.

**Fix.** Once a stand-in has fallen silent or lost its link, only what was cached or in flight before the first try counts as a hit, unless [the hits end within the next chunk](lost_worker_bills_true_hits.md).

**Test.** The first test of `tests/tenants/test_late_charges.py`.

**Cost.** Such a request is charged for blocks that another computed meanwhile, or that the router had not yet heard of.

**Given up** for a partial chunk that a worker saves before its first report. Doubting that too was tried, and billed true hits. `test_a_short_prompt_is_no_hit_although_a_worker_that_never_reported_saved_it` is expected to fail.
