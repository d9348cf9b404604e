# A stream whose key was deleted by hand cannot change routers (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Only cell b served a model. One of two keys was deleted by hand from an entry with no `id`, and a router of b was then killed. Its streams ended in errors after 9.4 s, though its sibling was sound. Without the edit they went on with no gap.

**Cause.** `Tenants::recognise` checks an accepted try against today's file. The key is gone and the id has changed, so each router answers `Failed`.

**A fix that the cause suggests,** not tried. Judge an accepted try by the grant with which it began, unless its tenant has been removed.

**Test.** `test_a_stream_outlasts_its_homes_router_after_its_key_is_deleted`, which is expected to fail.
