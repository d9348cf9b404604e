# The fault check missed a stream that was given up early

**Found by** an earlier check.

**How it showed.** In a made-up record, a stream ended in an error 2 s after its last token, beside a shortage, while its router accepted new work. The check passed it.

**Cause.** It allowed a router 3 s to notice a silent worker, even one that had plainly noticed, since it had ended the stream.

**Fix.** The allowance is only for a router that went on trying for over 7 s. That is stricter in every case.

**Test.** `test_a_stream_that_is_given_up_at_once_beside_a_shortage_is_a_breach` in `tests/routing/test_faults.py`.

**Cost.** None. The check still judges under half of all requests for refusals: near a shortage a client's record cannot show whether there was room. That is why it has lightly loaded spans, in which nothing is excused.
