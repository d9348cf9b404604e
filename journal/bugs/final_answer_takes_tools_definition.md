# A format got a tool's definition of the same name

**Found by** an independent test (by a model), on live llama.cpp.

**How it showed.** A format and a tool each had a `$defs/Item`, and 4 of 4 answers had the tool's shape.

**Cause.** The router makes the format one more tool. By the results, llama.cpp resolves each reference once for all tools.

**Fix.** If a format has a reference that a tool has too, or one that leads elsewhere than to a definition, all that it refers to moves to definitions with new names.

**Test.** `test_a_format_and_a_tool_that_refer_alike_keep_their_own_types`.

**Cost.** Such a request's prompt changes once, and the model sees numbers in place of the definitions' names.
