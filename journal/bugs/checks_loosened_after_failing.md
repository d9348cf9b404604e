# Two checks were loosened after they had failed

**Found by** a reading of the history (by a model).

## Recovery

**How it showed.** Commit 4543e21 cut every wait at the start of the next shortage, so a late refusal became a short wait. 8477a02 restored that only for requests
that had already waited 3 s.

**Fix.** `check_recovery.py` is again, byte for byte, what it was before 4543e21. `test_the_next_shortage_excuses_no_refusal_of_a_recovery` has four made-up records,
two of which the loosened check passed.

**Cost.** The next shortage begins as a watch ends, so a request from the watch's last moment can be held up by it and count against the earlier one.
If that proves to fail sound runs, the shortages have to be further apart. The check should not excuse it.

## A load against a local hit

**How it showed.** After one mismatch, 3f65de5 ran vLLM with `--max-num-seqs 1`. [The mismatch was the benchmark's](../kv-plugin.md#a-load-that-differed-from-a-local-hit),
but from then on no exact comparison ran on an engine that batches.

**Fix.** The engines batch again. The benchmark reads vLLM's count of finished requests while it is idle before and after each request, which shows whether the request was alone.

| The load | Must |
|---|---|
| Was alone | Equal a lone local hit exactly, as before 3f65de5 |
| May have shared a step | Be within 0.5 at its first token |
| Either | Leave blocks on which a lone local hit is exact. This is new |

A second reader (a model) found the first row as strict as the original, and the second looser, with no bound on how many loads it could take. A run now fails if over a third of any one source's loads shared a step. Counted together, as they were at first, all of one source's could escape.
Simply taking the flag out was no fix: the old comparison failed two local hits against each other, 8 times in 12, when one shared a step.

**Test.** `test_only_a_load_that_shared_a_step_may_differ_and_never_its_blocks`. On live vLLM 0.32.0 and 9bb35fe, `--quick` had nine exact loads, none of which shared a step,
so the second row has run only in that test.
