# A flood counts against its tenant for 45 s

**Found by** a second reader (a model) of the tests that changed with [the new admission](../admission.md).

A tenant that had used a whole worker fell to a usage of under 1 s within 20 s. That now takes 45 s, because usage is forgotten in 16 s so that weights hold for long prompts.
Until then, lighter tenants go before it and are shed after it.

**Test.** `a_flood_is_forgiven_in_twenty_seconds` in `routing/src/scheduler_tests.rs`.

**Closed** by [calling requests in the line's order, and forgiving idle tenants sooner](../order.md).
