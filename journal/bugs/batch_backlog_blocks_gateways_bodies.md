# A batch backlog kept other tenants' bodies out of a gateway's connections

**Found by** an independent test of 0.3.0 (by a model).

**How it showed.** A batch tenant sent 20,000 cold prompts through a gateway that speaks HTTP/2. Of a quiet tenant's 80 requests on the same connections, over 60 waited more than 10 s, and about 50 got a 408 after 60 s.

**Cause.** The bodies of requests in line held each connection's whole window of 1 MiB, so a request that had been let in could not be sent. No deadline ran until its body had come. The line formed because [the backlog's searches](backlog_fills_a_core.md) made the router late.

**Fix.** What comes of a waiting request's body counts towards its tenant's memory, and gives the window back at once. If the memory is full, the request gets a 429. Bodies whose keys are being checked have [a small part of their own](keyless_bodies_take_request_memory.md), and hold the window once that is full.

A connection also adds up the time for which it has had more to read and has waited for its turn. That time is on the clock of each body that was coming, and ends in a 429 at its deadline. Only the rest counts towards the 60 s and the 408.

| Option | Outcome |
|---|---|
| Narrow every stream's window once a line forms | That [broke `httpx`](../router-shedding.md#http2-leaving-bodies-with-the-gateway), and takes back nothing that is held already |
| Always give streams 64 KiB, which each request has reserved anyway | Not built. Every usual prompt would pay a round trip |
| Date every HTTP/2 request from its head while the router is busy | Not built. A long upload on a slow link would be refused for its client's delay |
| **Count waiting bodies, and time the connection's waits for its turn** | Chosen |

**Cost.** A backlog's bodies now wait in the router's `--request-mib`, and no longer in the gateway. So a tenant whose backlog passes its share gets 429s sooner.

**What remains.** Over HTTP/1.1, the turns between the pieces of a long body are on no clock.

**Tests.** `a_tenants_line_keeps_no_other_tenants_body_out_of_a_shared_connection`, `a_waiting_body_holds_memory_and_no_window_and_stays_whole_if_it_does_not_fit`, `a_body_is_held_back_while_its_connection_waits_for_a_turn_and_not_while_its_client_pauses` and `the_routers_delay_ends_in_a_429_at_the_deadline_and_only_the_clients_in_a_408`.
