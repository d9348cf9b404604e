# An adapter's blocks passed their check on an engine whose adapter differed

**Found by** an independent test of connectors (by a model), on live vLLM.

**How it showed.** Loaded blocks changed an answer after an ordinary update of an adapter, after one with `load_inplace`, and between engines with different `--lora-target-modules`.

**Cause.** The plug-in took a digest of an adapter's files once. vLLM names its blocks by the adapter's name and path, swaps its weights under running requests, and reads the files again
whenever it has evicted them. It tells a connector of none of this.

**Fix.** No adapter's blocks move. The protocol's version is 2 and is part of every block's name, so whatever an earlier plug-in sealed is out of reach, and an earlier plug-in is declined.

**Tests.** `test_an_adapters_blocks_are_neither_saved_nor_lent_nor_loaded`, and `a_block_is_not_lent_under_the_name_that_an_earlier_release_gave_it`.

**Cost.** An adapter's prefix is computed again after an eviction or on another engine. Routers still price that move as a copy. Stores' engine blocks are cold once after the upgrade.

**Rejected.** Checking the files at each export would still miss an update in place, which leaves them alone.
