# Small frames for reset streams ended an HTTP/2 connection

**Found by** an independent test (by a model), with hand-made frames. No real client has shown it.

**How it showed.** Over 2,000 frames of data came for streams that the router had reset. Each was under 256 bytes and was not its body's last. The connection got a `GOAWAY` with `too_many_data_frames`, and its accepted streams broke.

**Cause.** `h2` charges each small frame to a budget, and gives that back when the frame is read or a larger one comes. It also charges for frames that it throws away. The small frames of a request that waits in line count too, and so do 100 empty ones in a connection's life. hyper cannot set that budget.

**Fix.** `h2` no longer sees such frames. A body's pieces are joined until they have 256 bytes or the body ends, and the padding and the pieces that are dropped go back to the client's windows. A small frame for a stream that is already reset is marked as its last, which `h2` does not charge for.
Marking alone was not enough, since a head and its data can come in one read, before there is any reset. The one small frame left is the last before trailers. `h2` gets a turn to reset that stream first, so it is charged for good only if the reset cannot be written just then.

**Tests.** `test_an_answer_outlasts_small_pieces_of_bodies_that_are_no_longer_wanted`, `test_a_body_in_tiny_padded_pieces_is_answered_and_gets_its_windows_back` and a property test of the joining.
