# A request waited for an adapter's stream beside an idle engine

**Found by** an independent test (by a model), on live vLLM 0.32.

**How it showed.** Requests whose prompts were cached on a CPU that ran an adapter's stream took over 5 s. With 0.2.0 they took 0.2 s.

**Cause.** The bridge did not tell the router that a request waited for the other kind to leave.

**Fix.** It reports that every half second, and the router moves the request if another engine has a seat.

**Test.** `test_a_request_that_awaits_its_shift_goes_to_an_idle_engine`.

**Cost.** Such a request still loses half a second, and its cached prompt.
