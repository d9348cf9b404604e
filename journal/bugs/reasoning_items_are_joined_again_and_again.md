# Reasoning items were joined again and again

**Found by** an independent test of 0.3.0 (by a model).

**How it showed.** A Responses body of 16 MB, with one call, one long `reasoning` item and 70,000 short ones, held a parsing thread for minutes. Two of them had a third tenant refused.

**Cause.** Each item was joined to all of its answer's reasoning so far.

**Fix.** The pieces are gathered, and joined once. That body is now answered in 0.9 s, by a debug build on a busy machine.

Reading the other formats for the same mistake found two more.

- The function for a final answer took one more `_` for each tool that had its name, after a pass over all tools. Each reference in its schema could then repeat that long name. It is now found in a set, and numbered from the third try on.
- For a template that takes one call a message, calls were sorted by a key that hashed their ids at each comparison. One long id could be hashed once for every other call. The keys are now cached. This one was not reproduced, and has no test.

Then 25 contrived shapes in all four formats were sent to a router at two sizes, six times apart. Its CPU time grew in proportion for each, to 0.4 s at most. That was with stand-ins and the built-in template.

**Cost.** None.

**Tests.** `test_many_reasoning_items_after_a_long_one_are_answered`, `reasoning_after_a_call_joins_that_of_its_own_answer` and `the_final_answers_name_stays_short_whatever_the_tools_are_called`.
