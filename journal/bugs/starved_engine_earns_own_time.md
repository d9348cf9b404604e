# A small prompt at starved engines gets its first token after 10.5 s

**Found by** the project's fault check through bridges, in four runs of four.

**How it showed.** All engines and bridges got 1.6% of the time for 9.5 s. Four streams of 9,000 tokens were not refused, and began after 10.5 s.

**Cause.** By the code: a prompt counts as large once an engine has published blocks for 4 s while it runs, and its time is then its own. A bridge
cannot tell an engine that is starved from one that is slow at this prompt.

**Fix.** Open, and not tried. Refusing it would also refuse a healthy engine's slow prompts.

**Test.** `test_a_small_prompt_at_starved_engines_is_answered_or_refused_in_time` in `tests/test_faults.py` is expected to fail.

**Cost.** None.
