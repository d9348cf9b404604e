# A store is credited with another kind of engine's blocks

**Found by** review.

**How it showed.** Routers credited a store with a prompt whose blocks no running engine could load.

**Cause.** A store announces a chunk by its tokens' hash, which says nothing of the layout or the block secret.

**Fix.** None yet. The stores' events and the index need the kind, and each engine's score must count only its own.

**Test.** The last in `tests/test_open_stores.py`, which is expected to fail.

**Cost.** Recomputes, and never a wrong answer.
