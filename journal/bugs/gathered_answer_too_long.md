# An unstreamed call of 0.6 MB was refused as over 16 MiB

**Found by** an independent test of clients (by a model). No release has it.

**How it showed.** A call of 120,000 tokens got a 400 after all its work.

**Cause.** It was gathered from a stream, and the limit counted each token's event.

**Fix.** vLLM is [asked for a whole response again](gathered_stream_garbles_answers.md).

**Cost.** On vLLM, [cut calls](call_cut_at_engines_own_limit.md) looked whole again until they were told by their token ids. On llama.cpp, the bridge compares each gathered event with the one before. The work is in the bridge, which was [not timed](../cost-of-fixes.md).

**Test.** `test_an_unstreamed_answer_loses_nothing_to_the_engines_parser_of_streams` fails if it is asked for a stream.

**The same on llama.cpp,** whose answers are gathered if the request has stop sequences. There, events that only add to one string are now joined. `test_only_the_text_of_a_gathered_answer_counts_against_its_limit` shows it.
