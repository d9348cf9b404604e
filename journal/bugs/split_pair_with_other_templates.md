# A split pair with different templates answers from other tokens

**Found by** an independent test (by a model), on live vLLM 0.32 with NIXL.

**How it showed.** Only the decoder had a `--chat-template`. A split chat got a 200 with empty text, which neither engine gives alone. With the longer template on the decoder, one chat killed it at an assertion.

**Cause.** A ticket's seal covered the request's fields, and not the tokens that each engine made of them. Moved streams did compare those.

**Fix.** A ticket has two hashes of the prefiller's tokens.

- The first is from `/tokenize`, and the decoder's bridge compares it with its own engine's before that sees the ticket. This spares the decoder, and covers SGLang's pairs, which had the same mistake.
- On vLLM the second is from the prefill's reply, and must equal that of the copy's reply. An engine renders some chats in one way to count them and in another to answer them, and a template may print the time, so only this is proof. For the same reason a count is never compared with a reply: equal engines would then not split such chats.

**Cost.** Each side tokenises a prompt of text once more. A decoder on vLLM uses no ticket that has passed a node of 0.2.0. An SGLang pair that differs refuses the request, since neither side can answer alone.

**Open.** If neither SGLang can tokenise a request, or the ticket has passed a node of 0.2.0, nothing is compared. Refusing would stop every request of a sound pair. SGLang's side has been tried only on scripted engines.

**Tests.** `test_a_decoder_with_another_template_is_given_no_ticket` and `test_no_answer_uses_a_copy_whose_tokens_differ_though_they_were_counted_alike`. `test_sglangs_that_show_no_tokens_do_not_pair_with_different_templates` is expected to fail.
