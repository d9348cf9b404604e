# A migration under the wrong secret erased living caches

**Found by** an independent test of stores and disks (by a model).

**How it showed.** `migrate --data` got the wrong secret file for a store's folder, and exited with 0. At its start the store erased the present cache of a tenant that had once been purged.

**Cause.** Stores were let through in case they had missed a change of secret. Their purges were then filed under another secret than the one in force, which counts as one more purge.

**Fix.** The folder alone cannot tell the two cases apart, so it is refused unless something else shows that the secret is right. That is the first router's folder in the same `--dir`, a router of `--join` that has accepted the secret, or the operator's `--missed-secret-change`.

**Cost.** A store that really missed a change needs that flag once, if it is migrated by hand or [by the chart](chart_cannot_excuse_missed_secret.md).

**Test.** The first two in `tests/storage/test_store_slips.py`.
