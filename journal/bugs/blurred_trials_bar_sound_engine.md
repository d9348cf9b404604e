# Three blurred trials barred a sound engine

**Found by** the project's checks, in which `test_counters_prove_an_engine_that_is_listed_under_two_names` failed once.

**How it showed.** One of an engine's two names was judged unable to keep tenants apart, and had no pass 30 s later. Its trial had lasted 2.3 s, which is about three attempts.

**Cause** (from that log and by reading). Other requests can hide a hit in an engine's counters. Each reading is repeated up to eight times for that, except the last, which used up one of only three attempts.

**Fix.** Up to eight attempts whose last hit was hidden do not count. A pass needs the same evidence as before.

**Test.** `test_counters_prove_an_engine_whose_other_clients_hide_three_last_hits`.

**Cost.** A busy engine that gives no hits in its answers can get up to eight more attempts, and so be ready later.
