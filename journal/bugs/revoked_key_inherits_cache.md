# A key that was revoked unseen got the cache when the name was handed to it

**Found by** an independent test of the [holders](name_handed_over_between_reads.md) (by a model).

**How it showed.** The file went "A, AB, A", and the router was replaced by one with an empty folder at the last step. The name was then handed to B, which hit A's prompts.

**Cause.** A file that lacks a holder's *newer* key may only be lagging, so B was never dropped. "A to B" then looked like a rotation whose middle step had been missed.

**Fix.** When a router with no earlier file first meets a holder, it marks the keys that its file lacks as doubted. A doubted key leads nowhere. Only a router that sees it
kept through an edit, as in "AB to B", restores it.

**What was weighed and dropped.** Dropping the key outright lets a new router with a stale file spoil a rotation. Doubt that stays in one router is lost with its next replacement.

**What is left.** If the only router that saw B added never runs again, and another's file skips both edits, that one has exactly the facts of a missed rotation. Taking
those for a hand-over would erase a tenant whenever a copy of the file skips a step. `test_a_key_whose_revocation_no_router_saw_is_a_strangers` is expected to fail.

**Tests.** `a_key_that_was_revoked_as_the_router_was_replaced_is_a_strangers` and `a_new_router_whose_file_lags_does_not_spoil_a_rotation` in `crates/core/src/ledger/tests/lags.rs`.
