# The seeded histories fail beyond their usual seeds

**Closed** by [declared identity](../identity.md). Other keys give another id, and an entry that reads exactly as before is that tenant again, which is now the documented rule. `test_other_keys_never_reach_a_cache_whatever_a_router_saw` in `tests/tenants/test_holders.py` and the [histories](../identity.md#the-histories) test it. What follows is from before that.

**Found by** running twelve times as many seeds, 39,600 in all.

**How it showed.** Fourteen gave "an earlier holder's cache", and one "a wrong erasure". None gave a stranger's cache or undid a purge.

**How it was traced.** Each history was recorded as a list of edits, readings, requests and news, and steps and keys were left out while it failed alike. Of up to 1,200 steps,
fewer than 20 were left. They are of five kinds. **Each needs an old key to be listed again.** A is the first holder's key, and seeds are `Rough` unless marked.

| Kind | Seeds | The file | What routers read | Key listed again | The same readings come from |
|---|---|---|---|---|---|
| 1 | 1543, 2142, 2471, 4173, 4427, 6026, 9276, 10601, `Wild` 15610 | AB, A, B | One reads only A, and serves the first request. Another reads AB and never A. Then B is read | The revoked B | The rotation A, AB, B, with a new router at AB |
| 2 | 5140 | A, AB, A, B | One reads A and AB, another only the second A. Then B is read | The revoked B | That rotation, with a router that is late at A |
| 3 | 11565 | A, B, AB, B | One reads A and B, another AB and B | A, beside B | That rotation, with a router that skips AB |
| 4 | 9797, 10694 | A, B, AB | Only a router new to the name reads B. Another new one reads a stale A, then AB | A, beside B | That rotation, with new routers at B and at A |
| 4 | 7792 | A, B, AB, A | A router new to the name reads B and the last A, and another reads AB | A, beside B | B, A, AB, with a stale B |
| 5 | `Wild` 5229 | A, B, A | Two read the hand-over and agree to erase. One is replaced at B, and reads A before it hears of that | A | B, A, with a stale B |

**Kinds 1 to 3 are real leaks, and the oracle asks for more than it says.** It means to excuse a leak if a history in which the keys are the holder's would look the same, and each has one.
It looks only at the edits since the cache began, and does not ask whether their order could be known. No ledger can close them and keep the cache in that rotation, which the docs promise and
other tests demand. So no fix was tried. In kind 1 a clock would tell the two apart only if AB was read before the revocation, and not from a stale file.
Kind 1 was repeated on real processes, where the next holder hit 1,024 of 1,024 tokens. Kind 2 is [`revocation_read_by_restarted_router_is_ignored`](revocation_read_by_restarted_router_is_ignored.md),
and kind 3 is [`new_holder_falls_back_to_old_cache`](new_holder_falls_back_to_old_cache.md).

**In kind 4 the ledger is wrong.** It knows that B may have had the name without A, and forgets that as soon as any router reads A again. AB then lets B into the cache of A, on real processes too.
Here too another history looks the same, but it needs more faults than a plain rotation has, so the doubt should go to isolation.

**Tried and held back.** In `Trail::end`, a key that a trail had once refused stayed a stranger's. That alone made seed 9218 leak, until `then_found` took a list for a guess only if it had none of the holder's keys.
With both, kind 4 was closed, also on real processes, and no other of the 39,600 histories began to fail. But it lost caches at edits that keep a key:

- After "A, B, A, AB" with a new router at each of the first three, the tenant rightly started empty. At the next edit, to B, it lost what it had cached under AB, probably to the earlier holder of B. The test below demands that cache, and failed.
- A router that had read B and A, and heard of the new cache before it read AB, entered those readings there, and the tenant started empty again.
- A plain rotation went cold if a new router was four edits ahead of the other, which then read the steps one by one.

**In kind 5 the oracle is wrong.** The first holder was rightly erased. The new router took its own B for a stale file, and served A as that holder until it heard of the erasure, so what it cached meanwhile was lost.
The oracle excuses that for a cache that it knows. But a purge had changed the cache's root, so it took this for a new cache, with the new router as a witness that must be asked.

**Fix.** Kinds 1 to 4 each have a router that reads a list *after* it has heard of the one that is taken for the later. A rotation has that only with a lagging file, and the lagging file [now pays](lagging_router_skips_overlap.md): see [one trail of claims](../holders-trail.md).

**The oracle** now excuses a hit only with a proof (`tests/lookalike.rs`). It looks for an order of all the readings that have reached the router, in which each follows all that its own router had heard, and each list overlaps the last.
One shared file with those lists tells every node the same, and never changes hands. A router's first readings may also be of lists from before the cache began, as when its file is a moment late.
Where files lag, no proof excuses a hand-over that some router saw.
A new kind of history, in which routers share one file and suffer every fault, demands such a proof for *every* hit after a hand-over. [What is left](hand_over_looks_like_rotation.md) has one.
For kind 5, a purge no longer makes a new witness of a router that has seen a hand-over, or lost its folder, since the holder began, if the name has changed hands or a file has been stale meanwhile.

**The three that were left** of 8,000 histories on a shared file were cut down in the same way. Two have a twin that the search for a proof missed.

- 2543 is "A, B, A", where the router that reads the last A has not heard of the first request. The search let that request fall before a router's edit or after all its readings, but not just before its last one. It now does.
  It had always excused this if the router had read B itself. The leak is [one that no ledger can close](hand_over_looks_like_rotation.md).
- 4503 is a plain step from AB to B, at a router that has not heard that another read A. A purge had given the holder a new root, and the search began at that root's first request, of which the router knew nothing.
  It now begins at the holder's last cache that the router has heard of. Without the purge it had always found the proof.
  A second reader (a model) saw that this took the ledger's word for who the holder is. So the later cache's first request must now have a proof from that earlier cache too.

To check that the search is as strict, four rules of the ledger were taken out in turn. On 2,000 histories the old search and the new one failed the same seeds: 5, 0, 3 and 1.

**Further seeds.** 20,000 `Rough`, 5,000 `Late`, 1,500 `Calm` and 1,500 `Brisk` histories all hold. Of 24,000 `Wild` ones, 18298 needs a fourth round of news before its nodes agree, where the test allows three. Given that, it holds. The limit was left as it is.

**What is left** is 8 of 24,000 histories on a shared file, of two kinds. Each needs a hand-over that no router reads both sides of, and then the old key's return.

| Seeds | The file | What routers read | The same readings come from |
|---|---|---|---|
| 4145, 9981, 12492 | AB, A, B, AB | One reads A. Another goes from AB to B before it hears of that. Then both read AB, and B gets what A cached | A, AB, B, AB, with the first router two edits late |
| 10969, 11578, 14352, 15007, 19739 | A, B, A | Only a router that never read A reads B. Then one that never read B reads A, which gets what it sent itself | A alone, with a new router whose file is older |

**Tried for the first kind, and not kept.**

- No keys reach a cache while two of its claims share none. That bars a third router, but the other two withdraw their claims as they read AB, and the seed fails a step later.
- The same, and a router keeps its claim while its new list only bridges it to another. All tests passed, and the seed failed at the next edit, which withdraws that claim. The cache was only out of reach for a while.
- Closing the holder when a router takes a key back, or joins, beside two such claims. That holds the seed, and loses the cache in about a quarter of the histories in which routers read every edit, however late.

No rule can do both. If the file goes on to B and AB while the second router is away, each router has read just what it reads in the late history, which must end with the cache.
A bar that lasted until the late router has made those steps would need each router's list of readings in the ledger, which is a change of format, and would still give way then.

**For the second kind** the holder would have to close when a router reads A after hearing of B. One new router on a stale file would then cost every tenant whose keys it lacks its cache, and so would one that is two edits ahead in a rotation.
Tests demand the cache in both, and the routers are told the same, so nothing was built.

**Cost.** That of [the trail of claims](../holders-trail.md). The later attempts changed nothing.

**Tests.** `test_a_key_that_was_revoked_before_the_first_request_is_a_strangers` (kind 1) and `test_a_stale_file_does_not_turn_a_hand_over_into_a_rotation` (kind 4) in `tests/tenants/test_holders.py`, and `crates/core/src/ledger/tests/faults.rs`, where `LEDGER_SEEDS=12` runs twelve times as many seeds.
Three are expected to fail under this name: seed 4145 there, and one for each kind in `lags.rs`.
