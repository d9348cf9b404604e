# A restarting router answered with another model

**Found by** an independent test of clients' histories (by a model).

**How it showed.** With `--model-alias 'gpt-*=coder'`, requests for the real model `gpt-oss` got `coder`'s text and
status 200 while their router restarted, or for as long as `gpt-oss` had no worker after that.

**Cause.** A router took the workers that had linked since its start for all that exist. It let requests go on once
any one had, so a real name looked unknown and fell to the pattern.

**Fix.** This is the mechanism behind most of the fixes for names.

- The ledger has a *listing* for each name of each model: its own, its engines' other names, and its adapters. A
  listing holds one *sighting* for each distinct window, version and reserved tenant, with whether those workers are
  here, lost or stopped on purpose.
- `core/names/census.rs` keeps the listings in step with a router's workers, and makes one immutable `Names` from
  both. A request waits once for the router to be ready, is resolved once, and carries the result.
- A name in the ledger never falls to a pattern. Without a worker it gets 503.

A router writes that workers have gone only when it sees them go, and that they are here whenever the ledger says
otherwise. Editions are counters, so no clock takes part.

**Designs that were dropped.**

- An entry for each worker. Engines' names change with every pod, and each of 2,400 joins would be sent to every node
  by every router.
- Writing what a router sees whenever the ledger differs. Two routers that reach different engines would overwrite
  each other for ever.
- Remembering for good. Once the large engines are retired, a prompt that fits nowhere would get 503 for ever, and an
  agent compacts its history only on a 400. So a sighting ends at once if its worker returns without it, 15 minutes
  after a clean stop, and an hour after a loss. The name itself stays. Only an alias that spells it out can then take it,
  which is how an operator retires a model.

**A bug that the fix caused.** A model that only the ledger knew had no block keys of the cluster's, since its requests were to be
refused anyway. But a stream's id is a digest of those keys, so resuming while all workers were away got 400. The fault harness showed
it. Models now take the keys of any worker that has joined, and until one has, every request gets 503. The test is
`test_a_stream_that_is_resumed_while_its_model_has_no_worker_is_told_to_retry`.

**Tests.** `tests/routing/test_mixed_fleet.py`, `tests/models/test_served_names.py` and `core/names/tests.rs`.

**Cost.** A starting router now waits before it tokenises, so its memo no longer fills while it catches up. Each
request takes one more short lock, and a request for an engine one more for each try. The ledger grows by about 150
bytes for each name that was ever served, up to 100,000 names.
