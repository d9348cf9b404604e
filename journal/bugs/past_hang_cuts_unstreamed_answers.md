# After a hang had passed, a sound engine lost every long unstreamed answer

**Found by** an independent test of the fixes for stalls (by a model). 9bb35fe has it too.

**How it showed.** An idle engine hung for 10 to 12 s and recovered. Unstreamed answers of 11 s then came twice a second, and 49 of 50 were refused at 9.3 s while they ran.

**Cause.** The probe that had sat through the hang replaced the engine's latency with its own time. An unstreamed answer earns no time until its first token is due, and only a stream or an idle probe corrects the latency.

**Fix.** A probe of over 2 s teaches nothing, and no other sample of the latency counts for more than that.

**Test.** `test_long_unstreamed_answers_are_kept_after_a_hang_of_an_idle_engine`.

**Cost.** An engine whose smallest request really takes over 2 s is taken to be quicker than it is.
