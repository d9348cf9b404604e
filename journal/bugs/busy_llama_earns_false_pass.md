# A busy llama.cpp passed a trial that it had failed (partly open)

**Found by** an independent test (by a model) of the change that [tries passes again](../strangers.md), before its release.

**How it showed.** A llama.cpp with no owner cached its embeddings and reported no hits, so its first trial barred them. Three clients then sent completions. Within 15 s a routine trial passed the embeddings, and one tenant hit another's input.

**Cause.** A pass needs a repeat to be as slow as a new prompt. Behind clients' work, both were. The [last fix](busy_embedder_bars_everyone.md) had doubted such times only where they bar an engine.

**Fix.** A pass also needs a repeat that had no client's job beside it. Otherwise the last verdict stands.

**What is left.** The trial after a silence counts as alone, since new jobs wait for it, though answers from before may still be running. That was only read in the code.

**Test.** `test_a_trial_whose_repeats_wait_behind_clients_gives_no_pass`.
