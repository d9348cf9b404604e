# A template that prints the date broke resends and resumes

**Found by** an independent test of answers (by a model).

**How it showed.** With Llama 3.2's template, a router in another time zone gave another answer, and a resume after midnight got 400.

**Cause.** `strftime_now` read the router's own clock and zone.

**Fix.** A template sees the start of the day in UTC. If it asks for the time at all, the digest in event ids ends with the day, and a resume is rendered for that day.

**Test.** `test_a_dated_stream_is_resumed_in_another_time_zone` and `a_template_sees_the_start_of_the_day_that_it_is_given`.

**Cost.** A resend after midnight in UTC is still another prompt. A template that prints the hour gets 00:00. Engines in another zone have other keys than the router for part of each day.
