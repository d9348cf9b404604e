# A restart moved sessions, barred tenants and shrank the window

**Found by** independent tests of clients' histories and of answers (by models).

**How it showed.** While a router restarted, sessions were answered by the other version of the weights, tenants with
engines of their own got 403, and long prompts got a small engine's 400. The 400 also came while the only large
engine's bridge restarted. Coding agents cut their history on it.

**Cause.** The catalog was the sum of the bridges that were linked, and was read before the wait for readiness.

**Fix.** Windows, versions and reserved tenants are [in the ledger](restart_answers_with_other_model.md), and engines
that are out of reach count when a request's needs are set. Reading the code showed three more faults of the kind:

- With two versions that have shares, the loss of one shifted the other's range in the draw, and so its sessions.
  Versions that are down now keep their place, and only their own sessions move.
- After a router's links had all dropped, the version that linked first took every session. An engine now takes
  another version's sessions only once it has been open for 0.7 s, which is longer than nodes take to redial.
- The largest window and the draw were over all of a model's engines, so a request for an adapter that only a small
  engine or one version had could match none, and got 503 for ever. Both are now over the engines that list the name.

A session whose version has no engine large enough for it goes to a version that has. The other choices were a 400 for a
prompt within the advertised window, or a 503 that never ends.

**Tests.** `tests/routing/test_mixed_fleet.py`, `test_an_adapter_and_a_window_wait_for_their_bridge_even_at_a_restarted_router`
and `core/names/tests.rs`.

**Cost.** If the large engines are retired and their bridges' names do not return, prompts that only they could take get
503 in place of 400 for 15 minutes.
