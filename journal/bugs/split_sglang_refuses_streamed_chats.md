# A split SGLang answered 502 to every streamed chat

**Found by** an independent test (by a model), on a live pair of SGLang 0.5.23 on a CPU. Our fix for [pairs with different templates](split_pair_with_other_templates.md) caused it, and 0.2.0 answers these chats.

**How it showed.** With no fault, every streamed chat, message and response got a 502 that blamed the engine's `/tokenize`. Unstreamed ones passed.

**Cause.** The bridge sent the client's whole body to `/tokenize`. SGLang answers 501 there if the body has `"stream": true`, and that fix had made a chat with no tokens an error. It had been tried only on scripted engines, whose `/tokenize` took any body. We had read the source of SGLang's handler, but not that of its base class.

For the same reason the two sides never compared a streamed completion's tokens, and a moved stream's prompt was always found by starting an answer. A chat with a stray `prompt` or with `"add_special_tokens": null` got a 400.

**Fix.** The bridge leaves out `stream` and `stream_options`. When it counts as the engine would answer, it also leaves out the fields that only `/tokenize` reads. The scripted SGLang now refuses what the real one does.

**Test.** `test_sglang_splits_a_chat_with_fields_that_only_its_tokenising_refuses`, whose three cases fail without the fix. On live pairs of 0.5.23 and 1.0.1 all four APIs now answer, whole and streamed. Those prefillers ran with one branch for CUDA switched off.

**Cost.** None is known.
