# A new secret opened a closed id

**Found by** an independent test (by a model).

**How it showed.** A tenant was rotated and removed. With a file from before the rotation, its first key worked again once the cluster secret had changed.

**Cause.** Another secret's removals might be another cluster's, so they barred only the entry's last keys.

**Fix.** A router that opens its folder under a new secret notes the old one as a former secret of this cluster. Ids that were closed under those stay closed.

**Test.** `test_a_removed_id_stays_closed_through_a_change_of_secret` in `tests/tenants/test_removals.py`.

**Cost.** A router that is moved to another cluster with its folder brings its closed ids.
