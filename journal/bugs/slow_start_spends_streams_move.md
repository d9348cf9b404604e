# A stream that began slowly dies with its only lost engine (open)

**Found by** an independent test (by a model). The cause is from a reading of the code.

**How it shows.** A first step took 5 s, so a second engine was asked. The first answered after all. When it died later, the stream was sent nowhere, beside three sound engines.

**Cause.** `Request::stalled` counts the engine as a fault, and `promote` leaves that when it answers. Its death counts again, which reaches `MAX_FAULTS`.

**Proposed fix,** not tried. Take an engine out of `faults` when it answers after all.

**Test.** `test_a_stream_that_was_slow_to_begin_outlives_its_only_lost_engine`, which is expected to fail.
