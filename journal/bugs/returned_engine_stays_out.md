# An engine that is listed again gets no work (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A model's only engine left the list and was back 3 s later, with one stream open. Every request got 503 for 37 s, until that stream ended. With no open stream it took 2 s.

**Cause.** `Post::dismiss` cannot be undone, and `Crew::serve` starts no new post while the old one drains.

**Proposed fix,** not tried. Let a removed engine rest, as `Duty::Yield` does, and dismiss it only once it has no jobs or `--drain-s` has passed.

**Test.** `test_an_engine_that_is_listed_again_serves_beside_its_earlier_answer`, which is expected to fail.
