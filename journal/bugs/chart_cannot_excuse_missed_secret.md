# The chart could not start a store that had missed a change of secret

**Found by** an independent test of this round's fixes (by a model), from the code. It came from [refusing a migration under another secret](wrong_secret_at_migration_erases_caches.md), and was never released.

**How it would show.** A store's folder from before cluster ids, last used with an earlier secret, would fail the `migrate` container at each start.

**Cause.** That needs `--missed-secret-change`, and the container's arguments were fixed.

**Fix.** `stores.missedSecretChange` adds the flag, for stores only. It is off by default, since with a wrong secret it erases caches.

**Test.** `test_only_stores_are_migrated_past_a_change_of_secret_and_only_on_request` in `tests/operations/test_chart.py`.
