# A cut that resets connections ends streams (open)

**Found by** an independent test (by a model). The cause is from a reading of the code, and no fix was built.

**How it shows.** A router gets resets on a bridge's links, and the bridge's new dials are lost for 4 s. Streams that cannot move end in errors, though they outlast a silent cut of that length.

**Cause.** `Beat::patience` in crates/router/src/dispatch/relinking.rs takes a link that was hung up, with no proxy between, for the bridge's death. It then waits only 0.3 s and ten round trips for a new dial. A firewall's reset looks the same as that of a killed process's host.

| Option | Why not now |
|---|---|
| Wait as long as for a proxy's close | Each killed bridge's streams that cannot move would hang for that long before their errors |
| Dial the bridge's address, and take only a refusal for death | It would tell this cut from a death, but not one that rejects dials too. It changes every failover, so it needs the fault checks |

**Test.** `test_an_engines_stream_outlasts_a_brief_cut_that_resets_its_links`.
