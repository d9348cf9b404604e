# A right answer failed the check of its schema

**Found by** an independent test (by a model) of an earlier fix, before any release had it.

**How it showed.** An answer with 110 lines of a diff got a 502, and so did a tree five deep.

**Cause.** [The first check](final_answer_breaks_its_schema.md) walked the whole answer, ran out of its steps, and took that for a misfit.

**Fix.** A parser passes on the JSON within an argument unchanged, so only the arguments themselves are checked. The work no longer grows with the answer.

**Test.** `a_long_answer_takes_no_more_steps`.

**Cost.** An engine that forces no schema can still break one deeper down, as it could without tools.
