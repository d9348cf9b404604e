# A sampled stream cannot move past reasoning whose end a parser misses

**Found by** an independent test (by a model), on live vLLM with `--reasoning-parser olmo3`.

**How it showed.** 30 of 36 sampled chats that broke after their reasoning ended in an error, as did 35 with 0.2.0. None had wrong text.

**Cause,** as far as it was inferred. That parser looks for `</think>` only in new text, so it takes a continuation for reasoning. Only a repeat from the start is left, and reasoning cannot be forced.

**Still open,** and no fix was tried. Giving that reasoning as text would be right only for a request without tools, since no call in it would be parsed.

**Test.** `test_a_sampled_stream_moves_past_reasoning_whose_end_a_new_parser_misses`, which is expected to fail.
