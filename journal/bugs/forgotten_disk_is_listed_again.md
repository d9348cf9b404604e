# A late router listed a forgotten disk again

**Found by** an independent test (by a model), in a record of faults under load.

**How it showed.** A store died while one router was paused or cut off. `node forget` succeeded at another router. When the first came back, purges waited for the dead store again.

**Cause.** A router listed every linked store that it saw struck off. It took a link for proof of life, and the news of the strike could arrive before the link's end.

**Fix.** A router notes when it first sees the strike, and lists the store again only once that has answered a probe which was sent later. A store that joins is listed at once, as before. No message or file changed.

Only the chosen option was built.

| Option | Verdict |
|---|---|
| List a store only as it joins | A live store that a cut-off router forgets would stay off the list, since its other links last |
| Ask for a fresh lease, or for any later message | A lease outlasts its store, and old messages wait on a cut link |
| Wait until the store confirms the strike | It confirms only after saving and erasing, so a store with a slow disk would stay off the list |
| `forget` waits for every router | A lost router would hold up the command that deals with lost nodes |
| The echo of a later probe | Chosen. An echo carries the router's own time, so it cannot be an old one |

**Cost.** A live store that is forgotten by mistake is off the list until its next probe, about 0.75 s. Commands wait for it meanwhile, since it is linked. If it dies just then, it stays forgotten.

**Not covered,** by a reading of the code: a router that stops between a store's hello and its listing, while that store dies and is forgotten. A newcomer must be listed before it is given the ledger, and too many listings is the safe error. Forget it once more. It cannot make a purge false: a listing only adds a disk that must confirm, so the command exits with 1 and names it. It was not reproduced, since the pause must fall between two steps of one task.

**Tests.** tests/clusters/test_forgetting.py has the cut, the pause and the live store. The first two failed before the fix. The ledger's seeded histories link and tell in one step, so they have no stale links and could not have found this.
