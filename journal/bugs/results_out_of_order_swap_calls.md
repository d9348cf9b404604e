# Results that came back in another order answered the wrong calls

**Found by** an independent test of clients (by a model).

**How it showed.** Two parallel results were returned as they finished, each with its id. The prompt was that of the opposite results.

**Cause.** The router kept the client's order, and most templates print no id.

**Fix.** Each run of results is put in the order of its calls. Calls with no result go after the others of their message. A result that comes in a later turn goes last, with a label that names its call.

**Test.** `results_take_the_places_of_their_calls`.

**Cost.** Such a session misses its cache once, from the first results that move.
