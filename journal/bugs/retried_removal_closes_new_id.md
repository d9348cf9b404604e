# A retried removal closes the entry's new id (open)

**Found by** an independent test (by a model). No release had it.

**How it shows.** A removal fails because a router is down. The entry then gets a new `id` and keeps its key. The router returns, and the retry, from an old copy of the file, closes the new id too.

**Cause.** Since [another fix](removal_spares_key_under_earlier_id.md), an entry with a closed key is spared only if it came after the removal. The router reads its file before it hears of the removal, so the entry seems to have come first.

**Tried.** An order said whether its id was closed already. If so, a router also spared an `id` that it had first read after the removed one. But a router that missed the first try cannot tell whether that `id` came before it or after, so [a removed key was served](retried_removal_spares_earlier_new_id.md). That is worse, and the fix was taken back.

**Test.** `test_a_retried_removal_spares_the_id_that_its_key_got_while_a_router_was_down` is expected to fail, as part of [a wider bug](repeated_removal_closes_successor.md).
