# With TLS no node could link across 0.77 s

**Found by** an independent test of recorded traffic under faults (by a model).

**How it showed.** A worker that far from its router never became ready.

**Cause.** Connecting, greeting, TLS and the proofs take four round trips, and shared 3 s.

**Fix.** Connecting has 3 s, and the rest 3 s more.

**Test.** `a_slow_connection_leaves_the_handshake_its_own_time`, in which a full queue of connections delays the dial. The check that found it, in network namespaces, passes.

**Cost.** A dial can take 6 s to fail.
