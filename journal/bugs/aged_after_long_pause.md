# Requests that were sent after a router's pause were refused after 4.3 s

**Found by** an earlier check of the promises (by a model).

**How it showed.** Two seconds after a pause of 13 s, four new prompts came. The router took them to have waited 5 s
already, and refused two.

**Cause.** A router cannot see when bytes reached its sockets. It aged whatever it read for up to 5 s after waking.

**Fix.** The ageing ends once the router has caught up, which is when its ticks have been punctual for 0.5 s. They queue
with the requests, so by then it has read what had gathered.

This is partly fixed: a request that is sent in that half second is still aged. `TCP_INFO` has the time of a socket's
last data, but it needs unsafe code or another library, and says nothing of one request among several on HTTP/2 or of a
body that was waiting at its sender. It was not tried.

**Tests.** `requests_are_aged_only_until_the_router_has_caught_up` in `routing/stalls.rs`.
`a_request_that_is_sent_just_after_a_pause_is_not_aged` beside it is expected to fail.

**Cost.** A body that was sent during the pause, and is still arriving after the router has caught up, is dated from its
last byte.
