# A format beside tools lost the types that its schema inherited

**Found by** an independent test (by a model), on live vLLM with `qwen3_coder`.

**How it showed.** A schema had `properties`, and took an integer from an `allOf`, `anyOf`, `oneOf` or `$ref` at its root, or from an anchor. The model wrote 3, and the client got `"3"` with status 200.

**Cause.** The engine's parser and the router's check both looked only under the root's `properties`. The check also passed any reference that it could not follow.

**Fix.** Such a schema becomes the one argument `answer`, whose JSON a parser passes on whole. One that cannot be moved there, since it refers to its own root, is checked through those keywords. Behind a reference that cannot be followed, a string that reads as JSON is refused.

**Tests.** `test_a_format_beside_tools_keeps_the_types_that_it_inherits` and `arguments_that_the_root_inherits_are_checked`.

**Cost.** Such an answer comes in one piece, as any other that is one argument does. Behind a reference that cannot be followed, a real string like `"3"` gets a 502.

**It caused** [two regressions](wrapped_format_is_not_checked.md), which are fixed.

**Rejected.** Only checking. Every such request would then have failed on these parsers.
