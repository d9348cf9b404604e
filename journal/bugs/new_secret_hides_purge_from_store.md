# A new secret kept a purge from an earlier release's blocks

**Found by** an independent test (by a model).

**How it showed.** A store missed a purge, and returned after a change of secret. All 128 blocks that 4998ff3 had stored stayed on its disk.

**Cause.** Another secret's purges never counted against earlier releases' generations.

**Fix.** A router that opens its folder under a new secret notes the old one as a former secret of this cluster. Their purges count against those blocks.

**Test.** `a_former_secrets_word_counts_in_full` in `crates/core/src/ledger/tests/mod.rs`.
