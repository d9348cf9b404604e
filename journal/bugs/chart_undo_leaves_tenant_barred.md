# chart_undo_leaves_tenant_barred

- **Found by:** an independent test (by a model).
- **How it showed:** after a rollback, an upgrade with the earlier values restarted no bridge, and a listed tenant got 403s.
- **Cause:** the pods' annotation was rolled back, but the ConfigMap with their tenant was not. The next upgrade then changed only the ConfigMap.
- **Fix:** the annotation also counts the changes, and the count is kept on the ConfigMap.
- **Test:** `test_an_upgrade_restarts_bridges_just_if_their_tenant_changes_even_after_a_rollback`.
- **Cost, and what else was weighed:** none.
