# Between distant routers, an ended request still counts as open

**How it shows.** If routers are over 0.3 s apart, a request that follows a long answer at once can be refused for `open_requests`.

**Cause.** An answer's last byte waits only briefly for the arbiter's receipt, so that [a paused arbiter holds up no answer](ended_request_is_still_open.md). The next request can then overtake the news.

**Fix.** Open. A tally does not know how much of a long answer's time was waiting, so after 4 s it allows only 0.3 s more.

**Test.** `test_so_it_does_if_the_routers_are_far_apart` in `tests/test_accounts.py` is expected to fail with 500 tokens.
