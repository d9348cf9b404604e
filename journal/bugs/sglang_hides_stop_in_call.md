# On SGLang, an unstreamed call that a stop had cut arrived as a finished one

**Found by** a reading of SGLang 0.5.23 and 1.0.1 (by a model), and repeated on a scripted engine that answers as they do. No live SGLang was run.

**How it showed.** The client's stop sequence came within an argument, and the message ended with `tool_use`.

**Cause.** Once SGLang has parsed a call, its whole response has no `matched_stop`, on which [the router's doubt](call_cut_by_stop_looks_whole.md) rested. Its parser for Qwen 3 Coder closes a cut call.
A Responses request whose `stop` was one string was not watched on vLLM either, so its whole calls looked cut.

**Fix.** For an unstreamed converted request with tools and stops, the bridge asks for the ids. If their text has a stop, the router gets it, and reports a call whose tag is open as having run out.

**Test.** `test_sglang_is_seen_to_have_cut_a_call_although_it_names_no_stop`.

**Cost.** The ids, and one `/detokenize` for each such answer with a call. If that fails, the call is passed on as before.
