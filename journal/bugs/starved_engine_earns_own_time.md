# A small prompt at starved engines gets its first token after 10.5 s

**Found by** the project's fault check through bridges, in four runs of four.

**How it showed.** All engines and bridges got 1.6% of the time for 9.5 s. Four streams of 9,000 tokens were not refused, and began after 10.5 s.

**Cause.** A prompt counts as large once an engine has published blocks for 4 s while it runs, and its time is then its own. Those seconds
included the ones in which nothing ran.

**Fix.** A bridge notes when its timer is over 0.1 s late. That time does not count towards the 4 s, so the four streams are refused after 9.3 s.
Prompts that are large by their length or their prediction keep all their time, as do slow prompts behind a bridge that runs.

**Test.** `test_a_small_prompt_at_starved_engines_is_answered_or_refused_in_time` in `tests/routing/test_faults.py`, and `time_that_a_bridge_loses_makes_no_small_prompt_large`.

**Cost.** If only the bridge is starved, a small prompt that its engine needs over 9.3 s for, against the prediction, may be refused.

**Given up for the rest.** An engine that is starved while its bridge runs sends the same events as one that is slow at this prompt, and refusing both would fail healthy engines' requests.
The engine's `/metrics` give the CPU of its HTTP server at most, and not that of its scheduler or its accelerator, and a slow prompt on a GPU uses little CPU too. So no fix is possible from what an engine tells.
Nor is starvation seen that comes in pauses of under 0.2 s. `test_a_small_prompt_at_an_engine_that_is_starved_alone_has_ten_seconds` is expected to fail.
