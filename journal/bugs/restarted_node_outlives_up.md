# A node that was restarted by its argv outlived up

**Found by** an independent test (by a model).

**How it showed.** The next `up` failed, since another store was using its folder. The docs say that no node outlives `up`.

**Cause.** `up` knew only its children.

**Fix.** Each `argv` names `up`'s folder. A node that finds that `up` running, and its own `argv` in the manifest, locks a file beside its log. The lock gives `up` the pid, with no file to go stale, so it drains that node in its role's turn and waits for it. The node also waits on `up`'s own lock, and dies if that comes free.

**Tried.** Tying every such node to `up` would end those that operators start from a copied `argv`, so only the very same `argv` counts. `up`'s lock alone would stop a restarted router after its workers, and let the next `up` start while a store still drains.

**Test.** `test_a_node_that_was_restarted_by_its_argv_ends_with_up` and the next test, in `tests/operations/test_monitoring.py`.

**Cost.** A sleeping thread in a restarted node. An earlier release cannot run this one's `argv`.
