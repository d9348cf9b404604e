# Requests were refused if their cell died ten seconds in

**Found by** an independent test (by a model).

**How it showed.** Unstreamed answers 9.5 to 11 s into their decoding got 503 beside an idle cell.

**Cause.** The first router guessed how much of a request's time was computing.

**Fix.** The home tells it how long the request has waited.

**Test.** `test_unstreamed_answers_of_every_age_begin_again_when_their_cell_dies`.

**Cost.** A small message a second for each forwarded request whose response has not begun.
