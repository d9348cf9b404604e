# A format that had become one argument was no longer checked

**Found by** an independent test (by a model) of [the fix for inherited types](root_combinator_escapes_schema_check.md), which caused it.

**How it showed.** With an `anyOf` at the schema's root, `{}` and a wrong type were completed with status 200. Live vLLM's grammar let four of four such answers through.

**Cause.** The fix moved these schemas into one argument, and the check stopped at an argument's outline. It had assumed that the grammar holds whatever lies within.

**Fix.** The members of that argument are checked as arguments are.

**Test.** The last assertion of `test_a_format_beside_tools_keeps_the_types_that_it_inherits`.

**Cost.** One more reading of the answer.
