# A small router refuses legal bodies, and tokenisers keep memory outside its limit

**Found by** an earlier check (by a model).

**How it showed.** With `--request-mib 64`, a plain prompt of 1.3 MB gets 413.

**Cause.** A body is charged the most that any text of its length could need. The tokeniser's library also keeps its largest scratch space for each thread, in a pool that it does not let us empty.

**Open.** Not attempted. `request-cost.md` says why ordinary text is hard to tell from the worst.

**Test.** `test_a_small_router_serves_a_body_that_it_has_room_for`, expected to fail. The scratch space has none.
