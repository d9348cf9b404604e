# The short fault run failed now and then

**Found by** CI, which refused a change for it. On two slow cores `bench/run faults --quick` failed 11 times in 18.

**How it showed.** In the fivefold overload the harness's client fell 2 to 15 s behind. It then recorded its own delays as waits of over 10 s,
offered too little, and sent the rest of the flood into the seconds in which service must be back.

It did not repeat on two free cores here. It repeated every time with a busy loop on the same two cores, which is the set-up for the figures below.

**Cause.** The client's cost fed on itself. A sampling profile of one run, of 14.5 s of CPU, gave:

| Cost | CPU | Why |
|---|--:|---|
| TLS handshakes | 3.1 s | Every other router serves HTTPS. OpenSSL 3.0 took 4.0 ms for each with X25519, and 0.8 ms with P-256. All of them come in the flood's first seconds |
| Spelling prompts | 1.2 s | `bytes.join` over one small object for each token |
| Collecting garbage | 0.9 s, and 1.4 to 1.9 s in runs that failed | It searched every open request again and again, for up to 0.3 s at a time |

A client that is late has no idle connection, so it opens more, and each handshake makes it later. It also had too small a share of busy cores: Linux divides them
between sessions, each node had its own, and the client shared one with the rest of the harness and the taps.

**Fix.** The client offers P-256, spells prompts by `bytes.translate`, collects garbage seldom, and has a session of its own. No check, limit, timing, rate or seed changed.
The bodies are the same bytes, as `test_a_segment_is_its_words_joined_between_its_frames` shows, and the router still makes a full handshake for each connection.

**Test.** `bench/run faults --quick --only overload`, with a debug build of 9bb35fe, on two cores beside a busy loop. The first two rows alternated.

| Harness | Runs that held | The client's lag | Its CPU |
|---|--:|--:|--:|
| Before | 0 of 4 | 9.5 to 14.4 s | 13.8 to 15.9 s |
| The cheaper client | 3 of 4 | 0.3 to 2.1 s | 9.1 to 9.8 s |
| With its own session too | 6 of 6 | 0.06 to 0.7 s | 8.4 to 10.6 s |

**Cost.** None to the product. A machine that is slow enough will still starve the client, and a breach then says how late it was.

**What failed.** Resuming TLS sessions saved an eighth, and skipping the certificate's check less, since the time went to the key exchange.
Opening connections before the flood, or adding a client process, would have changed the workload or its random draws.
