# A stream's second move aborted bridges

**Found by** an independent test (by a model) of 0.3.0.

**How it showed.** An answer with two calls was forced at its second engine, in over 20 tokens fewer. At its next move, each bridge that took it aborted with an index out of range.

**Cause.** The trail got the new tokens, but its places of the calls still counted the old ones.

**Fix.** A forced repeat renews those places from its own events. A trail that is read is also held to its own tokens, since it may come from 0.3.0, and a range beyond them is an error.

**Test.** `test_a_stream_moves_again_after_it_was_written_in_fewer_tokens`, and two in `crates/splice/src/trail.rs`.
