# Early repeats of the trial of salts slowed a busy engine

**Found by** an independent test of the fixes to stalls (by a model).

**How it showed.** Four engines that say nothing of a cache behind them got long answers just after they had joined. The median answer took about 20 s in that test, against
17.1 s by round robin and in the last release. After a wait of 165 s it was back.

**Cause.** Such an engine's bait has 9,600 tokens, and a new stranger computed all of it at 4, 12 and 28 s, with 1,800 more for the proof. Each repeat stopped every answer for
0.6 s. That gave 17.8 s on quiet cores and 18.1 s on shared ones. The queue also knew nothing of these prompts, so a client's prompt that met one set the engine's rate to
7,000 tokens a second instead of 19,000, for the whole run. The 20 s did not repeat. It is what three engines would give, so one was probably avoided.

**Fix.**

- A miss costs its tokens, but chunks of any length up to the bait's have an end in its second half. So three strangers compute the first half during the 2 s that the first
  trial waits anyway. Each of the first three repeats has one of them send the whole, and a hit beyond its own half is a leak. The repeats come as often as before.
- A hit on that half also shows that this is the process that passed, so the proof is left out. After a miss it runs as before.
- Turns that share the engine with a trial's prompt teach no rate.

**Tests.** `test_early_repeats_compute_only_half_of_the_bait_beside_clients_answers` in `tests/tenants/test_trials.py` fails without the fix. The two after it show that a repeat still
finds what it did. `a_turn_beside_a_trials_prompt_does_not_make_the_engine_seem_slow` is among the queue's tests.

**Cost.** An early repeat computes 4,816 tokens instead of 11,400, and the first trial up to 14,352 more. A slow engine joins later by up to half a bait's time. A late cache
that holds only the first half of the bait is not seen by those three repeats, but by the fourth, at 60 s. Later repeats cost what they did.

**Rejected.** A shorter bait, or fewer repeats, while the engine is busy: a late cache would leak for longer just when it is in use. Keeping the whole bait for an engine that
is idle as a repeat begins: requests that came a moment later still waited for it.
