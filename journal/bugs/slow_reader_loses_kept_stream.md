# A slow reader loses its stream with a link between cells

**Found by** an independent test (by a model) of [the fix for closed links](closed_cell_link_ends_engine_streams.md). 0.2.0 cuts every such stream.

**How it showed.** After one reset, a client that read 8 kB a second got an error at token 1,164 of 3,000. Readers of 30 kB a second got everything.

**Cause,** by reading. The first router asks to resume only once its client has read the 128 KiB that it holds. By then the home has given the stream up.

**Open.** It should ask as soon as the link closes. That has not been tried.

**Test.** `test_an_engines_stream_outlasts_a_link_that_closes_while_its_client_is_behind`, which is expected to fail.
