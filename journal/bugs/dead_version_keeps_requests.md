# Requests waited for a version whose last engine had died

**Found by** an independent test of clients' records (by a model).

**How it showed.** Requests with no token yet got 503 beside idle engines, while new ones of the same sessions were served.

**Cause.** A request's version was chosen once, before its first attempt.

**Fix.** It is chosen again whenever the request looks for an engine. Its model and adapter never are.

**Test.** `test_a_request_whose_version_dies_under_it_goes_to_the_other`.

**Cost.** One short lock for each try.
