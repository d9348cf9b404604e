# Checks were loosened after they had failed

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

A second reader (a model) found the first row as strict as the original, and the second looser, with no bound on how many loads it could take. A cap of a third of each source's loads still left fewer exact comparisons than the original had.
So a load that shared a step no longer counts: a spare prompt takes its place, and the run fails if the spares run out. Every source again has as many exact loads as before 3f65de5.
Simply taking the flag out was no fix: the old comparison failed two local hits against each other, 8 times in 12, when one shared a step.

**Test.** `test_only_a_load_that_shared_a_step_may_differ_and_never_its_blocks`. On live vLLM 0.32.0 and 9bb35fe, `--quick` had nine exact loads, none of which shared a step.
With one core for each engine, loads are slow enough to meet the bridge's proofs, and one spare for each source ran out. There are now as many spares as trials.
On those cores, at 6be979a, nine loads were exact, and four more shared a step and were close.
A second reader (a model) found the number of exact loads as it was before 3f65de5. It still calls the check looser, since a load that shares a step failed then and now only has to be close, and the spares were added after a failing run.

## A hit on a new prompt in a slowed fleet

**How it showed.** After runs had failed, 3ee314e excused such a hit if the text was right and its router had counted any lost attempt. The loss might be another request's, and in a slowed fleet there nearly always is one.

**Fix.** The excuse is gone. A response does not say whether its own job moved, so it could not be tied to the request.

**Cost.** The check reports a job that the product moves off a slow worker, if it then copies its first try's blocks. In a fleet that is slow everywhere such a move is itself a fault.

**Test.** `test_a_slowed_fleet_excuses_no_hit_on_a_new_prompt`.

## Precedence

**How it showed.** d9d4f40 dated an early error's stall 3 s sooner, which is stricter. But the search for faults that excuse other routers' acceptances began from the same date, and so reached 3 s further back.

**Fix.** That search begins where it did before. It costs nothing.

**Test.** `test_giving_a_stream_up_early_makes_no_older_fault_an_excuse`.
