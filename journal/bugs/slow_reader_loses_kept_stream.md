# A slow reader loses its stream with a link between cells

**Found by** an independent test (by a model) of [the fix for closed links](closed_cell_link_ends_engine_streams.md). 0.2.0 cuts every such stream.

**How it showed.** After one reset, a client that read 8 kB a second got an error at token 1,164 of 3,000. Readers of 30 kB a second got everything.

**Cause,** by reading. The first router asks to resume only once its client has read the 128 KiB that it holds. By then the home has given the stream up.

**Fix.** The link counts the bytes as they arrive, and hands its kept calls to the next link as soon as there is one. It also says how many the client has taken, so that the window does not grow with each reset.

**Test.** `test_an_engines_stream_outlasts_a_link_that_closes_while_its_client_is_behind`.

**Cost.** One more allocation for each forwarded request.
