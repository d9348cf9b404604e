# A node that was restarted by its `argv` lost `up`'s variables

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** `up` ran with `QUILLPATH_REQUEST_LOG`. Its router was killed, and started again from another terminal with its `argv` from `cluster.json`.
It served as before, and logged none of ten answers. With `QUILLPATH_TLS_CERT` it would have come back in plain HTTP.

**Cause.** Nodes inherited `up`'s variables, and `argv` held only the flags. A relative path in a variable or in `--router-arg` was the same mistake:
it meant another file in another folder.

**Fix.** `up` parses each node's command line as the node will, adds a flag for every setting that came from a variable, and makes every path absolute (`variables::spell_out`).
It asks clap which flags those are, so a new flag needs no entry anywhere.

**Test.** `test_a_nodes_argv_brings_it_back_with_what_variables_and_relative_paths_meant`.

**Cost.** One more parse for each node at the start. A bad flag for nodes is now refused by `up` itself, before any starts.

**Turned down.** An `env` beside `argv` would have left every script that runs `argv` as wrong as before.
