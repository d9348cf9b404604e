# After a pause, an engine with adapters went a minute without its print

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** An engine on a CPU paused for 6 s while an adapter was in use. When it was idle again, 10 of 10 broken streams of the base model ended in errors.

**Cause.** The pause put the print in doubt. The probe counted its want of a turn as a failure, and backed off to a minute.

**Fix.** It no longer backs off for that, and a stream of the base model starts a probe in its own turn.

**Test.** `test_weights_are_probed_again_as_soon_as_a_cpus_adapters_rest`.

**Cost.** A moved stream waits up to 3 s for a missing print.
