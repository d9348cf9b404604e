# Other requests' events extended a waiting stream's deadline

**Found by** an independent test of the fixes for stalls (by a model).

**How it showed.** A stream that waited for an adapter's slot, in an engine that served others, was refused after 16 to 25 s.

**Cause.** The count of waiting requests was pinned on the latest, by gauges up to 0.4 s old. So the oldest seemed taken, and any batch of events passed for proof of its compute.

**Fix.** `queue/places.rs` sets each reading against the requests once, when it is made. Events prove a prompt's compute only if two readings in a row counted it as running, and counted all of the bridge's requests. A silent stream that a later request has overtaken is the first suspect for any that waits. An unstreamed request that is counted as waiting loses the time that it had gathered towards a seat.

**Test.** `test_other_requests_earn_a_waiting_one_no_time`.

**Cost.** A prompt that routers cannot count, such as a video, earns no time while it has been overtaken and the engine always has some request waiting.
