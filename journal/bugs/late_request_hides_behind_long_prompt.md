# An unstreamed request still passed ten seconds in an overload

**How it showed.** The bridged fault check of `overload,delay` failed in one full-size run of three, after its first fix. Three cache hits had waited about 8 s, and were then sent behind prompts of 30,000 tokens. One took 10.4 s.

**Likely cause** (from the record and from reading, and not reproduced). The bridge should have taken them back at their deadlines. An engine's counts stand still during a long step, so it can seem to run a request that only waits.

**Fix.** Such a request now waits in the bridge until the long prompt has ended, where its wait is a fact. It loses nothing by that, since the engine keeps order.
