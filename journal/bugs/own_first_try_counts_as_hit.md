# A request that is handed back hits the blocks of its own first try (open)

**Found by** the project's fault check, with `--bridged --only slow-fleet`.

**How it shows.** While all engines run at 40% of their pace, 2 to 17 answers report cached tokens that no other request had sent. The check calls that a breach between tenants. Every such answer is right, so the blocks are the tenant's own.

**Cause.** In an engine that slows down, turns become overdue while others wait for compute, and its bridge takes it for full. It then hands jobs back to free a seat: 184 times in one run that also had an overload and two hogs.
Some had been computed, and their routers sent them to the same engine again, which now held their prompts. That last step is inferred, and was not traced for a single request.

**Why it is open.** It costs a short delay, and those tokens are billed as cached. Leaving them out of `cached_tokens`, as for slices, needs the bridge to remember each job that it has handed back, and was not built.
Nor was a better test of fullness: an engine's count of waiting requests does not say whether they lack a seat or compute.

**Also in an overload.** At 529663b, `--bridged --only overload,delay` had two such hits in 33,093 requests, with right answers and no shared salt. Earlier builds had passed that part, and the change that brought it was not traced.
So `test_engines_refuse_nothing_after_an_overload_or_for_a_longer_route` can fail outright. 5559b8f made such hits an expected failure there. A second reader (a model) found that it would then pass any excess hit, so that was undone.

**Test.** `test_requests_in_a_slowed_fleet_of_engines_hit_only_what_others_sent` is expected to fail, and may pass.
