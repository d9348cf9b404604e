# A restarted router kept a share or a window that no engine had any more

**Found by** an independent test of clients' records (by a model).

**How it showed.** Two bridges of a canary were set to 0% while the routers were down, and went on taking half of the sessions. Two engines that came back
with a smaller window got requests with a large `max_tokens` a 503. Both lasted an hour.

**Cause.** A sighting of several workers [named none](restart_withdraws_living_adapter.md), so nothing could show that they were back without it.

**Fix.** It names up to eight, by the lowest hashes of their names, and ends once all of those are back without it. Naming all would rewrite the ledger at every
start. A version's new percentage also marks its earlier one as lost, which covers bridges with new names.

**Tests.** `tests/models/test_changed_engines.py` and `a_versions_new_percentage_counts_at_once_though_its_engines_have_new_names`.

**Cost.** Up to 40 bytes a sighting. Engines that return with a smaller window under new names are still waited for, since they look like additions. Of more than
eight engines, the named ones may all give a thing up while another that has it is away.
