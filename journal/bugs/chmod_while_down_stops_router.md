# A `chmod` of a linked tenants file stops a router

**Found by** an independent test (by a model) of an earlier fix, before any release had it.

**How it showed.** The file had two hard links, and got a `chmod` while the router was down. From 30 s after its start, every request got 503.

**Cause.** A rename and a change of mode both leave only a new `ctime`, and the router assumes [the rename](stale_link_is_unreported.md).

**Fix.** Open. To assume the `chmod` would let a revoked key work for ever, which is worse. Untried: refuse a file with several links at the start, so that the failure comes at once.

**Test.** `test_a_linked_file_whose_mode_was_set_while_the_router_was_down_is_sound` is expected to fail.

**Cost.** The operator must `touch` the file.
