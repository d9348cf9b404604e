# One trail of claims for each holder

All of this has since been replaced by [declared identity](identity.md).

This replaced the [trails of lists](bugs/revoked_key_inherits_cache.md), which leaked in four ways and grew without bound.

**What was wrong with them.** They recorded only *changes* of a file. A router that read an unchanged list, after it had heard that another router had a key more, said nothing. Yet that reading
is the only trace of a revocation whose addition it missed. And every fork of the readings was kept in full, twice.

**The rule.** A holder keeps the lists that some router still stands by, its *claims*. Keys must overlap every claim. So the last list of a holder bars the next holder until it is withdrawn.

- Every reading counts, changed or not, against what the router had heard *before* it read. With one shared file such a reading is never older than a claim, so plain use disputes nothing.
- A router withdraws its own claim by moving on to an overlapping list. It withdraws another's only by an edit that adds nothing but new keys to it, or once that router has stopped.
  Even then it brings back no key that went while its own file did not show it. A router that still has the list claims it again.
- A router that finds keys which overlap nothing notes a *break*. Another router's steps to the same list explain it. The holder is closed for good if a router reads its file after hearing of the break and does not explain it,
  or if the new list has a key that was seen to go.

No history is kept but each key's id, one bit for it, and the ids of the last 64 lists. A trail of over 524,288 entries is closed. The code is in `crates/core/src/ledger/trail/`.

**What it cost.** [A router that lags and then skips the overlap](bugs/lagging_router_skips_overlap.md), [one that is killed for good](bugs/killed_router_bars_later_keys.md) while it disagrees, and
[one that is away for a retry with the same key](bugs/put_back_at_newer_router.md) now cost the tenant its cache. Routers review the ledger's news once more at their next reading. Wire version 9 and `ledger.json` changed, and the earlier form is still read.

**Tried and dropped.**

- Letting any edit withdraw the claims that its router had heard of. A late reading of a key's addition then undid its revocation while the witness was away.
- Letting only a claim's own router withdraw it. One killed router then cost every tenant its cache at the next rotation.
- Giving up a claim whenever another router had the same list. Two routers each gave theirs up for the other's, and none was left. A claim is now given up only for a higher one.
- Letting a router take back the keys that it had found, once it came to the holder's. Seeded histories on one shared file showed that to hide a hand-over. It now holds only for lists that the name had before the holder began.
- Counting a router's consent to an erasure after the trail had closed. That erased caches which a router still stood by.
- Counting the last keys of a name that is shut out as a fresh reading. That closed holders after plain rotations.
