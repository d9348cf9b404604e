# SGLang answered the start of a long prompt, with status 200

**Found by** an independent test (by a model), as a lead. SGLang 1.0.1's source confirms it. It was repeated on a scripted engine, not on a live one.

**How it showed.** With `--allow-auto-truncate`, SGLang cuts a prompt to its `max_req_input_len` and writes up to six tokens. Clients got those as an answer that had run out, and not the error on which agents shorten their history.

**Cause.** A request that fits no window goes to the largest engine, which was trusted to refuse it. Nothing in the response says that the prompt was cut.

**Fix.** The bridge reads the flag and the limit from `/server_info`. If that page is missing, it assumes the flag and takes the limit from the window. An answer whose prompt is counted within eight tokens of the limit becomes a 400. The margin is for Kimi K3, whose count leaves out three. Streams are asked for counts in each event, so the error comes before the first token, and the bridge takes those counts out again.

**Test.** `tests/bridges/test_truncation.py`.

**Cost.** Only on such engines: the cut prompt is still computed, each event is parsed once more, and the last nine lengths that would fit are refused. A stream with no counts in its events, or a batch's later prompt, gets `event: error` instead. An unstreamed batch has only a sum, so it is refused if that reaches the limit and one of its texts has as many bytes.

**Considered.** The router's count is an estimate without `--tokenizer`. The engine's `/tokenize` would double the work on every long prompt. Keeping such an engine out would refuse all that it can answer.
