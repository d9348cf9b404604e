# After a pause, unstreamed requests waited in a full engine for as long as its answers lasted

**Found by** an independent test of clients' records (by a model), on a scripted engine and on live vLLM.

**How it showed.** Eight long streams filled an engine, two unstreamed requests waited in it, and its bridge was paused for 2.1 s. They got their answers after 34 s, even beside an idle engine. Without the pause they were refused or moved in time.

**Cause.** The pause began a new salt trial, and during a trial the bridge took every waiting request for its own. The trial itself waited for a seat, so that lasted until the streams ended.

**Fix.** The rule is gone. A trial's requests were already counted one by one as probes, and now so are the two that try whether hits pass.

**Test.** `test_unstreamed_requests_in_a_full_engine_wait_ten_seconds_beside_a_retrial`.

**Cost.** None.
