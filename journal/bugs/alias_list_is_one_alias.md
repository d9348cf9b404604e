# A list of aliases was read as one

**Found by** an independent test (by a model). 0.2.0 has it too.

**How it showed.** With `QUILLPATH_MODEL_ALIAS='a=x,b=y'`, a router started, and both names got a 404.

**Cause.** The flag could only be repeated, which a variable cannot be. So `a` led to a model named `x,b=y`.

**Fix.** Commas separate aliases, as they do in the other lists. `--model-tokenizer` and `up`'s `--router-arg` and its like still take one value each, since a path or a flag may have a comma.

**Test.** `test_one_variable_gives_several_aliases`.

**Cost.** An alias cannot lead to a name that has a comma. In its own name, `?` matches one.
