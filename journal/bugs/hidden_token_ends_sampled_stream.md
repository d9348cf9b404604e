# A sampled stream cannot move after a hidden token (open)

**Found by** an independent test (by a model), on live vLLM 0.32. The cause is from a reading of the code.

**How it shows.** Of 28 streams that were cut under `ignore_eos`, 12 ended in errors. At `temperature` 0 none did.

**Cause.** `Planner::find_client` compares the client's last bytes with `/detokenize`, which spells a special token that the stream did not show.

**Proposed fix,** not tried. Record the client's place in the trail, as for [lines that begin alike](repeated_code_ends_sampled_stream.md).

**Test.** `test_a_sampled_stream_moves_just_after_a_token_that_it_does_not_show`, which is expected to fail.
