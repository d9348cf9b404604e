# Unstreamed answers with tools lost text or got wrong calls

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `hermes` and `llama3_json`. No release has it.

**How it showed.** Text ended at a quoted `<tool_call>`, an answer in JSON came back empty or as a call, and a call whose arguments came before its name went to the wrong tool, all with status 200.

**Cause.** To [see cut calls](call_cut_at_engines_own_limit.md), such requests asked vLLM for a stream. For these formats it has a second parser for streams, which loses much. The change had been tried only on `qwen3_coder`, which has one parser.

**Fix.** The change is undone. This bug takes only plain use, and the older one takes a limit in the engine or a pause.

**Test.** `test_an_unstreamed_answer_loses_nothing_to_the_engines_parser_of_streams`.

**Cost.** The older bug was open again, until it was fixed with the answer's token ids.
