# White space made a call that the model never made

**Found by** an independent test of the formats (by a model).

**How it showed.** An engine that repeats a call's name in each chunk ended with a line break, and the client got a second call. A leading space made Anthropic's SDK raise.

**Cause.** White space counted as arguments.

**Fix.** It is dropped until a call's arguments begin.

**Test.** `test_white_space_around_arguments_makes_no_other_call`.

**Cost.** None.
