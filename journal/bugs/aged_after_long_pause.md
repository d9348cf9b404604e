# Requests that were sent after a router's pause were refused after 4.3 s

**Found by** an earlier check of the promises (by a model).

**How it showed.** Two seconds after a pause of 13 s, four new prompts came. The router took them to have waited 5 s
already, and refused two.

**Cause.** A router cannot see when bytes reached its sockets. It aged whatever it read for up to 5 s after waking.

**Fix.** The ageing ends once the router has caught up, which is when its ticks have been punctual for 0.5 s. They queue
with the requests, so by then it has read what had gathered.

A request that was sent in that half second was still aged. So the age is now measured. Before the first read in 100 ms,
the router asks the kernel when the socket last got bytes (`TCP_INFO`), and no request is aged by more than that. Asking
after the read would be wrong for a large body, since the read lets the rest of it in.

That does not work over HTTP/2. The kernel dates only the newest bytes, and a connection may hold one request from the start of
the pause and another from after it. So the router looks every 0.5 s whether such a connection is empty and stays so for 0.1 s and two round trips, and a look is overdue as soon as it wakes.
At first being empty was enough. An independent test (by a model) then had a request refused after 12.8 s, since it had lain in the client's kernel behind a full window.
No request is aged by more than the time since the last such moment before it was read, or else since the connection was opened.

**Tests.** `test_only_a_request_that_was_sent_during_a_pause_has_waited_through_it` and the one after it in `tests/routing/test_router_pauses.py`, and
`requests_are_aged_only_until_the_router_has_caught_up` in `routing/stalls.rs`.

**Cost.** A system call for each connection and for each request on one that was idle, several a second for each HTTP/2 connection, and an unsafe block. A body that was sent during
the pause, and is still arriving after the router has caught up, is dated from its last byte. 

**Given up** on an HTTP/2 connection that has not been quiet since the router woke. A request that lay in its client's kernel behind a full window arrives at the same moment, and with the same bytes, as one that was sent just then. Ageing neither would break the ten seconds for the first. `a_request_that_is_sent_just_after_a_pause_is_not_aged` in `routing/stalls.rs` is expected to fail.

**Also open:** a request that a woken router forwards, and then takes back, [seems to be aged twice](moved_request_aged_by_homes_pause.md).
