# One schema held a router's thread for minutes

**Found by** an independent test (by a model) of an earlier fix, before any release had it.

**How it showed.** Nineteen doubling definitions led to a reference of 200,000 bytes. Another tenant then got 429 on an idle fleet.

**Cause.** [The check](final_answer_breaks_its_schema.md) counted one step for a reference or a comparison of any length.

**Fix.** Steps are counted by the bytes and items that are read, and there are 100,000 in place of two million.

**Test.** `no_schema_takes_for_ever`.

**Cost.** None.
