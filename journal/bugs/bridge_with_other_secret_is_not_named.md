# A bridge with another block secret was named nowhere

**Found by** an independent test of the operator's tools (by a model).

**How it showed.** One of three bridges had missed a change of the block secret. It shared no block with the others, and the cluster was called healthy.

**Cause.** Only stand-ins told routers which secret they have.

**Fix.** A bridge that moves blocks tells them too, and is named in the same way. A bridge with no secret is left out of the comparison. The odd one keeps its use of the stores, since its blocks have other names there and harm nobody's.

**Cost.** A cluster counts as degraded while its bridges are part-way through a change of the secret. No request's path is touched.

**Test.** `test_a_bridge_with_another_block_secret_is_named_and_one_with_none_is_not` in `tests/storage/test_plugin.py`.
