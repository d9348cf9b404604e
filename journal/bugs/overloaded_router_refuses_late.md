# An overloaded router neither answered nor refused

**Found by** an independent test (by a model), of 0.2.0.

**How it showed.** A router with one core was offered 6,000 long chats a second, over HTTP/2 connections of 100 streams. Seven in ten had no response after 20 s.

**Cause.** A refusal waited until its body had been read, and nothing bounded how many did. Those bodies took the core and their connections' windows, so the bodies of admitted requests took up to 19 s too.
No deadline ran meanwhile, since a slow upload was taken for the client's fault.

**Fix.**

- Only 100 of a tenant's refusals wait for long bodies. The others are sent at once, and a busy router then resets their streams.
- While a tenant's requests are being refused entry, its others get 3 s for their turns and, over HTTP/2, their bodies.
- That time counts towards their deadlines, and so does the time that they lay in the socket. Over HTTP/2 nobody knows that, so it is taken as 3 s.

Every request now had its first token or its refusal within 9.2 s. At 12,000 a second that took 9.3 and 10.1 s, in two runs.

**Tests.** `test_few_refusals_wait_for_their_bodies_however_many_connections_bring_them` and `a_slow_body_is_given_up_only_if_its_tenant_overloads_the_router`.

**Cost.** HAProxy drops a client whose upload is reset, so in such an overload some clients get no 429. A tenant that is being shed also loses its slow uploads. At 12,000 a second the router answers only about 110, since refusing takes most of its core.

**Tried.**

- Bounding the refused bodies alone gave every request a response, but some after 21 s.
- Counting an upload's time only while the router was 20 ms late missed most of it. A router that is saturated by reading is only 10 to 30 ms late.
- Bounding the admitted uploads changed little, probably because requests in line hold their connection's window.
- Applying the 3 s only to tenants over their share left a tail of 15 s, in which the smaller tenants were slowest.

## Over HTTP/1.1

**Cause.** Each request has a connection, so 15,000 of them stood in the threads' queues of tasks. Every piece of a body, every batch of tokens and every worker's message waited for all of those.
With all connections taken, each newcomer also cost a sort of all of them, which took a sixth of the core. A flood's connections are never idle for long, so newcomers waited in the kernel.

**Fix.**

- A thread that is behind reads 512 new requests at a time, in order, and a body in one go. That wait counts towards the deadline, and such a connection is not closed as idle.
- While all connections are taken, a 429 closes its own, and the search for idle ones is spaced out.

At 6,000 a second on a crowded machine, 3,391 and 7,385 of 71,504 requests had no response before. Afterwards all had one. But in two runs the slowest still took 13 and 14 s, with a client that was up to 3 s late itself. That tail was not traced.

**Tests.** `tests/overload/test_http1_floods.py`, `a_backlog_passes_in_its_order_and_other_tasks_run_between_its_parts` and `a_request_that_awaits_its_turn_keeps_its_connection_and_counts_the_wait`.

**Cost.** A request at a busy router waits for one more round of its thread's tasks.

**Given up** beyond that. A refusal has to read its request, so some rate always outruns it. The test of that is expected to fail. For the same reason, HTTP/2 uploads are still reset: reading them is what made responses late.

Most of the lateness on new connections had another cause, which [router-shedding](../router-shedding.md) describes with its fix. The expected failure remains for pipelined requests.
