# An accepted stream could end in an error while new work was accepted

**Found by** a reading of the source (by a model).

**How it showed.** It was listed among the limits. Tests then showed three ways in which it could happen, beside [a slow
peer](slow_peer_holds_request.md).

**Cause.** 1. A worker counted the held blocks that a job would pin as memory already in use. An accepted answer needs
only that the memory is not full, so it was handed back by just the workers that held its prompt, which went on taking
new work.

2. A job lent its class only to the jobs that were there when it came. If an older batch job for the same blocks came
later, it took them over, and the stream waited with it behind all new work.

3. A router that is cut off holds back only its own new requests.

**Fix.** For 1, those blocks now count as what the job asks for. For 2, classes are [worked out at every
turn](moved_stream_promotes_batch_job.md).

**Given up** for the third. Such a stream waits for a link, and not for anything that new work takes, so no refusal at another
router could save it. It would only spread one router's fault to all. The client can resume the stream at another
router.

Passing jobs between routers would help only while some router is within reach, and in general no fix is possible. To
the others, a router that is cut off from every node looks the same whether it has a stream or not. It cannot finish the
stream, and they would have to refuse new work in the one case and take it in the other.

**Tests.** `an_accepted_answer_is_not_turned_away_from_memory_that_new_work_would_get` and
`an_accepted_answer_stays_ahead_of_new_work_when_an_older_job_takes_over_its_blocks` in `worker/tests/waits.rs`. The
third is expected to fail in `tests/routing/test_waits.py`.

**Cost.** An accepted answer may take a worker past its fast memory by its own prompt, as it already could where the
prompt was not held.
