# A busy home ends streams that an idle cell could finish (open)

**Found by** an independent test of 0.3.0 (by a model). The cause is from a reading of the code.

**How it shows.** Cell b had 2 workers with 14 streams of 30,000-token prompts, and cell a had 10 idle workers. One of b's was killed, and streams ended with "the workers are too busy". When both were killed, all 14 finished in a, with gaps under 5 s.

**Cause.** A try leaves its cell only at `InDoubt` (no worker at all, or silence), `Failed` or a 503 head. An accepted answer that waits at its home's door is never offered to another cell, and the home's `event: error` is passed on as an ordinary last piece. It differs from `moved_stream_finds_no_memory`, in which no survivor has room.

**A fix that the cause suggests,** not tried. Have a home hand back an accepted answer that it cannot continue in time, while another cell still can.

**Test.** `test_streams_for_which_their_home_has_no_time_go_on_in_an_idle_cell`, which is expected to fail.
