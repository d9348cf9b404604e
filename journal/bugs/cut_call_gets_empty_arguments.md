# A call that ended within its first argument was given `{}`

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** A model on SGLang wrote its end token within a streamed call's first argument. Messages gave `tool_use` with the input `{}`, and Responses a `completed` call. An agent would run the tool with its defaults.

**Cause.** SGLang's `qwen3_coder` parser sends the name, and then nothing until an argument closes. It sends `{}` itself for a call that has none. The router doubted empty arguments only at the limit, as in [the earlier bug](call_cut_after_name_looks_whole.md).

**Fix.** On SGLang 1.0, a stream that ends with only a call's name has run out, unless the tool's schema describes no arguments. That exception keeps such tools working with a parser that sends no `{}`, since only `qwen3_coder` and the base parser were checked, of over 40.

**Cost.** A streamed request for SGLang keeps its tools' names. With a parser that sends no `{}`, a call that leaves out all of its optional arguments is reported as cut. Other engines are judged as before.

**Test.** `test_a_call_that_ends_within_its_first_argument_is_not_finished`, in `tests/api/test_open_finds.py`.
