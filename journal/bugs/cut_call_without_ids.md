# A cut call looked finished where vLLM gives no usable ids

**Found by** a reading of vLLM's source (by a model), as what [the check of ids](call_cut_at_engines_own_limit.md) left.

**How it showed.** On live vLLM 0.32.0, a chat with a grammar and `include_reasoning: false` ran out in a call, and got `tool_calls` with empty arguments.

**Cause.** That setting withholds the ids. It also makes a grammar hold from the first token, so beside one the bridge cannot take it out. A beam's ids lack the end token.

**Fix.** Without ids, a lone answer has run out if its count is at the request's limit, the window or the engine's limit. Live, the cut call then gave `length`, and a whole one `tool_calls`.
vLLM gives a beam that met the end token that token as its `stop_reason`, so one without has run out. That is from its source: no live beam was made to write a call.

**Tests.** `test_a_cut_call_is_noticed_in_a_chat_that_hides_its_reasoning`, `test_a_whole_call_is_finished_although_its_ids_are_withheld` and `test_a_beam_that_has_not_met_the_end_token_has_run_out`.

**Cost.** One refused chat at the engine for each such answer with a call. A call that ends on its very last token is doubted.

**What that left.** Below the limits, an aborted call and a whole one with the same arguments and count are the same bytes: logprobs are withheld with the ids. With `n` above 1 the count is a sum.

| Way to ask the engine | Why not |
|---|---|
| [Gathering a stream](gathered_stream_garbles_answers.md) | It changed answers |
| Its counter of aborted requests | Aborts by its own front end are not counted, and others' would be taken for ours |
| `ignore_eos`, with the end token as a stop token, which would then be named | A model's other end tokens are unknown, and it would run past them |
| **Its version** | Chosen. From 0.33 on the finish reason is true, which was read in 0.33.0 to 0.36.0 |

An older engine cannot tell, so such a response becomes a 400 that asks for a stream. It is refused only once it is seen to have a call, since under a grammar most have none.
`test_a_call_that_may_have_been_aborted_unseen_is_not_passed_on` shows that.
