# `check` passes paths that do not exist (open)

**Found by** an independent test (by a model). The cause is inferred from what it does.

**How it shows.** `check up` found no mistake in a file whose router's tokeniser, engines' key file or log's folder did not exist.

**Cause.** It parses the flags that `up` would give its nodes, and does not open what they name.

**Proposed fix,** not tried. Have each role check its paths with the code that opens them at a start.

**Test.** `test_check_names_a_path_that_does_not_exist`, which is expected to fail.
