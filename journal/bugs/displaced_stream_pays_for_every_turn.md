# A stream paid for its prompt each time that it made room for another

**Found by** an independent test (by a model). It came with [the fix that has streams take turns](moved_stream_finds_no_memory.md).

**How it showed.** A tenant had prompts of 32,000 tokens on a healthy worker, and another's streams lost theirs. It was charged over 228,000, and met its limit.

**Cause.** Each hand-back let the stream's blocks be evicted, and the charge was the sum over all its jobs.

**Fix.** Once a stand-in has handed back an answer that it had begun, the request's jobs are free until one answers.

**Test.** `test_an_answer_beside_moved_streams_ends_whole_and_pays_once`.

**Cost.** That work is on nobody's bill.
