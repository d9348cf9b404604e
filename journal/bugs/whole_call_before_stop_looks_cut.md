# A whole call that a stop sequence followed was reported as having run out

**Found by** an independent test of clients (by a model), on vLLM 0.32.0 with `hermes` and `qwen3_coder`.

**How it showed.** With the stop sequence `Observation:`, a whole call ended with `max_tokens`, so an agent did not run it.

**Cause.** The fix for [call_cut_by_stop_looks_whole](call_cut_by_stop_looks_whole.md) doubted every call in an answer that met a stop sequence. A sequence inside a call's last parameter and one after a call without that parameter give the same message, `finish_reason` and `stop_reason`.

**Fix.** The doubt is lifted by proof. On vLLM the bridge asks for the answer's ids, and gives the router their text. The calls are whole if every tag of a call is closed, or, in a format without such tags, if the text has the arguments' whole JSON.
On any engine, text in a stream after the last call is proof too.

**Two bugs that it caused,** found by another such test. Any tag with a word such as `param` or `function` in its name counted. So C#'s `<param>…</param>` in a cut call of Gemma's was proof (`cut_call_with_quoted_tags_looks_whole`),
and `#include <functional>` left a whole call open (`whole_call_with_tag_like_text_looks_cut`). Only the exact names of calls' tags count now, and not within reasoning or an argument that the engine has parsed: `tags_in_an_argument_or_in_reasoning_prove_nothing`.

**Considered.** Withholding the stop sequences from the engine. In a whole response `hermes` drops the text between calls, so calls that the model made after the sequence would be delivered.

**Test.** `test_a_stop_string_cuts_only_a_call_that_it_is_within`, `test_a_call_that_is_whole_before_a_stop_string_is_finished`, and those in `answer/written.rs`. Live vLLM gave the right ending for five places of the sequence, whole and streamed, with both parsers.

**Cost.** Ids for converted requests that have both tools and stop sequences, and one `/detokenize` when such a sequence is met.

**Python's syntax.** Calls are also whole if the text has each in a list such as `[f(a='b')]`, every bracket and string is closed, and the last call's name does not come again. Live vLLM with `pythonic` then ended a whole call with `tool_use`, whole and streamed, and a cut one as before.
`test_a_stop_string_cuts_only_an_open_call_in_pythons_syntax` and `every_call_in_pythons_syntax_must_be_closed` show it.

**SGLang's streams.** It refuses `return_token_ids` in a stream, from which we wrongly concluded that it has no ids there. 0.5.23 and 1.0.1 take `return_output_ids_in_sglext`, and send them in an event after the finish reason.
The bridge turns that event into the text, and the router, which decides only at the stream's end, judges it then. That also catches a stop token within a call. It was read in the source and tried on a scripted engine only:
`test_sglangs_ids_show_whether_a_stop_that_it_names_was_within_a_call`.

**Given up.** From an engine that gives no ids, a whole call before the sequence and a call that its parser has closed at the sequence can be the same bytes, so no rule reports both rightly. The same goes for a form of calls
that the router cannot read. The doubt is the safe side, since a cut call would be run. docs/engines.md says so, and `test_without_ids_a_call_before_a_stop_string_is_doubted_on_sglang_too` asserts it.
`test_a_whole_call_before_a_stop_string_is_finished_on_an_engine_without_ids` is expected to fail.

**Two more attempts,** on live vLLM 0.32 with its ids left aside, as [stop strings were taken over](../stop-strings.md).

- *Leave the stop string in the text,* so that its place shows. With `qwen3_coder`, the stop `<parameter=days>` cut a call and `</function>\n</tool_call>` followed a whole one. Both times the parser swallowed the stop, and gave one call with valid arguments, no text and `tool_calls`.
  A model that had meant to give no `days` would differ in nothing that the engine sends.
- *Keep the stop strings from the engine,* so that no call is ever cut. In 24 of 78 answers the client then got calls that the model had made after the stop. A call that is run wrongly is worse than one that is doubted.

So it stays open for an engine that gives no ids: SGLang before 0.5.23 in a stream, and servers of other kinds.

**Log-probabilities** were the last way left to see the model's own text, and were checked in SGLang's source and issues, not live. With a parser its streams dropped them (issue 28456, of June 2026), and some kinds of speculative decoding give none (issue 10660). The releases that have mended the first and still lack ids are better served by an upgrade.
Other servers may refuse the field, so asking would risk every request with tools and stop strings. An engine that gives neither, as in the expected failure, sends the same bytes for both answers. That the bridge now always streams and takes stop strings out itself changes nothing, since the engine's parser has swallowed the text by then.
