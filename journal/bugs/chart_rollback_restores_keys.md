# chart_rollback_restores_keys

- **Found by:** review.
- **How it showed:** after a change of `tenants.existingSecret`, `helm rollback` gave routers the earlier Secret, with its revoked keys.
- **Cause:** a pod's volumes are part of its revision.
- **Fix:** each Secret's file has its own path, and routers take the path from a ConfigMap that no rollback changes. A router of an earlier revision finds no file and does not start, which stops the rollback at its first pod.
- **Test:** `test_no_rollback_has_routers_read_the_keys_of_an_earlier_secret`.
- **Cost, and what else was weighed:** that router is down until the next upgrade. A volume cannot take a Secret's name from a ConfigMap, and copying the user's Secret would stop its edits from reaching routers.
