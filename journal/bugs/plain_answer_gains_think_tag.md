# A plain answer gains `<think>` (open)

**Found by** an independent test of clients and connectors (by a model), on scripted engines that follow the sources of vLLM 0.36.0 and SGLang 1.0.2.

**How it showed.** On a vLLM with no reasoning parser, "It is 4." came with `<think>` before it and no closing tag. One way was DeepSeek V3.1's template, an effort, and routers with no tokeniser. The other was the template of R1's distills, in any turn after a tool's result.

**Cause.** `Body::opening_tag` infers that a prompt ends with `<think>` from the request's switches, and from a probe with one user message. V3.1 reads `thinking`, while vLLM makes only `enable_thinking` of an effort. R1's distills open no thought after a result.

**Fixed so far.** A router with the model's tokeniser looks at the end of the prompt that it has rendered, and adds no tag that is not there. One without sets both switches for an effort, as the probe did, if the template opens thoughts on request. The model then thinks, as it does with a tokeniser.

**Still open.** If the router has not rendered the prompt, as without a tokeniser or with images, it still infers. R1's distills then gain the tag after a result, and so does V3.1 if a client sets only `enable_thinking`.

**Proposed fix.** The bridge has the marked prompt in `objection`, and calls `opens_thought` on it. It should tell the router with the answer's head, which would replace the inference.

**Cost.** The last 64 bytes of a rendered prompt are read again. V3.1 now spends tokens on the thinking that an effort asks for. If only the engine's copy of a template opens a thought, the router [infers the tag](think_tag_lost_with_engines_default.md), as it does with no tokeniser.

**Test.** `test_an_effort_opens_the_thought_that_its_answer_is_said_to_begin_with` and `test_an_answer_gets_no_tag_that_its_rendered_prompt_lacks`, in `tests/api/test_open_finds.py`. `test_nor_does_it_if_routers_have_no_tokeniser` is expected to fail.
