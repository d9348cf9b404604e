# A body with many fields froze a bridge

**Found by** an independent test of field reports (by a model).

**How it showed.** Eight requests of 300,000 unknown fields each paused another tenant's streams for seconds, and the engine showed as down.

**Cause.** The bridge formatted two dozen strings for each field, on its only thread.

**Fix.** Names are compared in place, and a body of over 32 KiB is rewritten on another thread.

**Test.** `test_bodies_with_many_fields_do_not_hold_up_a_bridge`.

**Cost.** None.
