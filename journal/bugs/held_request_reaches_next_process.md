# A restart cleared the mark of a cache that was still mixed

**Found by** a review of the rule that clears the mark (by a model).

**How it showed.** An engine with nothing behind it fell silent behind a held port, with a request of `acme`'s waiting there. It came back ignoring salts, computed that
request and failed its trial. `default` was then served, and hit 1,088 of `acme`'s 1,100 tokens.

**Cause.** The rule in [pause_forgets_mixed_cache](pause_forgets_mixed_cache.md) took a lost bait for proof that earlier prompts had gone with the old process. It shows only
that the process is new, and not which process a request reached. The same held for a switch behind a proxy that was noticed only later.

**Fix.** The mark ends only if a health check has also returned an error since the last request that set it. A silence, a closed connection or a restart that events show
is not enough.

**Tests.** `test_a_request_that_waits_at_a_held_port_counts_as_given_to_the_next_process` in `tests/tenants/test_trials.py`, and one in `core/engine/isolation.rs`.
`test_a_restart_empties_only_an_engine_with_nothing_behind_it` now keeps its engine away until a check has failed.

**Cost.** A shared engine that is restarted behind a held port, and then fails its trial, serves nobody until it passes or its bridge is restarted.

**Left.** A proxy that fails health checks while it keeps earlier requests for the next process would still clear the mark. That was not tried.
