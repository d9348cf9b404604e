# A tenant that was shut out when 4998ff3 stopped lost its cache in the upgrade

**Found by** an independent test of upgrades (by a model).

**How it showed.** The tenant had its key again at the first start, and missed.

**Cause.** That release saved an empty list for it, and the old roster's list was taken in place of the file's.

**Fix.** An empty list says nothing, so the file's keys inherit, as they do without a roster.

**Test.** `a_tenant_whose_keys_an_old_roster_lacks_inherits_with_those_of_the_file` in `crates/core/src/ledger/tests/upgrade.rs`.
