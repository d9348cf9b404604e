# Ending one canary moved the sessions of another

**Found by** an independent test of the fixes to names (by a model).

**How it showed.** When one of two canaries was rolled back, every session of the other changed its weights.

**Cause.** Shares lay end to end in order of name, and [a version kept its range](lost_version_moves_other_sessions.md) only
until it was withdrawn.

**Fix.** A session falls to one of a hundred lots, and the ledger says which each version holds. A version keeps its lots, takes
free ones to grow and frees its highest to shrink.

**Test.** `test_a_canary_keeps_its_sessions_when_another_is_rolled_back`.

**Cost.** Sessions may move once at the upgrade if several versions have shares. Shares that add up to over 100 are still laid
end to end.
