# A stream that kills bridges reaches four engines

**How it shows.** A request takes its engine down in mid-answer, and the bridge with it, as a host that runs out of memory would. The stream moves, and does so again. It ends at the fourth engine. One that kills only engines ends at the second.

**Cause.** Only a bridge can say that its engine has failed. A router sees a lost link, which counts as one of four setbacks.

**Why it is open.** A cut in the network looks the same. With a limit of two, a stream that moves to a bridge behind the same cut would end in an error, though engines are free. A fix needs word that the second engine had begun the request.

**Test.** `test_a_request_that_kills_engines_with_their_bridges_reaches_two`, in `tests/test_moved_streams.py`.
