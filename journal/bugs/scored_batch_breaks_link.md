# A streamed batch closed its link

**Found by** an independent test (by a model), on live vLLM too.

**How it showed.** 80 scored prompts came as one message of 39 MB, which closed the link some 160 times. Its client and other tenants got 503.

**Cause.** Each answer had one event, so after every event all answers so far had finished. The bridge took that for the stream's end, and held each event for a last write that had no bound.

**Fix.** A stream has ended only once as many answers have as the request asked for. If more follow even then, the held event leaves. An update that no frame can hold fails its job before it reaches the link.

**Test.** `test_a_streamed_batch_that_is_larger_than_a_frame_arrives_whole`, and `an_update_that_no_frame_can_hold_fails_its_job`.

**Cost.** One comparison for each update.
