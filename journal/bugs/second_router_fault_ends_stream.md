# A stream that has lost one router does not leave another that freezes (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Only cell b served a model. Its two routers were killed and restarted in turn, and all streams went on. 10 s later one froze. Its 8 streams were silent for 9.5 s, and ended in errors. Without the restarts they went on after 2 s.

**Cause.** `Journey::failures` is not reset when a try succeeds, and `InDoubt` asks a sibling only if `failures == 0`. Where another cell has the model, the stream leaves its cache needlessly instead.

**A fix that the cause suggests,** not tried. Reset the count once a try has sent a token. The count also chooses the router, so keep that place apart from it.

**Test.** `test_a_stream_that_has_lost_one_router_still_leaves_another_that_freezes`, which is expected to fail.
