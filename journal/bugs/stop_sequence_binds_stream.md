# A message with tools and a stop sequence cannot move (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** Two vLLMs had one `--weights-version`. All 8 sampled Messages streams with `tools` and `stop_sequences` ended with their engine. Without `stop_sequences` none did.

**Cause.** `Outgoing::new` takes `tracing.hiding` away when the watch for calls hides the ids. `RelayJob::serve` takes that for a stream with no ids, and gives it no version.

**Proposed fix,** not tried. Have a field of `Tracing` say that the engine was asked for ids, and go by that.

**Test.** `test_a_sampled_message_with_tools_and_a_stop_sequence_moves`, which is expected to fail.
