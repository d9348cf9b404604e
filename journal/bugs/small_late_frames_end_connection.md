# Small frames for reset streams end an HTTP/2 connection (open)

**Found by** an independent test (by a model), with hand-made frames. No real client has shown it.

**How it shows.** Over 2,000 frames of data come for streams that the router has reset. Each is under 256 bytes and is not its body's last, and hardly any larger frame comes between them. The connection gets a `GOAWAY` with `too_many_data_frames`, and its accepted streams break. One frame of 16 KB among each hundred put that off past 6,000.

**Cause.** `h2` charges each small frame to a budget, and gives that back when the frame is read or a larger one comes. It also charges for frames that it throws away. By its source, 100 empty ones in a connection's life do the same.

**Why it is open.** hyper cannot set that budget, which also bounds the memory of unread frames. The fix is for `h2` to charge nothing for what it drops.

**Test.** `test_an_answer_outlasts_small_pieces_of_bodies_that_are_no_longer_wanted` is expected to fail.
