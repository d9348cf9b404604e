# A restarted bridge recorded no rest

**Found by** an independent test (by a model).

**How it showed.** A restarted bridge idled for 22 s and was killed. A stranger used its llama.cpp, and the tenant hit 199 of those 200 tokens.

**Cause.** A starting bridge withdraws the last count, and recorded a new one only after a request.

**Fix.** Rests count from the first trial on, and each routine trial ends one first.

**Test.** `test_a_restarted_bridge_records_a_rest_before_its_first_request`.

**Cost.** Two changes of the ledger for each routine trial. A kill within 6 s of a trial [still leaves no count](killed_bridge_misses_other_users.md).
