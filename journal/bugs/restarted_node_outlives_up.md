# A node that was restarted by its argv outlives up

**Found by** an independent test (by a model).

**How it showed.** The next `up` failed, since another store was using its folder.

**Cause.** `up` knows only its children.

**Fix.** None yet. A flag in `argv` that ties a node to a running `up` would do it, but would also end nodes that operators start from a copied `argv` and expect to last.

**Test.** The expected failure `test_a_node_that_was_restarted_by_its_argv_ends_with_up` in `tests/test_monitoring.py`.

**Cost.** None.
