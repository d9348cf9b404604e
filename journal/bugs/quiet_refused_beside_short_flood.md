# A quiet tenant's cold prompt is refused beside a mild flood of short jobs (open)

**Found by** an independent test of clients' records (by a model).

**How it shows.** One tenant sends prompts of under 2,000 tokens at 1.15 to 1.3 times the fleet's compute. Another sends 20,000 or 30,000 tokens
every several seconds, and now and then gets 429, as `over_share` or at its deadline. That was so in 3 of 24 random runs.

**Cause** (from reading). Blame goes by the tokens that a tenant adds to the door's queue, where one long prompt can outweigh a mild flood. And while that prompt is held, its own
wait raises its tenant's usage, until it can no longer pass the flood's jobs.

**Tried and undone** (e40ddfb). A tenant that added fewer than two requests was not blamed beside a flood, and a lone request's wait counted only against its tenant's next. The failing seeds passed.
But a second test (by a model, `long_flood_escapes_blame`) sent 100,000 tokens every 1.2 s, which never came to two. That flood was hardly shed, and a quiet tenant was refused in 3 runs of 8, and in none before.

**Not tried.** Sparing a tenant that has only one request open, in place of going by its growth.

**Test.** `one_long_prompt_is_not_blamed_for_a_flood_of_short_ones` in `admission/tests.rs`, which is expected to fail.
