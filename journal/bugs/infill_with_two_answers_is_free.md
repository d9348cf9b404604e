# An infill's second answer was cut, and neither was charged

**Found by** an independent test (by a model).

**How it showed.** With `n_cmpl: 2`, 15,000 tokens were written and none logged. A stream ended at the first answer's end, with no error.

**Cause.** llama.cpp gives several answers as a list, and ends each with an event of its own.

**Fix.** The bridge sums the list, and a stream ends with its last answer. Seats and the estimate for limits count every answer.

**Test.** `test_an_infill_with_two_answers_is_charged_for_both` and `test_an_infills_stream_ends_with_its_last_answer`.

**Cost.** The stream of an engine that gives fewer answers than were asked for ends with an error.
