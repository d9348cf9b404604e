# A key got 401 while a large edit moved it to another name

**Found by** an independent test of the [taking in of large edits](large_edit_stalls_requests.md) (by a model). Not in 9bb35fe.

**How it showed.** An edit changed 5,000 tenants and renamed one more, whose key stayed. That key was refused for up to 46 ms, in 7 of 10 edits.

**Cause.** An edit is taken in 1,024 names at a time. Once the old name had gone, the key led nowhere until the last part.

**Fix.** A key is refused only by a whole reading. One that is not found waits for the edit's end, and is looked up again. Waiting before the lookup would leave a gap, since a part can come between the two.

**Cost.** Unknown and revoked keys wait for the rest of a large edit before their 401. A key that is found does no more than before.

**Test.** `test_keys_that_a_large_edit_moves_to_other_names_are_never_refused` in `tests/clusters/test_large_ledger.py`.
