# A retried removal closed the entry's new id

**Found by** an independent test (by a model). No release had it.

**How it showed.** A removal failed because a router was down. The entry then got a new `id` and kept its key. The router returned, and the retry, from an old copy of the file, closed the new id too.

**Cause.** Since [another fix](removal_spares_key_under_earlier_id.md), an entry with a closed key is spared only if it came after the removal. The router read its file before it heard of the removal, so the entry seemed to have come first.

**Fix.** An order says whether its id was closed already. If so, a router also spares an `id` that it first read after the removed one.

**Test.** `test_a_retried_removal_spares_the_id_that_its_key_got_while_a_router_was_down`.

**Cost.** A router that missed the first try cannot tell whether such an `id` came just before that or after it, and spares both.

**Left.** A router that has lost its folder, or restarts once more before the retry, does not know the ids' order, and closes both. That is part of [an open bug](repeated_removal_closes_successor.md).
