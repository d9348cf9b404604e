# Who waits in an engine

**Found by** two independent tests of the fixes for stalls (by models). Seven bugs had one cause.

**Cause.** An engine says how many requests run and wait, and an unstreamed one shows nothing until it ends. The bridge guessed each one's place, with an exception for each guess that had failed.

**The rule.** A request waits only if more are waiting than its rivals could account for. One that is known to have a seat is nobody's rival. Once anything later has been served, all others are rivals. Until then only later ones are, and those seen to hang back, and a probe is sent behind it to try that order. Whatever does not wait may be running, and earns its time. That is taken back if it proves to have waited.

**Rejected.** Concluding only what holds in every order. Thirty requests that come together to eight seats would then all be in doubt, and plain overload would have no deadline. Taking doubtful requests back and sending them again would settle it, but restarts grammars and relies on a prompt abort. Neither was built.

**Tests.** tests/test_places.py, and core/engine/queue/oracle.rs, whose model engine knows the truth. The model found three mistakes in the first draft:

- Turns that were sent in one instant were ordered by ticket, though hits go first.
- Counting other clients' later arrivals missed those that came as another left. Now any change makes them all rivals.
- A request that was blamed by order, and then cleared by the probe, was taken for one that had been passed. That seated the real waiter.

**What is left.** These figures are from 1,500 heavily overloaded model runs, before the third correction.

| Engine | Answers cancelled after 2 s of decoding | Longest wait |
|---|---|---|
| Gauges, in order, no other clients | 0 of 32,000 requests | 10.04 s |
| Gauges, with other clients or requests that are passed | 25 of about 83,000 | Minutes |
| No gauges | 1 of about 58,000 | Minutes |

Two requests can change places between two readings and leave the counts as they were. A bridge then sees the same as if they had not, and blames the wrong one. Where it does see a doubt it keeps both, since a cancelled answer is worse than a late refusal. One that is known to have been passed has five minutes. Others wait for as long as the engine keeps them.

**Cost.** A probe of one token, at most once a reading, while an engine has both waiting and unstreamed requests.
