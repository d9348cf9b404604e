# An empty `lora` got 400

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** A request with `"lora": []`, as clients that send every field write it, was refused.

**Cause.** Only null counted as unset.

**Fix.** An empty list, object or string in a refused field is left out too.

**Test.** `test_a_field_that_would_change_the_answer_is_refused_by_name`.

**Cost.** None.
