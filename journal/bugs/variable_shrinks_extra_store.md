# With the size in a variable, `up`'s extra store evicted what it held

**Found by** an independent test of the operator's tools (by a model). 9bb35fe does not start that store.

**How it showed.** After `up --stores 2`, `QUILLPATH_STORE_BLOCKS=5000 up --stores 1` cut the second store from 20,000 blocks to 5,000.

**Cause.** `up` spells its variables out in each node's command line. The extra store has only `--default-blocks`, so it was given the size that was meant for all stores together.

**Fix.** `up` passes neither variable for the size on to a node, in its command line or its environment. A first fix saw only to the command line, as did its test, and the finder's script still failed.

**Test.** `test_a_size_in_a_variable_does_not_reach_a_store_that_was_not_asked_for`.

**Cost.** None.
