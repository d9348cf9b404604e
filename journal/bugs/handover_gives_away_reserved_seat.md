# A bridge that took over gave away the reserved seat

**Found by** an independent test (by a model).

**How it showed.** After its group's other bridge was stopped, a heavy tenant filled the engine, and a quiet one got 429.

**Cause.** The new bridge did not know that tenants shared the engine. It also kept no reserve until it had a lasting answer of its own.

**Fix.** An engine that has served several tenants is inherited as shared. For as long as a drain may last, the other answers in it count as lasting. Taking them from the last two readings of the gauges was tried first, and failed beside quick requests in a row, which the readings lack.

**Test.** `test_a_bridge_that_takes_over_keeps_the_reserved_seat_for_quiet_tenants`.

**Cost.** An engine that was shared long ago counts as shared for an hour after a takeover. While a drain may last, direct clients that fill it keep busy tenants out.
