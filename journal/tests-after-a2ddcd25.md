# What tests found after the work on links, speed and overload

Three independent tests (by models) ran beside the authors, and one full CI ran midway. None found a wrong answer.

| Found by | Find | Cause | Outcome |
|---|---|---|---|
| A tester | httpx's uploads failed at a busy router, 38 times of 40 | Our HTTP/2 server shrank a window below zero, which is legal | Only gateways' windows narrow |
| A tester | A drain's warming passed by removals and limits, sent prompts to cells without their model, and caused refusals | It was a second path for requests | [Taken out](finding-copies.md#drains-built-and-taken-out) |
| A tester | Trust in a connector skipped the trial of drafts | One flag vouched for two things | [Fixed](bugs/suffix_drafts_cross_tenants.md) |
| A tester | Two frozen relays cost sound workers their credit for 4 s | The limit on falling back | Documented |
| CI | A purge waited for ever for a router that had been cut off | Its own trunk vouched for it | Fixed |
| CI | Slow links between routers cost a request 6.6 s | A small fleet waited for a whole lookup | Fixed for up to eight nodes. A larger fleet still waits |
| CI | An editor's infills left their engine | [They looked like new sessions](placing-sessions.md#an-editors-infills) | Fixed |
| The last CI | A new unit test of work in steps failed 11 times in 100 | Its `select!` polled in a random order, so its clock could run ahead | The order is fixed, with the same limit. It passed 200 times, and still fails without the rule that it tests |

**What held.** About 18,000 streams in four formats had the right text, usage and bill, and 18,700 tokenisings equalled a2ddcd25's. `bench/run faults --quick --large` held every promise through 81 faults and 23,007 requests.
A tester's own record of what clients sent and got had no breach in ten runs with relays, of 26,893 requests. Relays were killed, frozen and cut off beside other faults, purges and removals. The stalest credit was 4.05 s old, and the slowest first response took 9.3 s. It did not cover TLS or cells.
Once, a removed tenant's 503 had no line in the request log of a router that was killed 6.5 s later. That is untraced.

## Tests that were replaced

Someone who did not write each of these read it. Replaced unit tests of the HTTP server and the memo had no second reader.

| Test | Change | Verdict |
|---|---|---|
| The check of credit | A node that starts again counts as having answered | The checker had joined a store's death to its later eviction, and reported 14 s of stale credit. Three spoilt copies of that record still fail. An earlier such report lost its record, and stays unexplained |
| `test_a_request_without_a_token_goes_to_an_engine_of_the_other_kind` | Both engines join before the first request | As strict. A second kind of engine changes a prompt's keys, so it had passed by a tie |
| The test of credit after a later prompt's miss | It takes two misses | **Less strict,** [by design](engine-capacity.md) |
| `test_a_body_in_tiny_padded_pieces_is_answered_and_gets_its_windows_back` | At least so much window, in place of exactly | **Less strict.** The server now grants a whole body at once, and nothing checks that it grants no more |
| The test of batched streams that move | It opens no 260 idle streams | As strict: they only turned batches on, which are now always on |
| Two tests of starved fleets | They follow the new price of copies and the limit on seats | As strict |
