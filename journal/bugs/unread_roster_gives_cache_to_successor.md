# A failed read gave a customer its predecessor's cache

**Found by** an independent test (by a model).

**How it showed.** A name had gone to a new key before `tenant migrate`. With an I/O error on the router's `tenants.json`, the command succeeded, and the new customer hit all of the earlier one's prompt.

**Cause.** Any error in reading a roster, or in listing the nodes' folders, counted as their absence. With no roster, the operator's file is believed.

**Fix.** The migration fails on every error but "not found".

**Test.** `a_roster_or_a_list_of_nodes_that_cannot_be_read_is_not_absent` in `crates/api/src/tenants/migration/tests.rs`.

**Cost.** None.
