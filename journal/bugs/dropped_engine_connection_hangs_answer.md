# An answer waits if its connection to the engine is silently dropped

**Found by** an independent test (by a model). 0.2.0 gave nothing within 200 s.

**How it showed.** A firewall between a bridge and its engine lost its state. It dropped the packets of open connections, and let new ones pass. A stream was silent for 123 s, and an unstreamed answer of 6 s took 131 s, beside an idle engine.

**Cause.** [The kernel's probes](half_open_engine_link_hangs_stream.md) went on for two minutes, since health checks were expected to find a silent host first. Here those pass, on new connections.

**Fix.** After 2 s of silence the kernel sends 12 probes, a second apart. The stream was then silent for 14.3 s, and the unstreamed answer took 22.3 s. Fewer probes would cut a stream within the 9 s for which it must outlast a cut, and would mistake a lossy link more often.

**Cost.** A connection for an engine's events is dialled again after a cut of 14 s, where it outlasted one of two minutes.

**Second fix.** That was still past the ten seconds. A job now lists the connections on which it has requests, and asks the kernel about them twice a second. If one has left probes or resends unanswered for 4 s while the engine answers its health checks, the bridge reports a stall, so the answer asks another engine without being cut. After 4 s more it gives the connection up. A cut of the whole host fails the health checks, so answers outlast it as before. Resends count because the kernel sends no probes while a request's own bytes are unacknowledged; that case has no test.

**Tests.** `test_a_stream_moves_if_its_connection_to_the_engine_is_dropped` now takes under 6 s with its set-up, and `test_a_stream_with_no_other_engine_does_not_wait_for_the_kernel_to_give_up` under 10.

**Cost of that.** Two system calls a second for each request. On a link that loses two probes in a row, a silent answer asks a second engine, and after six it moves.

**An independent test (by a model)** dropped idle connections just before their next request, whose bytes then went unacknowledged. Streams and unstreamed answers came whole, in 7.6 s with one engine and in 3.6 to 7.1 s with two. Answers whose connection lost every packet for 5 or 7 s were right too, and had one line in the log each. At both lengths the unstreamed ones asked the second engine, and the streams did not.
