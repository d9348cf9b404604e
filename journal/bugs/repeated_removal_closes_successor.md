# A repeated removal closed the name's next holder (partly open)

**Found by** an independent test (by a model).

**How it showed.** A removal was repeated from an old copy of the file. The name's next holder got 401 for good, if a new router had joined or the entry was out of the file just then. 0.2.0 served it.

**Cause.** At every try, each router closed all that it had read under the name. It knew only of a present entry whether that came after the removal, and not even that if it had started with an empty ledger.

**Fix.** The ledger notes that a removal was confirmed, and a later order for one of its ids says that it is a repeat. A router then adds only what its folder shows it to have read before it heard of the removal. The note is a twin of each closed number, since 0.2.0 would drop a new field. Asking only whether the id was closed would not do: a router that missed the first try must still close its keys at the second.

**Test.** The three `test_a_repeated_removal_…` in tests/tenants/test_key_removals.py.

**Cost.** A removal takes a second round of confirmations, and twice as many numbers in the ledger.

**Left.** A removal that was never confirmed, or that 0.2.0 made, has no note, so its next try acts as a first. That is an expected failure in the same file.

**Tried.** Treating every try at a closed id as a repeat, with or without the note. The expected failure then passed, but a removal exited with 0 while an old key still worked: `test_a_retried_removal_bars_the_keys_of_a_router_that_has_lost_its_folder_since`. That is worse, so it was taken out.

In both cases a router with an empty folder has an entry that the order does not name, under a name with a closed id. In one it is the successor's, and in the other it is from a lagging file. Only a router that saw the entry come can tell. A fix needs that router to name the successor in the order or the ledger, which is a new field.

**Closed** by [terms](../terms.md): an entry now says which holder of its name it is.
