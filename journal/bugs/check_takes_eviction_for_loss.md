# The fault check took an eviction for a loss of stored blocks

**Found by** the long run of `bench/run faults` on f4c0acae.

**How it showed.** A full store was killed, started 30 times with too few open files, and then started normally. The check said that 1,856 of 79,872 recent blocks were lost. Nine more tries lost none.

**Cause.** The check's. It fills the stores, lists what they hold, and takes it that nothing is written after that. But a worker gathers the blocks that it has evicted for 2 s (`GATHER_EVICTED`), and then writes those that the stores lack. Full stores evict to make room for them. In that run the list was complete 1.70 s after the fill, just before those writes.

Usually they evict older blocks than the check's. But five hogs had just filled their shares, so only the four usual tenants could lose blocks, and [those that were used once go first](../../docs/store.md#what-is-evicted). For the same reason, the next step's stores kept only 123,776 blocks of its new prompts.

**Evidence.** The record does not say which blocks went, so that run's cause is inferred from the following.

- In the record, the fill ended at 0 s, the list at 1.70 s, and the kill came at 3.70 s. No request was sent in between. At 2.18 s another store, which was never killed, was found to have dropped a watched prompt's blocks.
- The killed store came back with 199,976 of 200,000 blocks, as full as after its other kills. It notes evictions on disk before the writes that caused them, so a lost queue or segment would have left it short.
- With no fault at all, full stores beside full workers took up to 7,900 blocks between 1.7 and 2.2 s after a fill, and evicted as many.
- After `five-hogs` three times and `wait-longer`, a list made at 1.5 to 1.6 s lacked 1,088 to 2,752 blocks at 3 s, in nine tries of nine, with no fault. Nothing was written in the next 1.5 s. These stores had even less room for new prompts than those of the long run.

**Ruled out.** A full store of 30,000 blocks was killed and started with every limit from 6 to 69 open files, and each start was killed at a random time within 150 ms. That was done 24 times, 8 of them with another tenant's purge pending. Of the 1,536 starts, 621 got as far as serving the folder. The store held exactly the same blocks after each sweep. These were stand-ins' blocks, not engines' files. The purge that the long run had left unconfirmed waited for a foreign folder, and not for the running store.

**Fix.** The check waits those 2 s before it makes its list, so its last look comes at least 3 s after the fill. The step with too few files used to wait 2 s after the list, so its kill comes when it did. The rolling restart and the purge begin 2 s later. One lost block is still a breach.

**Second reader** (a model): as strict. The purge and the restart no longer overlap the workers' late writes. With a wrapper that deleted segments, both steps that it tried found the loss. The rolling restart missed a deletion of only the three newest segments, probably since they had been handed over.

**Test.** `test_an_eviction_for_a_late_write_is_no_loss_and_one_block_more_is`. The changed check also caught a wrapper that deleted one segment during the short starts, as 3,328 blocks lost. All three steps pass on full stores, and lost no block on the crowded ones above, where they reported too few new prompts.
