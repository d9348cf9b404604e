# A sampled chat cannot move among lines that begin alike (open)

**Found by** an independent test (by a model), on live vLLM 0.32. The cause is from a reading of the code.

**How it shows.** Of 12 streams that were cut among lines such as `assert f(users[1])`, 8 ended in errors. With round brackets none did. The condition holds at 0.5 to 5% of the places in source files.

**Cause.** `Planner::find_client` seeks the client's place by its last 32 bytes, and gives up on two matches with markup between. It then goes back to the start, and reasoning cannot be forced.

**Proposed fix,** not tried. Record the client's place in the trail as events go out.

**Test.** `test_a_sampled_chat_with_reasoning_moves_among_lines_that_begin_alike`, which is expected to fail.
