# A reset link gave a version's sessions the other weights

**Found by** an independent test of clients' records (by a model).

**How it showed.** A healthy canary's link was reset. Until it had dialled again, the other version answered its sessions.

**Cause.** A closed link was taken for a death.

**Fix.** A version is [quiet](slow_step_changes_weights.md) for 3 s after it loses a link unannounced.

**Test.** `test_a_reset_link_does_not_give_a_versions_sessions_other_weights`.

**Cost.** When a version's last bridge is killed, its requests wait up to 3 s before they move.
