# Hits on another request's load count as wrong predictions

**Found by** an independent test (by a model), on live vLLM. Answers are right, but a burst counts towards the alarm for a wrong template.

**Cause.** A bridge explains a hit by what engines hold, or by the request's own load. Requests that share a prefix wait for one load, so seven of eight are counted as `unforeseen_hits`.

**Fix.** A request may also hit as far as it shares a prompt with one that its bridge is loading for. Allowing only for its own planned read, and one chunk more, had left three of the seven.

**Test.** `test_requests_that_hit_what_another_has_loaded_are_no_sign_of_a_wrong_template`, in `tests/storage/test_plugin_loads.py`.
