# The engine's template cut an answer at a tag that it mentioned

**Found by** an independent test (by a model), on live llama.cpp.

**How it showed.** The router's template ignored `</think>`, and the engine's cut at it. An earlier answer that mentioned the tag lost all text before it, with status 200.

**Cause.** The bridge's check kept that tag only in an answer with reasoning of its own. The router adds such reasoning only if its own template reads the tag.

**Fix.** The check keeps the tag in every earlier answer that does not begin as reasoning, so such a loss gets a 400.

**Test.** `test_a_template_that_cuts_an_answer_at_a_tag_that_it_mentions_is_found_out`.

**Cost.** None.
