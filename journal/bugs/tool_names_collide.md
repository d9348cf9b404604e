# Two tools became one

**Found by** an independent test of answers (by a model).

**How it showed.** With `b` in the namespace `a` and a plain `a__b`, the model saw only the second, and the client was told to run the first.

**Cause.** The later definition replaced the earlier, whose alias stayed.

**Fix.** Each function's name has one meaning, and another tool that comes to it gets a 400. So do two different definitions in one list, in Messages too. A later list may still define a tool again, and its alias then follows.

**Test.** `two_tools_never_become_one` and `a_tool_that_is_defined_again_is_called_in_its_later_form`. The walk over the SDKs' fields had offered one name twice, and no longer does.

**Cost.** A request that listed a name twice, and relied on the last, is now refused.
