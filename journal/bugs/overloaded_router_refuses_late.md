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

**What is left.** Over HTTP/1.1 a body cannot be declined. At 6,000 a second the slowest response took 11 to 18 s before this fix, and 14 to 15 s with a draft of it. At 12,000 the client also ran out of its 20,000 files. No test shows that, since it takes four cores and depends on their speed.

**Tried.**

- Bounding the refused bodies alone gave every request a response, but some after 21 s.
- Counting an upload's time only while the router was 20 ms late missed most of it. A router that is saturated by reading is only 10 to 30 ms late.
- Bounding the admitted uploads changed little, probably because requests in line hold their connection's window.
- Applying the 3 s only to tenants over their share left a tail of 15 s, in which the smaller tenants were slowest.
