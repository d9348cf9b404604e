# A decoder was credited with a copy that nothing could hit

**Found by** an independent test (by a model), on live vLLM 0.32 with NIXL and no events.

**How it showed.** After a split stream, the conversation's next turn went to the decoder alone. Its header said that 1,520 tokens were cached, but the decoder computed them all. 0.2.0 did not have this.

**Cause.** Each copy has lain under a salt of its own since a fix after that release. A finished answer earned no credit for it, but a stream's first message did.

**Fix.** Both ask one function whether the prompt stays in the engine. It costs nothing.

**Test.** `test_a_streams_copied_prompt_earns_its_decoder_no_credit`.
