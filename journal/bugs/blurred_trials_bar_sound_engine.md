# Blurred trials barred a sound engine

**Found by** the project's checks, in which `test_counters_prove_an_engine_that_is_listed_under_two_names` failed about one run in fifty.

**How it showed.** One of an engine's two names was judged unable to keep tenants apart, and had no pass 30 s later.

**Cause.** Other requests can hide a hit in an engine's counters, so a reading is repeated up to eight times. The random pause between them was at most four times the
request's own time, which is some tens of milliseconds for a hit. That is less than an engine's step, so the trials of two names stayed in step and hid each other's hits eight times running.
The engine's own record of the prompts showed it: the first trial of a name failed in 87 of 150 runs. The test mostly passed on a later trial.

**Fix.** The pause is 0.1 s, and a random part whose bound doubles from 0.1 to 2 s. A first trial then failed in 1 of 200 runs, on a machine with four times as much work as cores.

**What failed.** The first fix was made by reading alone. It stopped counting attempts whose last hit was hidden, which was a real but rare way to the same verdict, and it stays.
The test failed as often after it (3 of 132) as before (1 of 48).

**Tests.** The two in `tests/tenants/test_isolation.py` that begin with `test_counters_prove_an_engine_whose_other_clients_hide`.

**Cost.** An engine that gives no hits in its answers, and is always busy with other clients, is ready about 4 s later.
