# A late purge after a new secret (does not happen)

**Found by** reading. [An earlier fix](new_secret_forgets_purge.md) left the case in which a store hears of a purge only after the new secret's first request.

**What was tried.** On 0.3.0, a store missed a purge of `default`. The secret was changed, a request was served, and only then did the store return. It erased the blocks. So it did when the router had lost its folder too.

**Why it cannot happen now.** The ledger once had a book for each secret, and a purge had to be carried from one to the next. Since clusters have ids there is one book, whatever the secret, so the order of the two events decides nothing.

**Test.** `test_a_missed_purge_holds_though_a_new_secrets_first_request_comes_first` in tests/clusters/test_second_lives.py passes on 0.3.0 as well.
