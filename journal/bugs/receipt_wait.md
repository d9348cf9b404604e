# Between distant routers, an ended request still counted as open

**Found by** an independent test (by a model).

**How it showed.** With routers over 0.3 s apart, a request that followed a long answer at once was refused for `open_requests`.

**Cause.** An answer's last byte waits for the [arbiter's receipt](ended_request_is_still_open.md) only as long as its deadline allows. That was counted from the request's arrival, although tokens had been flowing.

**Fix.** It is counted from the last tokens that the client has had. An unstreamed answer of several tokens has no such deadline. Where a client really has waited over 4.3 s for its last token, the deadline still comes first.

**Test.** `test_so_it_does_if_the_routers_are_far_apart` in `tests/tenants/test_accounts.py`.

**Cost.** A long answer's last byte can wait one round trip, up to 1.25 s, as a short one's does.
