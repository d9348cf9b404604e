# A retrial forgot that a cache held several tenants' prompts

**Found by** an independent test of the fixes to the salt trial (by a model).

**How it showed.** An engine with a late, unannounced cache passed, served `acme`, and froze for 2.5 s. When a later trial found the leak, it went on serving `default`,
which hit `acme`'s prompt.

**Cause.** Each retrial cleared the fact, as if the engine had started empty. A silence empties nothing, and even a restart leaves a cache behind the engine as it was.
The fact also counted only for `ignored`, and not for `backed` or `unproven`.

**Fix.** The fact is kept, and bars everyone whenever the result is not `honoured`. It ends only if the engine has always denied a cache behind it, has lost the bait, and
fails a whole new trial: the earlier prompts then lay only in a process that kept them apart. The tester also saw that a retrial never had a stranger send the bait, and
reset the clock of the trial that would. Now it does, and asks again what lies behind the engine.

**Tests.** `test_a_retrial_does_not_forget_...` and `test_retrials_in_quick_succession_...` in `tests/tenants/test_trials.py`, and those of `core/engine/isolation.rs`.

**Cost.** A shared engine that may have had a cache behind it, and then fails its trial, serves nobody, `default` included, until it passes or its bridge is restarted. A
retrial computes the bait once more.

**Rejected.** Never forgetting: a plain engine that came back ignoring salts then served nobody, which an older test caught. Clearing the fact at a restart that events
prove. That says nothing of a cache behind the engine.
