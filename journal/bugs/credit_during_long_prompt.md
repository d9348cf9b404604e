# An engine that stopped during a long prompt kept its credit

**Found by** reading the source (by a model), and then reproduced with a scripted engine.

**How it showed.** An engine that was paused in a prompt predicted at 10 s stayed credited for 40 s and more.

**Cause.** The time allowed between steps grew with the work that the engine had been given. On paper there was a second hole: an engine's proof (2 s), a router's lease (2.5 s) and the time for which another router believes that router's answer (1.5 s) came to 6 s.

**Fix.** Credit needs a step within 2 s, whatever was predicted. A step that shows only in a gauge or a replay is dated at the reading before. A router names an engine to its peers only while 1.1 s of its lease is left. The worst case is 2 + 1.4 + 1.5 = 4.9 s, which the compiler checks. [The first term](step_and_replay_add_up.md) needed another fix.

**Test.** `test_an_engine_that_stops_in_a_long_prompt_loses_all_credit_within_five_seconds`. The sum has no test on running nodes.

**Cost.** A healthy engine whose one step takes over 2 s loses its credit until that ends, and its sessions may be computed again elsewhere.
