# Past calls reached the engine rounded or emptied

**Found by** an independent test of the formats (by a model).

**How it showed.** A whole number of 256 bits became a float. Half an emoji in Responses' `arguments` lost them all.

**Cause.** Numbers past 128 bits were read as floats, and JSON inside a string was not repaired as a body is.

**Fix.** Such a number keeps its digits, for printing and for the engine. Inner JSON is repaired. Valid arguments that nest past the limit were emptied too, and now get the 400 that a body would.

**Test.** `a_past_call_keeps_its_long_numbers_and_survives_a_cut_emoji` and `arguments_that_nest_too_deep_are_refused_unless_they_were_cut`.

**Cost.** A template cannot compute with such a number, and `is number` is false for it.
