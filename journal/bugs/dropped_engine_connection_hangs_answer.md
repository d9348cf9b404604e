# An answer waits if its connection to the engine is silently dropped

**Found by** an independent test (by a model). 0.2.0 gave nothing within 200 s.

**How it showed.** A firewall between a bridge and its engine lost its state. It dropped the packets of open connections, and let new ones pass. A stream was silent for 123 s, and an unstreamed answer of 6 s took 131 s, beside an idle engine.

**Cause.** [The kernel's probes](half_open_engine_link_hangs_stream.md) went on for two minutes, since health checks were expected to find a silent host first. Here those pass, on new connections.

**Fix.** After 2 s of silence the kernel sends 12 probes, a second apart. The stream is now silent for 14.3 s, and the unstreamed answer takes 22.3 s. Fewer probes would cut a stream within the 9 s for which it must outlast a cut, and would mistake a lossy link more often.

**Still open.** That is past the ten seconds. The bridge would have to read each connection's unanswered probes, and report a stall while its health checks pass, so that the answer moves without being cut. That was not tried. The kernel also sends no probes while a request's own bytes are unacknowledged.

**Test.** `test_a_stream_moves_if_its_connection_to_the_engine_is_dropped`. It passes at 30 s, and is an expected failure at 10 s.

**Cost.** A connection for an engine's events is dialled again after a cut of 14 s, where it outlasted one of two minutes.
