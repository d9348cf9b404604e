# The second canary took every session

**Found by** an independent test (by a model).

**How it showed.** v2 was promoted, v1 stopped and v2 unset. v3 then answered 44% of the sessions at 0%, and all of them at 10%.

**Cause.** Three rules dealt with sessions that no share covered: scale the shares up, lend them evenly to versions above 0%, or let any engine answer. None knew which version was the stable one.

**Fix.** One order of precedence replaces all three: a version with no share, the one that last had 100%, and the largest share, with those that the operator set to 0 last. The ledger [remembers which had 100%](retried_canary_takes_every_session.md). `share` and `status` print `the rest` beside the version that really takes it.

**Test.** `canaries_that_follow_each_other_get_their_printed_shares`, which plays 40 seeded histories of four canaries.

**Cost.** One field in the ledger. A router of 0.2.0 drops it, and the largest share then takes the rest. The sessions of a version that is down now go to one version, where they were spread over all.

**What failed, or was rejected.** The longest-serving version is whichever linked first, which may be the canary. Making `share` top the shares up to 100% would promote a canary for good if the stable version had only crashed.
