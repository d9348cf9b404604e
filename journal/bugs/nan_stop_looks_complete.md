# An answer whose model broke down looked complete

**Found by** an independent test of field reports (by a model).

**How it showed.** SGLang ends an answer that sampled no valid token with `stop` and the stop string "NaN happened". Clients got it as a finished answer.

**Cause.** The bridge looked only at `finish_reason`, and the router took any stop string for the client's.

**Fix.** The bridge treats that ending as an abort. Messages report a `stop_sequence` only if the request had it, since engines also stop at strings of their model's own.

**Test.** `test_an_answer_whose_model_broke_down_is_an_error` and `test_only_the_clients_own_stop_strings_are_reported`.

**Cost.** A client cannot use those two words as a stop string on SGLang.
